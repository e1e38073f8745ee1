package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A loss belongs to the file, as with errseq in Linux. It fails one fsync of each descriptor that
// was open at the time, and of each that is opened before an fsync has reported it. The descriptors
// whose changes were lost also fail permanently.

// openerProcess is the writer.lockOwner of a request that carries none.
const openerProcess = 0

// errAbandoned is the cause of a loss after abandonWriteBuffer.
var errAbandoned = fmt.Errorf("a call failed while it waited for a commit of the file: %w", clientcore.ErrUnknownOutcome)

// writer is a process that has changed a write buffer, and the descriptor that it used.
type writer struct {
	handle    *Handle
	lockOwner uint64
}

// dataLoss is the failure of one write buffer.
type dataLoss struct {
	cause error
	// isReported says that a call on the descriptor whose Handle.loss this is has returned cause.
	isReported atomic.Bool
	// record is the entry in lossTable.unsynced while the loss is in lossTable.unseenLosses.
	record *atomic.Uint64
}

// addWriter requires f.mutex.
func (f *File) addWriter(added writer) {
	if !slices.Contains(f.writers, added) {
		f.writers = append(f.writers, added)
		added.handle.hasBufferedChanges.Store(true)
		added.handle.File.Load().recordHandles()
	}
}

// recordLoss precedes the dropping of f.WriteBuffer. It requires f.mutex.
func (f *File) recordLoss(cause error) {
	isLockLost := f.WriteBuffer != nil && f.WriteBuffer.Fence.IsLost()
	f.volume.losses.ranges.Lose(f.changedRanges, isLockLost)
	var losses []*dataLoss
	for _, lost := range f.writers {
		lost.handle.setLoss(cause)
		losses = append(losses, lost.handle.loss.Load())
	}
	if f.isPending() {
		f.failure = cause
		f.volume.mutex.Lock()
		for _, h := range f.Handles {
			if h.setLoss(cause); fstree.CanChangeFile(h.flags) {
				losses = append(losses, h.loss.Load())
			}
		}
		f.volume.mutex.Unlock()
	}
	if f.WriteBuffer != nil {
		f.WriteBuffer.Fence.RecordDrop(func() bool {
			return !slices.ContainsFunc(losses, func(loss *dataLoss) bool { return !loss.isReported.Load() })
		})
	}
	if f.isPending() || len(f.writers) > 0 {
		f.publishLoss(cause)
	}
}

// recordUnbufferedLoss is for accepted data of h that did not reach the write buffer. It requires f.mutex.
func (f *File) recordUnbufferedLoss(h *Handle, cause error) {
	h.setLoss(cause)
	f.publishLoss(cause)
	f.recordHandles()
}

// publishLoss makes the next fsync of each descriptor of the file fail, except in other rewrites.
func (f *File) publishLoss(cause error) {
	v, loss := f.volume, &dataLoss{cause: cause}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, other := range v.files[f.FileID] {
		if other == f || !other.isPending() {
			for _, h := range other.Handles {
				h.foreignLoss.Store(loss)
			}
		}
	}
	if !f.isUncommitted() {
		v.losses.addUnseenLoss(f.FileID, loss)
	}
}

// setLoss makes h fail permanently.
func (h *Handle) setLoss(cause error) {
	if h.hasUnacknowledgedCommit.Load() {
		cause = fmt.Errorf("only a part of the unacknowledged changes was applied: %w: %w", cause, clientcore.ErrUnknownOutcome)
	}
	h.loss.CompareAndSwap(nil, &dataLoss{cause: cause})
}

// reportLoss returns the cause of a loss of the descriptor's changes, or nil. It does
// not clear the loss, because the caller may never see the result (H30).
func (h *Handle) reportLoss() error {
	if loss := h.loss.Load(); loss != nil {
		loss.isReported.Store(true)
		return loss.cause
	}
	return nil
}

// reportForeignLoss returns a loss in the file once. Only fsync calls it, because the result of a
// close is often discarded. The errno is EIO, as any other would deny that the changes of h were applied.
func (h *Handle) reportForeignLoss() error {
	loss := h.foreignLoss.Swap(nil)
	if loss == nil {
		return nil
	}
	f := h.File.Load()
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.losses.unseenLosses[f.FileID] == loss {
		v.losses.removeUnseenLoss(f.FileID)
	}
	return fmt.Errorf("changes of the file were dropped: %w: %w", loss.cause, clientcore.ErrUnknownOutcome)
}

// acknowledgeChanges precedes a reply that tells the caller that the changes of h are committed.
func (h *Handle) acknowledgeChanges() {
	if h.hasUnacknowledgedCommit.Swap(false) && h.record != nil {
		h.record.mayHaveApplied.Store(false)
	}
}

// abandonWriteBuffer is for a call that had to commit f, and whose wait for f.mutex has ended with
// waitErr. It returns the error for that call. No commit of the write buffer starts afterwards.
func (f *File) abandonWriteBuffer(waitErr error) error {
	isFirst := !f.isAbandoned.Swap(true)
	if cancel := f.cancelWriteBack.Load(); cancel != nil {
		(*cancel)()
	}
	if isFirst {
		go f.volume.Store.RunInBackground("drop a write buffer", func(w waiter) error {
			locked, err := f.lock(w)
			if err == nil {
				locked.mutex.Unlock()
			}
			return err
		})
	}
	// The commit in flight may contain the caller's changes.
	return errors.Join(clientcore.ErrUnknownOutcome, waitErr)
}

// dropAbandonedBuffer completes abandonWriteBuffer. It also keeps the writes under a lost lock
// from the reads of the next holder. It requires f.mutex.
func (f *File) dropAbandonedBuffer() {
	if f.isAbandoned.Load() && f.isAbandoned.Swap(false) && f.WriteBuffer != nil {
		_ = f.failWriteBuffer(errAbandoned)
	} else if f.WriteBuffer != nil && f.WriteBuffer.Fence.IsLost() && !f.IsUnlinked() {
		_ = f.failWriteBuffer(unix.ENOLCK)
	}
}

// withAbandonment returns a waiter that abandonWriteBuffer also ends. It requires f.mutex.
func (f *File) withAbandonment(w waiter) (waiter, context.CancelFunc) {
	ctx, cancel := context.WithCancel(w.GetContext())
	f.cancelWriteBack.Store(&cancel)
	return fstree.BackgroundTask{Ctx: ctx}, cancel
}
