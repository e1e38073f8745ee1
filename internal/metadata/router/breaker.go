package router

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// breakerKey separates what a node may refuse while it serves the rest.
type breakerKey struct {
	node      cluster.NodeID
	method    transport.Method
	partition int
}

// circuitBreakers holds the replicas whose last reply was a refusal. Each gets one request at a time
// as a probe, until it answers. If every request tried it, their refusals would keep an overloaded
// executor from regaining its lease. The zero value is ready.
type circuitBreakers struct {
	// openCount is len(probeTimes), for readers without the mutex.
	openCount atomic.Int32
	mutex     sync.Mutex
	// probeTimes holds the clock time from which the next probe may be sent.
	probeTimes map[breakerKey]time.Duration
}

// admit reports whether a request may be sent now.
func (b *circuitBreakers) admit(now time.Duration, key breakerKey) bool {
	if b.openCount.Load() == 0 {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	probeAt, isOpen := b.probeTimes[key]
	if isOpen && now >= probeAt {
		b.probeTimes[key] = now + timeouts.ReadHedge
	}
	return !isOpen || now >= probeAt
}

func (b *circuitBreakers) recordRefusal(now time.Duration, key breakerKey) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.probeTimes == nil {
		b.probeTimes = make(map[breakerKey]time.Duration)
	}
	b.probeTimes[key] = now + refusalAvoidanceDuration
	b.openCount.Store(int32(len(b.probeTimes)))
}

func (b *circuitBreakers) recordAnswer(key breakerKey) {
	if b.openCount.Load() == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.probeTimes, key)
	b.openCount.Store(int32(len(b.probeTimes)))
}

// getBreakerKey uses the partition of the first slot group in slots.
func (r *Router) getBreakerKey(node cluster.NodeID, method transport.Method, slots cluster.SlotSet) breakerKey {
	return breakerKey{node, method, bits.TrailingZeros64(uint64(slots)) % max(1, len(r.clusterMap.Load().Partitions))}
}
