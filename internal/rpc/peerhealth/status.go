// Package peerhealth records which peers are suspected of having failed. Each caller supplies its own
// evidence: silence for a client, failed requests for the router, and overdue pings for the block store.
// Suspicion only steers requests, so no guarantee depends on it.
package peerhealth

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// signalShardCount spreads the calls that wait for a failure, which would contend for one channel's lock.
const signalShardCount = 32

// state is immutable.
type state struct {
	// cause is nil for a healthy peer.
	cause error
	// expiresAt, if not zero, is the clock.Now at which the suspicion ends.
	expiresAt time.Duration
	// failureSignals is empty unless the peer is healthy. Its channels are closed when the state ends.
	failureSignals []chan struct{}
}

func (s *state) hasSuspicion() bool { return s != nil && s.cause != nil }

func (s *state) hasExpired() bool { return s != nil && s.expiresAt != 0 && clock.Now() >= s.expiresAt }

// Status is the health of one peer. The zero value is healthy. It is safe for concurrent use.
type Status struct {
	// current is nil for a healthy peer until GetFailureSignal is called.
	current atomic.Pointer[state]
}

// GetCause returns the reason for which the peer is suspected, or nil if it is healthy.
func (s *Status) GetCause() error {
	if current := s.current.Load(); current.hasSuspicion() && !current.hasExpired() {
		return current.cause
	}
	return nil
}

// Suspect records cause, which must not be nil, until Clear. It reports whether no suspicion was recorded.
func (s *Status) Suspect(cause error) (isNew bool) { return s.recordSuspicion(&state{cause: cause}) }

func (s *Status) recordSuspicion(next *state) (isNew bool) {
	previous := s.current.Swap(next)
	if previous != nil {
		for _, signal := range previous.failureSignals {
			close(signal)
		}
	}
	return !previous.hasSuspicion()
}

// Clear makes the peer healthy, and reports whether a suspicion was recorded.
func (s *Status) Clear() (wasSuspected bool) {
	for current := s.current.Load(); current.hasSuspicion(); current = s.current.Load() {
		if s.current.CompareAndSwap(current, nil) {
			return true
		}
	}
	return false
}

// GetFailureSignal returns a channel that the next Suspect closes, or nil if a suspicion is recorded.
func (s *Status) GetFailureSignal() <-chan struct{} {
	current := s.current.Load()
	for current == nil {
		healthy := &state{failureSignals: make([]chan struct{}, signalShardCount)}
		for index := range healthy.failureSignals {
			healthy.failureSignals[index] = make(chan struct{})
		}
		s.current.CompareAndSwap(nil, healthy)
		current = s.current.Load()
	}
	if current.hasSuspicion() {
		return nil
	}
	return current.failureSignals[rand.N(signalShardCount)]
}
