package router

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// coordinatorProbe is the last heartbeat to a coordinator of slow commits.
type coordinatorProbe struct {
	sentAt    time.Duration
	hasFailed atomic.Bool
}

// hedgeTarget separates lookups from commits, because a replica that cannot
// commit still answers most lookups.
type hedgeTarget struct {
	node     cluster.NodeID
	isSubmit bool
}

// hedgePolicy limits the hedges of calls to a replica that answers others. Such a
// call usually waits for a slow write, as it would at any replica, and its copy
// only adds to the load. The zero value is ready. It is not safe for concurrent use.
type hedgePolicy struct {
	budget     admission.RetryBudget
	answeredAt map[hedgeTarget]time.Duration
	probes     map[cluster.NodeID]*coordinatorProbe
}

func (p *hedgePolicy) getProbe(node cluster.NodeID) *coordinatorProbe {
	if p.probes == nil {
		p.probes = make(map[cluster.NodeID]*coordinatorProbe)
	}
	if p.probes[node] == nil {
		p.probes[node] = new(coordinatorProbe)
	}
	return p.probes[node]
}

func (p *hedgePolicy) recordAnswer(now time.Duration, target hedgeTarget) {
	if p.answeredAt == nil {
		p.answeredAt = make(map[hedgeTarget]time.Duration)
	}
	p.answeredAt[target] = now
	p.budget.RecordSuccess()
}

// shouldHedge reports whether the pending attempt a gets its hedge now.
func (p *hedgePolicy) shouldHedge(now time.Duration, a *firstAttempt) bool {
	if now < a.hedgeAt {
		return false
	}
	isSilent := now-p.answeredAt[a.hedgeTarget] >= timeouts.ReadHedge
	return isSilent || now-a.startedAt >= timeouts.MaxHedgePostponement || p.budget.TrySpend()
}
