// Package attempt schedules the retries and hedges of an idempotent request that any of several
// peers can answer, and decides whether the request may have been executed. The caller supplies
// the policy: which peer is next, and when. See journal/attempt-scheduler.md.
package attempt

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Result is the completion of one attempt.
type Result[Peer comparable] struct {
	Peer    Peer
	Payload []byte
	Err     error
}

// Scheduler holds the attempts of one request. Only Deliver may be called concurrently.
type Scheduler[Peer comparable] struct {
	// Invariant: len(pending) <= cap(results). Otherwise Deliver could block a connection's reader.
	results           chan Result[Peer]
	tried, pending    []Peer
	hasUnknownOutcome bool
}

// NewScheduler returns a Scheduler for up to maxPendingCount concurrent attempts.
func NewScheduler[Peer comparable](maxPendingCount int) Scheduler[Peer] {
	return Scheduler[Peer]{results: make(chan Result[Peer], maxPendingCount)}
}

// Reset prepares s for another request. No attempt may be pending.
func (s *Scheduler[Peer]) Reset() { s.tried, s.hasUnknownOutcome = s.tried[:0], false }

// IsFull reports whether an attempt must finish before another starts.
func (s *Scheduler[Peer]) IsFull() bool { return len(s.pending) == cap(s.results) }

// Start records an attempt at peer, whose result the caller must pass to Deliver. s must not be full.
func (s *Scheduler[Peer]) Start(peer Peer) { s.pending = append(s.pending, peer) }

// Deliver passes the result of a started attempt to Wait. It never blocks.
func (s *Scheduler[Peer]) Deliver(result Result[Peer]) { s.results <- result }

// Finish ends the attempt at peer with err, which includes an error in decoding its reply.
func (s *Scheduler[Peer]) Finish(peer Peer, err error) {
	index := slices.Index(s.pending, peer)
	s.pending = slices.Delete(s.pending, index, index+1)
	if err != nil && IsOutcomeUnknown(err) {
		s.RecordUnknownOutcome()
	}
}

// GetPending returns the peers of the unfinished attempts, oldest first. Finish invalidates the slice.
func (s *Scheduler[Peer]) GetPending() []Peer { return s.pending }

// HasPending reports whether any attempt is unfinished.
func (s *Scheduler[Peer]) HasPending() bool { return len(s.pending) > 0 }

// IsPending reports whether an attempt at peer is unfinished.
func (s *Scheduler[Peer]) IsPending(peer Peer) bool { return slices.Contains(s.pending, peer) }

// MarkTried excludes peer from the rest of the current pass over the peers.
func (s *Scheduler[Peer]) MarkTried(peer Peer) { s.tried = append(s.tried, peer) }

// GetTried returns the peers that the current pass excludes. StartPass invalidates the slice.
func (s *Scheduler[Peer]) GetTried() []Peer { return s.tried }

// StartPass makes every peer without a pending attempt eligible again.
func (s *Scheduler[Peer]) StartPass() { s.tried = append(s.tried[:0], s.pending...) }

// RecordUnknownOutcome records that a finished attempt, or one outside s, may have been executed.
func (s *Scheduler[Peer]) RecordUnknownOutcome() { s.hasUnknownOutcome = true }

// MayHaveExecuted reports whether an attempt is pending or has ended with an unknown outcome.
// A commit must then return no error that implies that nothing was applied (H1).
func (s *Scheduler[Peer]) MayHaveExecuted() bool { return s.hasUnknownOutcome || s.HasPending() }

// IsUndecided reports whether the request must continue after one peer has rejected it: another
// may still reply, or a commit may be in the log.
func (s *Scheduler[Peer]) IsUndecided(isCommit bool) bool {
	return s.HasPending() || isCommit && s.hasUnknownOutcome
}

// Triggers lists what ends a Wait besides a result and the context. A nil channel is ignored.
type Triggers struct {
	Timer  <-chan time.Time
	Signal <-chan struct{}
}

// Event is the reason for which Wait returned.
type Event uint8

// The events. Only Delivered comes with a Result, which the caller must pass to Finish.
const (
	Delivered Event = iota
	TimerExpired
	Signaled
	Canceled
)

// Wait blocks until the next event. Pending attempts stay in flight.
func (s *Scheduler[Peer]) Wait(ctx context.Context, triggers Triggers) (result Result[Peer], event Event) {
	select {
	case result = <-s.results:
		return result, Delivered
	case <-triggers.Timer:
		return result, TimerExpired
	case <-triggers.Signal:
		return result, Signaled
	case <-ctx.Done():
		return result, Canceled
	}
}

var timerPool sync.Pool

// StartTimer returns a pooled timer that expires after delay. The caller must call ReleaseTimer.
func StartTimer(delay time.Duration) *time.Timer {
	timer, isPooled := timerPool.Get().(*time.Timer)
	if !isPooled {
		return time.NewTimer(delay)
	}
	timer.Reset(delay)
	return timer
}

// ReleaseTimer stops timer and returns it to the pool.
func ReleaseTimer(timer *time.Timer) {
	timer.Stop()
	timerPool.Put(timer)
}
