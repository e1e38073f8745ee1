package replica

import (
	"math"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// This file has all that the safety of short leases depends on, beside roster.ShortGrantor.

// shortRequest announces that the sender needs a short lease in Tenure, unless that is zero.
type shortRequest struct {
	roster.Tenure
	// Duration is zero if the sender asks for no grant.
	Duration time.Duration
	// NeedsAnswer asks for a packet at once.
	NeedsAnswer bool
}

func (r *shortRequest) Code(c *codec.Coder) {
	r.Tenure.Code(c)
	codec.Int(c, &r.Duration)
	codec.Bool(c, &r.NeedsAnswer)
}

// shortGrants holds the grants between this process and one peer.
type shortGrants struct {
	// issued is the last grant to the peer, and pending a grant from it whose floor is not covered yet.
	issued, pending roster.GateGrant
	// renewedAt is the time of the last request that the peer has granted, and expiry the end of its grants that count.
	renewedAt, expiry time.Duration
}

// shortHolder is this process's side of its short lease.
type shortHolder struct {
	// grantorIDs holds the Raft IDs whose grants count: those that vote in every epoch that may still have bypasses (H35).
	grantorIDs []uint64
	// isChangingEpoch says that the receipts cover no batch of the current epoch yet.
	isChangingEpoch bool
	hasPending      bool
	// covered is the highest timestamp that this process's receipts have covered.
	covered object.Timestamp
}

// trackShortTenure follows a new map. previousEpoch is that of the map before.
func (l *readLease) trackShortTenure(previousEpoch uint64) {
	holder := &l.shortHolder
	switch {
	case !l.lease.needsShortLease:
		if l.lease.request.JoinedAt == 0 || l.lease.isGated || l.state.GetClusterVersion() < protocol.V6 ||
			!slices.Contains(l.state.VoterIDs, l.detector.self.disk.ID) {
			return
		}
		// No voter bypasses this tenure until that long after its first announcement.
		l.lease.needsShortLease, l.lease.shortExpiry = true, clock.GetHolderExpiry(l.now, timeouts.RosterLease)
		holder.grantorIDs, holder.isChangingEpoch = l.state.VoterIDs, false
	case previousEpoch != l.state.Epoch:
		holder.grantorIDs = slices.DeleteFunc(slices.Clone(holder.grantorIDs), func(id uint64) bool { return !slices.Contains(l.state.VoterIDs, id) })
		holder.isChangingEpoch = true
	}
}

// getShortRequest returns the request for a packet to p.
func (l *readLease) getShortRequest(p *peer, out *packet) shortRequest {
	if !l.lease.needsShortLease {
		return shortRequest{}
	}
	request := shortRequest{Tenure: roster.Tenure{JoinedAt: l.lease.request.JoinedAt, Epoch: l.state.Epoch}, Duration: timeouts.RosterLease}
	if l.renewer.isFast {
		request.Duration = p.renewal.duration
	}
	if out.IsUrgent {
		request.NeedsAnswer, p.renewal.mustAsk = p.renewal.mustAsk, false
	}
	return request
}

func (l *readLease) handleShortRequest(p *peer, received *packet) {
	request := &received.ShortRequest
	if request.JoinedAt == 0 || !slices.Contains(l.state.VoterIDs, l.detector.self.disk.ID) {
		return
	}
	l.shortGrantor.RecordTenure(l.now, p.id, request.Tenure)
	p.outbox.isUrgent = p.outbox.isUrgent || request.NeedsAnswer
	// A grant that p cannot hear would only delay its bypass.
	if p.report != nil && p.report.Health.GetSilence(l.config.Self) != 0 {
		return
	}
	if grant := l.shortGrantor.Grant(l.now, p.id, roster.GateGrant{RequestedAt: received.SentAt, Duration: request.Duration}); grant.Duration > 0 {
		p.shortGrants.issued = grant
	}
}

// startShortGrantor waits until the feeds have all that an earlier process on this disk can have bypassed (H34).
func (l *readLease) startShortGrantor() {
	if !l.shortGrantor.IsStarted() && !containsStream(func(index int) bool {
		group := l.consensus.groups[index]
		return !group.IsCaughtUp() || l.log.feeds[index].GetCommitted().Index < group.GetReadIndex()
	}) {
		l.shortGrantor.Start(stream.GetClosed(l.log.feeds))
	}
}

func (l *readLease) handleShortGrant(p *peer, grant roster.GateGrant) {
	if grant.Duration > 0 && grant.RequestedAt > p.shortGrants.renewedAt {
		p.shortGrants.pending, p.shortGrants.renewedAt, l.shortHolder.hasPending = grant, grant.RequestedAt, true
		l.renewer.recordGrant(p)
	}
}

// extendShortLease counts the grants whose floors the receipts cover (H33). It follows updateReceipts.
func (l *readLease) extendShortLease() {
	holder := &l.shortHolder
	if !l.lease.needsShortLease || !holder.hasPending && !holder.isChangingEpoch {
		return
	}
	holder.covered, holder.hasPending = max(holder.covered, l.detector.self.receipts.GetCovered(l.log.feeds)), false
	// Bypasses of earlier epochs end before the first batch of this one, as roster.GetClosed does.
	if holder.isChangingEpoch && slices.ContainsFunc(l.log.feeds, func(feed *stream.Feed) bool {
		entry := feed.FindThrough(holder.covered)
		return entry.Timestamp <= holder.covered && entry.MapVersion >= l.state.Epoch
	}) {
		holder.grantorIDs, holder.isChangingEpoch = l.state.VoterIDs, false
	}
	expiries := make([]time.Duration, 0, stream.VoterCount)
	for _, id := range l.state.Voters {
		p := l.detector.getPeer(id)
		grants := &p.shortGrants
		switch pending := grants.pending; {
		case p == l.detector.self:
			grants.expiry = math.MaxInt64
		case pending.Floor > holder.covered:
			holder.hasPending = true
		case pending.Duration > 0:
			grants.expiry, grants.pending = max(grants.expiry, clock.GetHolderExpiry(pending.RequestedAt, pending.Duration)), roster.GateGrant{}
		}
		if slices.Contains(holder.grantorIDs, p.disk.ID) {
			expiries = append(expiries, grants.expiry)
		}
	}
	if expiry := roster.GetQuorumValue(expiries); expiry > l.lease.shortExpiry {
		l.mustResumeReads = l.mustResumeReads || l.now >= l.lease.shortExpiry
		l.lease.shortExpiry, l.isLeaseStale = expiry, true
	}
}

// updateBypasses puts a bypass in this voter's status for each doubted member to which it has no live grant.
func (l *readLease) updateBypasses() {
	own := &l.detector.self.status
	if !l.detector.hasDoubts || !slices.Contains(l.state.VoterIDs, l.detector.self.disk.ID) {
		own.Bypasses = nil
		return
	}
	bypasses, through := make([]roster.Bypass, 0, stream.VoterCount), roster.GetClosed(l.state.Version, l.log.feeds)
	for _, id := range l.state.Voters {
		member := l.state.GetMember(id)
		if member == nil || !l.detector.getPeer(id).isDoubted {
			continue
		}
		bypass := roster.Bypass{Node: id, Tenure: roster.Tenure{JoinedAt: member.JoinedAt, Epoch: l.state.Epoch}, Through: through}
		if isIssued, retryAt := l.shortGrantor.IssueBypass(l.now, bypass); isIssued {
			bypasses = append(bypasses, bypass)
		} else if retryAt != 0 {
			l.requestTickAt(retryAt)
		}
	}
	if slices.Equal(bypasses, own.Bypasses) {
		return
	}
	// Rounds carry a bypass that advances with them. Writes wait for a new one, and for the first after an election.
	if len(bypasses) > len(own.Bypasses) || len(bypasses) > 0 && through > own.Bypasses[0].Through.Add(4*l.interval) {
		l.tree.notifyRoots()
	}
	// Packets that await their encoding share the previous slice.
	own.Bypasses = slices.Clone(bypasses)
}

// collectBypasses returns the latest bypasses of all voters. The result is valid until the next call.
func (l *readLease) collectBypasses() []roster.Bypass {
	l.bypasses = l.bypasses[:0]
	for _, p := range l.detector.peers {
		l.bypasses = append(l.bypasses, p.status.Bypasses...)
	}
	return l.bypasses
}
