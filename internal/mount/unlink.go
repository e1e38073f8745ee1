package mount

import (
	"math/rand/v2"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// temporaryArea holds the large files that were unlinked before their first commit.
const temporaryArea = "unlinked"

func (v *volume) newTemporaryKey() string {
	return v.getInternalKey(temporaryArea, strconv.FormatUint(rand.Uint64(), 16))
}

func isTemporaryKey(key string) bool {
	return strings.HasPrefix(key, client.ReservedPrefix+temporaryArea+"/")
}

// requireEmpty returns the condition that the directory at key has no children.
func (v *volume) requireEmpty(r *request, key string) (client.Condition, error) {
	if len(v.findPendingFilesUnder(key)) > 0 {
		return client.Condition{}, unix.ENOTEMPTY
	}
	page, err := v.client.List(r.GetContext(), client.ListRequest{Prefix: key, After: key, Limit: 1})
	if err == nil && len(page.Entries) > 0 {
		err = unix.ENOTEMPTY
	}
	return client.IfPrefixUnchanged(key, page.Timestamp), err
}

func (v *volume) remove(r *request, target *entry) error {
	if isDirectoryKey(target.key) {
		isEmpty, err := v.requireEmpty(r, target.key)
		if err != nil {
			return err
		}
		defer v.forget(target.key)
		_, err = v.commitForCaller(r, client.Transaction{
			Conditions: []client.Condition{client.IfExists(target.key), isEmpty}, Mutations: []client.Mutation{client.Delete(target.key)},
		})
		return err
	}
	pendingFiles := v.findPendingFilesUnder(target.key)
	if target.Version == 0 {
		if !v.unlinkPendingFiles(pendingFiles) {
			return v.waitForCommits(r, pendingFiles)
		}
		return nil
	}
	if err := v.removeFile(r, target); err != nil {
		return err
	}
	v.unlinkPendingFiles(pendingFiles)
	return nil
}

// waitForCommits returns client.ErrConflict once files have no commit in flight.
func (v *volume) waitForCommits(r *request, files []*file) error {
	for _, open := range files {
		if err := open.mutex.lock(r); err != nil {
			return err
		}
		open.mutex.unlock()
	}
	return client.ErrConflict
}

// unlinkPendingFiles keeps files from being committed under their name. It
// returns false if that is too late for one of them, or if there is none.
func (v *volume) unlinkPendingFiles(files []*file) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isComplete := len(files) > 0
	for _, pending := range files {
		if pending.isSealed || pending.isTemporary {
			isComplete = false
			continue
		}
		v.removePendingFile(pending)
		pending.key, pending.isTemporary = v.newTemporaryKey(), true
		pending.seal()
	}
	return isComplete
}

func (v *volume) deleteTemporary(key string) {
	v.runInBackground("delete unlinked file", func(w waiter) error {
		_, err := v.commit(w, client.Transaction{Mutations: []client.Mutation{client.Delete(key)}})
		return err
	})
}
