package replica

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/roster"
)

const (
	// Group i below streamCount is the stream that site i prefers to lead.
	streamCount  = cluster.SiteCount
	controlGroup = streamCount
	groupCount   = streamCount + 1
)

// Replica is one metadata process. It passes events to its parts and carries out their
// effects. A part refers only to those listed before it. Its methods are safe for concurrent use.
type Replica struct {
	// These fields are used without mutex.
	*readService
	waker         *tickWaker
	coordinator   *coordinator
	packer        *packing.Packer
	verdictRouter *verdictRouter
	isStopped     atomic.Bool
	// heardNodes holds the nodes whose log time this process has adopted since its start.
	heardNodes sync.Map

	// mutex guards the fields below. It is never held during disk I/O, encoding or sending.
	mutex priorityMutex
	*event
	detector       *failureDetector
	log            *mergedLog
	consensus      *consensus
	partitions     *partitionSet
	tree           *relayTree
	readLease      *readLease
	schedule       schedule
	stableProgress stableProgress
	sendQueues     map[destination]*sendQueue
	// unflushed holds the sendQueues to which the current event has added packets.
	unflushed []*sendQueue
	// lockTime is the total time for which events have held mutex.
	lockTime time.Duration
}

// New recovers a replica from its disk. The caller must then call Tick.
func New(config Config) (*Replica, error) {
	state, err := control.NewInitialState(config.Nodes, config.PartitionCount)
	if err != nil {
		return nil, err
	}
	e := &event{config: config, clock: new(logClock), now: config.Environment.Now(), state: state}
	e.clock.offset.Store(-int64(e.now))
	r := &Replica{
		readService: newReadService(&config, e.clock), waker: &tickWaker{environment: config.Environment},
		verdictRouter: &verdictRouter{self: config.Self}, event: e, detector: newFailureDetector(e),
		schedule: schedule{factor: 1}, sendQueues: make(map[destination]*sendQueue),
	}
	r.coordinator = newCoordinator(&config, r.readService, r.waker)
	r.packer = packing.NewPacker(config.Packs, packing.Coordinator{
		Submit: r.encodeAndSubmit, Flush: r.coordinator.flushHeld, AddUpcoming: r.coordinator.waiting.ordinary.AddUpcoming,
	})
	r.log = newMergedLog(e, &r.stable)
	r.consensus = newConsensus(e, r.detector, r.log)
	r.partitions = newPartitionSet(e, r.detector, r.log, &r.consensus.spiller, r.readService)
	r.tree = &relayTree{event: e, detector: r.detector, log: r.log, consensus: r.consensus, partitions: r.partitions}
	r.readLease = &readLease{
		event: e, detector: r.detector, log: r.log, consensus: r.consensus, tree: r.tree, reads: r.readService,
		grantor: roster.NewGrantor(e.now),
	}
	r.readLease.renewer = shortRenewer{
		event: e, detector: r.detector, tree: r.tree, reads: r.readService, lease: &r.readLease.lease, holder: &r.readLease.shortHolder,
	}
	r.setInterval()
	r.partitions.storeNumbers, err = config.Stores.List()
	if err == nil {
		r.consensus.disk.isBootstrapped = len(r.partitions.storeNumbers) > 0
		err = r.consensus.recoverDisk()
	}
	if err != nil {
		return nil, err
	}
	defer r.unlock()
	r.lock()
	r.adoptCommittedState()
	r.isServingStale = true
	if r.err != nil {
		r.consensus.disk.close()
		return nil, r.err
	}
	return r, nil
}

// lock starts an event and reports whether the replica still runs. The caller
// must call unlock either way.
func (r *Replica) lock() bool { return r.startEvent(false) }

// startEvent is lock for an event that may be urgent.
func (r *Replica) startEvent(isUrgent bool) bool {
	if isUrgent {
		r.mutex.LockUrgently()
	} else {
		r.mutex.Lock()
	}
	r.now = r.environment.Now()
	return r.err == nil
}

