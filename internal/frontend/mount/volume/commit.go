package volume

import (
	"context"
	"errors"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// The methods of this file, except writeBack, CommitInBackground and runInBackground, require File.mutex.

// commit makes the write buffer durable, or drops it and records the failure.
func (f *File) commit(w waiter) error {
	err := f.runCommit(w, true)
	f.mergeDuplicate()
	if err != nil && f.WriteBuffer != nil {
		return f.failWriteBuffer(err)
	}
	return err
}

// commitOrKeep is commit for a caller that does not tell the writers of a failure. After a
// transient one it keeps the write buffer for the write-back.
func (f *File) commitOrKeep(w waiter) error {
	err := f.commitOrKeepInPlace(w)
	f.mergeDuplicate()
	return err
}

func (f *File) mergeDuplicate() {
	if f.state.GetState().Phase == openfile.Duplicate && f.WriteBuffer == nil {
		f.handOverHandles()
	}
}

// mergeAndUnlock unlocks f.mutex after a call that may have ended a pending file. The descriptors of
// one file must share a write buffer, so it first commits what a duplicate has buffered since.
func (f *File) mergeAndUnlock(w waiter) {
	if f.state.GetState().Phase == openfile.Duplicate {
		// The writers' next fsync or close reports a failure.
		_ = f.commitOrKeep(w)
	}
	f.mutex.Unlock()
}

// commitOrKeepInPlace is commitOrKeep for a caller that goes on using f, and ends with mergeAndUnlock.
func (f *File) commitOrKeepInPlace(w waiter) error { return f.runCommit(w, false) }

// runCommit takes isOwner if the caller's failure drops the write buffer in any case.
func (f *File) runCommit(w waiter, isOwner bool) error {
	if err := f.awaitDetachedCommit(w); err != nil || f.WriteBuffer == nil {
		return err
	}
	return f.endCommit(submitWriteBuffer(w, f, isOwner))
}

// endCommit frees, keeps or drops the write buffer after a commit with the result err, and returns that.
func (f *File) endCommit(err error) error {
	switch {
	case err == nil:
		f.clearWriteBuffer()
	case errors.Is(err, backend.ErrWaitEnded):
		f.scheduleWriteBack()
	case !fstree.IsTransient(err) || f.WriteBuffer.Uploader != nil || f.isAbandoned.Load():
		return f.failWriteBuffer(err)
	default:
		f.scheduleWriteBack()
	}
	return err
}

func (f *File) clearWriteBuffer() {
	if f.writeBackTimer != nil {
		f.writeBackTimer.Stop()
	}
	if f.WriteBuffer != nil {
		f.WriteBuffer.Fence.Release()
		for _, ended := range f.writers {
			ended.handle.hasBufferedChanges.Store(false)
		}
		f.WriteBuffer.Discard()
	}
	f.volume.losses.ranges.Release(f.changedRanges)
	f.WriteBuffer, f.writers, f.writeBackTimer, f.changedRanges = nil, nil, nil, nil
	f.volume.mutex.Lock()
	f.volume.noteWriteBufferEnd(f)
	f.volume.losses.unsynced.removeEntry(f.unsyncedRecord)
	f.unsyncedRecord = nil
	f.volume.mutex.Unlock()
	f.isDirty.Store(f.isPending())
	f.recordHandles()
}

// failWriteBuffer drops the write buffer, so that it cannot apply after its error was reported.
func (f *File) failWriteBuffer(err error) error {
	err = f.cancelDetachedCommit(err)
	f.recordLoss(err)
	f.clearWriteBuffer()
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.removePendingFile(f)
	f.handleEvent(openfile.DropChanges)
	return err
}

// handOverHandles merges a pending file that has committed into the open file with its FileID.
func (f *File) handOverHandles() {
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, other := range v.files[f.FileID] {
		if other == f || other.state.GetState().Phase != openfile.Shared || other.Key != f.Key {
			continue
		}
		for _, h := range f.Handles {
			h.File.Store(other)
		}
		other.publishIfNewer(&f.lastInfo)
		other.Handles, f.Handles, f.successor = append(other.Handles, f.Handles...), nil, other
		fstree.RemoveFromIndex(v.files, f.FileID, f)
		f.handleEvent(openfile.Merge)
		return
	}
	f.handleEvent(openfile.FinishCommit)
}

// writeBack commits in-place writes and appends that no close or fsync has
// followed. A rewrite waits for its close, so that nobody sees a part of it, or until it is due.
func (f *File) writeBack(w waiter) error {
	if f.mutex.Lock(w) != nil {
		// The holder may be a read, which commits nothing.
		if f.volume.Store.Context.Err() == nil {
			go f.volume.Store.RunInBackground("write back", f.writeBack)
		}
		return nil //nolint:nilerr
	}
	defer f.mutex.Unlock()
	if f.detached != nil {
		// Its result schedules the next write-back.
		return nil
	}
	f.dropAbandonedBuffer()
	writeBuffer := f.WriteBuffer
	if writeBuffer == nil || f.writeBackTimer == nil || f.IsUnlinked() {
		return nil
	}
	isRetry := f.state.GetState().Phase == openfile.Sealed
	isRewrite := writeBuffer.IsReplacement() || f.isPending() && len(writeBuffer.Appended) == 0
	if isRewrite && !isRetry && !f.hasSecondWriter() && !writeBuffer.Rewrite.CountInterval(writeBuffer.Size) {
		f.scheduleWriteBack()
		return nil
	}
	w, cancel := f.withAbandonment(w)
	defer cancel()
	return f.commitOrKeep(w)
}

// CommitInBackground commits the write buffer if shouldCommit returns true for it under f.mutex.
func (f *File) CommitInBackground(w waiter, shouldCommit func(*backend.WriteBuffer) bool) error {
	return f.runInBackground(w, func(task waiter, locked *File) error {
		if !shouldCommit(locked.WriteBuffer) {
			return nil
		}
		return locked.commitOrKeep(task)
	})
}

// runInBackground calls run with f or its successor under its mutex, if that has a write buffer. The end
// of w's context ends only the wait, because a cancelled commit can drop the writes of other processes.
func (f *File) runInBackground(w waiter, run func(task waiter, locked *File) error) error {
	commit := func(task waiter) error {
		locked, err := f.lock(task)
		if err != nil {
			return err
		}
		defer locked.mutex.Unlock()
		if locked.WriteBuffer == nil {
			return nil
		}
		task, cancel := locked.withAbandonment(task)
		defer cancel()
		return run(task, locked)
	}
	ctx, result := w.GetContext(), make(chan error, 1)
	go f.volume.Store.RunInBackground("commit for another caller", func(task waiter) error {
		result <- commit(task)
		return nil
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
