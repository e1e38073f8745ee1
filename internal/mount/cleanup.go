package mount

import (
	"errors"
	"time"

	"tierstore.example/tierstore/client"
)

const (
	cleanupInterval = time.Minute
	// A mount renews its unlinked open files every renewalInterval. Any mount
	// deletes those, and lock sessions, that have not changed for abandonedAge
	// of log time, which only the crash of their mount leaves behind.
	renewalInterval = time.Hour
	abandonedAge    = 24 * time.Hour
)

func (fs *fileSystem) runCleanup() {
	v := fs.volume
	for elapsed := time.Duration(0); sleep(v.ctx, cleanupInterval, nil) == nil; elapsed += cleanupInterval {
		fs.transactions.removeIdleViews()
		if elapsed%renewalInterval == 0 && !fs.isReadOnly {
			v.runInBackground("renew unlinked files", v.renewUnlinkedFiles)
			v.runInBackground("delete abandoned objects", func(w waiter) error { return v.deleteAbandoned(w, abandonedAge) })
		}
	}
}

func (v *volume) getOpenFiles() []*file {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	files := make([]*file, 0, len(v.files))
	for _, open := range v.files {
		files = append(files, open)
	}
	return files
}

func (v *volume) renewUnlinkedFiles(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		if open.isUnlinked() {
			key, _ := open.getLocation()
			_, renewalErr := v.commit(w, client.Transaction{Mutations: []client.Mutation{client.SetAttributes(key, client.Attributes{}, 0)}})
			err = errors.Join(err, renewalErr)
		}
	}
	return err
}

func (v *volume) deleteAbandoned(w waiter, age time.Duration) error {
	var transaction client.Transaction
	for _, area := range []string{temporaryArea, sessionArea} {
		page, err := v.client.List(w.GetContext(), client.ListRequest{Prefix: v.getInternalKey(area, ""), Delimiter: "/"})
		if err != nil {
			return err
		}
		for _, candidate := range page.Entries {
			if !isDirectoryKey(candidate.Key) && page.Timestamp.GetLogTime()-candidate.Version.GetLogTime() >= age {
				transaction.Conditions = append(transaction.Conditions, client.IfVersion(candidate.Key, candidate.Version))
				transaction.Mutations = append(transaction.Mutations, client.Delete(candidate.Key))
			}
		}
	}
	if len(transaction.Mutations) == 0 {
		return nil
	}
	_, err := v.commit(w, transaction)
	return err
}

// shutDown commits buffered in-place writes and frees the locks and unlinked
// files. A replacement that was never closed is dropped.
func (v *volume) shutDown(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		if key, _ := open.getLocation(); open.isUnlinked() {
			v.deleteTemporary(key)
		} else if open.isDirty.Load() && open.mutex.lock(w) == nil {
			if open.draft != nil && !open.draft.isReplacement() {
				err = errors.Join(err, open.commit(w))
			}
			open.mutex.unlock()
		}
	}
	return errors.Join(err, v.locks.endSession(w))
}
