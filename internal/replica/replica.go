package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/roster"
	"tierstore.example/tierstore/internal/stream"
	"tierstore.example/tierstore/internal/wal"
	"tierstore.example/tierstore/internal/watermark"
)

const (
	// Group i below streamCount is the stream that site i prefers to lead.
	streamCount  = cluster.SiteCount
	controlGroup = streamCount
	groupCount   = streamCount + 1
)

// Replica is one metadata process. Its methods are safe for concurrent use.
type Replica struct {
	config      Config
	environment Environment
	leaseError  error

	// These fields are read without a lock.
	serving              atomic.Pointer[servingState]
	stable               watermark.Watermark
	reported             watermark.Watermark
	logOffset            atomic.Int64
	bindings             bindingState
	isIdle               atomic.Bool
	intake               intake
	forwarder            forwarder
	parkedReads          parkedReads
	verdictSubscriptions verdictSubscriptions

	// mutex guards the fields below and is never held during disk I/O.
	mutex priorityMutex
	// deferred holds work that unlock runs after releasing mutex.
	deferred []func()
	err      error
	now      time.Duration
	state    *control.State
	// self is this process as a peer, and peers is sorted by ID and includes it.
	self   *peer
	peers  []*peer
	disk   diskState
	groups [groupCount]*stream.Group
	feeds  []*stream.Feed
	// streams holds the rest of each stream's state.
	streams [streamCount]streamState
	// demand is the last log time at which a transaction was seen, and highest
	// the last timestamp of any batch.
	demand, highest object.Timestamp
	// knownStable is the value that stable takes when the current event ends.
	knownStable object.Timestamp
	// moveCount counts the changes of parent that peers have caused since the last heartbeat.
	moveCount int
	// parent is the process that relays the streams to this one, or nil. sibling,
	// if not nil, does so for some of the streams.
	parent, sibling *peer
	round           round
	feedLag         lagTracker
	hosts           []*host
	exporter        exporter
	// storeNumbers lists the stores that were found on the disk and have no host yet.
	storeNumbers []int
	decoded      map[wal.Position]*[streamCount]decodedBatch
	// filterBuffer holds the filtered entries of the packet that is being built.
	filterBuffer []byte
	// omittedThrough holds, by slot group, the last batch that came without that group's transactions.
	omittedThrough [cluster.MaxSlotGroupCount]object.Timestamp
	gate           roster.Gate
	gateHolder     gateHolder
	grantor        *roster.Grantor
	lease          lease
	controller     controller
	schedule       schedule
	isLeaving      bool
}

