package throttle

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// A thread that waits for the kernel's lock on a directory ignores signals and has no deadline.
// While that lock is contended, callers therefore wait in the lookup of the directory itself.
// Nothing here changes a result.
const (
	// A directory is contended for contentionTime once the waits for its lock exceed the elapsed
	// time by maxExcessWait. Only the waits within changeMemoryTime of a change count.
	contentionTime, maxExcessWait, changeMemoryTime = 2 * time.Second, 20 * time.Millisecond, 5 * time.Second
	// Short waits count only while changes are frequent: more than one per changeInterval over the last
	// second, or in progress for a quarter of it. Reading every caller's path would cost more.
	changeInterval = 10 * time.Millisecond
	// A change is stalled after stallTime. A shorter wait of a cached name may be one for a processor.
	stallTime = 100 * time.Millisecond
	// permitTimeout ends the permit of a call that the kernel has failed without another request. It also
	// keeps a share of the lock for changes while many other calls queue in the kernel.
	permitTimeout = stallTime
	// An open with O_CREAT takes the lock exclusively, even for an existing file. For contentionTime after
	// a wait of congestedWait, such opens therefore wait for permits in openQueueCount queues. Their permits
	// include a read, and end after openPermitTimeout.
	congestedWait, openPermitTimeout = 500 * time.Millisecond, time.Second
	openQueueCount                   = 6
)

// DirectoryLock is the mount's estimate of the kernel's lock, and the queue before it.
type DirectoryLock struct {
	// changedUntil is ahead of the clock while changes are frequent.
	changedUntil atomic.Int64
	// recentChange says that a call may have taken the lock exclusively.
	recentChange, contention, congestion ExpiringFlag
	// isObserved says that ExpectsChanges has been called.
	isObserved atomic.Bool

	mutex sync.Mutex
	// waitedUntil is ahead of the clock by the excess of the waits over the elapsed time.
	waitedUntil time.Duration
	// stall is nil unless a change is stalled, and is closed when that ends.
	stall chan struct{}
	// changes lets one change at a time wait in the kernel.
	changes permitQueue
	// opens is indexed by thread ID, and is nil until the first congestion.
	opens atomic.Pointer[[openQueueCount]permitQueue]
}

func (l *DirectoryLock) markCongested() {
	if l.opens.Load() == nil {
		l.opens.CompareAndSwap(nil, new([openQueueCount]permitQueue))
	}
	l.congestion.Activate(contentionTime)
}

// recordArrival ends the permit of the thread, and reports whether the lock is contended.
func (l *DirectoryLock) recordArrival(threadID uint32, wait time.Duration) bool {
	l.changes.releasePermitOf(threadID)
	opens := l.opens.Load()
	if opens != nil {
		opens[threadID%openQueueCount].releasePermitOf(threadID)
	}
	now := clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	excess := max(l.waitedUntil-now, 0) + wait
	l.waitedUntil = now + min(excess, maxExcessWait)
	return excess > maxExcessWait
}

// RecordChange takes a call that may have held the lock exclusively, for at least duration.
func (l *DirectoryLock) RecordChange(duration time.Duration) {
	now := clock.Now()
	until := max(time.Duration(l.changedUntil.Load()), now) + max(changeInterval, 4*duration)
	l.changedUntil.Store(int64(min(until, now+time.Second)))
	l.recentChange.Activate(changeMemoryTime)
}

func (l *DirectoryLock) hasFrequentChanges() bool {
	return time.Duration(l.changedUntil.Load())-clock.Now() > stallTime
}

func (l *DirectoryLock) getStall() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stall
}

// waitForPermit returns false after maxWait or the end of w's context.
func (l *DirectoryLock) waitForPermit(w fstree.Waiter, threadID uint32, use callers.PathUse, maxWait time.Duration) bool {
	l.recentChange.Activate(changeMemoryTime)
	queue, timeout := &l.changes, permitTimeout
	if use == callers.CreatingUse {
		queue, timeout = &l.opens.Load()[threadID%openQueueCount], openPermitTimeout
	}
	granted := queue.waitForPermit(w.GetContext(), threadID, maxWait)
	if granted != nil {
		l.schedulePermitRelease(queue, granted, timeout)
	}
	return granted != nil
}

