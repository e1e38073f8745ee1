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
	// Only recordHeartbeat uses hadLease and remainingCount.
	hadLease       bool
	remainingCount int
}

// recordHeartbeat notes a heartbeat at now that was late by stall.
func (s *resumption) recordHeartbeat(now, stall time.Duration, hasLease bool) {
	switch {
	case hasLease:
		s.remainingCount = 1
	case s.hadLease && stall > timeouts.Heartbeat:
		s.remainingCount = resumptionHeartbeatCount
	default:
		s.remainingCount = max(0, s.remainingCount-1)
	}
	s.hadLease = hasLease
	if s.remainingCount > 0 {
		s.endsAt.Store(int64(now + timeouts.Request))
	} else {
		s.endsAt.Store(0)
	}
}

func (s *resumption) isActive(now time.Duration) bool { return int64(now) < s.endsAt.Load() }

// ExpectsLease reports whether the process had its roster lease at the last heartbeat, or until a pause
// that has just ended. It permits no answer: new requests may only wait for a replica that has a lease.
func (r *readService) ExpectsLease() bool {
	return r.resumption.isActive(r.environment.Now()) && !r.IsIsolated()
}
