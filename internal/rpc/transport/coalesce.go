package transport

import (
	"math/bits"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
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
	// Where the network itself is slow, waiting costs relatively little. From minSlowLinkCalls
	// outstanding calls, the interval is at least twice the lowest round trip, rounded down to
	// minWriteInterval times a power of two. See journal/peak-run.md.
	minSlowLinkCalls    = 4
	maxSlowLinkInterval = 2 * time.Millisecond
	// roundTripRefreshInterval corrects a first measurement that was taken under load.
	roundTripRefreshInterval = time.Second
)

// getWriteInterval returns zero if outstandingCount is too low to coalesce.
func getWriteInterval(outstandingCount int64, minRoundTrip time.Duration) time.Duration {
	interval := min(minWriteInterval*time.Duration(outstandingCount/minCoalescedCalls), maxWriteInterval)
	if outstandingCount >= minSlowLinkCalls {
		interval = max(interval, min(2*minRoundTrip, maxSlowLinkInterval))
	}
	if interval < minWriteInterval {
		return 0
	}
	return minWriteInterval << (bits.Len64(uint64(interval/minWriteInterval)) - 1)
}

// holdPending reports whether pending waits for more frames. The replies to a
// batch of requests do so only for the replyPacer, as that batch has already waited.
// The caller holds c.mutex.
func (c *connection) holdPending(reason flushReason) bool {
	if c.pacedUntil > c.lastFlushTime && clock.GetUptime() < c.pacedUntil {
		c.holdUntil(c.pacedUntil)
		return true
	}
	if reason == flushNow || reason == flushBatch && c.peer == nil {
		return false
	}
	if c.isHeld {
		return true
	}
	outstandingCount := c.calls.count.Load() + c.unansweredCount.Load()
	if outstandingCount < minSlowLinkCalls {
		return false
	}
	now := clock.GetUptime()
	interval := getWriteInterval(outstandingCount, c.minRoundTrip)
	if interval == 0 || now-c.lastFlushTime > interval {
		return false
	}
	// Multiples of the interval let connections share the timer's wakeup.
	c.holdUntil(now.Truncate(interval) + interval)
	return true
}

func (c *connection) holdUntil(dueTime time.Duration) {
	if !c.isHeld {
		c.isHeld = true
		scheduler.schedule(c, dueTime, (*connection).releaseHeld)
	}
}

// recordFlush follows each write of pending. The caller holds c.mutex.
func (c *connection) recordFlush(now time.Duration) {
	c.lastFlushTime = now
	if now >= c.roundTripExpiry {
		c.minRoundTrip = c.socket.getMinRoundTrip()
		c.roundTripExpiry = now + roundTripRefreshInterval
	}
	if c.minRoundTrip >= minSlowRoundTrip && c.peer == nil && c.credential.Node != 0 {
		interval := min(c.network.replyPacer.recordWrite(now), maxPacedRoundTrips*c.minRoundTrip)
		c.pacedUntil = (now + interval).Truncate(minPacedInterval)
	}
}

// HasSlowLink reports whether p is connected and its lowest round trip is at least minSlowRoundTrip.
// Unlike that of a call, this round trip does not depend on the load of either process.
func (p *Peer) HasSlowLink() bool {
	c := p.current.Load()
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.minRoundTrip >= minSlowRoundTrip
}

func (c *connection) releaseHeld(time.Duration) {
	c.mutex.Lock()
	c.isHeld = false
	c.flushAndUnlock(flushNow)
}
