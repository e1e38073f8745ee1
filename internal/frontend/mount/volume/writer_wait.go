package volume

import (
	"context"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

const (
	// WriteBackDelay is how long in-place writes and appends stay uncommitted without an fsync or close.
	WriteBackDelay = openfile.WriteBackInterval
	// WriterWaitCount is the number of intervals for which another descriptor waits for a pending file's writer.
	// Counting intervals keeps a pause of this process from ending the wait.
	WriterWaitCount = 10
	// WriterWaitInterval is the length of each.
	WriterWaitInterval = 100 * time.Millisecond
	// Within one process, only the intervals in which it is idle count, up to
	// maxWriterWaitCount in all: a busy one may just not have scheduled its writer.
	maxWriterWaitCount = 50
	// A writer that adds minStreamedSize during a wait is streaming. It is always in a write, so that restarts no wait.
	minStreamedSize = 4 << 20
)

// isWriterDelayed reports whether the mount may be delaying the writer of a pending file, in a
// request or behind another's on a kernel lock. Overload must not expose partial content.
func isWriterDelayed(f *File, callerThreadID uint32) bool {
	v := f.volume
	if v.Overload.IsActive() {
		return true
	} else if f.IsNew {
		return false
	}
	v.mutex.Lock()
	// The kernel locks the inode during each write that extends it, whichever thread makes that.
	isWriting := func(other *File) bool {
		phase := other.state.GetState().Phase
		return (phase == openfile.Private || phase == openfile.Shared) && other.mutex.IsLocked()
	}
	hasWrite := f.mutex.IsLocked() || slices.ContainsFunc(v.files[f.FileID], isWriting)
	v.mutex.Unlock()
	return hasWrite ||
		callerThreadID != f.opener.Pid && strings.HasPrefix(callers.ReadStatus(f.opener.Pid).GetText("State"), "D")
}

// WaitForWriter gives the writer of a pending file time to close it. It returns
// true if the file stays open, so that the caller must use its uncommitted state.
func (f *File) WaitForWriter(r waiter, threadID uint32, isImmediate bool) (bool, error) {
	var activity callers.ProcessActivity
	initialSize := f.writeBufferSize.size.Load()
	for count, idleCount := 0, 0; ; count++ {
		if count > 0 && isWriterDelayed(f, threadID) {
			idleCount = 0
			if f.writeBufferSize.size.Load() < initialSize+minStreamedSize {
				count = 0
			}
		}
		if count > 0 && f.volume.Pause.IsActive() {
			// A deferred writer is not idle.
			count--
		} else if count > 0 && (!callers.IsSameProcess(threadID, f.opener.Pid) || activity.IsIdle(threadID)) {
			idleCount++
		}
		if isImmediate || idleCount == WriterWaitCount || count == min(maxWriterWaitCount, int(f.volume.Store.Timeout/2/WriterWaitInterval)) {
			f.handleEvent(openfile.EndWait)
		}
		if state := f.state.GetState(); state.Phase != openfile.Private {
			break
		} else if state.IsWaitOver {
			return true, nil
		}
		if err := clock.SleepUnlessWoken(r.GetContext(), WriterWaitInterval, f.sealed); err != nil {
			return false, err
		}
	}
	// The kernel has been told that a new file exists, so its commit must finish.
	if f.IsNew {
		return f.waitForCommit(r)
	}
	return false, nil
}

// waitForListing is WaitForWriter before deadline, and waitForCommit afterwards.
func (f *File) waitForListing(r *request, deadline time.Time) (isPending bool, _ error) {
	if time.Now().Before(deadline) {
		return f.WaitForWriter(r, r.Pid, false)
	}
	return f.waitForCommit(r)
}

// waitForCommit waits for a commit in flight, and reports whether f is still pending under its name.
func (f *File) waitForCommit(w waiter) (isPending bool, _ error) {
	if err := f.mutex.Lock(w); err != nil {
		return false, err
	}
	defer f.mutex.Unlock()
	return f.isPending() && f.WriteBuffer != nil && !f.IsUnlinked(), nil
}

// waitForSeal waits until the writer of the new file f has closed it, or until the clock time deadline. It does
// not wait for the caller itself, nor for a file that is only appended to.
func waitForSeal(w waiter, f *File, threadID uint32, deadline time.Duration) error {
	f.volume.mutex.Lock()
	isRewrite := slices.ContainsFunc(f.Handles, func(h *Handle) bool { return fstree.IsWritable(h.flags) && !fstree.IsAppending(h.flags) })
	f.volume.mutex.Unlock()
	if !isRewrite || f.IsOpenedInSequenceWith(threadID) {
		return nil
	}
	return clock.SleepUnlessWoken(w.GetContext(), deadline-clock.Now(), f.sealed)
}

// waitForConcurrentRewrite gives another thread or process of the holder time to close f, if that is pending.
// The waits of one release last at most half of the mount's timeout.
func waitForConcurrentRewrite(w waiter, f *File, release filelock.Release) error {
	v := f.volume
	_, fileID := f.GetLocation()
	mustWait := f.state.GetState().Phase == openfile.Private && (fileID != release.FileID || !release.IsExclusive)
	if !mustWait || f.IsOpenedInSequenceWith(release.ProcessID) {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.GetContext(), release.StartedAt+v.Store.Timeout/2-clock.Now())
	defer cancel()
	_, err := f.WaitForWriter(fstree.BackgroundTask{Ctx: ctx}, f.opener.Pid, false)
	if err != nil {
		// The kernel restarts an interrupted unlock, which must not wait again.
		f.handleEvent(openfile.EndWait)
	}
	// The commit follows whether or not the writer has closed f.
	return context.Cause(w.GetContext())
}
