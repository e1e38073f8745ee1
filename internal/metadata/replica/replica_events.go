package replica

import (
	"slices"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
)

// processEvent carries out Raft's work and advances feeds, execution and stability.
func (r *Replica) processEvent() {
	r.checkVoters()
	for index := range groupCount {
		r.consensus.processGroup(index)
	}
	r.applyRaftOutput()
	for index := range streamCount {
		r.consensus.refillFeed(index, r.tree.streams[index].source != nil)
		r.consensus.refillVoter(index, r.tree.isFedByTree(index))
	}
	r.applyRaftOutput()
	r.log.measureLag()
	r.applyLogChanges()
	r.readLease.findJoin()
	r.partitions.feedExecutors()
	// H13, H18: a detached executor must neither answer nor keep its sessions once receipts pass it.
	r.publishIfStale()
	r.tree.planRound()
	r.readLease.updateReceipts(r.partitions.getMarkedThrough())
	r.readLease.extendShortLease()
	r.readLease.updateBypasses()
	r.readLease.computeStable()
	if r.readLease.lease.finalityExpiry-r.now < timeouts.Finality/2 {
		r.readLease.renewFinality()
	}
	hasArrived := r.tree.startRound()
	if hasArrived {
		r.partitions.pullVerdicts()
	}
	r.consensus.startWrite()
	isComplete := r.tree.completeRound(r.reported.Get())
	if isComplete {
		r.coordinator.planForwards(r.consensus.isVoter(), r.tree.getNextPacketDeadline())
	}
	r.readLease.renewGateLease()
	r.verdictRouter.parent.Store(uint32(r.detector.self.status.Parent))
	r.verdictRouter.usesPackets.Store(r.tree.parent != nil && r.log.carriesVerdicts)
	if r.waker.isIdle.Load() && (r.needsTicks() || containsStream(r.consensus.mustClose)) {
		r.mustWake = true
	}
}

// applyRaftOutput passes on what the groups have produced.
func (r *Replica) applyRaftOutput() {
	r.adoptCommittedState()
	output := r.consensus.takeOutput()
	for _, m := range output.messages {
		r.tree.queueMessage(m.Group, m.Raft)
	}
	if output.hasWonElection {
		// Processes that do not vote learn of a leader from its report.
		r.schedule.heartbeatAt, r.mustWake = r.now, true
	}
	if output.hasLeaderChanged {
		r.publishRoute()
		r.tree.chooseParent()
	}
}

func (r *Replica) adoptCommittedState() {
	if data := r.consensus.committedState; data != nil {
		r.consensus.committedState = nil
		r.adoptState(data)
	}
}

// applyLogChanges tells subscribers and executors of new entries, before any receipt covers those.
func (r *Replica) applyLogChanges() {
	received, hasSkipped := r.log.takeChanges()
	if hasSkipped {
		r.partitions.detachStaleExecutors()
	}
	for index := range received {
		next := &received[index]
		r.tree.rewindSubscribers(next.stream, next.Index)
		if next.IsAhead {
			r.publishRoute()
		}
		if next.HasTransactions() {
			r.partitions.receiveEntry(next.stream, &next.Entry)
		}
	}
}

func (r *Replica) publishRoute() {
	hasChanged := r.coordinator.setRoute(r.consensus.findRoute())
	if hasChanged {
		r.deferred = append(r.deferred, r.coordinator.reviewSubmissions)
	}
}

// passTransactions takes a child's transactions one step up, or straight to the
// leader if this process is a root or canHold is false.
func (r *Replica) passTransactions(transactions [][]byte, canHold bool) {
	if canHold && r.tree.parent != nil && r.consensus.isVoter() {
		transactions = r.coordinator.forwarder.holdTransactions(transactions)
	}
	if len(transactions) > 0 {
		r.deferred = append(r.deferred, func() { r.coordinator.sendTransactions(transactions) })
	}
}

// releaseHeldTransactions adds them to a packet to the parent if that is a root. Otherwise they go
// straight to the leader, which saves a hop and a second hold.
func (r *Replica) releaseHeldTransactions(toParent *packet) {
	if r.tree.parent.status.Parent == 0 {
		toParent.Transactions = r.coordinator.forwarder.takeHeld()
	} else {
		r.deferred = append(r.deferred, r.coordinator.flushHeld)
	}
}

// sendPackets queues the packets that are due. heartbeat is nil between heartbeats.
func (r *Replica) sendPackets(heartbeat *report) {
	if r.err != nil {
		return
	}
	for _, due := range r.tree.takePackets(heartbeat) {
		request := r.readLease.getGateRequest(due.peer)
		if due.log != nil {
			due.log.GateRequest, due.log.ShortRequest = request, r.readLease.getShortRequest(due.peer, due.log)
			if due.peer == r.tree.parent {
				r.releaseHeldTransactions(due.log)
			}
			r.queuePacket(destination{due.peer.id, ClassLog}, due.log)
		}
		if due.control != nil {
			due.control.GateRequest, due.control.ShortRequest = request, r.readLease.getShortRequest(due.peer, due.control)
			r.queuePacket(destination{due.peer.id, ClassControl}, due.control)
		}
	}
}

// queuePacket sends out once the lock is released.
func (r *Replica) queuePacket(to destination, out *packet) {
	queue := r.sendQueues[to]
	if queue == nil {
		queue = &sendQueue{environment: r.environment, destination: to}
		r.sendQueues[to] = queue
	}
	queue.addPacket(out)
	r.unflushed = append(r.unflushed, queue)
}

// adoptState installs a committed control state if it is newer.
func (r *Replica) adoptState(data []byte) {
	state, err := control.DecodeState(data)
	if err != nil {
		r.stop(err)
		return
	}
	if state.Version <= r.state.Version {
		return
	}
	for _, member := range state.Roster {
		if member.RevokedAt > r.state.Version {
			r.config.Logger.Info("roster member is revoked", "member", member.Node, "map_version", member.RevokedAt)
		}
	}
	r.state, r.detector.self.mapVersion, r.consensus.controller.encodedState = state, state.Version, slices.Clone(data)
	if disk := &r.consensus.disk; !disk.isBootstrapped {
		disk.isBootstrapped, disk.isWriteDue = true, true
	}
	r.advanceLogClock(state.BootstrapLogTime)
	r.detector.addPeers()
	r.readLease.trackMembership()
	r.isServingStale, r.mustWake = true, true
}

// advance processes an event and sends the packets that are due.
func (r *Replica) advance() {
	r.processEvent()
	r.sendPackets(nil)
}
