package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// The defaults describe the virtual machines that the model was checked against.
// See journal/scale-model.md.
var (
	modelRate          = flag.Int("model.rate", 50_000, "booking operations per second, reads included")
	modelValueSize     = flag.Int("model.value-size", 0, "size of every value in bytes; 0 is the sizes of booking.yaml")
	modelBandwidth     = flag.Int("model.bandwidth", 75, "MB/s that a node can send")
	modelPacketRate    = flag.Int("model.packet-rate", 22_000, "packets/s that a node can send")
	modelRoundTrip     = flag.Duration("model.round-trip", 3*time.Millisecond, "round trip inside a site")
	modelNodeCount     = flag.Int("model.nodes", 15, "metadata nodes per site, 9 or more")
	modelDuration      = flag.Duration("model.duration", time.Second, "measured time, in whole report intervals")
	modelFailover      = flag.Duration("model.failover", 0, "time to run after killing a stream's leader")
	modelMaxLogRate    = flag.Int64("model.max-log-rate", 0, "metadata.max_log_rate in bytes/s; 0 is its default")
	modelPackInterval  = flag.Duration("model.pack-interval", 8*time.Millisecond, "time between a node's packs")
	modelPausesHolders = flag.Bool("model.pause-holders", false, "pause each holder of packs twice a second")

	modelPartitionCount = flag.Int("model.partitions", 0, "metadata.partitions; 0 is one for each executor node of a site")
	modelBatchInterval  = flag.Duration("model.batch-interval", 0, "metadata.batch_interval; 0 is its default")
	modelVoterBandwidth = flag.Int64("model.voter-bandwidth", 0, "metadata.voter_bandwidth in MiB/s; 0 is unknown")
	modelPauseShare     = flag.Float64("model.pause-share", 0, "share of the time for which each node pauses, up to 30 ms at a time")
	modelSlowRelayCount = flag.Int("model.slow-relays", 0, "sites in which one relay voter is on a starved host")
	modelSlowNodeCount  = flag.Int("model.slow-executors", 0, "executor nodes of each site on starved hosts")
	modelCacheLease     = flag.Duration("model.cache-lease", 0, "lease of a cache that acknowledges invalidations as late as that")
	modelWarmup         = flag.Duration("model.warmup", time.Second, "time from the start of the load to the first measurement")
	modelWarmupShare    = flag.Float64("model.warmup-share", 1, "share of the writes that is offered until then")
	modelReportInterval = flag.Duration("model.report-interval", time.Second, "time that one report covers")
)

const (
	// bookingWriteShare is the share of booking.yaml's operations that commit.
	bookingWriteShare = 10.0 / 135
	// lookupPacketRate is the replies of an executor to 24 homes, each of which asks every 2 ms.
	lookupPacketRate = 12_000
	lookupReplySize  = 70
)

// newModelTransaction is newBooking with the workload's keys, so that few transactions depend on each other.
func (l *bookingLoad) newModelTransaction() *object.Transaction {
	const keyCount = 200_000
	t := l.newBooking()
	datasets := []string{"carts", "seatmaps", "bookings"}[len(t.Mutations)-1:]
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		mutation.Key = fmt.Sprintf("bench-00000000/%s/d0-%012d", datasets[index], l.random.IntN(keyCount))
		if *modelValueSize > 0 {
			mutation.Value = object.NewInlineValue(l.content[:*modelValueSize])
		}
	}
	return t
}

// startModelLoad offers every write. The reads only take their share of the executors' links.
func (s scenario) startModelLoad() *bookingLoad {
	const stepsPerSecond = 4000
	load := &bookingLoad{scenario: s, sites: []int{0, 2}, sizeFactor: 1, content: make([]byte, object.MaxInlineSize)}
	load.readShare = 0.02
	voters := s.getNewestMap().Voters
	executors := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return n.process == nil || slices.Contains(voters, n.ID)
	})
	holders := load.startLateHolders(*modelCacheLease)
	lookupRate := *modelRate / len(executors)
	packetRate := min(lookupRate, lookupPacketRate)
	var dueWriteCount, duePacketCount float64
	warmupEnd := s.now + *modelWarmup
	var step func()
	step = func() {
		if load.isStopped {
			return
		}
		s.schedule(time.Second/stepsPerSecond, step)
		writeCount := float64(*modelRate) * bookingWriteShare / stepsPerSecond
		if s.now < warmupEnd {
			writeCount *= *modelWarmupShare
		}
		dueWriteCount += writeCount
		for ; dueWriteCount >= 1; dueWriteCount-- {
			t := load.newModelTransaction()
			holders.bindKey(t.Mutations[0].Key)
			load.submitBooking(t)
		}
		duePacketCount += float64(packetRate) / stepsPerSecond
		for ; duePacketCount >= 1; duePacketCount-- {
			for _, n := range executors {
				n.egress.addMessage(s.now, lookupReplySize*lookupRate/packetRate)
			}
		}
	}
	step()
	return load
}

