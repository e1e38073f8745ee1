package transport

import (
	"math/bits"
	"time"

	"tierstore.example/tierstore/internal/clock"
)

// A socket write with the wakeup of its receiver costs as much CPU as ten cached
// reads. So a connection with many calls outstanding writes at most once per
// interval. The interval grows with that number, which keeps a caller that waits
// for each reply unaffected. See journal/request-path.md.
const (
	// minCoalescedCalls is the outstanding calls at which the interval is
	// minWriteInterval. Each doubling of them doubles it.
	minCoalescedCalls = 32
	minWriteInterval  = 125 * time.Microsecond
	maxWriteInterval  = 1000 * time.Microsecond
)

// getWriteInterval returns zero if outstandingCount is too low to coalesce.
func getWriteInterval(outstandingCount int64) time.Duration {
	if outstandingCount < minCoalescedCalls {
		return 0
	}
	return min(minWriteInterval<<(bits.Len64(uint64(outstandingCount/minCoalescedCalls))-1), maxWriteInterval)
}

// holdPending reports whether pending waits for more frames. The replies to a
// batch of requests never do, as that batch has already waited. The caller holds
// c.mutex.
func (c *connection) holdPending(reason flushReason) bool {
	if reason == flushNow || reason == flushBatch && c.peer == nil {
		return false
	}
	if c.isHeld {
		return true
	}
	interval := getWriteInterval(c.calls.count.Load() + c.unansweredCount.Load())
	if interval == 0 {
		return false
	}
	now := clock.GetUptime()
	if now-c.lastFlushTime > interval {
		return false
	}
	// Multiples of the interval let connections share the timer's wakeup.
	c.isHeld = true
	scheduler.schedule(c, now.Truncate(interval)+interval, (*connection).releaseHeld)
	return true
}

func (c *connection) releaseHeld(time.Duration) {
	c.mutex.Lock()
	c.isHeld = false
	c.flushAndUnlock(flushNow)
}
