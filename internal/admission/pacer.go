package admission

import (
	"fmt"
	"math"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/object"
)

const (
	// A Pacer adjusts its limit once per pacingInterval, from the lowest latency
	// in it. Only a standing queue raises that; one stall or slow request does not.
	pacingInterval = 100 * time.Millisecond
	// maxPacingDelay is the wait after which a Pacer rejects a request.
	maxPacingDelay = 1500 * time.Millisecond
)

var errPacingDelay = fmt.Errorf("request waited %v for earlier ones to finish: %w", maxPacingDelay, object.ErrOverloaded)

// Pacer limits the cost of the requests inside a pipeline to what keeps its
// latency near a target, and queues the others. The caller bounds their number.
type Pacer struct {
	minimum, maximum int64
	target           time.Duration
	// followsUse keeps the limit within twice the cost in flight.
	followsUse bool

	mutex           sync.Mutex
	limit, inFlight int64
	queue           []pacedRequest
	intervalEnd     time.Duration
	minLatency      time.Duration
	wasSlow         bool
}

type pacedRequest struct {
	cost     int64
	queuedAt time.Duration
	start    func(error)
}

// NewPacer returns a pacer whose limit starts at minimum.
func NewPacer(minimum, maximum int64, target time.Duration) *Pacer {
	return &Pacer{minimum: minimum, maximum: maximum, target: target, limit: minimum, minLatency: math.MaxInt64}
}

// NewCommitPacer returns a pacer of transactions, whose cost is their bytes. A
// metadata service that is given more than it can copy and apply falls behind on
// its heartbeats and leases too.
func NewCommitPacer() *Pacer {
	const minBytes, maxBytes, targetLatency = 256 << 10, 4 << 20, 200 * time.Millisecond
	return NewPacer(minBytes, maxBytes, targetLatency)
}

// NewBulkPacer is NewCommitPacer for large transactions alone. Its limit grows only
// while it is used, so that a burst from many senders does not start all at once.
func NewBulkPacer() *Pacer {
	pacer := NewCommitPacer()
	pacer.followsUse = true
	return pacer
}

func (p *Pacer) hasCapacity(cost int64) bool { return p.inFlight == 0 || p.inFlight+cost <= p.limit }

// Enter calls start once, now or from a later Exit. Unless it passes
// object.ErrOverloaded, the caller must call Exit with the same cost.
func (p *Pacer) Enter(now time.Duration, cost int64, start func(error)) {
	p.mutex.Lock()
	if len(p.queue) > 0 || !p.hasCapacity(cost) {
		p.queue = append(p.queue, pacedRequest{cost, now, start})
		p.mutex.Unlock()
		return
	}
	p.inFlight += cost
	p.mutex.Unlock()
	start(nil)
}

// Finish is Exit for a request that ran from start. One that failed is no measurement.
func (p *Pacer) Finish(start, now time.Duration, cost int64, err error) {
	if err != nil {
		start = now
	}
	p.Exit(now, cost, now-start)
}

// Exit ends a request that spent latency in the pipeline. Zero is no measurement.
func (p *Pacer) Exit(now time.Duration, cost int64, latency time.Duration) {
	p.mutex.Lock()
	if latency > 0 {
		p.recordLatency(now, latency)
	}
	p.inFlight -= cost
	expiredCount := 0
	for expiredCount < len(p.queue) && now-p.queue[expiredCount].queuedAt > maxPacingDelay {
		expiredCount++
	}
	end := expiredCount
	for ; end < len(p.queue) && p.hasCapacity(p.queue[end].cost); end++ {
		p.inFlight += p.queue[end].cost
	}
	removed := p.queue[:end]
	p.queue = p.queue[end:]
	p.mutex.Unlock()
	for index, request := range removed {
		if removed[index].start = nil; index < expiredCount {
			request.start(errPacingDelay)
		} else {
			request.start(nil)
		}
	}
}

func (p *Pacer) recordLatency(now, latency time.Duration) {
	if p.minLatency = min(p.minLatency, latency); now < p.intervalEnd {
		return
	}
	isSlow := p.minLatency > p.target
	p.intervalEnd = now + pacingInterval
	if isSlow && p.wasSlow {
		scale := max(0.5, 0.9*float64(p.target)/float64(p.minLatency))
		p.limit = max(p.minimum, int64(float64(min(p.limit, p.inFlight))*scale))
		// The requests that are already inside say nothing about the new limit.
		p.intervalEnd += min(p.minLatency, time.Second)
	} else if !isSlow {
		if p.limit = min(p.maximum, p.limit+p.limit/4+1); p.followsUse {
			p.limit = max(p.minimum, min(p.limit, 2*p.inFlight))
		}
	}
	p.wasSlow, p.minLatency = isSlow, math.MaxInt64
}
