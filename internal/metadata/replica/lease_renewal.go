package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// While writes flow, a voter renews its short lease with its siblings and three voters of other sites. If it falls
// silent, its siblings' grants end first, and with the three voters that it did not ask they are a quorum. Its unanswered
// requests are also what makes a voter suspect another. An idle or starved voter instead asks all voters for
// timeouts.RosterLease with its heartbeats, and sends nothing else. Only speed depends on this file.

const (
	// grantorCount is one more than a lease needs beside the holder.
	grantorCount = stream.Quorum
	// harmlessDelay is the lateness of an answer or a timer that adds no slack.
	harmlessDelay = 10 * time.Millisecond
	// One delay adds at most slackStep and doubles the slack, so that a single pause does not slow the next failover.
	slackStep     = 20 * time.Millisecond
	slackInterval = 30 * time.Millisecond
	slackHalfLife = 2 * time.Second
	// From maxSlack on the process renews as an idle one does.
	maxSlack = 80 * time.Millisecond
)

// renewal is the state of the requests to one voter.
type renewal struct {
	// duration is requested with every packet, unless it is zero.
	duration time.Duration
	// mustAsk makes the next urgent packet ask for an answer.
	mustAsk bool
	// askedAt is the oldest such request without a grant, or zero, and repeatedAt the latest.
	askedAt, repeatedAt time.Duration
}

// shortRenewer decides whom this process asks for short grants, when, and for how long.
type shortRenewer struct {
	*event
	detector *failureDetector
	tree     *relayTree
	reads    *readService
	// lease and holder are those of readLease, and are only read.
	lease  *lease
	holder *shortHolder

	// isFast says that the process renews between heartbeats. wasNeeded says that writes flowed at the last check.
	isFast, wasNeeded bool
	// checkAt is the time of the next check, which mustCheck brings forward.
	checkAt   time.Duration
	mustCheck bool
	// awakeAt is the time since which the checks have run on time.
	awakeAt time.Duration
	// slack was added to the timeouts at slackAt, because answers or timers were late, and decays from then.
	slack, slackAt time.Duration
}

func (r *shortRenewer) getSlack() time.Duration {
	return time.Duration(float64(r.slack) * math.Exp2(-float64(r.now-r.slackAt)/float64(slackHalfLife)))
}

// recordDelay raises the slack, at most once in slackInterval, since one event delays many packets.
func (r *shortRenewer) recordDelay(delay time.Duration) {
	if delay <= harmlessDelay || r.now-r.slackAt < slackInterval {
		return
	}
	if slack := r.getSlack(); delay-harmlessDelay > slack {
		r.slack, r.slackAt = min(delay-harmlessDelay, 2*slack+slackStep, 2*maxSlack), r.now
	}
}

// getAnswerDelay returns the time for which p has been silent although it owes an answer.
func (r *shortRenewer) getAnswerDelay(p *peer) time.Duration {
	if p.renewal.askedAt == 0 {
		return 0
	}
	return r.now - max(p.renewal.askedAt+p.roundTrip, p.heardAt)
}

// recordPacket precedes the update of p.heardAt.
func (r *shortRenewer) recordPacket(p *peer, received *packet) {
	// Only voters announce a tenure. Packets of the log traffic class may queue behind entries without harm.
	if received.ShortRequest.JoinedAt != 0 && received.Echo != 0 && (received.IsUrgent || received.Report != nil) {
		r.recordDelay(r.now - received.Echo - received.EchoDelay - p.roundTrip)
	}
	r.recordDelay(r.getAnswerDelay(p))
	r.mustCheck = r.mustCheck || p.isDoubted || r.reads.isAlone.Load()
}

func (r *shortRenewer) recordGrant(p *peer) {
	if p.shortGrants.renewedAt >= p.renewal.askedAt {
		p.renewal.askedAt = 0
	}
}

// checkRenewals reports whether it has run a check. isActive says that writes flow.
func (r *shortRenewer) checkRenewals(isActive bool) bool {
	isNeeded := isActive && r.lease.needsShortLease && r.reads.getLeaseGrace() == 0
	if isNeeded == r.wasNeeded && !r.mustCheck && (!r.isFast || r.now < r.checkAt) {
		if r.isFast {
			r.requestTickAt(r.checkAt)
		}
		return false
	}
	r.mustCheck, r.wasNeeded = false, isNeeded
	if r.isFast {
		r.discountLateness(r.now - r.checkAt)
	}
	// A bypass needs a quorum beside its voter.
	switch isFast := isNeeded && r.getSlack() < maxSlack && r.detector.countConnectedVoters() > stream.Quorum &&
		slices.Contains(r.state.VoterIDs, r.detector.self.disk.ID); {
	case isFast:
		if !r.isFast {
			r.isFast, r.awakeAt = true, r.now
		}
		r.planRequests()
		r.requestTickAt(r.checkAt)
	case r.isFast:
		r.isFast = false
		for _, p := range r.detector.peers {
			// The present grants end before the next heartbeats would renew them.
			p.renewal = renewal{mustAsk: p.renewal.duration > 0}
			p.outbox.isUrgent = p.outbox.isUrgent || p.renewal.mustAsk
		}
	}
	return true
}

// discountLateness keeps a pause of this process from counting as its peers' silence. Their packets may not have been read yet.
func (r *shortRenewer) discountLateness(lateness time.Duration) {
	if lateness <= 0 {
		return
	}
	r.recordDelay(lateness)
	if lateness > harmlessDelay {
		r.awakeAt = r.now
	}
	for _, p := range r.detector.peers {
		if p.renewal.askedAt != 0 && lateness > harmlessDelay/2 {
			p.renewal.askedAt = min(p.renewal.askedAt+lateness, r.now)
			p.renewal.repeatedAt = 0
		}
	}
}

