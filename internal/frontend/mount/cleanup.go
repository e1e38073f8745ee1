package mount

import (
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// cleanupSchedule has clock times. It passes to a successor, so that frequent handovers postpone nothing.
type cleanupSchedule struct{ nextCheckAt, nextRenewalAt time.Duration }

func (fs *fileSystem) runCleanup() {
	for clock.Sleep(fs.volume.store.Context, fs.cleanup.nextCheckAt-clock.Now()) == nil {
		fs.cleanUp()
	}
}

func (fs *fileSystem) cleanUp() {
	v := fs.volume
	// A successor must not repeat a check, which counts toward the grace of removed files.
	v.store.BackgroundMutex.RLock()
	defer v.store.BackgroundMutex.RUnlock()
	fs.transactions.removeIdleViews()
	v.readMemory.Reclaim(fs.nodes.ListPasses, callers.IsThreadRunning, v.store.Limits.Read/8, readpass.MaxIdleTime)
	v.store.RunInBackground("hold unlinked files", v.holdRemovedFiles)
	v.store.RunInBackground("delete unlinked files", v.store.DeleteExpiredFiles)
	if v.store.MoveCount.Load() >= backend.FileMovesPerDeletion {
		v.store.RunInBackground("delete expired move records", v.store.DeleteExpiredFileMoves)
	}
	if clock.Now() >= fs.cleanup.nextRenewalAt {
		v.store.RunInBackground("renew unlinked files", v.renewUnlinkedFiles)
		if !fs.isReadOnly {
			v.store.RunInBackground("delete abandoned objects", v.store.DeleteAbandoned)
			v.store.RunInBackground("delete the markers above lock tables", func(w waiter) error { return v.store.Locks.DeleteMarkers(w) })
		}
		fs.cleanup.nextRenewalAt = clock.Now() + backend.RenewalInterval
	}
	fs.cleanup.nextCheckAt = clock.Now() + backend.OpenFileCheckInterval
}

func (v *volume) renewUnlinkedFiles(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		known := open.getPublishedEntry()
		if object.IsRemovedKey(known.Key) {
			err = errors.Join(err, v.store.CommitHold(w, known.GetAddress(), false))
		} else if known.IsUnlinked && known.Version != 0 {
			_, renewalErr := v.store.Client.Apply(w.GetContext(), clientcore.SetAttributes(known.Key, clientcore.Attributes{}, 0))
			err = errors.Join(err, renewalErr)
		}
	}
	return err
}

// shutDown commits buffered in-place writes and frees the locks and unlinked
// files. A pending file that was never closed is dropped.
func (v *volume) shutDown(w waiter) (err error) {
	for _, open := range v.getOpenFiles() {
		key, _ := open.getLocation()
		if open.isUnlinked() && open.getPublishedInfo().Version != 0 {
			v.store.DeleteTemporary(key)
		} else if open.isDirty.Load() && open.mutex.Lock(w) == nil {
			if open.writeBuffer != nil && !open.isPending() && !open.writeBuffer.IsReplacement() {
				err = errors.Join(err, open.commit(w))
			}
			open.mutex.Unlock()
		}
	}
	return errors.Join(err, v.releaseAllHolds(w), v.store.Locks.EndSession(w))
}
