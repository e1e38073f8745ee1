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
	// Where packets queue, their number limits the throughput. A slow link that carries reads then writes once in
	// lingerFactor times the queue's delay, which shortens the queue. See journal/read-packets.md.
	lingerFactor, maxLingerInterval = 2, 16 * time.Millisecond
	// Once Linux has delayed an acknowledgement for delayedAcknowledgementTimeout in vain, it sends the
	// next ones at once, although the following request could carry them.
	delayedAcknowledgementTimeout = 40 * time.Millisecond
)

// getWriteInterval returns zero if outstandingCount is too low to coalesce.
func getWriteInterval(outstandingCount int64, minRoundTrip time.Duration) time.Duration {
	interval := min(minWriteInterval*time.Duration(outstandingCount/minCoalescedCalls), maxWriteInterval)
	if outstandingCount >= minSlowLinkCalls {
		interval = max(interval, min(2*minRoundTrip, maxSlowLinkInterval))
	}
	return roundWriteInterval(interval)
}

// getLingerInterval returns zero while delay, the result of GetQueueDelay, is negligible.
func getLingerInterval(delay time.Duration) time.Duration {
	return roundWriteInterval(min(lingerFactor*delay, maxLingerInterval))
}

// roundWriteInterval rounds down to minWriteInterval times a power of two, or to zero.
func roundWriteInterval(interval time.Duration) time.Duration {
	if interval < minWriteInterval {
		return 0
	}
	return minWriteInterval << (bits.Len64(uint64(interval/minWriteInterval)) - 1)
}

// noteMethod records that the connection carries calls of method. Those of consensus and leases carry no reads (I8).
func (c *connection) noteMethod(method Method) {
	isRead := method == MethodClientRead || method == MethodMetadataLookup || method == MethodCacheFetch
	if isRead && !c.carriesReads.Load() {
		c.carriesReads.Store(true)
	}
}

// mayLinger requires c.mutex.
func (c *connection) mayLinger() bool {
	return c.minRoundTrip >= minSlowRoundTrip && c.carriesReads.Load()
}

// getLinger returns the interval that congestion calls for. The caller holds c.mutex.
func (c *connection) getLinger() time.Duration {
	// A caller that waits for each reply has no other call, and is never delayed.
	if !c.mayLinger() || c.calls.count.Load() <= 1 && c.unansweredCount.Load() == 0 {
		return 0
	}
	return getLingerInterval(c.queueDelay.getEstimate(clock.GetUptime()))
}

// holdPending reports whether pending waits for more frames. The replies to a batch of requests have already
// waited with it. They wait again only for the replyPacer, or on a congested link to a client, whose other replies
// follow one by one. The caller holds c.mutex.
func (c *connection) holdPending(reason flushReason) bool {
	if c.pacedUntil > c.lastFlushTime && clock.GetUptime() < c.pacedUntil {
		c.holdUntil(c.pacedUntil)
		return true
	}
	if reason == flushNow || c.hasPendingPong {
		return false
	}
	interval := c.getLinger()
	if reason == flushBatch && c.peer == nil && (interval == 0 || c.credential.Node != 0) {
		return false
	}
	if c.isHeld {
		return true
	}
	interval = max(interval, getWriteInterval(c.calls.count.Load()+c.unansweredCount.Load(), c.minRoundTrip))
	if interval == 0 {
		return false
	}
	now := clock.GetUptime()
	if now-c.lastFlushTime > interval {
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
	if c.minRoundTrip >= minSlowRoundTrip && now-c.lastFlushTime >= delayedAcknowledgementTimeout {
		c.socket.delayAcknowledgements()
	}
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
