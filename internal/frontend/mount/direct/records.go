package direct

import (
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// addRecord translates the record at index.
func (t *transaction) addRecord(r *request, index int) (err error) {
	record := &t.records[index]
	target := t.targets[record.Path]
	switch record.Kind {
	case directformat.IfRefused:
		conditions, err := t.server.requireRefusal(r, record)
		t.Conditions = append(t.Conditions, conditions...)
		return err
	case directformat.IfListed:
		if t.listedKeys == nil {
			t.listedKeys = make(map[int]string)
		}
		t.listedKeys[index], err = t.addListingCondition(r, record)
		return err
	case directformat.Rename:
		return t.addRename(r, record, target)
	}
	if record.Kind != directformat.IfVersion || record.Operand == 0 {
		t.pinTarget(target)
	}
	switch {
	case record.Kind.IsCondition():
		return t.addFileCondition(r, record, &target.committed)
	case record.Kind == directformat.MakeDirectory:
		return t.addDirectory(r, record, target)
	case record.Kind == directformat.RemoveDirectory:
		return t.addDirectoryRemoval(r, target)
	case record.Kind == directformat.Remove:
		return t.addRemoval(r, target)
	case target.isDirectory():
		return unix.EISDIR
	case record.Kind == directformat.SetTTL:
		return t.addTTL(r, time.Duration(record.Operand), target)
	case record.Kind == directformat.Add:
		t.counterIndexes = append(t.counterIndexes, len(t.Mutations))
	}
	if target.current.FileID != 0 {
		return t.addWrite(r, record, target)
	}
	creation := clientcore.Put(target.path.key, clientcore.Bytes(record.Data))
	switch record.Kind {
	case directformat.Patch:
		return unix.ENOENT
	case directformat.Add:
		creation = clientcore.Add(target.path.key, record.GetDelta())
	}
	return t.addCreation(r, target, creation, unix.S_IFREG|uint32(record.Operand))
}

func (t *transaction) addFileCondition(r *request, record *directformat.Record, committed *fstree.Entry) error {
	switch {
	case fstree.IsDirectoryKey(committed.Key) && record.Kind == directformat.IfCounterAtLeast:
		return unix.EISDIR
	case fstree.IsDirectoryKey(committed.Key):
		return unix.ECANCELED
	case record.Kind == directformat.IfCounterAtLeast:
		return t.addCounterCondition(r, record, committed)
	case record.Kind == directformat.IfBytes:
		if committed.FileID == 0 || int64(record.Operand) > committed.Size {
			return unix.ECANCELED
		}
		t.Conditions = append(t.Conditions, clientcore.IfBytes(committed.Key, int64(record.Operand), record.Data))
		return permission.CheckAccess(&r.Caller, committed.Key, &committed.Info, unix.R_OK)
	case record.Operand != uint64(committed.Version):
		return unix.ECANCELED
	case record.Operand != 0:
		t.Conditions = append(t.Conditions, clientcore.IfVersion(committed.Key, committed.Version))
	}
	return nil
}

// addCreation adds creation, which makes an object of mode at the absent target.
func (t *transaction) addCreation(r *request, target *commitTarget, creation clientcore.Mutation, mode uint32) error {
	directory, err := t.findParent(target)
	if err != nil {
		return err
	}
	attributes := t.server.config.Names.GetNewAttributes(r, directory, mode)
	t.placeEntry(target, directory, creation.GetKey(), fstree.NewInfo(attributes))
	t.addMutation(target, creation.WithAttributes(attributes, 0).WithFileID(target.current.FileID))
	return permission.CheckAccess(&r.Caller, directory.Key, &directory.Info, unix.W_OK|unix.X_OK)
}

func (t *transaction) addWrite(r *request, record *directformat.Record, target *commitTarget) error {
	file, access := &target.current, uint32(unix.W_OK)
	directory, err := t.findParent(target)
	if err != nil {
		return err
	} else if record.Kind != directformat.Patch && t.server.config.Names.IsProtectedFromCreate(r.Uid, directory, file) {
		return unix.EACCES
	}
	var mutation clientcore.Mutation
	switch record.Kind {
	case directformat.Put:
		mutation = clientcore.Put(file.Key, clientcore.Bytes(record.Data)).WithSameIdentity()
	case directformat.Append:
		mutation = clientcore.Append(file.Key, clientcore.Bytes(record.Data))
	case directformat.Add:
		mutation, access = clientcore.Add(file.Key, record.GetDelta()), unix.R_OK|unix.W_OK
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
	t.addMutation(target, mutation.WithAttributes(changes.Attributes, changes.Mask))
	if file.Version == 0 {
		// The transaction has created the file.
		return nil
	}
	return permission.CheckAccess(&r.Caller, file.Key, &file.Info, access)
}

// addTTL clears the expiry of a file if ttl is zero. Any other ttl removes the file later, and needs that permission too.
func (t *transaction) addTTL(r *request, ttl time.Duration, target *commitTarget) error {
	file := &target.current
	if file.FileID == 0 {
		return unix.ENOENT
	}
	if file.Version != 0 {
		if err := permission.CheckAccess(&r.Caller, file.Key, &file.Info, unix.W_OK); err != nil {
			return err
		}
	}
	if ttl == 0 {
		t.addMutation(target, clientcore.ClearTTL(file.Key))
		return nil
	}
	t.addMutation(target, clientcore.SetTTL(file.Key, ttl))
	return t.checkRemoval(r, target)
}

// checkRemoval tests whether the caller may remove the current file or directory of target.
func (t *transaction) checkRemoval(r *request, target *commitTarget) error {
	directory, err := t.findParent(target)
	if err != nil {
		return err
	}
	return permission.CheckRemoval(&r.Caller, directory, &target.current)
}

func (t *transaction) addRemoval(r *request, target *commitTarget) error {
	if target.current.FileID == 0 {
		return nil
	} else if target.isDirectory() {
		return unix.EISDIR
	}
	err := t.checkRemoval(r, target)
	t.clearTarget(target)
	return err
}
