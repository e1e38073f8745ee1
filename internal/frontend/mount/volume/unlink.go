package volume

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/namespace"
)

// newDirectoryRemoval returns the transaction that removes target, which may be absent, if it is empty.
func (v *Volume) newDirectoryRemoval(r *request, target *fstree.Entry) (transaction clientcore.Transaction, _ error) {
	at := target.GetAddress()
	if len(v.FindUncommittedFiles(at)) > 0 {
		return transaction, unix.ENOTEMPTY
	}
	directory, err := namespace.ReadDirectory(r.GetContext(), v.Store.Client, at.Key, nil)
	switch {
	case err != nil:
		return transaction, err
	case directory.Marker.FileID != at.FileID:
		return transaction, clientcore.ErrConflict
	case !directory.IsEmpty():
		return transaction, unix.ENOTEMPTY
	case at.FileID != 0:
		transaction.Mutations = []clientcore.Mutation{clientcore.Delete(at.Key), clientcore.Delete(v.Store.GetMoveKey(at))}
	}
	transaction.Conditions = []clientcore.Condition{directory.GetCondition()}
	return transaction, nil
}

// Remove implements fstree.Tree.
func (v *Volume) Remove(r *request, target *fstree.Entry) error {
	at := target.GetAddress()
	if fstree.IsDirectoryKey(at.Key) {
		transaction, err := v.newDirectoryRemoval(r, target)
		if err == nil {
			_, err = v.Store.CommitForCaller(r, transaction)
		}
		return err
	}
	uncommitted := v.FindUncommittedFiles(at)
	if target.Version == 0 {
		if err := v.Store.Locks.CheckCaller(r); err != nil {
			return err
		}
		if !v.unlinkPendingFiles(uncommitted) {
			return waitForCommits(r, uncommitted)
		}
		return nil
	}
	err := v.removeFile(r, target, clientcore.Transaction{})
	if err == nil {
		v.unlinkPendingFiles(uncommitted)
	}
	return err
}

// waitForCommits returns clientcore.ErrConflict once files have no commit in flight.
func waitForCommits(r *request, files []*File) error {
	for _, open := range files {
		if err := open.mutex.Lock(r); err != nil {
			return err
		}
		open.mutex.Unlock()
	}
	return clientcore.ErrConflict
}

// unlinkPendingFiles keeps files from being committed under their name. It
// returns false if that is too late for one of them, or if there is none.
func (v *Volume) unlinkPendingFiles(files []*File) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isComplete := len(files) > 0
	for _, pending := range files {
		if pending.state.GetState().Phase != openfile.Private {
			isComplete = false
			continue
		}
		v.removePendingFile(pending)
		pending.Key, pending.Ancestors = v.Store.NewTemporaryKey(), nil
		pending.handleEvent(openfile.Unlink)
	}
	return isComplete
}
