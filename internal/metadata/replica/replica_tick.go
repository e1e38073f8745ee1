package replica

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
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
	dueAt, heartbeatAt time.Duration
	// factor stretches the interval under CPU pressure.
	factor time.Duration
	// lateness is a moving average of how late ticks run.
	lateness time.Duration
	// requestedAt is the earliest time for which a tick was requested, or zero.
	requestedAt time.Duration
	// lastCut is the last grid point at which a batch was due. Only Tick uses it.
	lastCut object.Timestamp
	// isReviewing says that the work of reviewRequests runs on another thread.
	isReviewing bool
}

// getGridPoint returns the last multiple of the interval through logTime.
func (r *Replica) getGridPoint(logTime time.Duration) object.Timestamp {
	return object.NewTimestamp(logTime - logTime%r.interval)
}

// scheduleRequestedTick carries out the event's tickAt and mustWake.
func (r *Replica) scheduleRequestedTick() {
	s := &r.schedule
	if r.tickAt != 0 && (s.requestedAt == 0 || r.tickAt < s.requestedAt) {
		s.requestedAt = r.tickAt
		if r.tickAt < s.dueAt {
			r.environment.Wake()
		}
	}
	if r.mustWake {
		r.waker.wake()
	}
	r.tickAt, r.mustWake = 0, false
}

