package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// maxDrift is just under the clock rate error that leases allow (I5).
const maxDrift = 0.0095

// bootstrapLogLine counts the bootstraps in simulator.counts.
const bootstrapLogLine = "log: bootstrapping the cluster"

type node struct {
	cluster.Node
	disk *disk
	// backups holds old copies of disk.
	backups []*disk
	// drift is the error of the clock's rate.
	drift float64
	// process is nil while the node is down, and downCount counts the faults that keep it so.
	process   *process
	downCount int
	// diskDelay bounds the extra time that spawned work takes.
	diskDelay time.Duration
	// isRolledBack says that the log has been damaged or restored from a backup since it was created.
	isRolledBack bool
	// drainCount counts the faults that ask for the node to be drained.
	drainCount int
	// mayDiverge says that a test has altered one of the node's stores, or its memory.
	mayDiverge bool
	// isOutvoted says that a test has made other voters replace the node's committed entries, and hasDiverged that it has stopped for that.
	isOutvoted, hasDiverged bool
	// isRetiring says that the node is being replaced, and so need not serve.
	isRetiring bool
	// egress holds the messages to all other nodes.
	egress sendQueue
}

// process is one start of a replica. It implements replica.Environment.
type process struct {
	simulator *simulator
	node      *node
	replica   *replica.Replica
	// The clock reads clockOrigin at simulated time startedAt.
	clockOrigin, startedAt time.Duration
	// tickAt is the time of the only valid tick event, if hasTick.
	tickAt     time.Duration
	hasTick    bool
	pauseCount int
	// deferred holds the events that fell due during a pause.
	deferred []func()
	// hasHung says that work of the process has waited for a hung disk.
	hasHung bool
}

// createNode returns a metadata node with the next ID, which is not in the cluster yet.
func (s *simulator) createNode(site int) *node {
	id := len(s.nodesByID) + 1
	name := fmt.Sprintf("node%d", id)
	created := &node{Node: cluster.Node{ID: cluster.NodeID(id), Name: name, Address: name, Site: site, Metadata: true}, disk: newDisk(), drift: s.drawDrift()}
	s.nodesByID = append(s.nodesByID, created)
	return created
}

func (s *simulator) getNode(id cluster.NodeID) *node { return s.nodesByID[id-1] }

func (s *simulator) drawDrift() float64 {
	return chooseOne(s, -maxDrift, maxDrift, (2*s.random.Float64()-1)*maxDrift)
}

// Now implements replica.Environment.
func (p *process) Now() time.Duration {
	elapsed := p.simulator.now - p.startedAt
	return p.clockOrigin + elapsed + time.Duration(float64(elapsed)*p.node.drift)
}

// Send implements replica.Environment.
func (p *process) Send(to cluster.NodeID, trafficClass replica.TrafficClass, message codec.Message) {
	s := p.simulator
	if s.network.inspectMessage != nil {
		s.network.inspectMessage(p.node, message)
	}
	s.network.encodeBuffer = codec.AppendVersion(s.network.encodeBuffer[:0], message, protocol.Newest)
	s.sendMessage(p.node, s.getNode(to), trafficClass, slices.Clone(s.network.encodeBuffer))
}

// Spawn implements replica.Environment.
func (p *process) Spawn(work func()) {
	s := p.simulator
	s.scheduleOn(p, s.drawDuration(50*time.Microsecond, 2*time.Millisecond+p.node.diskDelay), func() { p.runUnlessHung(work) })
}

// runUnlessHung runs work, or postpones it while the disk hangs.
func (p *process) runUnlessHung(work func()) {
	if p.node.disk.hangCount == 0 {
		work()
		return
	}
	p.hasHung = true
	p.simulator.scheduleOn(p, 50*time.Millisecond, func() { p.runUnlessHung(work) })
}

// Wake implements replica.Environment.
// GetWallTime implements replica.Environment. The clocks of nodes differ, which must not make replicas differ.
func (p *process) GetWallTime() int64 { return int64(p.Now()) }

