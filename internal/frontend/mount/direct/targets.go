package direct

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// commitTarget is a path of a transaction.
type commitTarget struct {
	// name is the path as the records have it, and recordIndex that of the first of those.
	name        string
	recordIndex int
	path        resolvedPath
	// committed is the state before the transaction, and current that after the records so far.
	// The FileID of an absent file is zero, and so is the Version of one that the transaction has created.
	committed, current fstree.Entry
	// isPinned says that the transaction is conditioned on the identity of committed.
	isPinned bool
	// history has the mutations of the current file, if the transaction has a rename.
	history []clientcore.Mutation
	// origin is the target whose committed file has been renamed to this one, or nil.
	origin *commitTarget
	// deletionIndex is that of the mutation by which a rename has taken committed from its key.
	deletionIndex int
}

func (c *commitTarget) isDirectory() bool {
	return c.current.FileID != 0 && fstree.IsDirectoryKey(c.current.Key)
}

// collectTargets sets t.targets, and returns them in the order of the records.
func (t *transaction) collectTargets() (ordered []*commitTarget) {
	t.targets = make(map[string]*commitTarget, len(t.records))
	addTarget := func(name string, recordIndex int) {
		if t.targets[name] == nil {
			t.targets[name] = &commitTarget{name: name, recordIndex: recordIndex}
			ordered = append(ordered, t.targets[name])
		}
	}
	for index, record := range t.records {
		if record.Kind != directformat.IfRefused && record.Kind != directformat.IfListed {
			addTarget(record.Path, index)
		}
		if record.Kind == directformat.Rename {
			addTarget(string(record.Data), index)
		}
	}
	return ordered
}

// resolveTargets sets t.targets. It reads all of their files in one round trip.
func (t *transaction) resolveTargets(r *request) (err error) {
	store, ordered := t.server.config.Volume.Store, t.collectTargets()
	var unread []*commitTarget
	var reads []clientcore.ReadRequest
	for _, target := range ordered {
		if target.path, err = t.server.newPath(r, target.name); err != nil {
			return t.failRecord(target.recordIndex, err)
		}
		// The state decides which mutations are needed, so it must be final.
		key := target.path.key
		if err := store.CancelUndecidedCommits(r, backend.CommitTarget{Key: key}, backend.CommitTarget{Key: key + "/"}); err != nil {
			return err
		}
		cached, isFresh := store.GetFresh(r, key)
		if isFresh {
			target.committed.Info = cached.Info
		} else {
			// The read asks for no lease, which could delay the commit.
			unread, reads = append(unread, target), append(reads, clientcore.ReadRequest{Key: key})
		}
	}
	files, err := store.Client.ReadMany(r.GetContext(), reads...)
	if err != nil {
		return err
	}
	for index, target := range unread {
		target.committed.Info = files[index].Info
	}
	if err := t.findAbsentDirectories(r, ordered); err != nil {
		return err
	}
	for _, target := range ordered {
		if err := t.resolveTarget(r, target); err != nil {
			return t.failRecord(target.recordIndex, err)
		}
	}
	return nil
}

// findAbsentDirectories reads the directories that have the names of absent files, in one round trip.
// It leaves a single one to resolvePath, whose read the cache keeps.
func (t *transaction) findAbsentDirectories(r *request, targets []*commitTarget) error {
	store := t.server.config.Volume.Store
	var unread []*commitTarget
	var reads []clientcore.ReadRequest
	for _, target := range targets {
		if target.committed.Version != 0 {
			continue
		}
		key := target.path.key + "/"
		if _, isFresh := store.GetFresh(r, key); !isFresh {
			unread, reads = append(unread, target), append(reads, clientcore.ReadRequest{Key: key})
		}
	}
	if len(reads) < 2 {
		return nil
	}
	directories, err := store.Client.ReadMany(r.GetContext(), reads...)
	if err != nil {
		return err
	}
	for index, target := range unread {
		target.path.isDirectoryAbsent = !directories[index].Exists()
	}
	return nil
}

// resolveTarget completes target.committed, whose Info has been read.
func (t *transaction) resolveTarget(r *request, target *commitTarget) (err error) {
	target.committed, err = t.server.resolvePath(r, &target.path, &target.committed.Info)
	if errors.Is(err, unix.EISDIR) {
		if target.committed, err = t.server.resolveDirectory(r, &target.path); isPathRefusal(err) {
			return clientcore.ErrConflict
		}
	} else if fileID := target.committed.FileID; err == nil && !slices.Contains(t.settledFileIDs, fileID) {
		err = volume.SettleWriteBuffers(r, t.server.config.Volume, &target.committed)
		if fileID != 0 && errors.Is(err, clientcore.ErrConflict) {
			t.settledFileIDs = append(t.settledFileIDs, fileID)
		}
	}
	target.current = target.committed
	return err
}

// pinTarget keeps the transaction from reaching a file or directory other than the one that was checked.
func (t *transaction) pinTarget(target *commitTarget) {
	if target.isPinned {
		return
	}
	target.isPinned = true
	if committed := &target.committed; committed.FileID != 0 {
		t.Conditions = append(t.Conditions, fstree.RequireUnreserved(committed.Key, committed.FileID))
		return
	}
	t.pinDirectory(&target.path.directory)
	t.Conditions = append(t.Conditions, clientcore.IfAbsent(target.path.key+"/"), clientcore.IfAbsent(target.path.key))
}

func (t *transaction) pinDirectory(directory *fstree.Entry) {
	if directory.Key != t.server.config.Volume.Store.Prefix {
		t.Conditions = append(t.Conditions, fstree.RequireUnreserved(directory.Key, directory.FileID))
	}
}

// addMutation adds a change of the current file of target.
func (t *transaction) addMutation(target *commitTarget, mutation clientcore.Mutation) {
	t.Mutations = append(t.Mutations, mutation)
	if t.hasRename {
		target.history = append(target.history, mutation)
	}
}

// clearTarget deletes whatever has the key of target.
func (t *transaction) clearTarget(target *commitTarget) {
	key := target.path.key
	if target.isDirectory() {
		key = target.current.Key
	}
	t.Mutations = append(t.Mutations, clientcore.Delete(key))
	target.current, target.history, target.origin = fstree.Entry{}, nil, nil
}
