package replica

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
)

// resumptionHeartbeatCount is the number of heartbeats in which a paused process can expect its lease back.
const resumptionHeartbeatCount = int(timeouts.Failover / timeouts.Heartbeat)

// resumption tells a lease that lapsed during a pause of this process from one that its peers have stopped renewing.
type resumption struct {
	// endsAt bounds the wait for an overdue heartbeat, so that a hung replica counts as cut off.
	endsAt atomic.Int64
	// The other fields are those of the last heartbeat, and require the replica's lock.
	lease          leaseState
	remainingCount int
	// resumedAt is the time of the last heartbeat that followed a pause.
	resumedAt time.Duration
}

// leaseState is the state of the roster lease at a heartbeat.
type leaseState uint8

const (
	leaseLost leaseState = iota
	// leaseLapsed has ended so recently that the process is not yet cut off.
	leaseLapsed
	leaseLive
)

func (r *readService) getLeaseState(now time.Duration) leaseState {
	switch membership := &r.serving.Load().membership; {
	case membership.isLive(now):
		return leaseLive
	case membership.isLive(max(0, now-timeouts.LeaseLapse-r.getLeaseGrace())):
		return leaseLapsed
	}
	return leaseLost
}

// recordHeartbeat notes a heartbeat at now that was late by stall.
func (s *resumption) recordHeartbeat(now, stall time.Duration, lease leaseState) {
	followsPause := stall > timeouts.Heartbeat
	if followsPause {
		s.resumedAt = now
	}
	switch {
	case lease == leaseLive:
		s.remainingCount = 1
	case s.lease != leaseLost && followsPause:
		s.remainingCount = resumptionHeartbeatCount
	case lease == leaseLapsed:
		s.remainingCount = max(1, s.remainingCount-1)
	default:
		s.remainingCount = max(0, s.remainingCount-1)
	}
	s.lease = lease
	if s.remainingCount > 0 {
		s.endsAt.Store(int64(now + timeouts.Request))
	} else {
		s.endsAt.Store(0)
	}
}

// awaitsPeers reports whether a pause has ended so recently that the silence of the peers, and their reports of
// this process's silence, say nothing yet. The heartbeat after a late one can follow within milliseconds.
func (s *resumption) awaitsPeers(now time.Duration) bool {
	return s.remainingCount > 1 && now-s.resumedAt < timeouts.Suspicion
}

func (s *resumption) isActive(now time.Duration) bool { return int64(now) < s.endsAt.Load() }

// ExpectsLease reports whether the process was not cut off at the last heartbeat, or until a pause
// that has just ended. It permits no answer: new requests may only wait for a replica that has a lease.
func (r *readService) ExpectsLease() bool {
	return r.resumption.isActive(r.environment.Now()) && !r.IsIsolated()
}