func (p *process) Wake() {
	p.scheduleTick(p.simulator.drawDuration(10*time.Microsecond, 500*time.Microsecond))
}

func (p *process) scheduleTick(delay time.Duration) {
	s := p.simulator
	dueAt := s.now + delay
	if p.hasTick && p.tickAt <= dueAt {
		return
	}
	p.hasTick, p.tickAt = true, dueAt
	s.scheduleOn(p, delay, func() {
		if !p.hasTick || p.tickAt != dueAt {
			return
		}
		p.hasTick = false
		next := p.replica.Tick()
		if err := p.replica.GetError(); err != nil {
			s.restartFailedProcess(p, err)
			return
		}
		p.scheduleTick(max(0, time.Duration(float64(next-p.Now())/(1+p.node.drift))) + time.Microsecond)
	})
}

// startNode starts a process unless one runs or a fault keeps the node down.
func (s *simulator) startNode(n *node) {
	if n.process != nil || n.downCount > 0 {
		return
	}
	if n.disk.hangCount > 0 {
		s.schedule(100*time.Millisecond, func() { s.startNode(n) })
		return
	}
	s.logf("%s starts", n.Name)
	p := &process{simulator: s, node: n, startedAt: s.now, clockOrigin: s.drawDuration(10*time.Second, 1000*time.Second)}
	config := s.config
	config.Self, config.Environment, config.Logger = n.ID, p, slog.New(&logHandler{simulator: s, prefix: n.Name})
	config.Stores, config.FS, config.GetDiskSpace = n.disk, n.disk.getFS(), n.disk.getSpace
	config.Packs = p
	if config.Witnesses == nil {
		config.Witnesses = getNodeIDs(s.nodes)
	}
	config.Random = rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))
	var err error
	p.replica, err = replica.New(config)
	switch {
	case errors.Is(err, errSyncFailed):
		s.schedule(time.Second, func() { s.startNode(n) })
		return
	case errors.Is(err, object.ErrCorrupt) && n.isRolledBack:
		s.counts["corrupt log detected"]++
		s.restartWithEmptyLog(n)
		return
	case err != nil:
		s.fail("start %s: %v", n.Name, err)
		return
	}
	n.process = p
	// The operator repeats the command until the first cluster exists.
	if s.counts[bootstrapLogLine] == 0 || s.repeatsBootstrap {
		p.replica.PermitBootstrap(time.Hour)
	}
	p.Wake()
}

func (s *simulator) restartWithEmptyLog(n *node) {
	n.isRolledBack = false
	n.disk.discardLog()
	s.startNode(n)
}

// restartFailedProcess does what a node does when its replica stops.
func (s *simulator) restartFailedProcess(p *process, err error) {
	n := p.node
	s.logf("%s stops: %v", n.Name, err)
	p.replica.Close()
	n.process = nil
	switch {
	case errors.Is(err, replica.ErrRolledBack) && n.isRolledBack:
		s.counts["rollback detected"]++
		s.restartWithEmptyLog(n)
	case errors.Is(err, replica.ErrDiverged) && n.isOutvoted:
		n.hasDiverged = true
	case errors.Is(err, object.ErrMemoryDamaged) && n.mayDiverge, errors.Is(err, errSyncFailed), errors.Is(err, replica.ErrDiskStalled) && p.hasHung:
		s.schedule(time.Second, func() { s.startNode(n) })
	default:
		s.fail("%s stopped although its disk is intact: %v", n.Name, err)
	}
}

// resumeProcess ends one pause. The deferred events keep their order, but
// requests may overtake them, as they do when all threads wake at once.
func (s *simulator) resumeProcess(p *process) {
	p.pauseCount--
	if p.pauseCount > 0 {
		return
	}
	for range 4 {
		s.startLookup(p, s.random.IntN(keyCount), nil)
	}
	delay := s.drawDuration(0, 2*time.Millisecond)
	for _, action := range p.deferred {
		s.scheduleOn(p, delay, action)
	}
	p.deferred = nil
}
