package replica

import (
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/roster"
)

const (
	// A gate's lease lasts timeouts.GateMargin and gateIntervalCount batch intervals. That bounds
	// the delay that a paused holder adds to a commit, also to the first after an idle time.
	gateIntervalCount = 3
	// maxParkedReadCount bounds the reads that await a gate's lease (I8).
	maxParkedReadCount = 1 << 14
	// maxParkedDuration is the wait after which the next heartbeat refuses them.
	maxParkedDuration = 50 * time.Millisecond
	// avoidanceDuration is how long a gate that did not answer is no parent.
	avoidanceDuration = time.Second
	// A gate that has only paused is a parent again once it is heard, because its sibling meanwhile sends
	// nearly twice as much. That does not hold if it has failed within gateProbation of its last return.
	gateProbation = 2 * timeouts.Heartbeat
)

// gateHolder is a gated member's side of its lease. Its gate is its parent, and
// every packet to the parent is a request. See journal/site-gates.md.
type gateHolder struct {
	// askedAt is the time of the last request that asked for an immediate answer, or zero.
	askedAt time.Duration
	// mustAsk makes the next request ask for an immediate answer.
	mustAsk bool
	// stretch is added to the lease. It doubles when a gate answers too late, so
	// that a loaded cluster keeps its reads, and halves each second from stretchedAt.
	stretch, stretchedAt time.Duration
	// grantedDuration is that of the last grant, which may be less than was requested.
	grantedDuration time.Duration
	// failed is avoided from failedAt to failedUntil, or with mayHavePaused until it is heard.
	failed                *peer
	failedAt, failedUntil time.Duration
	mayHavePaused         bool
	slowGates             slowGateDetector
}

// gateRequest asks the receiver for a gate's lease, unless Duration is zero.
type gateRequest struct {
	Duration time.Duration
	IsUrgent bool
}

func (s *status) getReceipts() (receipts roster.Positions) {
	for index := range s.Streams {
		receipts[index] = s.Streams[index].Receipt
	}
	return receipts
}

func (l *readLease) getGateDuration() time.Duration {
	return timeouts.GateMargin + gateIntervalCount*l.interval + 4*l.tree.parent.roundTrip + l.detector.tolerance + l.gateHolder.stretch
}

// getGateRequest returns the request for a packet to p.
func (l *readLease) getGateRequest(p *peer) (request gateRequest) {
	if l.lease.isGated && p == l.tree.parent {
		request = gateRequest{Duration: l.getGateDuration(), IsUrgent: l.gateHolder.mustAsk}
		// The gate holds its receipts for this process even if its grant is lost.
		p.holdsUntil, l.gateHolder.mustAsk = l.now+max(timeouts.RosterLease, 2*request.Duration), false
	}
	return request
}

// handleGateRequest grants p a lease if this process counts for stability.
func (l *readLease) handleGateRequest(p *peer, received *packet) {
	if received.GateRequest.Duration <= 0 || l.lease.isGated || l.lease.joinedThrough == 0 {
		return
	}
	request := roster.GateGrant{RequestedAt: received.SentAt, Duration: received.GateRequest.Duration, Floor: l.lease.joinedThrough}
	grant := l.gate.Grant(l.now, l.lease.getReceiptExpiry(), l.log.feeds, p.disk.Incarnation, received.getReceipts(), request)
	if grant.Duration > 0 {
		p.outbox.isDue = p.outbox.isDue || received.GateRequest.IsUrgent
		p.outbox.gateGrant = grant
	}
}

func (l *readLease) handleGateGrant(grant roster.GateGrant) {
	if !l.lease.isGated || grant.Duration <= 0 {
		return
	}
	l.gateHolder.askedAt, l.gateHolder.grantedDuration = 0, grant.Duration
	if expiry := clock.GetHolderExpiry(grant.RequestedAt, grant.Duration); expiry > l.lease.gateExpiry {
		l.lease.gateExpiry, l.lease.gateFloor = expiry, max(l.lease.gateFloor, grant.Floor)
		l.isLeaseStale, l.mustResumeReads = true, true
	}
}

// recordGateFailure follows a request that the parent has not answered in time.
func (l *readLease) recordGateFailure() {
	holder, gate := &l.gateHolder, l.tree.parent
	// A gate that sends anything is alive, and another would be no faster.
	isSilent := gate.heardAt < holder.askedAt
	if !isSilent && (l.now <= l.lease.gateExpiry+avoidanceDuration || l.now < holder.failedUntil) {
		return
	}
	holder.mayHavePaused = isSilent && (holder.failed != gate || l.now >= holder.failedUntil+gateProbation)
	holder.failed, holder.failedAt, holder.failedUntil = gate, l.now, l.now+avoidanceDuration
}

// selectAvoidedGate avoids one gate at a time, or the root would get all members. A slow one is better than a silent one.
func (l *readLease) selectAvoidedGate() {
	holder := &l.gateHolder
	if holder.mayHavePaused && holder.failed.heardAt > holder.failedAt {
		holder.mayHavePaused, holder.failedUntil = false, min(holder.failedUntil, l.now)
	}
	switch slowGates := &holder.slowGates; {
	case l.now < holder.failedUntil:
		l.tree.avoided, l.tree.avoidedUntil = holder.failed.id, holder.failedUntil
	case slowGates.slow != nil && l.now < slowGates.slowUntil:
		l.tree.avoided, l.tree.avoidedUntil = slowGates.slow.id, slowGates.slowUntil
	default:
		l.tree.avoidedUntil = 0
	}
}

// renewGateLease asks for an immediate grant when rounds have not renewed the
// lease, and moves to another gate if none comes, so that reads outlive a gate.
func (l *readLease) renewGateLease() {
	holder := &l.gateHolder
	if !l.lease.isGated || l.tree.parent == nil || l.now >= l.lease.expiry {
		holder.askedAt = 0
		return
	}
	l.selectAvoidedGate()
	if l.now-holder.stretchedAt >= time.Second {
		holder.stretch, holder.stretchedAt = holder.stretch/2, l.now
	}
	duration := l.getGateDuration()
	if renewAt := l.lease.gateExpiry - min(duration, holder.grantedDuration)*2/5; l.now < renewAt {
		l.requestTickAt(renewAt)
		return
	}
	timeout := duration / 5
	if holder.askedAt != 0 && l.now >= holder.askedAt+timeout {
		l.recordGateFailure()
		l.selectAvoidedGate()
		holder.stretch, holder.stretchedAt, holder.askedAt = min(max(2*holder.stretch, l.interval),
			timeouts.MaxGateStretch), l.now, 0
		l.tree.chooseParent()
		if l.tree.parent == nil {
			return
		}
	}
	if holder.askedAt == 0 {
		holder.askedAt, holder.mustAsk, l.tree.parent.outbox.isDue = l.now, true, true
	}
	l.requestTickAt(holder.askedAt + timeout)
}
