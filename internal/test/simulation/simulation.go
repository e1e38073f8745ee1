// Package simulation runs a cluster of real replicas on simulated clocks, disks
// and links. A run uses one goroutine and is a function of its seed.
//
// A run has a few rounds. Each injects faults under client load, removes them,
// and requires every node to become ready and to commit. In some rounds a site
// and one more node first stay faulty until the others have done so. To replay a
// seed with its log:
//
//	go test ./internal/test/simulation -run TestSeeds -args -seeds 17 -trace
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/replica"
)

const (
	roundCount = 2
	// maxEventsPerMillisecond detects a replica that keeps itself busy for ever.
	maxEventsPerMillisecond = 200_000
	// firstBiasedSeed is the first seed whose faults are biased to partial partitions.
	firstBiasedSeed = 1_000_000_000
	// From firstSnapshotSeed to before firstBiasedSeed, clients also take, read and delete named snapshots.
	firstSnapshotSeed = 500_000_000
	// From firstLargeSeed to before firstSnapshotSeed, and as far above firstBiasedSeed, each site has largeSiteSize nodes.
	firstLargeSeed, largeSiteSize = 250_000_000, 18
)

// Result summarizes a run.
type Result struct {
	// Digest covers the time and content of every message.
	Digest uint64
	// Duration is the simulated time.
	Duration time.Duration
	// Counts holds the number of occurrences of each fault and client result.
	Counts map[string]int
}

type event struct {
	dueAt    time.Duration
	sequence uint64
	// process, if not nil, is the process that runs action. Its pauses delay the
	// event, and its end cancels it.
	process *process
	action  func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].dueAt < q[j].dueAt || q[i].dueAt == q[j].dueAt && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(item any) { *q = append(*q, item.(*event)) }
func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	item := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return item
}

type simulator struct {
	random   *rand.Rand
	trace    io.Writer
	now      time.Duration
	sequence uint64
	events   eventQueue
	digest   xxh3.Hasher
	counts   map[string]int
	// err is the first failed check. It ends the run.
	err error

	// config holds the fields that all replicas share.
	config replica.Config
	// nodes holds the nodes of the cluster, and nodesByID all that ever were.
	nodes, nodesByID []*node
	network          network
	faults           faultState
	clients          clientState
	holders          []*holder
	snapshots        []*namedSnapshot
	agreement        agreement
	blocks           map[object.BlockID]*block
	// drawHolderPause, unless it is nil, returns the time for which a holder of packs does not run.
	drawHolderPause func() time.Duration
	// hasFilledDisk permits ErrNoSpace.
	hasFilledDisk bool
	// isBiased enables biasedFaults in every round, and ends each round with a lasting partition.
	isBiased bool
	// repeatsBootstrap says that the operator wrongly asks every process that starts for a bootstrap.
	repeatsBootstrap bool
}

// Run simulates seed and returns the first failed check or panic. If trace is
// not nil, it receives the faults and the replicas' logs.
func Run(seed uint64, trace io.Writer) (result Result, err error) {
	s := newSimulator(seed, trace)
	defer func() {
		if cause := recover(); cause != nil {
			s.fail("panic: %v\n%s", cause, debug.Stack())
		}
		result = Result{Digest: s.digest.Sum64(), Duration: s.now, Counts: s.counts}
		if s.err != nil {
			err = fmt.Errorf("seed %d: %w", seed, s.err)
		}
	}()
	// The clients' rate is about that of the last choice, so coordinators start and stop packing.
	s.config.PackLimits = packing.Limits{MaxLogRate: []int64{0, 1, 64 << 10}[seed%3]}
	// Packets grow with the square of the node count, so large clusters are rare.
	nodesPerSite := chooseOne(s, 3, 3, 3, 3, 4, 4, 4, 5, 5, chooseOne(s, 6, 6, 6, 9))
	if offset := seed % firstBiasedSeed; offset >= firstLargeSeed && offset < firstSnapshotSeed {
		// The leaders pace the log at about twice the rate of the clients in half of these runs.
		nodesPerSite, s.config.PackLimits.GuaranteedLogRate = largeSiteSize, int64(seed%2)<<17
	}
	s.createCluster(nodesPerSite)
	// A large cluster goes on to split its partitions during the first faults.
	s.waitUntilSteady(s.getUnjoinedReason)
	s.startClients()
	s.startHolders()
	if seed >= firstSnapshotSeed && seed < firstBiasedSeed {
		s.startSnapshotClients()
	}
	for round := 0; round < roundCount && s.err == nil; round++ {
		s.injectFaults(s.drawDuration(3*time.Second, 9*time.Second))
		if s.isBiased || s.drawBool(0.4) {
			s.checkOutage(s.injectOutage())
			s.removeOutage()
		}
		s.waitUntilHealed()
		s.checkCommits(s.nodes)
	}
	s.finishRun()
	return result, nil
}

