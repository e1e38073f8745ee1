package router

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Voters suspect each other long before a hedge would be due, with timeouts that adapt to load. A router
// without a replica therefore asks a sibling about a voter that has fallen silent. See journal/silent-voter.md.

const (
	// A sibling is asked at each sweep while the voter's silence is between these.
	minInquirySilence = 2 * sweepInterval
	maxInquirySilence = 7 * sweepInterval
	// minInquirySubmitAge exceeds the latency of most commits, so that a light router asks nothing without a fault.
	minInquirySubmitAge = 3 * sweepInterval
)

// reportedSuspicion is a sibling's answer that it suspects node.
type reportedSuspicion struct {
	node    cluster.NodeID
	askedAt time.Duration
}

// GetSuspects returns the voters that the local replica suspects. The caller must not modify them.
func (r *Router) GetSuspects() []cluster.NodeID {
	if local := r.getReplica(); local != nil {
		return local.GetSuspects()
	}
	return nil
}

// isSilentVoter reports whether the local replica suspects node, or a sibling of node has since its last reply.
func (r *Router) isSilentVoter(node cluster.NodeID) bool {
	reported := r.reportedSuspicion.Load()
	if reported == nil || reported.node != node {
		return slices.Contains(r.GetSuspects(), node)
	}
	isCurrent := r.getLookupTarget(node).repliedAt.Load() < int64(reported.askedAt) && clock.Now()-reported.askedAt < timeouts.Failover
	if !isCurrent {
		r.reportedSuspicion.CompareAndSwap(reported, nil)
	}
	return isCurrent
}

// needsInquiry reports whether a sibling should be asked about the node of the pending attempt a.
func (r *Router) needsInquiry(now time.Duration, a *firstAttempt) bool {
	minAge := minInquirySilence
	if _, isSubmit := a.owner.(*pendingSubmit); isSubmit {
		minAge = minInquirySubmitAge
	}
	if r.config.GetReplica != nil || now-a.startedAt < minAge || !slices.Contains(r.GetMap().Voters, a.node) {
		return false
	}
	silence := r.getLookupTarget(a.node).measureSilence(now, a.startedAt)
	return silence >= minInquirySilence && silence < maxInquirySilence
}

// askSibling asks another voter of this site whether it suspects node. If it does, the sweep runs at once.
func (r *Router) askSibling(now time.Duration, node cluster.NodeID) {
	known := r.GetMap()
	isSibling := func(id cluster.NodeID) bool { return r.getTier(known, id) == object.TierNeighbor }
	index := slices.IndexFunc(known.Voters, func(id cluster.NodeID) bool { return id != node && known.IsActive(id) && isSibling(id) })
	if index < 0 || !isSibling(node) {
		return
	}
	r.config.Network.Go(known.Voters[index], transport.ClassControl, transport.MethodMetadataHeartbeat, r.newHeartbeat(known),
		maxInquirySilence, func(payload []byte, err error) {
			var response heartbeatResponse
			if err == nil && codec.Decode(payload, &response) == nil && slices.Contains(response.Suspects, node) {
				r.reportedSuspicion.Store(&reportedSuspicion{node, now})
				r.firstAttempts.requestSweep()
			}
		})
}
