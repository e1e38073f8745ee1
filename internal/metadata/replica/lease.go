package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// readLease holds this process's leases, grants those of others, and computes the
// receipts and the stable timestamp that they protect.
type readLease struct {
	*event
	detector  *failureDetector
	log       *mergedLog
	consensus *consensus
	tree      *relayTree
	reads     *readService

	lease      lease
	gateHolder gateHolder
	grantor    *roster.Grantor
	gate       roster.Gate

	shortHolder  shortHolder
	shortGrantor roster.ShortGrantor
	renewer      shortRenewer
	// bypasses is the buffer of collectBypasses.
	bypasses []roster.Bypass

	// highestReceipts holds each stream's highest timestamp whose receipt was ever reported.
	highestReceipts [streamCount]object.Timestamp
}

// lease is this incarnation's membership of the roster.
type lease struct {
	// request has a zero JoinedAt while the process is no member.
	request roster.Grant
	expiry  time.Duration
	// joinedThrough is a committed batch that was cut after the join, or zero.
	// Every later timestamp needs this member's receipt to become stable (H9).
	joinedThrough object.Timestamp
	// A gated member also needs a gate's lease, which ends at gateExpiry, and
	// must have applied gateFloor.
	isGated    bool
	gateExpiry time.Duration
	gateFloor  object.Timestamp
	// A voter also needs a short lease, which ends at shortExpiry, for the rest of its membership.
	needsShortLease bool
	shortExpiry     time.Duration
	// finalityExpiry is the time from which a read could miss a batch that is older than timeouts.Finality.
	finalityExpiry time.Duration
}

// getReadable returns the lease under which reads are answered.
func (l lease) getReadable() lease {
	l.expiry = min(l.getReceiptExpiry(), l.finalityExpiry)
	if l.isGated {
		l.expiry = min(l.expiry, l.gateExpiry)
		if l.joinedThrough != 0 {
			l.joinedThrough = max(l.joinedThrough, l.gateFloor)
		}
	}
	return l
}

// getReceiptExpiry returns the time until which no timestamp becomes stable without this process's receipts or its gate's.
func (l *lease) getReceiptExpiry() time.Duration {
	if l.needsShortLease {
		return min(l.expiry, l.shortExpiry)
	}
	return l.expiry
}

func (l *lease) isLive(now time.Duration) bool { return now < l.expiry && l.joinedThrough != 0 }

func (l *readLease) trackMembership() {
	var joinedAt uint64
	var isGated bool
	if member := l.state.GetMember(l.config.Self); member != nil && member.Incarnation == l.detector.self.disk.Incarnation {
		joinedAt, isGated = member.JoinedAt, member.IsGated
	}
	if joinedAt != l.lease.request.JoinedAt {
		l.config.Logger.Info("roster membership changed", "joined_at", joinedAt, "map_version", l.state.Version)
		l.lease = lease{isGated: isGated}
	}
	previousEpoch := l.lease.request.Epoch
	l.lease.request = roster.Grant{JoinedAt: joinedAt, Epoch: l.state.Epoch}
	l.trackShortTenure(previousEpoch)
}

// findJoin looks for the batch that makes this process a member in the merged log.
func (l *readLease) findJoin() {
	joinedAt := l.lease.request.JoinedAt
	for _, feed := range l.log.feeds {
		if entry := feed.GetCommitted(); joinedAt != 0 && l.lease.joinedThrough == 0 && entry.MapVersion >= joinedAt {
			before := feed.FindLast(func(entry *stream.Entry) bool { return entry.MapVersion < joinedAt })
			if before.MapVersion < joinedAt {
				before = feed.GetEntry(before.Index + 1)
			}
			l.lease.joinedThrough = before.Timestamp
			l.isServingStale = true
		}
	}
}

// grantLease answers a request. A restarted voter grants nothing until it has
// every revocation that it may have reported on (H20).
func (l *readLease) grantLease(p *peer, request roster.Grant) {
	mayGrant := request.Epoch == l.state.Epoch && l.consensus.groups[controlGroup].IsCaughtUp() && slices.Contains(l.state.VoterIDs, l.detector.self.disk.ID)
	// A grant that p cannot hear would only delay its removal.
	if !mayGrant || p.report.Health.GetSilence(l.config.Self) != 0 || !l.grantor.Grant(l.now, &l.state.Map, p.id, request) {
		return
	}
	// A starved voter's next heartbeat may come after the end of the lease.
	p.outbox.isDue = p.outbox.isDue || l.reads.getLeaseGrace() > 0
	p.granted = request
	if p == l.detector.self {
		p.received = request
		l.renewLease()
	}
}

func (l *readLease) renewLease() {
	request, grants := l.lease.request, make([]roster.Grant, 0, stream.VoterCount)
	for _, p := range l.detector.peers {
		if p.received.JoinedAt != 0 {
			grants = append(grants, p.received)
		}
	}
	if expiry := roster.GetLeaseExpiry(grants, request.JoinedAt, request.Epoch); request.JoinedAt != 0 && expiry > l.lease.expiry {
		if l.now >= l.lease.expiry {
			l.mustResumeReads = true
		}
		l.lease.expiry = expiry
		l.isServingStale = true
	}
}
