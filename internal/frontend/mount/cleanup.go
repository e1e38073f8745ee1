package mount

import (
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// cleanupSchedule has clock times. It passes to a successor, so that frequent handovers postpone nothing.
type cleanupSchedule struct {
	nextCheckAt, nextRenewalAt time.Duration
	// isMoveCleanupDue makes the next check look for orphaned move records. It does not pass to a successor.
	isMoveCleanupDue bool
}

func (fs *fileSystem) runCleanup() {
	for clock.Sleep(fs.volume.Store.Context, fs.cleanup.nextCheckAt-clock.Now()) == nil {
		fs.cleanUp()
	}
}

func (fs *fileSystem) cleanUp() {
	v := fs.volume
	// A successor must not repeat a check, which counts toward the grace of removed files.
	v.Store.BackgroundMutex.RLock()
	defer v.Store.BackgroundMutex.RUnlock()
	fs.transactions.RemoveIdleViews()
	v.ReadMemory.Reclaim(fs.nodes.ListPasses, callers.IsThreadRunning, v.Store.Limits.Read/8, readpass.MaxIdleTime)
	v.Store.RunInBackground("hold unlinked files", v.Removed.HoldRemovedFiles)
	v.Store.RunInBackground("delete unlinked files", v.Store.DeleteExpiredFiles)
	if clock.Now() >= fs.cleanup.nextRenewalAt {
		v.Removed.ScheduleRenewals()
		if !fs.isReadOnly {
			fs.cleanup.isMoveCleanupDue = true
			v.Store.RunInBackground("delete the markers above lock tables", func(w waiter) error { return v.Store.Locks.DeleteMarkers(w) })
		}
		fs.cleanup.nextRenewalAt = clock.Now() + backend.RenewalInterval
	}
	v.Store.RunInBackground("renew unlinked files", v.Removed.RenewUnlinkedFiles)
	if fs.cleanup.isMoveCleanupDue {
		v.Store.RunInBackground("delete the move records of removed directories", func(w waiter) (err error) {
			fs.cleanup.isMoveCleanupDue, err = v.Store.DeleteOrphanedDirectoryMoves(w)
			return err
		})
	}
	fs.cleanup.nextCheckAt = clock.Now() + backend.OpenFileCheckInterval
}
