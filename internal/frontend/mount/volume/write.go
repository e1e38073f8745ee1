package volume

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

// Write implements fstree.Descriptor.
func (h *Handle) Write(r *request, input *fuse.WriteIn, data []byte) error {
	err := h.refuseSwitchToWAL(r, input.Offset, data)
	if err == nil {
		err = h.File.Load().commitRewrites(r, fstree.IsAppending(input.Flags))
	}
	if err != nil {
		return err
	}
	f, err := h.File.Load().lockForWrite(r)
	if err != nil {
		return err
	}
	defer f.mergeAndUnlock(r)
	position, err := locateWrite(r, f, input)
	if err != nil {
		return err
	}
	callLength := position.callLength
	if h.partial != nil && (h.partial.threadID != r.Pid || h.partial.callLength != callLength) {
		h.endPartialAppend(r, f)
	}
	err = h.reportLoss()
	if err == nil && h.partial == nil && callLength > int64(len(data)) {
		err = f.volume.Store.CheckDirtyMemory(f.volume.Store.Limits.Dirty - callLength)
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
	previous := h.lastAppend
	h.lastAppend = nil
	if previous != nil && position.isAsynchronousAppend {
		if err := f.joinAsynchronousAppend(r, input, previous); err != nil {
			return err
		}
	}
	err = h.applyWrite(r, f, input, position, data)
	if err == nil && position.isAsynchronousAppend {
		h.noteAsynchronousAppend(r, f, input)
	}
	if err != nil && isSplit {
		// The call returns the length of its earlier requests instead of the error.
		f.recordUnbufferedLoss(h, err)
	}
	return err
}

// locateWrite requires f.mutex.
func locateWrite(r *request, f *File, input *fuse.WriteIn) (writePosition, error) {
	offset, isAppend := int64(input.Offset), input.Flags&unix.O_APPEND != 0
	// No flag matters to a write at the end of a replacement. Any other new file may yet join another creator's content.
	isPrivate := f.WriteBuffer != nil && f.WriteBuffer.IsReplacement() && (f.isPending() || !isAppend)
	switch {
	case !isPrivate || offset != f.WriteBuffer.Size || isAppend && input.Flags&unix.O_DSYNC != 0:
		return inspectWrite(r, f, input)
	case isAppend:
		return writePosition{offset: appendOffset}, nil
	}
	return writePosition{offset: offset}, nil
}

// applyWrite requires f.mutex.
func (h *Handle) applyWrite(r *request, f *File, input *fuse.WriteIn, position writePosition, data []byte) error {
	if input.Flags&unix.O_DSYNC != 0 {
		if err := f.commitChangesOfOthers(r, h); err != nil {
			return err
		}
	}
	err := f.writeToBuffer(r, position, data)
	if err != nil {
		return err
	}
	if state := f.state.GetState(); state.GetNext(openfile.WriteInherited) != state && !callers.IsSameProcess(r.Pid, f.opener.Pid) {
		f.handleEvent(openfile.WriteInherited)
	}
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		f.WriteBuffer.DropPrivileges(&r.Caller, f.WriteBuffer.GetInfo(f.GetPublishedInfo()).Mode)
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
func (f *File) writeToBuffer(r *request, position writePosition, data []byte) error {
	offset := position.offset
	err := f.prepareWriteBuffer(r, offset != appendOffset)
	if err == nil && position.mayAppend {
		err = f.requireEndAt(r, offset)
	}
	if err != nil {
		return err
	}
	if offset != appendOffset {
		err = f.writeAtOffset(r, offset, data)
	} else if err = f.WriteBuffer.Append(r, data); err != nil {
		err = f.failWriteBuffer(err)
	}
	if err == nil {
		f.writeBufferSize.publish(f.WriteBuffer)
	}
	return err
}

// prepareWriteBuffer makes f.WriteBuffer ready for a change. It requires f.mutex.
func (f *File) prepareWriteBuffer(r *request, isPositional bool) error {
	if f.failure != nil {
		return f.failure
	}
	if isPositional && f.WriteBuffer != nil && f.WriteBuffer.CanFlattenRanges() && !f.IsUnlinked() {
		if err := f.WriteBuffer.FlattenRanges(r); err != nil {
			return f.failWriteBuffer(err)
		}
	}
	fence := f.volume.Store.Locks.GetFence(r)
	if f.WriteBuffer != nil && (mustCommitWriteBuffer(f, isPositional) || !fence.IsCompatibleWith(f.WriteBuffer.Fence)) {
		err := f.commitOrKeepInPlace(r)
		if err != nil {
			return err
		}
	}
	if err := f.recordUnsynced(); err != nil {
		return err
	}
	if f.WriteBuffer == nil {
		f.WriteBuffer = backend.NewWriteBuffer(f.volume.Store)
		f.writeBufferSize.publish(f.WriteBuffer)
		f.isDirty.Store(true)
		f.volume.HideSharedFile(f.GetLocation())
		f.recordHandles()
	}
	if f.writeBackTimer == nil {
		f.scheduleWriteBack()
	}
	f.WriteBuffer.Fence = f.WriteBuffer.Fence.Add(fence, f)
	return f.volume.Store.CheckDirtyMemory(f.volume.Store.Limits.Dirty)
}

// scheduleWriteBack requires f.mutex.
func (f *File) scheduleWriteBack() {
	if f.writeBackTimer != nil {
		f.writeBackTimer.Reset(WriteBackDelay)
		return
	}
	f.writeBackTimer = time.AfterFunc(WriteBackDelay, func() { f.volume.Store.RunInBackground("write back", f.writeBack) })
}

// mustCommitWriteBuffer reports whether f.WriteBuffer cannot take another change.
func mustCommitWriteBuffer(f *File, isPositional bool) bool {
	d := f.WriteBuffer
	if isPositional && len(d.Appended) > 0 || !isPositional && d.IsReplacement() && !f.isPending() || d.IsFull() {
		return true
	}
	isInPlace := f.isChangedInPlace()
	if isInPlace && len(d.Ranges) >= f.rangeLimit.GetCount() {
		return true
	}
	isOverShare := d.MemorySize >= backend.ReducedWriteBufferMemory && !d.HasUploadBuffer && d.IsMemoryLow()
	return isOverShare && (isInPlace || len(d.Appended) > 0)
}

// commitIfLinked requires f.mutex.
func (f *File) commitIfLinked(r *request) error {
	if f.IsUnlinked() {
		return nil
	}
	return f.commit(r)
}

// hasOnlyChangesOfOthers reports whether f has writes in place or appends, and none through own, which
// may be nil, or through a descriptor of the thread's process. It does not need f.mutex.
func (f *File) hasOnlyChangesOfOthers(threadID uint32, own *Handle) bool {
	if !f.isDirty.Load() || f.isPending() || f.HasReplacement() || own != nil && own.hasBufferedChanges.Load() {
		return false
	}
	f.volume.mutex.Lock()
	writing := slices.DeleteFunc(slices.Clone(f.Handles), func(h *Handle) bool { return !h.hasBufferedChanges.Load() })
	f.volume.mutex.Unlock()
	return len(writing) > 0 && !slices.ContainsFunc(writing, func(h *Handle) bool { return callers.IsSameProcess(threadID, h.OpenerThreadID) })
}

// commitChangesOfOthers precedes a change that r commits at once, so that a failure of that drops nothing else. It requires f.mutex.
func (f *File) commitChangesOfOthers(r *request, own *Handle) error {
	if f.IsUnlinked() || !f.hasOnlyChangesOfOthers(r.Pid, own) {
		return nil
	}
	if err := f.commitOrKeepInPlace(r); f.WriteBuffer != nil {
		return err
	}
	// The writers report a loss.
	return nil
}

// Sync commits the changes of all descriptors of the file.
func (h *Handle) Sync(r *request) error {
	var rewriteErr error
	for _, rewrite := range h.File.Load().FindRewrites() {
		rewriteErr = cmp.Or(rewriteErr, rewrite.syncRewrite(r))
	}
	f, err := h.File.Load().lock(r)
	if err != nil && h.File.Load().hasOnlyChangesOfOthers(r.Pid, h) {
		return errors.Join(clientcore.ErrUnknownOutcome, err)
	} else if err != nil {
		return h.File.Load().abandonWriteBuffer(err)
	}
	defer f.mutex.Unlock()
	if err := h.endShortAppend(r, f); err != nil {
		return err
	}
	if err := f.commitChangesOfOthers(r, h); err != nil {
		// The write-back goes on.
		return errors.Join(clientcore.ErrUnknownOutcome, err)
	}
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
func (f *File) syncRewrite(r *request) error {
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
func (h *Handle) Flush(r *request, lockOwner uint64) error {
	if !fstree.CanChangeFile(h.flags) {
		return nil
	}
	f, err := h.File.Load().lock(r)
	if err != nil {
		return h.abandonChanges(r, lockOwner, err)
	}
	defer f.mutex.Unlock()
	if h.partial != nil && h.partial.lockOwner == lockOwner {
		if err := h.endShortAppend(r, f); err != nil {
			return err
		}
	}
	earlier := h.loss.Load()
	hasChanges := f.WriteBuffer != nil && (f.isPending() || h.hasBufferedChanges.Load())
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
func (h *Handle) abandonChanges(r *request, lockOwner uint64, waitErr error) error {
	f := h.File.Load()
	switch {
	case !f.isPending() && !h.hasBufferedChanges.Load():
		return h.reportLoss()
	case h.lastLockOwner.Load() != lockOwner && !callers.IsSameProcess(r.Pid, h.OpenerThreadID):
		// The caller has only inherited the descriptor.
		return errors.Join(clientcore.ErrUnknownOutcome, waitErr)
	}
	return f.abandonWriteBuffer(waitErr)
}

// hasAttributeChangesOf reports whether the thread's process has changed attributes in place. Such a
// request names no descriptor, so any of that process may have made it. It requires f.mutex.
func hasAttributeChangesOf(f *File, threadID uint32) bool {
	return f.WriteBuffer != nil && !f.isPending() && !f.WriteBuffer.IsReplacement() &&
		slices.ContainsFunc(f.writers, func(other writer) bool {
			return other.lockOwner == openerProcess && callers.IsSameProcess(threadID, other.handle.OpenerThreadID)
		})
}

// isInheritedBy reports whether a process has neither opened h nor changed the write buffer
// through it, while one that has will still close it. It requires f.mutex.
func (h *Handle) isInheritedBy(f *File, threadID uint32, lockOwner uint64) bool {
	if slices.Contains(f.writers, writer{h, lockOwner}) || callers.IsSameProcess(threadID, h.OpenerThreadID) {
		return false
	}
	hasOtherWriter := slices.ContainsFunc(f.writers, func(other writer) bool {
		return other.handle == h && other.lockOwner != openerProcess
	})
	return hasOtherWriter || callers.IsThreadRunning(h.OpenerThreadID)
}
