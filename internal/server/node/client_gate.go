package node

import (
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// The ages of a node's revocation list, counted from before it was read.
const (
	// revocationRefreshInterval is the age at which the list is read again.
	revocationRefreshInterval = 500 * time.Millisecond
	// revocationValidity is the age from which the list admits nobody, and so bounds how long a revoked credential works.
	revocationValidity = 2 * time.Second
	// maxRevocationWait is the age until which calls wait for a new list. It covers the pause that a node serves through.
	maxRevocationWait = revocationValidity + timeouts.Request + timeouts.Failover
)

// clientGate admits the calls of clients while the revocation list is valid. Its zero value admits none.
type clientGate struct {
	current atomic.Pointer[revocationReading]
	// mutex orders the calls of recordLaterReading.
	mutex sync.Mutex
}

// revocationReading is one successful read of the list.
type revocationReading struct {
	startedAt time.Duration
	// canRefresh reports whether the node reaches the metadata service.
	canRefresh func() bool
	// replaced is closed by the next reading.
	replaced chan struct{}
}

// recordReading notes that the list has been read since startedAt, a time of clock.Now.
func (g *clientGate) recordReading(startedAt time.Duration, canRefresh func() bool) {
	if previous := g.current.Swap(&revocationReading{startedAt, canRefresh, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// recordLaterReading is recordReading unless the gate has a later one. It is safe for concurrent use.
func (g *clientGate) recordLaterReading(startedAt time.Duration, canRefresh func() bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if previous := g.current.Load(); previous == nil || previous.startedAt < startedAt {
		g.recordReading(startedAt, canRefresh)
	}
}

// isValid reports whether the list admits clients without a wait.
func (g *clientGate) isValid() bool {
	reading := g.current.Load()
	return reading != nil && clock.Now()-reading.startedAt < revocationValidity
}

// isClosed reports whether the list is too old for calls to wait.
func (g *clientGate) isClosed() bool {
	reading := g.current.Load()
	return reading == nil || clock.Now()-reading.startedAt >= maxRevocationWait
}

// admitClient reports whether the list is valid. While the node can refresh an expired one, it waits for that.
func (g *clientGate) admitClient() bool {
	for reading := g.current.Load(); reading != nil; reading = g.current.Load() {
		age := clock.Now() - reading.startedAt
		if age < revocationValidity {
			return true
		}
		if age >= maxRevocationWait || !reading.canRefresh() {
			break
		}
		select {
		case <-reading.replaced:
		case <-time.After(timeouts.Heartbeat):
		}
	}
	return false
}
