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
