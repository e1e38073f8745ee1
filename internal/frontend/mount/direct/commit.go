package direct

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

func (s *Server) serveCommit(r *request, payload []byte) error {
	commit, err := directformat.DecodeCommit(slices.Clone(payload))
	if err != nil {
		return err
	}
	isChange := func(record directformat.Record) bool { return !record.Kind.IsCondition() }
	if r.Opcode != fusedevice.OpWrite && slices.ContainsFunc(commit.Records, isChange) {
		// Only a write shows that the descriptor is writable, and so the caller's bind mount.
		return unix.EROFS
	}
	return s.outcomes.runOnce(r, commit.Epoch, commitID{commit.ID, r.Uid}, func() error {
		if len(commit.Records) == 0 {
			return nil
		}
		err := s.commitRecords(r, commit.Records)
		if !isPathRefusal(err) {
			return err
		}
		// The caller may have chosen the path by an outdated read, so a false condition takes precedence.
		conditions := slices.DeleteFunc(slices.Clone(commit.Records), isChange)
		if len(conditions) == 0 {
			return err
		}
		return cmp.Or(s.commitRecords(r, conditions), err)
	})
}

func isPathRefusal(err error) bool {
	return slices.Contains([]unix.Errno{unix.ENOENT, unix.EACCES, unix.EPERM, unix.EISDIR, unix.ENOTDIR, unix.EXDEV}, fstree.ToErrno(err))
}

func (s *Server) commitRecords(r *request, records []directformat.Record) error {
	t := transaction{server: s}
	for _, record := range records {
		if record.Kind == directformat.IfRefused {
			t.refusals = append(t.refusals, record)
		} else {
			t.records = append(t.records, record)
		}
	}
	return s.config.Volume.Store.RetryConflicts(func() error { return t.attempt(r) })
}

// transaction translates the records of a commit, with the checks of the equivalent calls.
type transaction struct {
	server *Server
	// refusals has the records of kind IfRefused, and records the others.
	records, refusals []directformat.Record
	// settledFileIDs lists the files whose writes from before the call have been committed.
	settledFileIDs []uint64
	// Transaction belongs to one attempt.
	clientcore.Transaction
}

// commitTarget is a path of a transaction.
type commitTarget struct {
	path resolvedPath
	// committed is the state before the transaction, and current that after the records so far.
	// The FileID of an absent file is zero.
	committed, current fstree.Entry
	// isPinned says that the transaction is conditioned on the identity of committed.
	isPinned bool
}

// attempt returns clientcore.ErrConflict if the state that it has read is outdated.
func (t *transaction) attempt(r *request) error {
	targets, err := t.resolveTargets(r)
	if err != nil {
		return err
	}
	t.Transaction = clientcore.Transaction{WallTime: time.Now().UnixNano()}
	for index := range t.refusals {
		conditions, err := t.server.requireRefusal(r, &t.refusals[index])
		if err != nil {
			return err
		}
		t.Conditions = append(t.Conditions, conditions...)
	}
	for index := range t.records {
		err = t.addRecord(r, &t.records[index], targets[t.records[index].Path])
		if err != nil {
			return err
		}
	}
	_, err = t.server.config.Volume.Store.CommitForCaller(r, t.Transaction)
	if err == nil {
		sizes := volume.NodeSizes{Volume: t.server.config.Volume, Cache: t.server.config.Cache}
		for _, target := range targets {
			sizes.SyncCommittedFile(r, target.path.key, target.current.FileID)
		}
		return nil
	}
	conflictKey := backend.GetConflictKey(err)
	for _, record := range t.records {
		if record.Kind.IsCondition() && targets[record.Path].path.key == conflictKey {
			return unix.ECANCELED
		}
	}
	if errors.Is(err, clientcore.ErrNotFound) {
		return clientcore.ErrConflict
	}
	return err
}

// resolveTargets returns the targets by path. It reads all of their files in one round trip.
func (t *transaction) resolveTargets(r *request) (map[string]*commitTarget, error) {
	s, v := t.server, t.server.config.Volume
	targets := make(map[string]*commitTarget, len(t.records))
	var ordered, unread []*commitTarget
	var reads []clientcore.ReadRequest
	for _, record := range t.records {
		if targets[record.Path] != nil {
			continue
		}
		path, err := s.newPath(r, record.Path)
		if err != nil {
			return nil, err
		}
		// The state decides which mutations are needed, so it must be final.
		if err := v.Store.CancelUndecidedCommits(r, backend.CommitTarget{Key: path.key}); err != nil {
			return nil, err
		}
		target := &commitTarget{path: path}
		targets[record.Path], ordered = target, append(ordered, target)
		cached, isFresh := v.Store.GetFresh(r, path.key)
		if isFresh {
			target.committed.Info = cached.Info
		} else {
			// The read asks for no lease, which could delay the commit.
			unread, reads = append(unread, target), append(reads, clientcore.ReadRequest{Key: path.key})
		}
	}
	files, err := v.Store.Client.ReadMany(r.GetContext(), reads...)
	if err != nil {
		return nil, err
	}
	for index, target := range unread {
		target.committed.Info = files[index].Info
	}
	for _, target := range ordered {
		target.committed, err = s.resolvePath(r, &target.path, &target.committed.Info)
		if fileID := target.committed.FileID; err == nil && !slices.Contains(t.settledFileIDs, fileID) {
			err = volume.SettleWriteBuffers(r, v, &target.committed)
			if fileID != 0 && errors.Is(err, clientcore.ErrConflict) {
				t.settledFileIDs = append(t.settledFileIDs, fileID)
			}
		}
		if err != nil {
			return nil, err
		}
		target.current = target.committed
	}
	return targets, nil
}

