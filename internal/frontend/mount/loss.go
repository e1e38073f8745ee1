package mount

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// openerProcess is the writer.lockOwner of a request that carries none.
const openerProcess = 0

// maxUnseenLosses bounds volume.unseenLosses.
const maxUnseenLosses = 1 << 16

// writer is a process that has changed a write buffer, and the descriptor that it used.
type writer struct {
	handle    *handle
	lockOwner uint64
}

// dataLoss is the failure of one write buffer.
type dataLoss struct {
	cause error
	// isReported says that a descriptor whose changes were lost has returned cause.
	isReported atomic.Bool
}

func (d *writeBuffer) addWriter(added writer) {
	if !slices.Contains(d.writers, added) {
		d.writers = append(d.writers, added)
	}
}

func (d *writeBuffer) hasChangesOf(h *handle) bool {
	return slices.ContainsFunc(d.writers, func(other writer) bool { return other.handle == h })
}

// recordLoss precedes the dropping of f.writeBuffer. It requires f.mutex.
func (f *file) recordLoss(cause error) {
	loss := &dataLoss{cause: cause}
	for _, lost := range f.writeBuffer.writers {
		lost.handle.loss.CompareAndSwap(nil, loss)
	}
	if f.isPending {
		f.failure = cause
	}
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	for _, h := range f.handles {
		if f.isPending {
			h.loss.CompareAndSwap(nil, loss)
		} else if len(f.writeBuffer.writers) > 0 {
			h.foreignLoss.Store(loss)
		}
	}
}

// reportLoss returns the cause of a loss of the descriptor's changes, or nil. It does
// not clear the loss, because the caller may never see the result (H30).
func (h *handle) reportLoss() error {
	loss := h.loss.Load()
	if loss == nil {
		return nil
	}
	loss.isReported.Store(true)
	return loss.cause
}

// reportLossAtClose is reportLoss, except that a process in its exit cannot be told. The
// next fsync of the file then reports the loss, even on a descriptor that is opened later.
func (h *handle) reportLossAtClose(r *request) error {
	loss := h.loss.Load()
	// A thread gives up its descriptor table before it closes the descriptors.
	if loss == nil || loss.isReported.Load() || callers.ReadStatus(r.Pid).GetNumber("FDSize", 10) > 0 {
		return h.reportLoss()
	}
	f := h.file.Load()
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.unseenLosses == nil || len(v.unseenLosses) == maxUnseenLosses {
		v.unseenLosses = make(map[uint64]*dataLoss)
	}
	v.unseenLosses[f.fileID] = loss
	return loss.cause
}

func (f *file) takeUnseenLoss() *dataLoss {
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	loss := v.unseenLosses[f.fileID]
	delete(v.unseenLosses, f.fileID)
	return loss
}

// reportForeignLoss makes one fsync fail after a loss of another descriptor's changes
// that nobody has been told of. The errno is EIO, as any other would deny that the
// changes of h were applied.
func (h *handle) reportForeignLoss() error {
	loss := cmp.Or(h.file.Load().takeUnseenLoss(), h.foreignLoss.Swap(nil))
	if loss == nil || loss.isReported.Load() {
		return nil
	}
	return fmt.Errorf("another descriptor's changes were dropped: %w: %w", loss.cause, clientcore.ErrUnknownOutcome)
}
