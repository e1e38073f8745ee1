package router

import (
	"errors"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Router.budget pays for every attempt after a call's first, unless the previous one's node is known to
// be down: it has refused, is unreachable, is evicted, is a suspected voter, or has been silent for timeouts.Failover. See journal/retry-budget.md.

// coordinatorProbe is the last heartbeat to a coordinator of slow commits.
type coordinatorProbe struct {
	sentAt    time.Duration
	hasFailed atomic.Bool
}

// coordinatorProbes belongs to hedgeAttempts.
type coordinatorProbes map[cluster.NodeID]*coordinatorProbe

// isRefusal reports whether err is the reply of a node that does not serve the request at present.
func isRefusal(err error) bool {
	return errors.Is(err, object.ErrUnavailable) && !attempt.IsUnanswered(err)
}

// isFailoverFree reports whether an attempt that has failed with err shows that its node is down.
func isFailoverFree(err error) bool { return isRefusal(err) || attempt.IsConnectionLost(err) }

// isKnownDown reports whether node, which has a pending attempt since startedAt, will not answer it.
func (r *Router) isKnownDown(now time.Duration, node cluster.NodeID, startedAt time.Duration) bool {
	if !r.GetMap().IsActive(node) || r.isSilentVoter(node) {
		return true
	}
	return node != r.config.Self && r.getLookupTarget(node).measureSilence(now, startedAt) >= timeouts.Failover
}

// payForHedge reports whether another attempt may start beside the one that node has had since startedAt.
func (r *Router) payForHedge(now time.Duration, node cluster.NodeID, startedAt time.Duration) bool {
	return r.isKnownDown(now, node, startedAt) || r.budget.TrySpend()
}

// recordReply notes the end of an attempt at node with err.
func (r *Router) recordReply(node cluster.NodeID, method transport.Method, slots cluster.SlotSet, err error) {
	// Heartbeats have their own connection, and are how a router learns that a replica serves again.
	if attempt.IsUnanswered(err) || method == transport.MethodMetadataHeartbeat {
		return
	}
	now := clock.Now()
	r.getLookupTarget(node).repliedAt.Store(int64(now))
	if err == nil {
		r.budget.RecordSuccess()
	}
	if key := r.getBreakerKey(node, method, slots); isRefusal(err) {
		r.breakers.recordRefusal(now, key)
	} else {
		r.breakers.recordAnswer(key)
	}
}
