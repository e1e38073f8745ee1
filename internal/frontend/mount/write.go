package mount

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// appendOffset stands for the end of the file.
const appendOffset = -1

func (h *handle) Write(r *request, input *fuse.WriteIn, data []byte) error {
	err := h.refuseSwitchToWAL(r, input.Offset, data)
	if err == nil {
		err = h.file.Load().commitRewrites(r, fstree.IsAppending(input.Flags))
	}
	if err != nil {
		return err
	}
	f, err := h.file.Load().lockForWrite(r)
	if err != nil {
		return err
	}
	defer f.mergeAndUnlock(r)
	offset, callLength, err := locateWrite(r, f, input)
	if err != nil {
		return err
	}
	if h.partial != nil && (h.partial.threadID != r.Pid || h.partial.callLength != callLength) {
		h.endPartialAppend(r, f)
	}
	err = h.reportLoss()
	if err == nil && h.partial == nil && callLength > int64(len(data)) {
		err = f.volume.store.CheckDirtyMemory(f.volume.store.Limits.Dirty - callLength)
	}
	if err != nil {
		return err
	}
	h.isClosed.Store(false)
	h.lastLockOwner.Store(input.LockOwner)
	h.endPass()
	if h.record != nil {
		h.record.isDirty.Store(true)
	}
	isSplit := h.partial != nil
	data = h.collectAppend(r, input.LockOwner, data, callLength)
	if h.partial != nil {
		return nil
	}
	err = h.applyWrite(r, f, input, offset, data)
	if err != nil && isSplit {
		// The call returns the length of its earlier requests instead of the error.
		f.recordUnbufferedLoss(h, err)
	}
	return err
}

// locateWrite returns the request's offset or appendOffset, and the length of an append
// that must stay whole, or zero. It requires f.mutex.
func locateWrite(r *request, f *file, input *fuse.WriteIn) (offset, callLength int64, err error) {
	offset = int64(input.Offset)
	isAppend := input.Flags&unix.O_APPEND != 0
	// No flag matters to a write at the end of a file that only this write buffer has content of.
	isPrivate := f.writeBuffer != nil &&
		(f.writeBuffer.IsReplacement() && (f.isPending() || !isAppend) || f.isPending() && !isAppend)
	if !isPrivate || offset != f.writeBuffer.Size || isAppend && input.Flags&unix.O_DSYNC != 0 {
		isAppend, callLength, err = inspectWrite(r, input)
	}
	switch {
	case !isAppend:
		return offset, 0, err
	case callLength > backend.MaxAppendSize:
		return appendOffset, 0, nil
	}
	return appendOffset, callLength, nil
}

// applyWrite requires f.mutex.
func (h *handle) applyWrite(r *request, f *file, input *fuse.WriteIn, offset int64, data []byte) error {
	err := f.writeToBuffer(r, offset, data)
	if err != nil {
		return err
	}
	if state := f.state.GetState(); state.GetNext(openfile.WriteInherited) != state && !callers.IsSameProcess(r.Pid, f.opener.Pid) {
		f.handleEvent(openfile.WriteInherited)
	}
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		f.writeBuffer.DropPrivileges(&r.Caller, f.writeBuffer.GetInfo(f.getPublishedInfo()).Mode)
	}
	if input.Flags&unix.O_DSYNC != 0 {
		if record := h.record; record != nil {
			record.mayHaveApplied.Store(true)
			defer func() { record.mayHaveApplied.Store(h.hasUnacknowledgedCommit.Load()) }()
		}
		// The data of a write that returns an error is no loss for the descriptor.
		return f.commitIfLinked(r)
	}
	f.addWriter(writer{h, input.LockOwner})
	return nil
}

// writeToBuffer requires f.mutex.
func (f *file) writeToBuffer(r *request, offset int64, data []byte) error {
	err := f.prepareWriteBuffer(r, offset != appendOffset)
	if err != nil {
		return err
	}
	if offset == appendOffset {
		err = f.writeBuffer.Append(r, data)
	} else {
		err = f.writeBuffer.Write(r, offset, data)
	}
	if err != nil {
		return f.failWriteBuffer(err)
	}
	f.writeBufferSize.publish(f.writeBuffer)
	return nil
}

// prepareWriteBuffer makes f.WriteBuffer ready for a change. It requires f.mutex.
func (f *file) prepareWriteBuffer(r *request, isPositional bool) error {
	if f.failure != nil {
		return f.failure
	}
	if isPositional && f.writeBuffer != nil && f.writeBuffer.CanFlattenRanges() && !f.isUnlinked() {
		if err := f.writeBuffer.FlattenRanges(r); err != nil {
			return f.failWriteBuffer(err)
		}
	}
	fence := f.volume.store.Locks.GetFence(r)
	if f.writeBuffer != nil && (mustCommitWriteBuffer(f, isPositional) || !fence.IsCompatibleWith(f.writeBuffer.Fence)) {
		err := f.commitOrKeepInPlace(r)
		if err != nil {
			return err
		}
	}
	if err := f.recordUnsynced(); err != nil {
		return err
	}
	if f.writeBuffer == nil {
		f.writeBuffer = backend.NewWriteBuffer(f.volume.store)
		f.writeBufferSize.publish(f.writeBuffer)
		f.isDirty.Store(true)
		f.volume.hideSharedFile(f.getLocation())
		f.recordHandles()
	}
	if f.writeBackTimer == nil {
		f.scheduleWriteBack()
	}
	f.writeBuffer.Fence = f.writeBuffer.Fence.Add(fence, f)
	return f.volume.store.CheckDirtyMemory(f.volume.store.Limits.Dirty)
}

