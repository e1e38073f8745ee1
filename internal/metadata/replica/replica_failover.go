package replica

import "tierstore.example/tierstore/internal/base/timeouts"

// A failover has five steps that would each wait for a heartbeat. So a voter polls its timers
// while a site has been silent for between minFailoverSilence and timeouts.Failover.
const minFailoverSilence = timeouts.Suspicion - timeouts.Heartbeat

// pollFailover runs the timers of a failover between heartbeats, or makes a heartbeat due if
// the control leader awaits its report.
func (r *Replica) pollFailover() {
	if !r.consensus.groups[controlGroup].IsVoter() || r.detector.getSiteSilence() < minFailoverSilence {
		return
	}
	c := &r.consensus.controller
	if r.now < c.failoverPollAt {
		r.requestTickAt(c.failoverPollAt)
		return
	}
	c.failoverPollAt = r.now + timeouts.FailoverPoll
	r.requestTickAt(c.failoverPollAt)
	if r.now >= r.schedule.heartbeatAt {
		return
	}
	health, reported := r.getHealth(), &r.detector.self.report.Health
	isSuspected := r.detector.getSiteSilence() >= timeouts.Suspicion
	if health.RevokedThrough > reported.RevokedThrough || isSuspected && len(health.Silences) > len(reported.Silences) {
		r.schedule.heartbeatAt = r.now
		return
	}
	if isSuspected {
		for index, group := range r.consensus.groups {
			group.CheckLeader(r.now, r.consensus.getVoterPeers(index), r.detector.getSiteSilence())
		}
		r.consensus.planState()
	}
}

// checkVoters renews the short lease, and reacts to the voters that fall silent or return.
func (r *Replica) checkVoters() {
	renewer := &r.readLease.renewer
	if !renewer.checkRenewals(r.log.isActive()) {
		return
	}
	if r.detector.updateOwnSuspicions(renewer.isSilent, r.consensus.newSuspicion) {
		r.tree.notifyOfSuspicions()
	}
	if isAlone := r.detector.isAlone(renewer.getRemoteAnswerHorizon()); r.isAlone.Load() != isAlone {
		r.isAlone.Store(isAlone)
		r.updateIsolation()
		r.reviewRequests()
	}
	hadDoubts := r.detector.hasDoubts
	if r.detector.updateSuspects() {
		r.tree.avoidSuspects()
		r.publishRoute()
		r.isServingStale = true
	}
	if renewer.isFast && r.consensus.checkBlackHole(2*renewer.getSlack()) {
		// The successor must not hand the stream back.
		r.schedule.heartbeatAt = r.now
		r.requestTickAt(r.now)
	}
	if renewer.isFast && r.detector.hasDoubts {
		if !hadDoubts {
			renewer.planRequests()
		}
		r.consensus.succeedSuspectedLeaders()
	}
}