// New recovers a replica from its disk. The caller must then call Tick.
func New(config Config) (*Replica, error) {
	state, err := control.NewInitialState(config.Nodes, config.PartitionCount)
	if err != nil {
		return nil, err
	}
	r := &Replica{config: config, environment: config.Environment, now: config.Environment.Now(), state: state}
	r.decoded = make(map[wal.Position]*[streamCount]decodedBatch)
	r.intake.submissions = make(map[object.TransactionID]*submission)
	r.grantor, r.feedLag = roster.NewGrantor(r.now), lagTracker{lastDuration: time.Hour}
	r.schedule.factor, r.leaseError = 1, fmt.Errorf("node %d holds no lease to read: %w", config.Self, object.ErrUnavailable)
	r.setInterval()
	if r.gate.GetReportable = stream.GetClosed; config.CommitMode == CommitOnReceipt {
		r.gate.GetReportable = stream.GetArrived
	}
	r.controller = controller{
		sightings: make(map[cluster.NodeID]control.Observation),
		planner:   control.Planner{Self: config.Self, Logger: config.Logger, ReplaceAfter: config.ReplaceAfter, UsesGates: config.UsesGates, Observe: r.observe, IsReconfigured: r.isReconfigured},
	}
	r.logOffset.Store(-int64(r.now))
	r.self = r.getPeer(config.Self)
	for range streamCount {
		feed := new(stream.Feed)
		feed.Reset(genesis, stream.Header{})
		r.feeds = append(r.feeds, feed)
	}
	r.startBindings()
	r.addPeers()
	if err := r.recoverDisk(); err != nil {
		return nil, err
	}
	r.publishServing()
	r.mutex.Lock()
	r.unlock()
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

func (r *Replica) unlock() {
	deferred := r.deferred
	r.deferred = nil
	r.mutex.Unlock()
	for _, work := range deferred {
		work()
	}
}

// spawn runs work without the lock and then finish with it.
func (r *Replica) spawn(work, finish func()) {
	r.environment.Spawn(func() {
		work()
		defer r.unlock()
		if r.lock() {
			finish()
		}
	})
}

// Receive handles a message that node from sent. It keeps payload.
func (r *Replica) Receive(from cluster.NodeID, payload []byte) {
	var m message
	if err := codec.Decode(payload, &m); err != nil {
		r.config.Logger.Error("dropping a malformed message", "from", from, "error", err)
		return
	}
	r.dispatch(from, &m)
}

func (r *Replica) dispatch(from cluster.NodeID, m *message) {
	if m.Forward != nil {
		r.enqueueTransaction(m.Forward)
		return
	}
	defer r.unlock()
	switch {
	case !r.startEvent(m.Packet != nil && m.Packet.Report != nil):
	case m.Packet != nil:
		r.handlePacket(r.getPeer(from), m.Packet)
	case m.Verdicts != nil:
		r.deliverVerdicts(m.Verdicts)
	case m.Pull != nil:
		r.handlePull(from, m.Pull)
	case m.Page != nil:
		r.handlePage(from, m.Page)
	case m.Command != nil:
		r.queueCommand(m.Command)
	}
}

// send delivers m to any node, this one included. The caller holds no lock.
func (r *Replica) send(to cluster.NodeID, lane Lane, m *message) {
	if to == r.config.Self {
		r.dispatch(to, m)
	} else {
		r.environment.Send(to, lane, m)
	}
}

// sendLater is send for a caller that holds the lock.
func (r *Replica) sendLater(to cluster.NodeID, lane Lane, m *message) {
	r.deferred = append(r.deferred, func() { r.send(to, lane, m) })
}

// stop ends the replica. The caller holds the lock.
func (r *Replica) stop(cause error) {
	if r.err != nil {
		return
	}
	r.err = cause
	r.controller.isIsolated.Store(true)
	r.publishServing()
	r.environment.Wake()
	r.deferred = append(r.deferred, func() {
		r.stable.Close(fmt.Errorf("node %d has stopped: %w", r.config.Self, object.ErrUnavailable))
		r.resumeReads()
		r.reviewSubmissions()
	})
}

// GetError returns the reason why the replica has stopped, or nil.
func (r *Replica) GetError() error {
	defer r.unlock()
	// The goroutine that ticks asks between ticks.
	r.startEvent(true)
	return r.err
}

// Close stops the replica and releases its files.
func (r *Replica) Close() {
	r.lock()
	r.stop(fmt.Errorf("replica is closed: %w", object.ErrUnavailable))
	hosts := r.hosts
	r.hosts = nil
	r.unlock()
	for _, h := range hosts {
		h.close()
	}
	r.disk.close()
}

// GetState returns the newest known control state.
func (r *Replica) GetState() *control.State { return r.serving.Load().state }

func (r *Replica) getLogTime(now time.Duration) time.Duration {
	return now + time.Duration(r.logOffset.Load())
}

// GetLogTime returns the current log time, or zero before the cluster is known.
func (r *Replica) GetLogTime() object.Timestamp {
	if r.GetState().Version == 0 {
		return 0
	}
	return object.NewTimestamp(r.getLogTime(r.environment.Now()))
}

// advanceLogClock moves the log clock forward to logTime if it is behind.
func (r *Replica) advanceLogClock(logTime time.Duration) {
	if logTime > r.getLogTime(r.now) {
		r.logOffset.Store(int64(logTime - r.now))
	}
}
