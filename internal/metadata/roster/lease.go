// Package roster decides which processes may answer reads and which timestamps
// are stable. It performs no I/O, and takes monotonic time as a parameter.
package roster

import (
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// Grant is one voter's share of a lease.
type Grant struct {
	// JoinedAt identifies the membership that the grant is for (H8).
	JoinedAt uint64
	// Epoch identifies the voter configuration that the grant counts in (H10).
	Epoch uint64
	// RequestedAt is the holder's clock when it asked.
	RequestedAt time.Duration
}

// Code implements codec.Message.
func (g *Grant) Code(c *codec.Coder) {
	codec.Uint(c, &g.JoinedAt)
	codec.Uint(c, &g.Epoch)
	codec.Int(c, &g.RequestedAt)
}

type grantKey struct {
	node            cluster.NodeID
	joinedAt, epoch uint64
}

// Grantor is a voter's record of the grants that may still be live.
type Grantor struct {
	// unknownUntil bounds the grants of the previous process on this disk.
	unknownUntil time.Duration
	expiries     map[grantKey]time.Duration
}

// NewGrantor returns the grantor of a process that starts at now.
func NewGrantor(now time.Duration) *Grantor {
	return &Grantor{unknownUntil: clock.GetGrantorExpiry(now, timeouts.RosterLease), expiries: make(map[grantKey]time.Duration)}
}

// Grant answers node's request, or returns false if clusterMap does not have
// that membership or is removing it.
func (g *Grantor) Grant(now time.Duration, clusterMap *cluster.Map, node cluster.NodeID, request Grant) bool {
	if !clusterMap.IsActive(node) || clusterMap.GetMember(node).JoinedAt != request.JoinedAt {
		return false
	}
	g.expiries[grantKey{node, request.JoinedAt, request.Epoch}] = clock.GetGrantorExpiry(now, timeouts.RosterLease)
	return true
}

// GetExpiredThrough returns the highest map version that all live grants obey:
// none is for a member revoked, or an epoch replaced, at or before it. epoch is
// the map version that introduced the current voters.
func (g *Grantor) GetExpiredThrough(now time.Duration, clusterMap *cluster.Map, epoch uint64) uint64 {
	if now < g.unknownUntil {
		return 0
	}
	version := clusterMap.Version
	for key, expiry := range g.expiries {
		if now >= expiry {
			delete(g.expiries, key)
			continue
		}
		if key.epoch < epoch {
			version = min(version, epoch-1)
		}
		if member := clusterMap.GetMember(key.node); member != nil && member.JoinedAt == key.joinedAt && member.RevokedAt != 0 {
			version = min(version, member.RevokedAt-1)
		}
	}
	return version
}

// GetLeaseExpiry returns the end of the lease that grants from distinct voters
// give to the membership joinedAt, or zero if too few are of epoch.
func GetLeaseExpiry(grants []Grant, joinedAt, epoch uint64) time.Duration {
	requestTimes := make([]time.Duration, 0, stream.VoterCount)
	for _, grant := range grants {
		if grant.JoinedAt == joinedAt && grant.Epoch == epoch {
			requestTimes = append(requestTimes, grant.RequestedAt)
		}
	}
	if len(requestTimes) < stream.Quorum {
		return 0
	}
	return clock.GetHolderExpiry(GetQuorumValue(requestTimes), timeouts.RosterLease)
}
