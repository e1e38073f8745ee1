package roster

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// A voter answers reads only under a short lease, which is live grants from a quorum of the voters, itself
// included. A quorum of bypasses from the other voters replaces its receipts, so writes go on without an
// eviction. The two quorums share a voter. That voter issues no bypass while its grant is live, and its
// grant counts only once the holder's receipts cover its earlier bypasses (H33). Safety therefore depends
// neither on the durations nor on the choice of grantors. See journal/short-leases.md.

// Tenure is a membership of the roster under one voter configuration.
type Tenure struct{ JoinedAt, Epoch uint64 }

// Code implements codec.Message.
func (t *Tenure) Code(c *codec.Coder) {
	codec.Uint(c, &t.JoinedAt)
	codec.Uint(c, &t.Epoch)
}

// Bypass is one voter's promise that Node needs receipts through Through to read under a grant of that voter.
type Bypass struct {
	Node cluster.NodeID
	Tenure
	Through object.Timestamp
}

// Code implements codec.Message.
func (b *Bypass) Code(c *codec.Coder) {
	codec.Uint(c, &b.Node)
	b.Tenure.Code(c)
	codec.Uint(c, &b.Through)
}

// shortHolder is the grantor's record of one node, whichever process runs there.
type shortHolder struct {
	node cluster.NodeID
	// tenure is the last one in which the node has announced that it needs a short lease.
	tenure Tenure
	expiry time.Duration
	// floor is the highest timestamp of any bypass.
	floor object.Timestamp
}

// ShortGrantor is a voter's record of its short grants and its bypasses. The zero value is ready.
type ShortGrantor struct {
	holders []shortHolder
	// inheritedFloor covers the bypasses of this voter's earlier processes, once isStarted.
	inheritedFloor object.Timestamp
	isStarted      bool
}

// Start permits grants. closed must cover all that was committed when the process started (H34).
func (g *ShortGrantor) Start(closed object.Timestamp) { g.inheritedFloor, g.isStarted = closed, true }

// IsStarted reports whether Start has been called.
func (g *ShortGrantor) IsStarted() bool { return g.isStarted }

func (g *ShortGrantor) getHolder(node cluster.NodeID) *shortHolder {
	index := slices.IndexFunc(g.holders, func(h shortHolder) bool { return h.node == node })
	if index < 0 {
		index, g.holders = len(g.holders), append(g.holders, shortHolder{node: node})
	}
	return &g.holders[index]
}

// RecordTenure notes that node needs a short lease in tenure. The first announcement counts as the longest grant: the
// node may still read under a lease from before it, or under a grant of this voter's previous process (H34, H35).
func (g *ShortGrantor) RecordTenure(now time.Duration, node cluster.NodeID, tenure Tenure) {
	if h := g.getHolder(node); h.tenure != tenure {
		h.tenure, h.expiry = tenure, clock.GetGrantorExpiry(now, timeouts.RosterLease)
	}
}

// Grant answers node's request for request.Duration. The result is no grant before Start.
func (g *ShortGrantor) Grant(now time.Duration, node cluster.NodeID, request GateGrant) GateGrant {
	if !g.isStarted || request.Duration <= 0 {
		return GateGrant{}
	}
	h := g.getHolder(node)
	request.Duration, request.Floor = min(request.Duration, timeouts.RosterLease), max(h.floor, g.inheritedFloor)
	h.expiry = max(h.expiry, clock.GetGrantorExpiry(now, request.Duration))
	return request
}

// IssueBypass reports whether requested may be sent. If only a live grant prevents that, retryAt is its end.
func (g *ShortGrantor) IssueBypass(now time.Duration, requested Bypass) (isIssued bool, retryAt time.Duration) {
	h := g.getHolder(requested.Node)
	switch {
	case h.tenure != requested.Tenure:
		return false, 0
	case now < h.expiry:
		return false, h.expiry
	}
	h.floor = max(h.floor, requested.Through)
	return true, 0
}

// getBypassedThrough returns the timestamp through which a quorum of bypasses, each from
// another voter, replaces the receipts of node, or zero.
func getBypassedThrough(bypasses []Bypass, node cluster.NodeID, tenure Tenure) object.Timestamp {
	timestamps := make([]object.Timestamp, 0, stream.VoterCount)
	for _, bypass := range bypasses {
		if bypass.Node == node && bypass.Tenure == tenure {
			timestamps = append(timestamps, bypass.Through)
		}
	}
	return GetQuorumValue(timestamps)
}

// GetQuorumValue returns the highest value that a quorum of values reaches, or zero. It sorts values.
func GetQuorumValue[T time.Duration | object.Timestamp](values []T) T {
	if len(values) < stream.Quorum {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-stream.Quorum]
}
