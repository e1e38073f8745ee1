package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// bookingLoad offers the writes of workloads/booking.yaml open loop, each at an executor
// of its first key, and hedges them as a router does. They are not part of the history.
type bookingLoad struct {
	scenario
	sites []int
	// sizeFactor multiplies the sizes of the values, so that fewer events carry the same bytes.
	sizeFactor float64
	content    []byte
	isStopped  bool
	// latencies and rejectedCount cover the writes that have ended since the last reset.
	latencies     []time.Duration
	rejectedCount int
	// readShare of the commits are followed by a lookup of their first key, whose time readLatencies records.
	readShare     float64
	readLatencies []time.Duration
}

func (s scenario) startBookingLoad(sites []int, writesPerSecond int, sizeFactor float64) *bookingLoad {
	load := &bookingLoad{scenario: s, sites: sites, sizeFactor: sizeFactor, content: make([]byte, object.MaxInlineSize)}
	var submitNext func()
	submitNext = func() {
		if !load.isStopped {
			s.schedule(time.Second/time.Duration(writesPerSecond), submitNext)
			load.submitBooking(load.newBooking())
		}
	}
	submitNext()
	return load
}

func (l *bookingLoad) newPut(dataset string, size float64) object.Mutation {
	const keyCount = 200
	value := object.NewInlineValue(l.content[:min(int(size*l.sizeFactor), len(l.content))])
	return object.Mutation{Kind: object.Put, Key: fmt.Sprint(dataset, l.random.IntN(keyCount)), Value: value}
}

func (l *bookingLoad) newBooking() *object.Transaction {
	t := &object.Transaction{ID: object.TransactionID{l.random.Uint64(), l.random.Uint64()}}
	if l.drawBool(0.7) {
		t.Mutations = []object.Mutation{l.newPut("load/carts/", 256+1792*l.random.Float64())}
		return t
	}
	t.Mutations = []object.Mutation{
		l.newPut("load/seatmaps/", 2048*math.Exp(0.7*l.random.NormFloat64())),
		l.newPut("load/bookings/", 512+1536*l.random.Float64()),
	}
	return t
}

// getExecutors returns the processes of site that execute key.
func (s scenario) getExecutors(site int, key string) (replicas []*replica.Replica) {
	partitions := s.getNewestMap().Partitions
	for _, id := range partitions[cluster.GetPartition(key, len(partitions))] {
		if n := s.getNode(id); n.Site == site && n.process != nil {
			replicas = append(replicas, n.process.replica)
		}
	}
	return replicas
}

func (l *bookingLoad) submitBooking(t *object.Transaction) {
	const hedgeDelay = 700 * time.Millisecond
	replicas := l.getExecutors(chooseOne(l.simulator, l.sites...), t.Mutations[0].Key)
	first := l.random.IntN(len(replicas))
	t.Deadline = replicas[first].GetLogTime().Add(10 * time.Second)
	startedAt, isAnswered := l.now, false
	acceptOutcome := func(_ object.Outcome, err error) {
		if err == nil && !isAnswered {
			isAnswered = true
			l.latencies = append(l.latencies, l.now-startedAt)
			if l.readShare > 0 && l.drawBool(l.readShare) {
				l.schedule(0, func() { l.timeLookup(t.Mutations[0].Key) })
			}
		}
	}
	replicas[first].Submit(t, func(outcome object.Outcome, err error) {
		acceptOutcome(outcome, err)
		if !isAnswered {
			isAnswered = true
			l.rejectedCount++
		}
	})
	l.schedule(hedgeDelay, func() {
		if !isAnswered {
			voters := executor.GetDecidingSlots(t, l.config.PartitionCount)
			replicas[(first+1)%len(replicas)].AwaitOutcome(t.ID, t.Deadline, voters, acceptOutcome)
		}
	})
}

func (l *bookingLoad) timeLookup(key string) {
	startedAt := l.now
	reader := chooseOne(l.simulator, l.getExecutors(chooseOne(l.simulator, l.sites...), key)...)
	// A refusal shows in loadReport.lapsedShare.
	_ = reader.StartLookup(&replica.Lookup{Key: key}, func(*object.Record, cachelease.Reply, error) {
		l.readLatencies = append(l.readLatencies, l.now-startedAt)
	})
}

