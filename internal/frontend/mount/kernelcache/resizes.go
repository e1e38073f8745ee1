package kernelcache

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// While a truncate or fallocate extends a file, Linux 7.3 gives a stat of its node at most the cached size, whatever
// the reply says, and no reply raises that size. So a stat beside a resize raises it by a notification. It waits for
// the resize first, whose end would lower the size again just as the next one may begin.

// maxWakeTime is the time after its reply from which a resize counts as applied, whatever its thread does.
const maxWakeTime = time.Second

// resizeCall is a request that changes the size of a node. The kernel sends one at a time.
type resizeCall struct {
	threadID uint32
	// replied is closed after repliedAt, a clock time, has been set.
	replied   chan struct{}
	repliedAt time.Duration
	progress  callers.Progress
}

// BeginResize precedes a request of the thread that gives n size. noteReply must follow its reply. It is nil
// for a truncation to zero, which extends nothing.
func (n *Node) BeginResize(threadID uint32, size uint64) (noteReply func()) {
	n.resizeCallCount.Add(1)
	if size == 0 {
		return nil
	}
	call := &resizeCall{threadID: threadID, replied: make(chan struct{})}
	n.lastResize.Store(call)
	return func() {
		call.repliedAt = clock.Now()
		close(call.replied)
	}
}

// StatStart is the state of a node before a stat reads its file.
type StatStart struct {
	resizeCount, resizeCallCount uint32
	// followsResize says that the stat has waited for a resize, so the next one may be on its way.
	followsResize bool
}

// BeginStat returns once the kernel has applied the latest resize of n.
func (n *Node) BeginStat(r Caller) (start StatStart, err error) {
	if call := n.lastResize.Load(); call != nil {
		start.followsResize, err = call.waitUntilApplied(r)
		if err != nil {
			return start, err
		}
		n.lastResize.CompareAndSwap(call, nil)
	}
	start.resizeCount, start.resizeCallCount = n.resizeCount.Load(), n.resizeCallCount.Load()
	return start, nil
}

// HasResizedSince reports whether the kernel may have taken another size from a resize of n since start, and the next one may have begun.
func (n *Node) HasResizedSince(start StatStart) bool {
	return n.resizeCallCount.Load() != start.resizeCallCount && n.resizeCount.Load() != start.resizeCount
}

func (c *resizeCall) waitUntilApplied(r Caller) (hasWaited bool, err error) {
	if c.threadID == r.GetThreadID() {
		return false, nil
	}
	select {
	case <-c.replied:
	default:
		hasWaited = true
		select {
		case <-c.replied:
		case <-r.GetContext().Done():
			return true, context.Cause(r.GetContext())
		}
	}
	for err == nil && clock.Now() < c.repliedAt+maxWakeTime && !c.progress.HasAdvanced(c.threadID) {
		hasWaited, err = true, clock.Sleep(r.GetContext(), minPageLifetime)
	}
	return hasWaited, err
}
