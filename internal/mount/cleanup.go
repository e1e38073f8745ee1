package mount

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
)

const (
	// A mount renews its unlinked open files every renewalInterval. Any mount
	// deletes those, and lock sessions, that have not changed for abandonedAge
	// of log time, which only the crash of their mount leaves behind.
	renewalInterval = time.Hour
	abandonedAge    = 24 * time.Hour
	// firstRenewalTime keeps a short-lived mount from listing anything.
	firstRenewalTime = time.Minute
)

func (fs *fileSystem) runCleanup() {
	v := fs.volume
	for elapsed := openFileCheckInterval; clock.Sleep(v.ctx, openFileCheckInterval) == nil; elapsed += openFileCheckInterval {
		fs.transactions.removeIdleViews()
		v.runInBackground("hold unlinked files", v.holdRemovedFiles)
		v.runInBackground("delete unlinked files", v.deleteExpiredFiles)
		if elapsed%renewalInterval == firstRenewalTime {
			v.runInBackground("renew unlinked files", v.renewUnlinkedFiles)
			if !fs.isReadOnly {
				v.runInBackground("delete abandoned objects", v.deleteAbandoned)
			}
		}
	}
}

func (v *volume) getOpenFiles() []*file {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Collect(maps.Values(v.files))
}

func (v *volume) renewUnlinkedFiles(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		if key, _ := open.getLocation(); isRemovedKey(key) || open.isUnlinked() {
			err = errors.Join(err, v.commitHold(w, key, false))
		}
	}
	return err
}

func (v *volume) deleteAbandoned(w waiter) (err error) {
	for _, area := range []string{temporaryArea, sessionArea, removedArea} {
		err = errors.Join(err, v.deleteInternalObjects(w, area, func(info *client.Info, age time.Duration) bool {
			return age >= abandonedAge || area == removedArea && !isHeld(info) && age >= firstRenewalTime
		}))
	}
	return err
}

// deleteInternalObjects deletes the objects of area that isSelected accepts,
// unless they change meanwhile. age is in log time.
func (v *volume) deleteInternalObjects(w waiter, area string, isSelected func(info *client.Info, age time.Duration) bool) error {
	request := client.ListRequest{Prefix: v.getInternalKey(area, ""), Delimiter: "/"}
	for {
		page, err := v.client.List(w.GetContext(), request)
		var transaction client.Transaction
		for _, candidate := range page.Entries {
			request.After = candidate.Key
			if !isDirectoryKey(candidate.Key) && isSelected(&candidate.Info, page.Timestamp.GetLogTime()-candidate.Version.GetLogTime()) {
				transaction.Conditions = append(transaction.Conditions, client.IfVersion(candidate.Key, candidate.Version))
				transaction.Mutations = append(transaction.Mutations, client.Delete(candidate.Key))
			}
		}
		if len(transaction.Mutations) > 0 {
			_, err = v.client.Commit(w.GetContext(), transaction)
		}
		if err != nil || !page.HasMore {
			return err
		}
	}
}

// shutDown commits buffered in-place writes and frees the locks and unlinked
// files. A replacement that was never closed is dropped.
func (v *volume) shutDown(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		key, _ := open.getLocation()
		if open.isUnlinked() {
			v.deleteTemporary(key)
		} else if open.isDirty.Load() && open.mutex.lock(w) == nil {
			if open.draft != nil && !open.draft.isReplacement() {
				err = errors.Join(err, open.commit(w))
			}
			open.mutex.unlock()
		}
		if isRemovedKey(key) {
			v.releaseHold(key)
		}
	}
	v.mutex.Lock()
	lastVersion := slices.Max(v.removalVersions[:])
	v.mutex.Unlock()
	if lastVersion != 0 {
		err = errors.Join(err, v.deleteUnheldFiles(w, lastVersion))
	}
	return errors.Join(err, v.locks.endSession(w))
}