// getMedianAndP99 sorts latencies.
func getMedianAndP99(latencies []time.Duration) (median, p99 time.Duration) {
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)*99/100]
}

// loadReport describes one interval of a bookingLoad.
type loadReport struct {
	committedCount, rejectedCount int
	medianLatency, p99Latency     time.Duration
	// lapsedShare is the share of the running processes' time without a lease to read.
	lapsedShare float64
	// maxVoterBytes and maxExecutorBytes are what the busiest voter and the busiest other node have sent.
	maxVoterBytes, maxExecutorBytes int
}

func (l *bookingLoad) measureInterval(duration time.Duration) loadReport {
	const sampleInterval = 5 * time.Millisecond
	l.latencies, l.readLatencies, l.rejectedCount = nil, nil, 0
	running := slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return n.process == nil })
	for _, n := range running {
		n.egress.byteCount = 0
	}
	var report loadReport
	for range duration / sampleInterval {
		l.runFor(sampleInterval)
		for _, n := range running {
			if !l.canRead(n) {
				report.lapsedShare += float64(sampleInterval) / float64(duration) / float64(len(running))
			}
		}
	}
	for _, n := range running {
		if slices.Contains(l.getNewestMap().Voters, n.ID) {
			report.maxVoterBytes = max(report.maxVoterBytes, n.egress.byteCount)
		} else {
			report.maxExecutorBytes = max(report.maxExecutorBytes, n.egress.byteCount)
		}
	}
	report.committedCount, report.rejectedCount = len(l.latencies), l.rejectedCount
	report.medianLatency, report.p99Latency = getMedianAndP99(l.latencies)
	if l.readShare > 0 {
		median, p99 := getMedianAndP99(l.readLatencies)
		l.t.Logf("lookup after a commit: p50 %v, p99 %v", median.Round(time.Millisecond), p99.Round(time.Millisecond))
	}
	l.t.Logf("%v: %d committed, %d rejected, p50 %v, p99 %v, %.1f%% without a lease, "+
		"busiest voter %.0f MB/s, busiest executor %.0f MB/s",
		duration, report.committedCount, report.rejectedCount, report.medianLatency.Round(time.Millisecond),
		report.p99Latency.Round(time.Millisecond), 100*report.lapsedShare,
		float64(report.maxVoterBytes)/1e6/duration.Seconds(), float64(report.maxExecutorBytes)/1e6/duration.Seconds())
	return report
}

// 45 metadata nodes carry 32 MB/s of log with a site down, which is near what their links
// allow. Then a leader is lost, which leaves five voters and a backlog of a second.
func TestWritesRecoverFromLossOfLeaderNearTheBandwidthLimit(t *testing.T) {
	const writesPerSecond, sizeFactor, egressBytesPerSecond = 1100, 16, 75e6
	configure := func(config *replica.Config) {
		useGates(config)
		config.PartitionCount, config.BatchInterval = 12, 0
		config.LogRetention, config.SegmentSize, config.RecordCacheSize, config.PageSize = 24<<20, 4<<20, 1<<20, 2<<20
		config.History, config.FlushInterval = 300*time.Millisecond, 300*time.Millisecond
		config.PackLimits.MaxLogRate = math.MaxInt64
	}
	runScenario(t, 1, 15, configure, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(3 * time.Second)
		for _, n := range s.nodes {
			n.egress.bytesPerSecond = egressBytesPerSecond
			s.network.latencies[n.Site][n.Site] = 1500 * time.Microsecond
		}
		load := s.startBookingLoad([]int{0, 2}, writesPerSecond, sizeFactor)
		load.measureInterval(time.Second)
		s.crashNodes([]*node{s.getLeader(0)}, untilRemoved)
		failover := load.measureInterval(2 * time.Second)
		s.require(failover.rejectedCount == 0 && failover.lapsedShare < 0.05,
			"during the failover: %+v, expected no rejection and leases for 95%% of the time", failover)
		// The backlog drains through the fifth of the bandwidth that the load leaves.
		for second := 2; ; second++ {
			report := load.measureInterval(time.Second)
			s.require(report.rejectedCount == 0 && report.committedCount > writesPerSecond*9/10 && second < 10,
				"%d s after the loss: %+v, expected all writes, and no backlog after 10 s", second, report)
			if report.p99Latency < 150*time.Millisecond {
				break
			}
		}
		load.isStopped = true
	})
}
