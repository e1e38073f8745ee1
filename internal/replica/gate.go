package replica

import (
	"sync"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/roster"
)

const (
	// While writes flow, a gate's lease lasts gateMargin and gateIntervalCount batch
	// intervals. That bounds the delay that a paused holder adds to a commit.
	gateMargin, gateIntervalCount = 12 * time.Millisecond, 3
	// idleGateDuration is its length otherwise, which heartbeats suffice to renew.
	idleGateDuration = 500 * time.Millisecond
	// maxParkedReadCount bounds the reads that await a gate's lease (I8).
	maxParkedReadCount = 1 << 14
	// maxParkedDuration is the wait after which the next heartbeat refuses them.
	maxParkedDuration = 50 * time.Millisecond
	// avoidanceDuration is how long a gate that did not answer is no parent.
	avoidanceDuration = time.Second
)

// gateHolder is a gated member's side of its lease. Its gate is its parent, and
// every packet to the parent is a request. See journal/site-gates.md.
type gateHolder struct {
	// askedAt is the time of the last request that asked for an immediate answer, or zero.
	askedAt time.Duration
	// mustAsk makes the next request ask for an immediate answer.
	mustAsk      bool
	avoided      cluster.NodeID
	avoidedUntil time.Duration
	// stretch is added to the lease. It doubles when a gate answers too late, so
	// that a loaded cluster keeps its reads, and halves each second from stretchedAt.
	stretch, stretchedAt time.Duration
	// grantedDuration is that of the last grant, which may be less than was requested.
	grantedDuration time.Duration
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

func (r *Replica) isGated(p *peer) bool {
	member := r.state.GetMember(p.id)
	return member != nil && member.IsGated
}

func (r *Replica) getGateDuration() time.Duration {
	duration := gateMargin + gateIntervalCount*r.schedule.interval + 4*r.parent.roundTrip + r.controller.tolerance + r.gateHolder.stretch
	if !r.isActive() {
		return max(duration, idleGateDuration)
	}
	return duration
}

// getGateRequest returns the request for a packet to p.
func (r *Replica) getGateRequest(p *peer) (request gateRequest) {
	if r.lease.isGated && p == r.parent {
		request = gateRequest{Duration: r.getGateDuration(), IsUrgent: r.gateHolder.mustAsk}
		// The gate holds its receipts for this process even if its grant is lost.
		p.holdsUntil, r.gateHolder.mustAsk = r.now+max(roster.LeaseDuration, 2*request.Duration), false
	}
	return request
}

// handleGateRequest grants p a lease if this process counts for stability.
func (r *Replica) handleGateRequest(p *peer, received *packet) {
	if received.GateRequest.Duration <= 0 || r.lease.isGated || r.lease.joinedThrough == 0 {
		return
	}
	request := roster.GateGrant{RequestedAt: received.SentAt, Duration: received.GateRequest.Duration, Floor: r.lease.joinedThrough}
	if grant := r.gate.Grant(r.now, r.lease.expiry, r.feeds, p.disk.Incarnation, received.getReceipts(), request); grant.Duration > 0 {
		p.outbox.isDue = p.outbox.isDue || received.GateRequest.IsUrgent
		p.outbox.gateGrant = grant
	}
}

func (r *Replica) handleGateGrant(grant roster.GateGrant) {
	if !r.lease.isGated || grant.Duration <= 0 {
		return
	}
	r.gateHolder.askedAt, r.gateHolder.grantedDuration = 0, grant.Duration
	if expiry := roster.GetHolderExpiry(grant.RequestedAt, grant.Duration); expiry > r.lease.gateExpiry {
		r.lease.gateExpiry, r.lease.gateFloor = expiry, max(r.lease.gateFloor, grant.Floor)
		r.publishLease()
		r.deferred = append(r.deferred, r.resumeReads)
	}
}

// renewGateLease asks for an immediate grant when rounds have not renewed the
// lease, and moves to another gate if none comes, so that reads outlive a gate.
func (r *Replica) renewGateLease() {
	holder := &r.gateHolder
	if !r.lease.isGated || r.parent == nil || r.now >= r.lease.expiry {
		holder.askedAt = 0
		return
	}
	if r.now-holder.stretchedAt >= time.Second {
		holder.stretch, holder.stretchedAt = holder.stretch/2, r.now
	}
	duration := r.getGateDuration()
	if renewAt := r.lease.gateExpiry - min(duration, holder.grantedDuration)*2/5; r.now < renewAt {
		r.requestTickAt(renewAt)
		return
	}
	timeout := duration / 5
	if holder.askedAt != 0 && r.now >= holder.askedAt+timeout {
		// A gate that sends anything is alive, and another would be no faster.
		if r.parent.heardAt < holder.askedAt || r.now > r.lease.gateExpiry+avoidanceDuration && r.now >= holder.avoidedUntil {
			holder.avoided, holder.avoidedUntil = r.parent.id, r.now+avoidanceDuration
		}
		holder.stretch, holder.stretchedAt, holder.askedAt = min(max(2*holder.stretch, r.schedule.interval), idleGateDuration), r.now, 0
		if r.chooseParent(); r.parent == nil {
			return
		}
	}
	if holder.askedAt == 0 {
		holder.askedAt, holder.mustAsk, r.parent.outbox.isDue = r.now, true, true
	}
	r.requestTickAt(holder.askedAt + timeout)
}

// isAvoided reports whether p recently left a request for a lease unanswered.
func (r *Replica) isAvoided(p *peer) bool {
	return p.id == r.gateHolder.avoided && r.now < r.gateHolder.avoidedUntil
}

// parkedReads holds the reads that arrived during a brief lapse of a lease. A gate's
// returns within a round trip in the site, sooner than another site would answer. The
// roster lease lapses while the cluster is starved, and then does so at every node.
type parkedReads struct {
	mutex   sync.Mutex
	retries []func()
	// firstAt is the arrival of the oldest.
	firstAt time.Duration
}

// resumeReads retries the parked reads once the lease is back, or once they have
// waited for maxParkedDuration and the lease's grace. The caller holds no lock.
func (r *Replica) resumeReads() {
	p := &r.parkedReads
	var retries []func()
	p.mutex.Lock()
	if s, now := r.serving.Load(), r.environment.Now(); s.hasLease(now) || r.isCutOff() || now-p.firstAt >= maxParkedDuration+r.getLeaseGrace() {
		retries, p.retries = p.retries, nil
	}
	p.mutex.Unlock()
	for _, retry := range retries {
		retry()
	}
}

// parkRead holds a refused read of slots for one retry, if only a lease is missing
// and it lapsed recently.
func (r *Replica) parkRead(slots cluster.SlotSet, retry func()) bool {
	if _, err := r.getSubmissionExecutor(slots); err != nil {
		return false
	}
	p := &r.parkedReads
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s, now := r.serving.Load(), r.environment.Now()
	if s.hasLease(now) || now > s.lease.expiry+avoidanceDuration+r.getLeaseGrace() || len(p.retries) >= maxParkedReadCount {
		return false
	}
	if p.retries = append(p.retries, retry); len(p.retries) == 1 {
		p.firstAt = now
	}
	return true
}
