package mount

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// A thread that waits for the kernel's lock on a directory ignores signals and has no deadline.
// While that lock is contended, callers therefore wait in the lookup of the directory itself.
// Nothing here changes a result. See journal/directory-lock.md.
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

// expiringFlag holds the clock time at which it ends, or zero.
type expiringFlag struct{ until atomic.Int64 }

func (f *expiringFlag) activate(duration time.Duration) {
	f.until.Store(max(f.until.Load(), int64(clock.Now()+duration)))
}

func (f *expiringFlag) isActive() bool {
	until := f.until.Load()
	if until != 0 && int64(clock.Now()) >= until {
		return !f.until.CompareAndSwap(until, 0)
	}
	return until != 0
}

// directoryLock is the mount's estimate of the kernel's lock, and the queue before it.
type directoryLock struct {
	// changedUntil is ahead of the clock while changes are frequent.
	changedUntil atomic.Int64
	// recentChange says that a call may have taken the lock exclusively.
	recentChange, contention, congestion expiringFlag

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

func (fs *fileSystem) markContended(lock *directoryLock, duration time.Duration) {
	lock.contention.activate(duration)
	fs.contention.activate(duration)
}

// noteLockedLookup takes the arrival of r, the lookup of name, which may hold the lock of parent.
func (fs *fileSystem) noteLockedLookup(r *request, parent *node, name string) {
	if !parent.isVolumeDirectory() || !parent.directory.lock.recentChange.isActive() {
		return
	}
	wait, isReported := r.GetLockWait()
	if wait > congestedWait && !isReported {
		parent.directory.lock.markCongested()
	}
	if wait < stallTime && (!parent.directory.lock.hasFrequentChanges() || fs.nodes.getChild(parent, name) != nil) {
		wait = 0
	}
	if parent.directory.lock.recordArrival(r.Pid, wait) {
		fs.markContended(&parent.directory.lock, contentionTime)
	}
}

func (l *directoryLock) markCongested() {
	if l.opens.Load() == nil {
		l.opens.CompareAndSwap(nil, new([openQueueCount]permitQueue))
	}
	l.congestion.activate(contentionTime)
}

// recordArrival ends the permit of the thread, and reports whether the lock is contended.
func (l *directoryLock) recordArrival(threadID uint32, wait time.Duration) bool {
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

// recordChange takes a call that may have held the lock exclusively, for at least duration.
func (l *directoryLock) recordChange(duration time.Duration) {
	now := clock.Now()
	until := max(time.Duration(l.changedUntil.Load()), now) + max(changeInterval, 4*duration)
	l.changedUntil.Store(int64(min(until, now+time.Second)))
	l.recentChange.activate(changeMemoryTime)
}

func (l *directoryLock) hasFrequentChanges() bool {
	return time.Duration(l.changedUntil.Load())-clock.Now() > stallTime
}

// trackChange must precede a request that changes the entries of the directory nodeID. The
// result must be called when it has ended.
func (fs *fileSystem) trackChange(r *request, nodeID uint64) (finish func()) {
	n, _, err := fs.nodes.getNode(r, nodeID)
	if err != nil || !n.isVolumeDirectory() {
		return func() {}
	}
	lock, isFinished, startedAt := &n.directory.lock, false, clock.Now()
	timer := time.AfterFunc(stallTime, func() {
		lock.mutex.Lock()
		defer lock.mutex.Unlock()
		if !isFinished && lock.stall == nil {
			lock.stall = make(chan struct{})
			fs.markContended(lock, fs.volume.store.Timeout)
		}
	})
	return func() {
		timer.Stop()
		lock.recordChange(clock.Now() - startedAt)
		lock.mutex.Lock()
		defer lock.mutex.Unlock()
		if lock.stall != nil {
			close(lock.stall)
		}
		lock.stall, isFinished = nil, true
	}
}

// waitBeforeLock delays r, the lookup of directory, whose call goes on to name. directory may be nil.
func (fs *fileSystem) waitBeforeLock(r *request, directory *node, name string, use callers.PathUse) {
	if directory == nil || !directory.isVolumeDirectory() || r.HasReportedWait() {
		return
	}
	lock, startedAt := &directory.directory.lock, clock.Now()
	stall := lock.getStall()
	switch {
	case use == callers.NameChange || use == callers.CreatingUse && lock.congestion.isActive():
		if !lock.waitForPermit(r, r.Pid, use, fs.volume.store.Timeout*3/4) {
			// The call's next request fails with EBUSY.
			startedAt -= fs.volume.store.Timeout
		}
	case stall != nil && fs.nodes.getChild(directory, name) == nil:
		_ = clock.SleepUnlessWoken(r.GetContext(), fs.volume.store.Timeout*3/4, stall) // startWalk reports a signal.
	default:
		return
	}
	r.ReportWait(directory.id, startedAt)
}

func (l *directoryLock) getStall() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stall
}

// waitForPermit returns false after maxWait or the end of w's context.
func (l *directoryLock) waitForPermit(w waiter, threadID uint32, use callers.PathUse, maxWait time.Duration) bool {
	l.recentChange.activate(changeMemoryTime)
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

func (l *directoryLock) schedulePermitRelease(queue *permitQueue, granted *permit, timeout time.Duration) {
	time.AfterFunc(timeout, func() {
		if queue.current.Load() == granted && l.mayBeWaiting(granted.threadID) {
			l.schedulePermitRelease(queue, granted, timeout)
		} else {
			queue.releasePermit(granted)
		}
	})
}

// mayBeWaiting reports whether the thread is probably still in the queue of the kernel's lock.
func (l *directoryLock) mayBeWaiting(threadID uint32) bool {
	return l.getStall() != nil ||
		l.congestion.isActive() && strings.HasPrefix(callers.ReadStatus(threadID).GetText("State"), "D")
}
