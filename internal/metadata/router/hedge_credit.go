package router

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
)

// While commits take longer than timeouts.ReadHedge, so do the lookups of their keys, at every executor alike.
// A router cannot tell them from lookups that wait for one executor's disk or backlog, except by what their
// hedges gain. So the hedges against an executor that keeps replying are postponed to timeouts.SlowHedge
// unless they succeed. See journal/read-packets.md.
const (
	// A hedge adds hedgeCost to the debt, and one that is answered promptly and first takes hedgeReward off.
	// Hedging therefore continues while two thirds succeed. Each postponed hedge repays one unit.
	hedgeCost, hedgeReward = 16, 24
	maxHedgeDebt           = 32 * hedgeCost
	// hedgeDebtLifetime is the time without a slow lookup after which the debt is forgotten.
	hedgeDebtLifetime = time.Second
	// An executor counts as replying until maxReplyGap after its last reply, or maxIndebtedReplyGap while its hedges
	// are postponed. Each short pause of its host would otherwise release all of them.
	maxReplyGap, maxIndebtedReplyGap = timeouts.ReadHedge / 2, timeouts.ReadHedge * 3 / 2
	// congestionFactor times the queue delay covers most round trips of a congested host, with the waits of their writes.
	congestionFactor = 2
)

// hedgeCredit belongs to the lookups that are sent to one node. The zero value has no debt.
type hedgeCredit struct {
	debt atomic.Int64
	// usedAt belongs to hedgeAttempts.
	usedAt time.Duration
}

// admitHedge reports whether a slow lookup may be hedged. One that was postponed
// takes no credit that is meant for a new one, whose hedge says more about the executor.
func (c *hedgeCredit) admitHedge(now time.Duration, wasPostponed bool) bool {
	if now-c.usedAt > hedgeDebtLifetime || c.debt.Load() < 0 {
		c.debt.Store(0)
	}
	c.usedAt = now
	switch {
	case wasPostponed:
		return c.debt.Load() < maxHedgeDebt/2
	case c.debt.Load() < maxHedgeDebt:
		return true
	}
	c.debt.Add(-1)
	return false
}

func (c *hedgeCredit) getMaxReplyGap() time.Duration {
	if c.debt.Load() >= maxHedgeDebt/2 {
		return maxIndebtedReplyGap
	}
	return maxReplyGap
}

// getCongestionDelay returns the time that this host's own queue of packets may add to a lookup, and so to its hedge too.
func (r *Router) getCongestionDelay() time.Duration {
	return congestionFactor * r.config.GetQueueDelay()
}

// recordWin notes a hedge that has answered before the first attempt, after duration.
func (c *hedgeCredit) recordWin(duration time.Duration) {
	if duration < timeouts.ReadHedge {
		c.debt.Add(-hedgeReward)
	}
}

// payForLookupHedge reports whether the lookup a, which has passed its hedgeAt, is hedged now.
func (r *Router) payForLookupHedge(now time.Duration, a *firstAttempt) bool {
	target := r.getLookupTarget(a.node)
	isReplying := now-time.Duration(target.repliedAt.Load()) < target.hedges.getMaxReplyGap()+r.getCongestionDelay()
	if !isReplying || now-a.startedAt >= timeouts.SlowHedge || r.isKnownDown(now, a.node, a.startedAt) {
		return r.payForHedge(now, a.node, a.startedAt)
	}
	a.isPostponed = !target.hedges.admitHedge(now, a.isPostponed)
	if a.isPostponed || !r.budget.TrySpend() {
		return false
	}
	target.hedges.debt.Add(hedgeCost)
	return true
}
