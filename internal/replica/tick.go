package replica

import (
	"cmp"
	"slices"
	"time"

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
	// factor stretches the interval under CPU pressure.
	factor time.Duration
	// lateness is a moving average of how late ticks run.
	lateness time.Duration
	// sentStreams is the status that markProgressDue last saw.
	sentStreams [streamCount]streamStatus
	// requestedAt is the earliest time for which a tick was requested, or zero.
	requestedAt time.Duration
}

// requestTickAt asks for a tick no later than at.
func (r *Replica) requestTickAt(at time.Duration) {
	if s := &r.schedule; s.requestedAt == 0 || at < s.requestedAt {
		s.requestedAt = at
		if at < s.dueAt {
			r.environment.Wake()
		}
	}
}

// needsTicks reports whether the process must tick at every batch interval.
// Apart from leaders, processes are driven by the packets that they receive.
func (r *Replica) needsTicks() bool {
	return r.isActive() && (r.leadsStream() || r.config.CommitMode != CommitOnReceipt)
}

// wake asks for a tick within one batch interval.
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
	if s.lateness > stretchLateness && s.factor < maxIntervalFactor {
		s.factor, s.lateness = 2*s.factor, 2*shrinkLateness
	} else if s.lateness < shrinkLateness && s.factor > 1 {
		s.factor, s.lateness = s.factor/2, 2*shrinkLateness
	}
	r.setInterval()
}

// setInterval computes the batch interval. Each round costs a packet between
// every two executors of a site, so by default a larger cluster has fewer rounds.
func (r *Replica) setInterval() {
	const defaultInterval, largeMemberCount = 4 * time.Millisecond, 24
	s := &r.schedule
	s.interval = cmp.Or(r.config.BatchInterval, defaultInterval) * s.factor
	if r.config.BatchInterval == 0 && len(r.peers) >= largeMemberCount {
		s.interval = max(s.interval, 2*defaultInterval)
	}
}

// getNextHeartbeat returns the time of the heartbeat after the current one. Idle
// processes keep one phase, so that their packets share wakeups. Active ones spread
// out, or each step of a failover would wait for a whole interval.
func (r *Replica) getNextHeartbeat() time.Duration {
	const phaseStep = 37 * time.Millisecond
	phase := r.getLogTime(r.now)
	if r.isActive() {
		phase += time.Duration(r.config.Self) * phaseStep
	}
	// The margin keeps a heartbeat that runs slightly early from being repeated.
	const margin = stream.HeartbeatInterval / 20
	return r.now + stream.HeartbeatInterval + margin - (phase+margin)%stream.HeartbeatInterval
}

// Tick cuts batches, runs timers and sends packets. It returns the time at
// which it must be called again.
func (r *Replica) Tick() time.Duration {
	defer r.unlock()
	if !r.startEvent(true) {
		return r.now + time.Second
	}
	s := &r.schedule
	r.isIdle.Store(false)
	if r.now >= s.dueAt {
		r.adaptInterval()
	}
	if s.dueAt = r.now; s.requestedAt <= r.now {
		s.requestedAt = 0
	}
	var heartbeat *report
	if r.now >= s.heartbeatAt {
		s.heartbeatAt = r.getNextHeartbeat()
		heartbeat = r.runHeartbeat()
	}
	r.cutBatches()
	r.round.isForced = heartbeat != nil || r.config.CommitMode != CommitOnReceipt
	r.processEvent()
	r.pullVerdicts()
	if r.config.CommitMode != CommitOnReceipt {
		r.markProgressDue()
	}
	r.sendPackets(heartbeat)

	// Ticks fall on multiples of the interval in log time, as the stamps do.
	s.dueAt = r.now + s.interval - r.getLogTime(r.now)%s.interval
	isBlocked := !r.isActive() && slices.ContainsFunc(r.hosts, func(h *host) bool { return h.executor != nil && h.executor.GetProgress().Missing != 0 })
	if !r.needsTicks() && !isBlocked {
		if r.isIdle.Store(true); !r.intake.hasDemand.Load() {
			s.dueAt = s.heartbeatAt
		}
	}
	if s.requestedAt != 0 {
		s.dueAt = min(s.dueAt, s.requestedAt)
	}
	return s.dueAt
}

func (r *Replica) runHeartbeat() *report {
	r.self.heardAt = r.now
	r.measureStarvation()
	r.handleReport(r.self, r.buildReport())
	r.foundCluster()
	r.tickGroups()
	r.reachAheadTimestamps()
	r.manageLeadership()
	r.planState()
	r.moveCount = 0
	r.chooseParent()
	r.manageSubscriptions()
	r.truncateLogs()
	r.manageHosts()
	r.publishServing()
	r.disk.isWriteDue = r.disk.isWriteDue || r.disk.isKnownDirty
	if r.updateIsolation(); r.controller.isIsolated.Load() {
		r.cancelReads()
	}
	// Rounds have stopped if these still wait.
	if r.now >= time.Duration(r.forwarder.holdUntil.Load()) || r.parent == nil {
		r.passTransactions(r.forwarder.takeHeld(), false)
	}
	r.deferred = append(r.deferred, r.resumeReads, r.reviewSubmissions)
	return r.self.report
}

func (r *Replica) buildReport() *report {
	built := &report{Request: r.lease.request}
	built.Request.RequestedAt = r.now
	built.Health = r.getHealth()
	for index, group := range r.groups {
		_, term := group.GetLeader()
		g := &built.Groups[index]
		*g = groupReport{Last: group.GetLast(), Term: term, IsVoter: group.IsVoter() || group.IsAskedToVote(), IsLeader: group.IsLeader(), IsCaughtUp: group.IsCaughtUp()}
		if index < streamCount {
			base := r.feeds[index].GetBase()
			g.Base, g.Header, g.IsComplete = base.Position, base.Header, r.feeds[index].IsCompleteAfter(base.Index)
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