// scheduleWriteBack requires f.mutex.
func (f *file) scheduleWriteBack() {
	if f.writeBackTimer != nil {
		f.writeBackTimer.Reset(writeBackDelay)
		return
	}
	f.writeBackTimer = time.AfterFunc(writeBackDelay, func() { f.volume.store.RunInBackground("write back", f.writeBack) })
}

// mustCommitWriteBuffer reports whether f.WriteBuffer cannot take another change.
func mustCommitWriteBuffer(f *file, isPositional bool) bool {
	d := f.writeBuffer
	if isPositional && len(d.Appended) > 0 || !isPositional && d.IsReplacement() && !f.isPending() || d.IsFull() {
		return true
	}
	isInPlace := !f.isPending() && !d.IsReplacement()
	if isInPlace && len(d.Ranges) >= f.rangeLimit.GetCount() {
		return true
	}
	isOverShare := d.MemorySize >= backend.ReducedWriteBufferMemory && !d.HasUploadBuffer && d.IsMemoryLow()
	return isOverShare && (isInPlace || len(d.Appended) > 0)
}

// commitIfLinked requires f.mutex.
func (f *file) commitIfLinked(r *request) error {
	if f.isUnlinked() {
		return nil
	}
	return f.commit(r)
}

// Sync commits the changes of all descriptors of the file.
func (h *handle) Sync(r *request) error {
	var rewriteErr error
	for _, rewrite := range h.file.Load().findRewrites() {
		rewriteErr = cmp.Or(rewriteErr, rewrite.syncRewrite(r))
	}
	f, err := h.file.Load().lock(r)
	if err != nil {
		return h.file.Load().abandonWriteBuffer(err)
	}
	defer f.mutex.Unlock()
	h.endPartialAppend(r, f)
	if h.loss.Load() == nil {
		err = f.commitIfLinked(r)
	}
	if f.successor != nil && err == nil {
		err = f.successor.syncRewrite(r)
	}
	err = cmp.Or(h.reportLoss(), h.reportForeignLoss(), err, rewriteErr)
	if err == nil {
		h.acknowledgeChanges()
	}
	return err
}

// syncRewrite serves an fsync on a descriptor that has had another write buffer of the same file.
func (f *file) syncRewrite(r *request) error {
	locked, err := f.lock(r)
	if err != nil {
		return f.abandonWriteBuffer(err)
	}
	defer locked.mutex.Unlock()
	return locked.commitIfLinked(r)
}

// Flush commits on every close of a descriptor with changes (H27), except by a
// process that has only inherited it. The kernel discards the result of a close at
// exec or exit, so that one must not drop data (H30), nor commit half a replacement.
func (h *handle) Flush(r *request, lockOwner uint64) error {
	if !fstree.CanChangeFile(h.flags) {
		return nil
	}
	f, err := h.file.Load().lock(r)
	if err != nil {
		return h.abandonChanges(r, lockOwner, err)
	}
	defer f.mutex.Unlock()
	if h.partial != nil && h.partial.lockOwner == lockOwner {
		h.endPartialAppend(r, f)
	}
	earlier := h.loss.Load()
	hasChanges := f.writeBuffer != nil && (f.isPending() || h.hasBufferedChanges.Load())
	if (hasChanges || earlier != nil) && h.isInheritedBy(f, r.Pid, lockOwner) {
		if earlier != nil {
			return earlier.cause
		}
		f.handleEvent(openfile.CloseInherited)
		return nil
	}
	h.isClosed.Store(true)
	if hasChanges || hasAttributeChangesOf(f, r.Pid) {
		err = f.commitIfLinked(r)
	}
	err = cmp.Or(h.reportLoss(), err)
	if err == nil {
		h.acknowledgeChanges()
	}
	return err
}

// abandonChanges serves a close whose wait for the file's mutex has ended with waitErr.
func (h *handle) abandonChanges(r *request, lockOwner uint64, waitErr error) error {
	f := h.file.Load()
	switch {
	case !f.isPending() && !h.hasBufferedChanges.Load():
		return h.reportLoss()
	case h.lastLockOwner.Load() != lockOwner && !callers.IsSameProcess(r.Pid, h.openerThreadID):
		// The caller has only inherited the descriptor.
		return errors.Join(clientcore.ErrUnknownOutcome, waitErr)
	}
	return f.abandonWriteBuffer(waitErr)
}

// hasAttributeChangesOf reports whether the thread's process has changed attributes in place. Such a
// request names no descriptor, so any of that process may have made it. It requires f.mutex.
func hasAttributeChangesOf(f *file, threadID uint32) bool {
	return f.writeBuffer != nil && !f.isPending() && !f.writeBuffer.IsReplacement() &&
		slices.ContainsFunc(f.writers, func(other writer) bool {
			return other.lockOwner == openerProcess && callers.IsSameProcess(threadID, other.handle.openerThreadID)
		})
}

// isInheritedBy reports whether a process has neither opened h nor changed the write buffer
// through it, while one that has will still close it. It requires f.mutex.
func (h *handle) isInheritedBy(f *file, threadID uint32, lockOwner uint64) bool {
	if slices.Contains(f.writers, writer{h, lockOwner}) || callers.IsSameProcess(threadID, h.openerThreadID) {
		return false
	}
	hasOtherWriter := slices.ContainsFunc(f.writers, func(other writer) bool {
		return other.handle == h && other.lockOwner != openerProcess
	})
	return hasOtherWriter || callers.IsThreadRunning(h.openerThreadID)
}
