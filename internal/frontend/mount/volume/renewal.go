package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The open files without a name expire unless they are renewed. A queue spreads that over as many checks as it takes.

// maxRenewalsPerCheck keeps the next check, whose holds are more urgent, from being late. It allows for millions of files.
const maxRenewalsPerCheck = 1024

// ScheduleRenewals queues each open file without a name, unless it is queued or its hold is recent.
func (t *holdTable) ScheduleRenewals() {
	isQueued := make(map[*File]bool, len(t.renewals))
	for _, f := range t.renewals {
		isQueued[f] = true
	}
	for _, f := range t.volume.GetOpenFiles() {
		if key, fileID := f.GetLocation(); backend.IsUnlinkedKey(key) && !isQueued[f] && !t.hasRecentHold(fileID) {
			t.renewals = append(t.renewals, f)
		}
	}
}

func (t *holdTable) hasRecentHold(fileID uint64) bool {
	t.volume.mutex.Lock()
	defer t.volume.mutex.Unlock()
	held := t.holds[fileID]
	return held != nil && clock.Now()-held.addedAt < backend.RenewalInterval
}

// RenewUnlinkedFiles renews the first files of the queue. Each one that fails for a transient cause, or that w leaves no time for, goes to its end.
func (t *holdTable) RenewUnlinkedFiles(w waiter) error {
	files := t.renewals[:min(len(t.renewals), maxRenewalsPerCheck)]
	failures, isDone := make([]error, len(files)), make([]bool, len(files))
	err := workerpool.ForEach(w.GetContext(), len(files), maxParallelHolds, func(ctx context.Context, index int) error {
		failure := t.renewFile(ctx, files[index])
		failures[index], isDone[index] = failure, failure == nil || ctx.Err() == nil && !isRetriable(failure)
		return nil
	})
	t.renewals = slices.Clone(t.renewals[len(files):])
	for index, f := range files {
		if !isDone[index] {
			t.renewals = append(t.renewals, f)
		}
	}
	return cmp.Or(err, cmp.Or(failures...))
}

func isRetriable(err error) bool {
	return fstree.IsTransient(err) || errors.Is(err, clientcore.ErrUnknownOutcome)
}

func (t *holdTable) renewFile(ctx context.Context, f *File) (err error) {
	known := f.getPublishedEntry()
	switch {
	case !t.isOpen(known.FileID):
	case object.IsRemovedKey(known.Key):
		err = t.volume.Store.CommitHold(fstree.BackgroundTask{Ctx: ctx}, known.GetAddress(), false)
	case known.IsUnlinked && known.Version != 0:
		_, err = t.volume.Store.Client.Apply(ctx, clientcore.SetAttributes(known.Key, clientcore.Attributes{}, 0))
	}
	return err
}

// isOpen keeps a renewal from adding the hold again that a close has released since the file was queued.
func (t *holdTable) isOpen(fileID uint64) bool {
	t.volume.mutex.Lock()
	defer t.volume.mutex.Unlock()
	return len(t.volume.files[fileID]) > 0
}