// isSilent reports whether p has missed a heartbeat or an answer.
func (r *shortRenewer) isSilent(p *peer) bool {
	if !r.isFast {
		return false
	}
	slack := 2 * r.getSlack()
	return r.getAnswerDelay(p) >= timeouts.ShortSilence+slack ||
		r.now-max(p.heardAt, r.awakeAt) >= timeouts.Heartbeat+timeouts.ShortSilence+r.interval+slack
}

// getRemoteAnswerHorizon returns the time since which some voter of another site should have answered, or zero.
func (r *shortRenewer) getRemoteAnswerHorizon() time.Duration {
	horizon := r.now - timeouts.RemoteRenewal - timeouts.ShortAnswer - 2*r.getSlack()
	if !r.isFast || horizon < r.awakeAt {
		return 0
	}
	return horizon
}

// listGrantors returns the connected voters in the order in which they are asked. Those with which this
// process exchanges a packet in each round come first in their site's class, because they cost no other.
func (r *shortRenewer) listGrantors(grantors []*peer) []*peer {
	for _, id := range r.state.Voters {
		p := r.detector.getPeer(id)
		if p != r.detector.self && r.detector.isConnected(p) {
			grantors = append(grantors, p)
		} else {
			p.renewal = renewal{}
		}
	}
	getRank := func(p *peer) (rank time.Duration) {
		if !r.isSibling(p) {
			rank = time.Hour + p.roundTrip.Round(10*time.Millisecond)
		}
		if !r.tree.isAdjacent(p) {
			rank += time.Minute
		}
		return rank
	}
	slices.SortStableFunc(grantors, func(a, b *peer) int { return cmp.Compare(getRank(a), getRank(b)) })
	return grantors
}

func (r *shortRenewer) isSibling(p *peer) bool { return r.getSite(p.id) == r.getSite(r.config.Self) }

// planRequests asks the grantors whose grants are due, and replaces those whose answers are overdue.
func (r *shortRenewer) planRequests() {
	grantors, slack := r.listGrantors(make([]*peer, 0, stream.VoterCount)), r.getSlack()
	getOverdueAt := func(p *peer) time.Duration { return p.renewal.askedAt + p.roundTrip + timeouts.ShortAnswer + slack }
	isOverdue := func(p *peer) bool { return p.renewal.askedAt != 0 && r.now >= getOverdueAt(p) }
	needsBothSiblings := r.tree.parent == nil || len(grantors) < grantorCount || r.detector.hasDoubts || slices.ContainsFunc(grantors, isOverdue)
	r.checkAt = r.now + timeouts.RemoteRenewal
	wakeAt := func(at time.Duration) {
		if at > r.now {
			r.checkAt = min(r.checkAt, at)
		}
	}
	// The usual grantors may not suffice, because not all of their grants count.
	needsAll := r.now >= r.lease.shortExpiry || r.holder.isChangingEpoch
	count := 0
	for _, p := range grantors {
		isOnStandby := r.isSibling(p) && p != r.tree.parent && !needsBothSiblings
		if !needsAll && (count == grantorCount || isOnStandby) {
			p.renewal, count = renewal{}, min(count+1, grantorCount)
			continue
		}
		state := &p.renewal
		var period time.Duration
		period, state.duration = r.getTerms(p, grantors, slack)
		if r.now >= max(p.shortGrants.renewedAt, state.repeatedAt)+period {
			state.mustAsk, state.askedAt, state.repeatedAt, p.outbox.isUrgent = true, cmp.Or(state.askedAt, r.now), r.now, true
		}
		wakeAt(max(p.shortGrants.renewedAt, state.repeatedAt) + period)
		if state.askedAt != 0 {
			wakeAt(getOverdueAt(p))
			wakeAt(r.now - r.getAnswerDelay(p) + timeouts.ShortSilence + 2*slack)
		}
		if !isOverdue(p) {
			count++
		}
	}
}

// getTerms returns the age at which a grant of p is renewed at once, and its duration. That leaves the time to
// find an answer overdue and to get another voter's.
func (r *shortRenewer) getTerms(p *peer, grantors []*peer, slack time.Duration) (period, duration time.Duration) {
	var longestRoundTrip time.Duration
	for _, other := range grantors {
		longestRoundTrip = max(longestRoundTrip, other.roundTrip)
	}
	period = max(timeouts.RemoteRenewal, p.roundTrip+2*r.interval) + slack/2
	duration = period + 2*longestRoundTrip
	if len(grantors) == stream.Quorum {
		// No site can be lost any more, and every grantor is needed. Heartbeats renew these grants.
		period, duration = timeouts.Suspicion, timeouts.RosterLease
	}
	if r.isSibling(p) {
		period = max(timeouts.SiblingRenewal, p.roundTrip+3*r.interval) + slack/2
		// Without all other voters, the siblings' grants do not decide when this process can be bypassed.
		if len(grantors) == stream.VoterCount-1 {
			duration = period + 4*p.roundTrip + timeouts.ShortAnswer
		}
	}
	duration += timeouts.ShortAnswer + timeouts.ShortLeaseMargin + 2*slack
	// The lease bounds a validity.
	if r.now-time.Duration(r.reads.longValidityAt.Load()) < timeouts.Failover {
		duration += object.MaxRemoteValidity
	}
	return period, duration
}
