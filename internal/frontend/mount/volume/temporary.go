package volume

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// CreateTemporary serves O_TMPFILE with a new file that has lost its name before its first commit.
func CreateTemporary(r *request, v *Volume, attributes clientcore.Attributes, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	if !fstree.IsAppending(flags) {
		// Only a replacement streams to the cluster.
		flags |= unix.O_TRUNC
	}
	opened, _, err := v.openPending(r, fstree.Address{Key: v.Store.NewTemporaryKey()}, &fstree.Record{Info: fstree.NewInfo(attributes)}, flags)
	if err != nil {
		return nil, fstree.Entry{}, err
	}
	f := opened.(*Handle).File.Load()
	v.unlinkPendingFiles([]*File{f})
	return opened, f.getPublishedEntry(), nil
}

// reopenTemporary serves an open through /proc/PID/fd or /dev/stdout. No close commits a temporary file, so
// all of its descriptors share one write buffer, and O_TRUNC truncates that instead of starting a rewrite.
func (v *Volume) reopenTemporary(r *request, at fstree.Address, pending *File, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	opened, found, err := v.openExisting(r, at, pending, flags&^unix.O_TRUNC)
	if err != nil {
		return nil, found, err
	}
	h := opened.(*Handle)
	if flags&unix.O_TRUNC == 0 {
		found, err = h.File.Load().Stat(r)
	} else {
		h.endPass()
		found, err = h.File.Load().updateThrough(r, []*Handle{h}, func(current *fstree.Entry) (fstree.Change, error) {
			var changes backend.WriteBuffer
			changes.DropPrivileges(&r.Caller, current.Mode)
			truncation := fstree.Change{Attributes: changes.Attributes, Mask: changes.Mask, IsResize: true}
			return truncation, permission.CheckOpen(&r.Caller, current.Key, &current.Info, flags)
		})
	}
	if err != nil {
		h.Release()
		return nil, found, err
	}
	return h, found, nil
}

// FindTemporaryFile returns the open file with fileID if that has never had a committed name, and otherwise nil.
func FindTemporaryFile(v *Volume, fileID uint64) *File {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[fileID] {
		if backend.IsTemporaryKey(f.Key) {
			return f
		}
	}
	return nil
}

// LinkTemporaryFile gives a result of FindTemporaryFile the name target, with all that has been written to it. It commits the
// content under the temporary key first, because a write buffer that has streamed cannot be submitted again after EEXIST.
func LinkTemporaryFile(r *request, f *File, target fstree.Address) (linked fstree.Entry, _ error) {
	f, err := f.lock(r)
	if err != nil {
		return linked, err
	}
	defer f.mergeAndUnlock(r)
	if err := cmp.Or(f.failure, findLoss(f)); err != nil {
		// The name would show a part of the content.
		return linked, err
	} else if err := f.commitOrKeepInPlace(r); err != nil {
		return linked, err
	}
	v := f.volume
	err = v.Store.RetryConflicts(func() error {
		current, err := fstree.RequireExisting(f.resolve(r, v.Store.Fetch))
		if err != nil {
			return fstree.StaleIfAbsent(err)
		} else if !backend.IsTemporaryKey(current.Key) {
			return unix.EPERM
		}
		target.FileID = current.FileID
		result, err := v.Store.CommitForCaller(r, clientcore.Transaction{
			Conditions: append(backend.RequireFreeName(target), clientcore.IfAbsent(target.Key), clientcore.IfVersion(current.Key, current.Version)),
			Mutations:  append(backend.MoveObject(current.Key, target.Key, current.Info), v.Store.RecordMove(target)),
		})
		if err == nil || errors.Is(err, clientcore.ErrUnknownOutcome) {
			// From now on a close commits the file, and the last one does not delete it.
			f.handleEvent(openfile.GiveName)
		}
		switch conflictKey := backend.GetConflictKey(err); {
		case err == nil:
			v.MoveOpenFiles(fstree.Address{Key: current.Key, FileID: current.FileID}, target)
			linked = v.NewEntry(target, current.Info)
			linked.Version, linked.ChangeTime = result.Version, result.WallTime
		case conflictKey == target.Key || conflictKey == target.Key+"/":
			return unix.EEXIST
		case conflictKey != "" && conflictKey != current.Key:
			return cmp.Or(v.Store.FollowParent(r, &target), err)
		}
		return err
	})
	return linked, err
}

// findLoss returns the cause for which changes through a descriptor of f have been dropped, or nil.
func findLoss(f *File) error {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	for _, h := range f.Handles {
		if loss := cmp.Or(h.loss.Load(), h.foreignLoss.Load()); loss != nil {
			return loss.cause
		}
	}
	return nil
}