// drawRemainingPause returns the wait for a node that stops twice a second for a
// Pareto-distributed time: at least 1 ms, with alpha 1.5, and at most 500 ms.
func (s scenario) drawRemainingPause() time.Duration {
	const period = 500 * time.Millisecond
	pause := time.Duration(min(float64(period), float64(time.Millisecond)*math.Pow(1-s.random.Float64(), -1/1.5)))
	return max(0, pause-s.drawDuration(0, period))
}

// TestScaleModel runs every metadata node of a large cluster at its full share of the writes, with
// a site down. It models the bytes and the packets that each node can send, but no CPU time.
func TestScaleModel(t *testing.T) {
	var stages stageMeans
	configure := func(config *replica.Config) {
		useGates(config)
		config.ObserveStage = stages.addSample
		config.PartitionCount, config.BatchInterval = cmp.Or(*modelPartitionCount, *modelNodeCount-3), *modelBatchInterval
		if *modelCacheLease > 0 {
			config.Bindings = cachelease.Config{LeaseDuration: *modelCacheLease, MaxSize: 64 << 20}
		}
		config.LogRetention, config.SegmentSize = 64<<20, 4<<20
		config.RecordCacheSize, config.PageSize = 64<<20, 2<<20
		config.History, config.FlushInterval = 300*time.Millisecond, 500*time.Millisecond
		config.InlineBudget = 16 << 30
		config.PackLimits = packing.Limits{
			MaxLogRate: *modelMaxLogRate, Interval: *modelPackInterval,
			GuaranteedLogRate: packing.GetGuaranteedLogRate(*modelVoterBandwidth << 20),
		}
	}
	runScenario(t, 1, *modelNodeCount, configure, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(3 * time.Second)
		for _, n := range s.nodes {
			n.egress.bytesPerSecond = *modelBandwidth * 1e6
			// The other half of a holder's link serves clients.
			s.network.holderBandwidth = n.egress.bytesPerSecond / 2
			n.egress.minMessageTime = time.Second / time.Duration(*modelPacketRate)
			s.network.latencies[n.Site][n.Site] = *modelRoundTrip / 2
		}
		if *modelPausesHolders {
			s.drawHolderPause = s.drawRemainingPause
		}
		load := s.startModelLoad()
		load.startPauses(s.nodes, *modelPauseShare, 30*time.Millisecond)
		for index, site := range load.sites {
			slow := s.getGatedNodes(site)[:*modelSlowNodeCount]
			if index < *modelSlowRelayCount {
				slow = append(slow, s.getRelay(site))
			}
			load.startPauses(slow, 0.6, 80*time.Millisecond)
		}
		s.runFor(*modelWarmup)
		requireAllWrites := func(duration time.Duration) {
			var report loadReport
			for range duration / *modelReportInterval {
				stages.takeSummary()
				report = load.measureInterval(*modelReportInterval)
				s.t.Logf("mean of each stage: %s", stages.takeSummary())
			}
			expected := int(0.95 * float64(*modelRate) * bookingWriteShare * modelReportInterval.Seconds())
			s.require(report.committedCount >= expected && report.p99Latency < 250*time.Millisecond,
				"the last interval: %+v, expected at least %d commits, with a p99 under 250 ms", report, expected)
		}
		requireAllWrites(*modelDuration)
		if *modelFailover > 0 {
			s.crashNodes([]*node{s.getLeader(0)}, untilRemoved)
			requireAllWrites(*modelFailover)
		}
		load.isStopped = true
		for _, n := range s.nodes {
			n.egress = sendQueue{}
		}
	})
}