// unlock ends an event and carries out its effects.
func (r *Replica) unlock() {
	if r.err != nil && !r.isStopped.Load() {
		r.failRequests()
	}
	r.publishIfStale()
	r.scheduleRequestedTick()
	pending, unflushed := r.effects, r.unflushed
	r.effects, r.unflushed = effects{}, nil
	r.lockTime += r.environment.Now() - r.now
	r.mutex.Unlock()

	for _, next := range pending.tasks {
		r.environment.Spawn(func() { r.runTask(next) })
	}
	for _, queue := range unflushed {
		queue.flushPackets()
	}
	if pending.mustResumeReads {
		r.resumeReads()
	}
	for _, work := range pending.deferred {
		work()
	}
	for _, next := range pending.messages {
		r.send(next.to, next.trafficClass, next.message)
	}
	for _, run := range pending.runs {
		r.startRun(run)
	}
}

func (r *Replica) runTask(next task) {
	next.work()
	defer r.unlock()
	if !r.lock() {
		return
	}
	next.finish()
	if r.mustAdvance {
		r.advance()
	}
}

// Receive handles a message that node from sent. It keeps payload.
func (r *Replica) Receive(from cluster.NodeID, payload []byte) {
	var m message
	err := codec.Decode(payload, &m)
	if err != nil {
		r.config.Logger.Error("dropping a malformed message", "from", from, "error", err)
		return
	}
	if damage := m.findDamage(); damage != nil {
		r.config.Logger.Error("dropping a message with a damaged log entry", "from", from, "stream", damage.Stream, "index", damage.Index)
		r.send(from, ClassControl, &message{Damage: damage})
		return
	}
	r.dispatch(from, &m)
}

func (r *Replica) dispatch(from cluster.NodeID, m *message) {
	if m.Forward != nil {
		// Until then log time may be behind the sender's, and a deadline that has passed may seem open. The sender resends.
		if _, isHeard := r.heardNodes.Load(from); isHeard {
			r.coordinator.enqueueTransactions(m.Forward)
		}
		return
	}
	if len(m.Verdicts) > 0 && m.Verdicts[0].To == r.config.Self {
		r.receiveVerdicts(m.Verdicts)
		return
	}
	defer r.unlock()
	switch {
	case !r.startEvent(m.Packet != nil && (m.Packet.Report != nil || m.Packet.IsUrgent)):
	case m.Packet != nil:
		r.handlePacket(r.detector.getPeer(from), m.Packet)
	case len(m.Verdicts) > 0:
		r.tree.relayVerdicts(from, m.Verdicts)
	case m.Pull != nil:
		r.verdictRouter.addSubscription(from, m.Pull, r.now)
		r.partitions.handlePull(from, m.Pull)
	case m.Page != nil:
		r.partitions.handlePage(from, m.Page)
	case m.Command != nil:
		r.consensus.queueCommand(m.Command)
	case m.Damage != nil:
		r.consensus.checkReportedEntry(from, m.Damage)
	case m.Probe != nil:
		r.consensus.handleLinkProbe(r.detector.getPeer(from), m.Probe)
	case m.Transfer != nil:
		r.consensus.handleLogTransfer(r.detector.getPeer(from), m.Transfer)
		r.advance()
	}
}

// send delivers m to any node, this one included. The caller holds no lock.
func (r *Replica) send(to cluster.NodeID, trafficClass TrafficClass, m *message) {
	if to == r.config.Self {
		r.dispatch(to, m)
	} else {
		r.environment.Send(to, trafficClass, m)
	}
}

// failRequests ends all that waits in a replica that has stopped.
func (r *Replica) failRequests() {
	r.isServingStale, r.mustResumeReads = true, true
	r.isStopped.Store(true)
	r.isIsolated.Store(true)
	r.environment.Wake()
	r.deferred = append(r.deferred, func() {
		r.stable.Close(fmt.Errorf("node %d has stopped: %w", r.config.Self, object.ErrUnavailable))
		r.coordinator.rejectAll()
	})
}

// GetError returns the reason why the replica has stopped, or nil.
func (r *Replica) GetError() error {
	// The goroutine that ticks asks between ticks, and must not wait for the lock.
	if !r.isStopped.Load() {
		return nil
	}
	defer r.unlock()
	r.lock()
	return r.err
}

// Close stops the replica and releases its files.
func (r *Replica) Close() {
	r.lock()
	r.stop(fmt.Errorf("replica is closed: %w", object.ErrUnavailable))
	hosted := r.partitions.hosted
	r.partitions.hosted = nil
	r.unlock()
	for _, h := range hosted {
		h.close()
	}
	// The next start removes what remains.
	_ = r.consensus.spiller.spillLog.remove(&r.config, true)
	r.consensus.disk.close()
}
