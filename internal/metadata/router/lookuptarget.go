package router

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

var errLookupThrottled = fmt.Errorf("lookup not sent, because the site's executors of its key shed lookups: %w",
	object.ErrOverloaded)

// promptLookupTime is less than a lookup in another site takes.
const promptLookupTime = 20 * time.Millisecond

// lookupTarget is the state of the lookups sent to one node.
type lookupTarget struct {
	throttle admission.Throttle
	hedges   hedgeCredit
	// promptUntil is a clock time shortly after its last answer within promptLookupTime.
	promptUntil atomic.Int64
	// repliedAt is the clock time of its last reply to any call.
	repliedAt atomic.Int64
	// silentSince, if it is after repliedAt, is a time since which an attempt has been pending.
	silentSince atomic.Int64
	// The node has refused from firstRefusalAt to lastRefusalAt. A successful lookup clears the latter.
	firstRefusalAt, lastRefusalAt atomic.Int64
}

func (r *Router) getLookupTarget(node cluster.NodeID) *lookupTarget {
	stored, exists := r.lookupTargets.Load(node)
	if !exists {
		stored, _ = r.lookupTargets.LoadOrStore(node, new(lookupTarget))
	}
	target, _ := stored.(*lookupTarget)
	return target
}

func (t *lookupTarget) recordResult(startedAt, now time.Duration, err error) {
	t.throttle.RecordResult(now, errors.Is(err, object.ErrOverloaded))
	if err != nil {
		return
	}
	t.lastRefusalAt.Store(0)
	if now-startedAt < promptLookupTime {
		t.promptUntil.Store(int64(now + timeouts.ReadHedge/2))
	}
}

// measureSilence returns how long the node has owed a reply and sent none. An attempt is pending since startedAt.
func (t *lookupTarget) measureSilence(now, startedAt time.Duration) time.Duration {
	repliedAt, since := t.repliedAt.Load(), t.silentSince.Load()
	if since <= repliedAt {
		since = max(int64(startedAt), repliedAt+1)
		t.silentSince.Store(since)
	}
	return now - time.Duration(since)
}

// recordRefusal returns how long to avoid the node. That grows with the time for which it has
// refused, because one that copies its partition does so for seconds.
func (t *lookupTarget) recordRefusal(now time.Duration) time.Duration {
	previous := time.Duration(t.lastRefusalAt.Swap(int64(now)))
	if previous == 0 || now-previous > t.getAvoidance(previous)+timeouts.ReadHedge {
		t.firstRefusalAt.Store(int64(now))
	}
	return t.getAvoidance(now)
}

func (t *lookupTarget) getAvoidance(refusedAt time.Duration) time.Duration {
	refusingTime := refusedAt - time.Duration(t.firstRefusalAt.Load())
	return min(max(refusingTime/4, refusalAvoidanceDuration), avoidanceDuration)
}

// avoidSlowNodes avoids the nodes that a hedge of c to winner, which may be zero, has overtaken. It spares those
// that answer other lookups promptly: this one only waited for a write. Slowness moves no lookups out of the
// site, because elsewhere they would get no leases, and would spread the overload.
func (r *Router) avoidSlowNodes(c *call, winner cluster.NodeID, nodes ...cluster.NodeID) {
	now, clusterMap := clock.Now(), r.GetMap()
	for _, node := range nodes {
		isLeavingSite := r.getTier(clusterMap, node) == object.TierNeighbor && r.getTier(clusterMap, winner) == object.TierRemote
		switch {
		case c.method != transport.MethodMetadataLookup:
		case int64(now) < r.getLookupTarget(node).promptUntil.Load(), isLeavingSite && !r.isKnownDown(now, node, now):
			continue
		case winner != 0:
			// Two slow nodes overtake each other in turn, and one of them must stay preferred.
			r.health.SetSuspected(winner, false)
		}
		r.health.SuspectFor(node, avoidanceDuration)
	}
}

// admitLookup returns the node that gets a lookup meant for preferred, or zero. A rejection costs an
// executor as much as an answer, so the lookups that it would shed go to a partner or are not sent.
// They never leave the site: another site grants no leases, and would get five times as many.
func (r *Router) admitLookup(now time.Duration, slots cluster.SlotSet, preferred cluster.NodeID) cluster.NodeID {
	if r.getLookupTarget(preferred).throttle.Admit(now) {
		return preferred
	}
	for excluded := []cluster.NodeID{r.config.Self, preferred}; ; {
		partner := r.selectAvailableNode(transport.MethodMetadataLookup, slots, excluded)
		if partner == 0 {
			return 0
		}
		if r.getTier(r.GetMap(), partner) == object.TierNeighbor && r.getLookupTarget(partner).throttle.Admit(now) {
			return partner
		}
		excluded = append(excluded, partner)
	}
}
