package transport

import (
	"sync"
	"time"
)

const (
	// A link with a round trip of minSlowRoundTrip is usually a tunnel, which carries few packets.
	minSlowRoundTrip = 500 * time.Microsecond
	// maxReplyWriteRate is the writes per second of a node's replies to other nodes over such links.
	maxReplyWriteRate = 9000
	pacerWindow       = 20 * time.Millisecond
	// A longer interval than maxPacedInterval would end the cache leases that the replies renew.
	minPacedInterval, maxPacedInterval = 250 * time.Microsecond, 8 * time.Millisecond
	// maxPacedRoundTrips bounds the interval on each link, and so the cost to a caller that waits for each reply.
	maxPacedRoundTrips = 4
)

// replyPacer finds the interval between two writes of one connection that keeps all of them within
// maxReplyWriteRate. An executor that inherits its partner's homes then sends larger packets
// instead of more. The zero value is ready. See journal/packet-budget.md.
type replyPacer struct {
	mutex                 sync.Mutex
	windowStart, interval time.Duration
	writeCount            int
}

// recordWrite returns the interval, which is zero while the rate needs no limit.
func (p *replyPacer) recordWrite(now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeCount++
	if elapsed := now - p.windowStart; elapsed >= pacerWindow {
		load := float64(p.writeCount) / elapsed.Seconds() / maxReplyWriteRate
		p.interval = min(time.Duration(float64(max(p.interval, minPacedInterval))*load), maxPacedInterval)
		if p.interval < minPacedInterval {
			p.interval = 0
		}
		p.windowStart, p.writeCount = now, 0
	}
	return p.interval
}