// needsTicks reports whether the process must tick at every batch interval.
// Apart from leaders, processes are driven by the packets that they receive.
func (r *Replica) needsTicks() bool {
	return r.log.isActive() && r.consensus.leadsStream()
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
// every two executors of a site, so by default a larger cluster has fewer rounds. So has
// a busy one, whose requests need the processor time. See journal/node-cpu.md.
func (r *Replica) setInterval() {
	const defaultInterval, largeMemberCount = 4 * time.Millisecond, 24
	s := &r.schedule
	r.interval = cmp.Or(r.config.BatchInterval, defaultInterval) * s.factor
	if r.config.BatchInterval == 0 && (len(r.detector.peers) >= largeMemberCount || r.log.isBusy()) {
		r.interval = max(r.interval, 2*defaultInterval)
	}
}

// getNextHeartbeat returns the time of the heartbeat after the current one. Idle
// processes keep one phase, so that their packets share wakeups. Active ones spread
// out, or each step of a failover would wait for a whole interval.
func (r *Replica) getNextHeartbeat() time.Duration {
	const phaseStep = 37 * time.Millisecond
	phase := r.getLogTime()
	if r.log.isActive() {
		phase += time.Duration(r.config.Self) * phaseStep
	}
	// The margin keeps a heartbeat that runs slightly early from being repeated.
	const margin = timeouts.Heartbeat / 20
	return r.now + timeouts.Heartbeat + margin - (phase+margin)%timeouts.Heartbeat
}

// Tick cuts batches, runs timers and sends packets. It returns the time at
// which it must be called again. Calls must not overlap.
func (r *Replica) Tick() time.Duration {
	sealedAt := r.sealBatches()
	defer r.unlock()
	if !r.startEvent(true) {
		return r.now + time.Second
	}
	s := &r.schedule
	r.waker.isIdle.Store(false)
	if r.now >= s.dueAt {
		r.adaptInterval()
	}
	s.dueAt = r.now
	if s.requestedAt <= r.now {
		s.requestedAt = 0
	}
	r.pollFailover()
	var heartbeat *report
	if r.now >= s.heartbeatAt {
		s.heartbeatAt = r.getNextHeartbeat()
		heartbeat = r.runHeartbeat()
	}
	// A report tells readers that no older batch follows, so a pause since sealedAt must not backdate one.
	grid := r.getGridPoint(max(sealedAt, r.getLogTime()-timeouts.Heartbeat))
	r.cutBatches(grid)
	r.tree.round.isForced = heartbeat != nil
	r.processEvent()
	r.partitions.pullVerdicts()
	r.tree.sendRelayedVerdicts()
	r.sendPackets(heartbeat)
	r.scheduleRequestedTick()

	// Ticks fall on multiples of the interval in log time, as the stamps do.
	s.dueAt = r.now + max(0, grid.GetLogTime()+r.interval-r.getLogTime())
	isBlocked := !r.log.isActive() && slices.ContainsFunc(r.partitions.hosted, func(h *partitionReplica) bool { return h.executor != nil && h.executor.GetProgress().Missing != 0 })
	if !r.needsTicks() && !isBlocked {
		r.waker.isIdle.Store(true)
		if !r.coordinator.hasDemand.Load() {
			s.dueAt = s.heartbeatAt
		}
	}
	if s.requestedAt != 0 {
		s.dueAt = min(s.dueAt, s.requestedAt)
	}
	return s.dueAt
}

func (r *Replica) runHeartbeat() *report {
	r.detector.self.heardAt, r.detector.self.reportLogTime = r.now, r.getLogTime()
	sharedTolerance := r.detector.measureStarvation()
	r.consensus.controller.planner.Tolerance = sharedTolerance
	r.leaseGrace.Store(int64(2 * sharedTolerance))
	r.consensus.checkDiskProgress()
	r.readLease.startShortGrantor()
	r.readLease.renewer.mustCheck = true
	r.handleReport(r.detector.self, r.buildReport())
	r.lookupQuota.adjustLimit(max(r.detector.self.report.Health.Lag, r.partitions.getApplyLag()))
	r.consensus.bootstrapCluster()
	r.consensus.releaseReplacedEntries()
	r.consensus.checkReplication()
	r.consensus.tickGroups()
	r.log.reachAheadTimestamps()
	r.log.measureDensity()
	r.observeLogStages()
	r.log.planPacing()
	r.tree.planVerdicts()
	r.consensus.manageLeadership()
	r.consensus.planState()
	r.tree.moveCount = 0
	r.tree.chooseParent()
	r.tree.manageSubscriptions()
	r.tree.trackSiteRecovery()
	r.tree.dropProtectedEntries()
	r.coordinator.fullSlots.Store(&fullSlots{r.detector.findFullSlots(diskio.Full), r.detector.findFullSlots(diskio.Exhausted)})
	r.partitions.managePartitions(r.coordinator.awaitsOutcome)
	r.isServingStale = true
	r.publishIfStale()
	if r.IsServing() {
		r.consensus.verifyCopiedLog()
	}
	r.consensus.requestIdleWrite()
	r.consensus.deleteSurplusFile()
	// A pause during this heartbeat is the stall of the next one, so its lapse of the lease must count there too.
	r.resumption.recordHeartbeat(r.now, r.detector.stalls.Last, r.getLeaseState(r.now))
	r.updateIsolation()
	// Rounds have stopped if these still wait.
	if r.now >= time.Duration(r.coordinator.forwarder.holdUntil.Load()) || r.tree.parent == nil {
		r.passTransactions(r.coordinator.forwarder.takeHeld(), false)
	}
	r.reviewRequests()
	return r.detector.self.report
}

// reviewRequests ends or repeats the requests that have waited too long. Under load that must
// not delay the next tick, and in an idle cluster it is not worth waking another thread.
func (r *Replica) reviewRequests() {
	review := func() {
		r.resumeReads()
		r.coordinator.reviewSubmissions()
	}
	s := &r.schedule
	switch {
	case s.isReviewing:
	case r.log.isActive():
		s.isReviewing = true
		r.spawn(review, func() { s.isReviewing = false })
	default:
		r.deferred = append(r.deferred, review)
	}
}

func (r *Replica) buildReport() *report {
	built := &report{Request: r.readLease.lease.request, IsBootstrapped: r.consensus.disk.isBootstrapped}
	built.Request.RequestedAt = r.now
	built.Health = r.getHealth()
	for index, group := range r.consensus.groups {
		_, term := group.GetLeader()
		g := &built.Groups[index]
		*g = groupReport{Last: group.GetLast(), Term: term, IsVoter: group.IsVoter() || group.IsAskedToVote(), IsLeader: group.IsLeader(), IsCaughtUp: group.IsCaughtUp()}
		if index < streamCount {
			base := r.log.feeds[index].GetBase()
			g.Base, g.Header, g.IsComplete = base.Position, base.Header, r.log.feeds[index].IsCompleteAfter(base.Index)
		}
	}
	return built
}

// getHealth returns the health for this process's next report.
func (r *Replica) getHealth() control.Health {
	health := control.Health{
		ExpiredThrough: r.readLease.grantor.GetExpiredThrough(r.now, &r.state.Map, r.state.Epoch),
		RevokedThrough: r.readLease.grantor.GetExpiredThrough(r.now, &r.state.Map, 0),
		Lag:            max(0, r.log.feedLag.getLag(r.now)-2*r.detector.tolerance),
		IsLagUnknown:   !r.log.feedLag.hasReachedTarget,
		Stall:          r.detector.stalls.Longest,
		QuorumSilence:  max(0, getQuorumSilence(r.state.Voters, func(id cluster.NodeID) time.Duration { return r.now - r.detector.getPeer(id).heardAt })-r.detector.stalls.Last),
		Fullness:       r.partitions.getFullness(),
		IsLeaving:      r.isLeaving || r.consensus.disk.isStalled,
		SyncDelay:      r.consensus.disk.getSyncDelay(r.now),
		IsSendStalled:  r.consensus.replication.isSendStalled,
		Executors:      r.partitions.getExecutorHealth(),
	}
	if slices.Contains(r.state.VoterIDs, r.detector.self.disk.ID) && !health.IsLeaving && !health.IsSendStalled {
		health.Coverage = r.consensus.controller.planner.GetCoverage(r.now, r.state)
	}
	for _, p := range r.detector.peers {
		if silence := r.detector.getSilence(p.heardAt); p != r.detector.self && silence >= timeouts.Suspicion {
			health.Silences = append(health.Silences, control.Silence{Node: p.id, Duration: silence})
		}
	}
	return health
}

// sealBatches assembles the queued transactions if a batch is due, and returns the
// log time by which it decided that. The caller is Tick, before it takes the lock.
func (r *Replica) sealBatches() time.Duration {
	logTime := r.clock.getLogTime(r.environment.Now())
	if r.getGridPoint(logTime) > r.schedule.lastCut {
		for index := range r.coordinator.queues {
			r.coordinator.queues[index].Seal(r.coordinator.assembleBatch)
		}
	}
	return logTime
}

// cutBatches proposes the sealed transactions of the streams that this process leads.
func (r *Replica) cutBatches(grid object.Timestamp) {
	if r.coordinator.hasDemand.Swap(false) {
		r.log.demand = max(r.log.demand, grid)
	}
	for index := range r.coordinator.queues {
		queue := &r.coordinator.queues[index]
		if !r.consensus.groups[index].IsLeader() {
			queue.Drain()
			continue
		}
		if r.log.isClosedAhead(index) && r.coordinator.getRoute().stream != index {
			r.passTransactions(queue.Drain(), false)
		}
		// Transactions that Raft has refused keep the streams active.
		if !queue.IsEmpty() {
			r.log.demand = max(r.log.demand, grid)
		}
		if r.consensus.proposeBatches(index, queue, grid) {
			r.schedule.lastCut = grid
		}
	}
}

// updateIsolation fails at a heartbeat the waiting requests that cannot finish.
// An evicted process that hears a quorum goes on learning outcomes and stability.
func (r *Replica) updateIsolation() {
	isIsolated := r.isAlone.Load() ||
		r.getLeaseState(r.now) == leaseLost && r.detector.countConnectedVoters() < stream.Quorum && !r.resumption.awaitsPeers(r.now)
	r.isIsolated.Store(isIsolated)
	if isIsolated {
		r.deferred = append(r.deferred, r.cancelReads)
	}
}