func (l *DirectoryLock) schedulePermitRelease(queue *permitQueue, granted *permit, timeout time.Duration) {
	time.AfterFunc(timeout, func() {
		if queue.current.Load() == granted && l.mayBeWaiting(granted.threadID) {
			l.schedulePermitRelease(queue, granted, timeout)
		} else {
			queue.releasePermit(granted)
		}
	})
}

// mayBeWaiting reports whether the thread is probably still in the queue of the kernel's lock.
func (l *DirectoryLock) mayBeWaiting(threadID uint32) bool {
	return l.getStall() != nil ||
		l.congestion.IsActive() && strings.HasPrefix(callers.ReadStatus(threadID).GetText("State"), "D")
}

// IsContended reports whether callers should wait before the lock.
func (l *DirectoryLock) IsContended() bool { return l.contention.IsActive() }

// ExpectsChanges reports whether a call may have taken the lock exclusively in the last changeMemoryTime.
// Its own first call counts as one, because the mount learns of a change only after that has held the lock.
func (l *DirectoryLock) ExpectsChanges() bool {
	if !l.isObserved.Load() {
		l.recentChange.Activate(changeMemoryTime)
		l.isObserved.Store(true)
	}
	return l.recentChange.IsActive()
}

// markContended also activates mountContention, which stands for all directories.
func (l *DirectoryLock) markContended(mountContention *ExpiringFlag, duration time.Duration) {
	l.contention.Activate(duration)
	mountContention.Activate(duration)
}

// NoteLookup takes the arrival of r, a lookup that may hold the lock. isCached reports whether the kernel has its name.
func (l *DirectoryLock) NoteLookup(r *fusedevice.Request, mountContention *ExpiringFlag, isCached func() bool) {
	if !l.recentChange.IsActive() {
		return
	}
	wait, isReported := r.GetLockWait()
	if wait > congestedWait && !isReported {
		l.markCongested()
	}
	if wait < stallTime && (!l.hasFrequentChanges() || isCached()) {
		wait = 0
	}
	if l.recordArrival(r.Pid, wait) {
		l.markContended(mountContention, contentionTime)
	}
}

// TrackChange must precede a request that changes the entries of the directory, and takes at most
// timeout. The result must be called when it has ended.
func (l *DirectoryLock) TrackChange(mountContention *ExpiringFlag, timeout time.Duration) (finish func()) {
	isFinished, startedAt := false, clock.Now()
	timer := time.AfterFunc(stallTime, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !isFinished && l.stall == nil {
			l.stall = make(chan struct{})
			l.markContended(mountContention, timeout)
		}
	})
	return func() {
		timer.Stop()
		l.RecordChange(clock.Now() - startedAt)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.stall != nil {
			close(l.stall)
		}
		l.stall, isFinished = nil, true
	}
}

// WaitBefore delays r, the lookup of the directory nodeID. isCached reports whether the kernel has the
// name to which the call goes on, and timeout is that of the mount.
func (l *DirectoryLock) WaitBefore(r *fusedevice.Request, nodeID uint64, use callers.PathUse, timeout time.Duration, isCached func() bool) {
	startedAt, stall := clock.Now(), l.getStall()
	switch {
	case use == callers.NameChange || use == callers.CreatingUse && l.congestion.IsActive():
		if !l.waitForPermit(r, r.Pid, use, timeout*3/4) {
			// The call's next request fails with EBUSY.
			startedAt -= timeout
		}
	case stall != nil && !isCached():
		_ = clock.SleepUnlessWoken(r.GetContext(), timeout*3/4, stall) // The lookup reports a signal.
	default:
		return
	}
	r.ReportWait(nodeID, startedAt)
}
