package replica

import (
	"time"

	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

const (
	// lingerDuration is how long streams go on closing after a transaction, so
	// that the next one need not wake them across the WAN.
	lingerDuration = time.Second
	// maxIntervalFactor limits how far the batch interval stretches under CPU pressure.
	maxIntervalFactor = 4
)

// schedule decides when the next tick is due.
type schedule struct {
	interval, dueAt, heartbeatAt time.Duration
	// lateness is a moving average of how late ticks run.
	lateness    time.Duration
	isRequested bool
	sentStreams [streamCount]streamStatus
	sentDemand  object.Timestamp
}

// requestTick asks for a tick within one batch interval.
func (r *Replica) requestTick() {
	r.schedule.isRequested = true
	r.wake()
}

func (r *Replica) wake() {
	if r.isIdle.CompareAndSwap(true, false) {
		r.environment.Wake()
	}
}

func (r *Replica) isActive() bool {
	return r.demand != 0 && r.getLogTime(r.now) < r.demand.GetLogTime()+lingerDuration
}

func (r *Replica) adaptInterval() {
	const stretchLateness, shrinkLateness = 3 * time.Millisecond, time.Millisecond
	s := &r.schedule
	s.lateness += (min(max(r.now-s.dueAt, 0), 4*stretchLateness) - s.lateness) / 64
	if s.lateness > stretchLateness && s.interval < maxIntervalFactor*r.config.BatchInterval {
		s.interval, s.lateness = 2*s.interval, 2*shrinkLateness
	} else if s.lateness < shrinkLateness && s.interval > r.config.BatchInterval {
		s.interval, s.lateness = s.interval/2, 2*shrinkLateness
	}
}

// Tick cuts batches, runs timers and sends packets. It returns the time at
// which it must be called again.
func (r *Replica) Tick() time.Duration {
	defer r.unlock()
	if !r.lock() {
		return r.now + time.Second
	}
	s := &r.schedule
	r.isIdle.Store(false)
	r.adaptInterval()
	var heartbeat *report
	if r.now >= s.heartbeatAt {
		s.heartbeatAt = r.now + stream.HeartbeatInterval
		heartbeat = r.runHeartbeat()
	}
	r.cutBatches()
	r.advance()
	r.pullVerdicts()
	if len(r.disk.queued) > 0 || heartbeat != nil && r.disk.isKnownDirty {
		r.startWrite()
	}
	s.isRequested = len(r.disk.queued) > 0
	r.sendPackets(heartbeat)

	// Ticks fall on multiples of the interval in log time, as the stamps do.
	s.dueAt = r.now + s.interval - r.getLogTime(r.now)%s.interval
	if !s.isRequested && !r.isActive() {
		if r.isIdle.Store(true); !r.intake.hasDemand.Load() {
			s.dueAt = s.heartbeatAt
		}
	}
	return s.dueAt
}

func (r *Replica) runHeartbeat() *report {
	r.self.heardAt = r.now
	r.handleReport(r.self, r.buildReport())
	r.foundCluster()
	for index, group := range r.groups {
		group.Tick(r.now, r.getVoterPeers(index))
	}
	r.manageLeadership()
	r.planState()
	r.manageSubscriptions()
	r.truncateLogs()
	r.manageHosts()
	r.publishServing()
	if !r.IsServing() {
		r.cancelReads()
	}
	r.deferred = append(r.deferred, r.reviewSubmissions)
	return r.self.report
}

func (r *Replica) buildReport() *report {
	built := &report{Request: r.lease.request}
	built.Request.RequestedAt = r.now
	built.Health = control.Health{
		ExpiredThrough: r.grantor.GetExpiredThrough(r.now, &r.state.Map, r.state.Epoch),
		Lag:            r.feedLag.getLag(r.now), IsLeaving: r.isLeaving, Executors: r.getExecutorHealth(),
	}
	for _, p := range r.peers {
		if silence := r.now - p.heardAt; p != r.self && silence >= control.SuspicionTimeout {
			built.Health.Silences = append(built.Health.Silences, control.Silence{Node: p.id, Duration: silence})
		}
	}
	for index, group := range r.groups {
		_, term := group.GetLeader()
		g := &built.Groups[index]
		*g = groupReport{Last: group.GetLast(), Term: term, IsVoter: group.IsVoter(), IsLeader: group.IsLeader(), IsCaughtUp: group.IsCaughtUp()}
		if index < streamCount {
			g.Base, g.Header = r.feeds[index].GetBase().Position, r.feeds[index].GetBase().Header
		}
	}
	return built
}

// lagTracker measures how long it takes to reach a series of targets.
type lagTracker struct {
	// setAt is zero while no target is outstanding.
	setAt, lastDuration time.Duration
}

// reach ends the outstanding target.
func (l *lagTracker) reach(now time.Duration) {
	if l.setAt != 0 {
		l.setAt, l.lastDuration = 0, now-l.setAt
	}
}

func (l *lagTracker) getLag(now time.Duration) time.Duration {
	if l.setAt == 0 {
		return l.lastDuration
	}
	return max(l.lastDuration, now-l.setAt)
}
