package mount

import (
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// A mount renews its unlinked open files every renewalInterval. Any mount
	// deletes those, and lock sessions, that have not changed for abandonedAge
	// of log time, which only the crash of their mount leaves behind.
	renewalInterval = time.Hour
	abandonedAge    = clientwire.HoldLifetime
	// firstRenewalTime keeps a short-lived mount from listing anything.
	firstRenewalTime = time.Minute
)

// cleanupSchedule has clock times. It passes to a successor, so that frequent handovers postpone nothing.
type cleanupSchedule struct{ nextCheckAt, nextRenewalAt time.Duration }

func (fs *fileSystem) runCleanup() {
	for clock.Sleep(fs.volume.ctx, fs.cleanup.nextCheckAt-clock.Now()) == nil {
		fs.cleanUp()
	}
}

func (fs *fileSystem) cleanUp() {
	v := fs.volume
	// A successor must not repeat a check, which counts toward the grace of removed files.
	v.backgroundMutex.RLock()
	defer v.backgroundMutex.RUnlock()
	fs.transactions.removeIdleViews()
	v.readMemory.Reclaim(fs.nodes.listPasses, callers.IsThreadRunning, v.limits.read/8, readpass.MaxIdleTime)
	v.runInBackground("hold unlinked files", v.holdRemovedFiles)
	v.runInBackground("delete unlinked files", v.deleteExpiredFiles)
	if v.moveCount.Load() >= fileMovesPerDeletion {
		v.runInBackground("delete expired move records", v.deleteExpiredFileMoves)
	}
	if clock.Now() >= fs.cleanup.nextRenewalAt {
		v.runInBackground("renew unlinked files", v.renewUnlinkedFiles)
		if !fs.isReadOnly {
			v.runInBackground("delete abandoned objects", v.deleteAbandoned)
			v.runInBackground("delete the markers above lock tables", func(w waiter) error { return v.locks.DeleteMarkers(w) })
		}
		fs.cleanup.nextRenewalAt = clock.Now() + renewalInterval
	}
	fs.cleanup.nextCheckAt = clock.Now() + openFileCheckInterval
}

func (v *volume) renewUnlinkedFiles(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		known := open.getPublishedEntry()
		if object.IsRemovedKey(known.Key) {
			err = errors.Join(err, v.commitHold(w, known.GetAddress(), false))
		} else if known.IsUnlinked && known.Version != 0 {
			_, renewalErr := v.client.Apply(w.GetContext(), clientcore.SetAttributes(known.Key, clientcore.Attributes{}, 0))
			err = errors.Join(err, renewalErr)
		}
	}
	return err
}

func (v *volume) deleteAbandoned(w waiter) (err error) {
	isAbandoned := func(_ *clientcore.Info, age time.Duration) bool { return age >= abandonedAge }
	for _, area := range []string{temporaryArea, filelock.SessionArea} {
		err = errors.Join(err, v.deleteInternalObjects(w, clientcore.ReservedPrefix+area+"/", isAbandoned))
	}
	return errors.Join(err, v.deleteOrphanedDirectoryMoves(w))
}

// deleteInternalObjects deletes the credential's objects under areaPrefix that isSelected accepts,
// unless they change meanwhile. age is in log time.
func (v *volume) deleteInternalObjects(
	w waiter, areaPrefix string, isSelected func(info *clientcore.Info, age time.Duration) bool,
) error {
	request := clientcore.ListRequest{Prefix: areaPrefix + v.accessPrefix, Delimiter: "/"}
	for {
		page, err := v.client.List(w.GetContext(), request)
		var transaction clientcore.Transaction
		for _, candidate := range page.Entries {
			if !fstree.IsDirectoryKey(candidate.Key) && isSelected(&candidate.Info, page.Timestamp.GetLogTime()-candidate.Version.GetLogTime()) {
				transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(candidate.Key, candidate.Version))
				transaction.Mutations = append(transaction.Mutations, clientcore.Delete(candidate.Key))
			}
		}
		if len(transaction.Mutations) > 0 {
			_, err = v.client.Commit(w.GetContext(), transaction)
		}
		if errors.Is(err, clientcore.ErrConflict) {
			// Another mount or a node has deleted or held one of the page's objects.
			continue
		} else if err != nil || !page.HasMore {
			return err
		}
		if count := len(page.Entries); count > 0 {
			request.After = page.Entries[count-1].Key
		}
	}
}

// shutDown commits buffered in-place writes and frees the locks and unlinked
// files. A pending file that was never closed is dropped.
func (v *volume) shutDown(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		key, _ := open.getLocation()
		if open.isUnlinked() && open.getPublishedInfo().Version != 0 {
			v.deleteTemporary(key)
		} else if open.isDirty.Load() && open.mutex.Lock(w) == nil {
			if open.writeBuffer != nil && !open.isPending() && !open.writeBuffer.isReplacement() {
				err = errors.Join(err, open.commit(w))
			}
			open.mutex.Unlock()
		}
	}
	return errors.Join(err, v.releaseAllHolds(w), v.locks.EndSession(w))
}
