package mount

import (
	"math/rand/v2"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/namespace"
)

// temporaryArea holds the large files that were unlinked before their first commit.
const temporaryArea = "unlinked"

func (v *volume) newTemporaryKey() string {
	return v.getInternalKey(temporaryArea, strconv.FormatUint(rand.Uint64(), 16))
}

// isUnlinkedKey reports whether key is that of a file without a name.
func isUnlinkedKey(key string) bool {
	return strings.HasPrefix(key, clientcore.ReservedPrefix+temporaryArea+"/") || object.IsRemovedKey(key)
}

// newDirectoryRemoval returns the transaction that removes target, which may be absent, if it is empty.
func (v *volume) newDirectoryRemoval(r *request, target *fstree.Entry) (transaction clientcore.Transaction, _ error) {
	at := target.GetAddress()
	if len(v.findUncommittedFiles(at)) > 0 {
		return transaction, unix.ENOTEMPTY
	}
	directory, err := namespace.ReadDirectory(r.GetContext(), v.client, at.Key, nil)
	switch {
	case err != nil:
		return transaction, err
	case directory.Marker.FileID != at.FileID:
		return transaction, clientcore.ErrConflict
	case !directory.IsEmpty():
		return transaction, unix.ENOTEMPTY
	case at.FileID != 0:
		transaction.Mutations = []clientcore.Mutation{clientcore.Delete(at.Key), clientcore.Delete(v.getMoveKey(at))}
	}
	transaction.Conditions = []clientcore.Condition{directory.GetCondition()}
	return transaction, nil
}

func (v *volume) Remove(r *request, target *fstree.Entry) error {
	at := target.GetAddress()
	if fstree.IsDirectoryKey(at.Key) {
		transaction, err := v.newDirectoryRemoval(r, target)
		if err == nil {
			_, err = v.commitForCaller(r, transaction)
		}
		return err
	}
	uncommitted := v.findUncommittedFiles(at)
	if target.Version == 0 {
		if err := v.locks.CheckCaller(r); err != nil {
			return err
		}
		if !v.unlinkPendingFiles(uncommitted) {
			return v.waitForCommits(r, uncommitted)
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
func (v *volume) waitForCommits(r *request, files []*file) error {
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
func (v *volume) unlinkPendingFiles(files []*file) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isComplete := len(files) > 0
	for _, pending := range files {
		if pending.state.GetState().Phase != openfile.Private {
			isComplete = false
			continue
		}
		v.removePendingFile(pending)
		pending.Key, pending.Ancestors = v.newTemporaryKey(), nil
		pending.handleEvent(openfile.Unlink)
	}
	return isComplete
}

func (v *volume) deleteTemporary(key string) {
	v.runInBackground("delete unlinked file", func(w waiter) error {
		_, err := v.commit(w, clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete(key)}})
		return err
	})
}