// newSimulator returns a simulator with a random configuration and no nodes.
func newSimulator(seed uint64, trace io.Writer) *simulator {
	s := &simulator{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: make(map[string]int), isBiased: seed >= firstBiasedSeed}
	s.config = replica.Config{
		PartitionCount:  1 + s.random.IntN(4),
		LogDirectory:    "/log",
		BatchInterval:   s.drawDuration(10*time.Millisecond, 20*time.Millisecond),
		UsesGates:       seed%7 != 0,
		ReplaceAfter:    s.drawDuration(2500*time.Millisecond, 6*time.Second),
		History:         s.drawDuration(300*time.Millisecond, time.Second),
		FlushInterval:   s.drawDuration(100*time.Millisecond, time.Second),
		Bindings:        s.drawBindingConfig(),
		InlineBudget:    1 << 30,
		PageSize:        chooseOne(s, 8<<10, 2<<20),
		RecordCacheSize: chooseOne[int64](s, 0, 8<<10, 1<<20),
		LogRetention:    chooseOne[int64](s, 256<<10, 512<<10, 2<<20),
		// The last choice is shorter than any log that exceeds memory.
		MaxLogLength: []int{1 << 20, 1 << 20, 1 << 20, 1 << 20, 0}[seed%5],
		SegmentSize:  chooseOne(s, 4<<10, 16<<10, 64<<10),
	}
	s.blocks = make(map[object.BlockID]*block)
	return s
}

// createCluster starts the nodes, the operator and the checks that run throughout.
func (s *simulator) createCluster(nodesPerSite int) {
	for index := range cluster.SiteCount * nodesPerSite {
		created := s.createNode(index / nodesPerSite)
		s.nodes, s.config.Nodes = append(s.nodes, created), append(s.config.Nodes, created.Node)
	}
	s.createNetwork()
	s.logf("%d nodes, latencies %v, config %+v", len(s.nodes), s.network.latencies, s.config)
	for _, n := range s.nodes {
		s.schedule(s.drawDuration(0, 500*time.Millisecond), func() { s.startNode(n) })
	}
	s.watchAgreement()
	s.reconcileDraining()
}

// finishRun stops the clients of a healed cluster and checks all that they saw.
func (s *simulator) finishRun() {
	s.stopClients()
	s.auditKeys()
	s.auditSnapshots()
	s.auditEvents()
	s.checkVersionOrder()
	s.checkHistory()
}

func (s *simulator) schedule(delay time.Duration, action func()) { s.scheduleOn(nil, delay, action) }

func (s *simulator) scheduleOn(p *process, delay time.Duration, action func()) {
	s.sequence++
	heap.Push(&s.events, &event{s.now + delay, s.sequence, p, action})
}

// runFor runs the events of the next duration, or until a check fails.
func (s *simulator) runFor(duration time.Duration) {
	end, countedFrom, eventCount := s.now+duration, s.now, 0
	for s.err == nil && len(s.events) > 0 && s.events[0].dueAt <= end {
		next := heap.Pop(&s.events).(*event)
		s.now = next.dueAt
		eventCount++
		if s.now-countedFrom > time.Millisecond {
			countedFrom, eventCount = s.now, 0
		} else if eventCount > maxEventsPerMillisecond {
			s.fail("livelock: %d events in one millisecond", eventCount)
		}
		switch p := next.process; {
		case p == nil:
			next.action()
		case p.node.process != p:
		case p.pauseCount > 0:
			p.deferred = append(p.deferred, next.action)
		default:
			next.action()
		}
	}
	if s.err == nil {
		s.now = end
	}
}

// runUntil runs until getObstacle returns "", and fails after timeout.
func (s *simulator) runUntil(timeout time.Duration, getObstacle func() string) {
	for deadline := s.now + timeout; s.err == nil; s.runFor(50 * time.Millisecond) {
		obstacle := getObstacle()
		if obstacle == "" {
			return
		}
		if s.now >= deadline {
			s.traceStatus()
			s.fail("no progress for %v: %s", timeout, obstacle)
		}
	}
}

func (s *simulator) fail(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at %v: %s", s.now.Round(time.Microsecond), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulator) logf(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%9.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulator) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *simulator) drawBool(probability float64) bool { return s.random.Float64() < probability }

func chooseOne[T any](s *simulator, choices ...T) T { return choices[s.random.IntN(len(choices))] }