// pinTarget keeps the transaction from reaching a file or directory other than the one that was checked.
func (t *transaction) pinTarget(target *commitTarget) {
	if target.isPinned {
		return
	}
	target.isPinned = true
	key, directory := target.path.key, &target.path.directory
	if target.committed.FileID != 0 {
		t.Conditions = append(t.Conditions, fstree.RequireUnreserved(key, target.committed.FileID))
		return
	}
	if directory.Key != t.server.config.Volume.Store.Prefix {
		t.Conditions = append(t.Conditions, fstree.RequireUnreserved(directory.Key, directory.FileID))
	}
	t.Conditions = append(t.Conditions, clientcore.IfAbsent(key+"/"), clientcore.IfAbsent(key))
}

func (t *transaction) addRecord(r *request, record *directformat.Record, target *commitTarget) error {
	committed := &target.committed
	if record.Kind != directformat.IfVersion || record.Operand == 0 {
		t.pinTarget(target)
	}
	switch record.Kind {
	case directformat.IfVersion:
		if record.Operand != uint64(committed.Version) {
			return unix.ECANCELED
		} else if record.Operand != 0 {
			t.Conditions = append(t.Conditions, clientcore.IfVersion(committed.Key, committed.Version))
		}
		return nil
	case directformat.IfBytes:
		if committed.FileID == 0 || int64(record.Operand) > committed.Size {
			return unix.ECANCELED
		}
		t.Conditions = append(t.Conditions, clientcore.IfBytes(committed.Key, int64(record.Operand), record.Data))
		return permission.CheckAccess(&r.Caller, committed.Key, &committed.Info, unix.R_OK)
	case directformat.Remove:
		return t.addRemoval(r, target)
	}
	if target.current.FileID == 0 {
		return t.addCreation(r, record, target)
	}
	if record.Kind != directformat.Patch && t.server.config.Names.IsProtectedFromCreate(r.Uid, &target.path.directory, &target.current) {
		return unix.EACCES
	}
	return t.addWrite(r, record, &target.current)
}

func (t *transaction) addCreation(r *request, record *directformat.Record, target *commitTarget) error {
	directory := &target.path.directory
	if record.Kind == directformat.Patch || !target.path.hasParent() {
		return unix.ENOENT
	}
	attributes := t.server.config.Names.GetNewAttributes(r, directory, unix.S_IFREG|uint32(record.Operand))
	target.current.Info = fstree.NewInfo(attributes)
	put := clientcore.Put(target.path.key, clientcore.Bytes(record.Data))
	t.Mutations = append(t.Mutations, put.WithAttributes(attributes, 0).WithFileID(target.current.FileID))
	return permission.CheckAccess(&r.Caller, directory.Key, &directory.Info, unix.W_OK|unix.X_OK)
}

func (t *transaction) addWrite(r *request, record *directformat.Record, file *fstree.Entry) error {
	var mutation clientcore.Mutation
	switch record.Kind {
	case directformat.Put:
		mutation = clientcore.Put(file.Key, clientcore.Bytes(record.Data)).WithSameIdentity()
	case directformat.Append:
		mutation = clientcore.Append(file.Key, clientcore.Bytes(record.Data))
	default:
		err := fstree.CheckFileSize(record.Operand + uint64(len(record.Data)))
		if err != nil {
			return err
		}
		mutation = clientcore.Patch(file.Key, int64(record.Operand), clientcore.Bytes(record.Data))
	}
	var changes backend.WriteBuffer
	changes.MarkModified()
	changes.DropPrivileges(&r.Caller, file.Mode)
	changes.Attributes.ModifyTime = t.WallTime
	t.Mutations = append(t.Mutations, mutation.WithAttributes(changes.Attributes, changes.Mask))
	if file.Version == 0 {
		// The transaction has created the file.
		return nil
	}
	return permission.CheckAccess(&r.Caller, file.Key, &file.Info, unix.W_OK)
}

func (t *transaction) addRemoval(r *request, target *commitTarget) error {
	file := target.current
	if file.FileID == 0 {
		return nil
	}
	target.current.Info = clientcore.Info{}
	t.Mutations = append(t.Mutations, clientcore.Delete(file.Key))
	return permission.CheckRemoval(&r.Caller, &target.path.directory, &file)
}
