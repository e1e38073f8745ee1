package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func useDedicatedVoters(config *replica.Config) {
	useGates(config)
	config.PartitionCount, config.BatchInterval = 3, 16*time.Millisecond
}

// The simulator has no relay, so the cut ends when a real node has chosen one and finished its handshakes. See journal/link-relay.md.
func TestCutLinkEvictsNobodyBeforeItIsRelayed(t *testing.T) {
	const relayDelay = 700 * time.Millisecond
	runScenario(t, 1, 3, nil, func(s scenario) {
		evictionCount := s.countEvictions()
		s.changeBothWays(s.getSiteNodes(0), s.getSiteNodes(1), relayDelay, cutLink)
		s.runFor(2 * relayDelay)
		expectedfailure.Run(s.t, "After a link is cut, one site is evicted once", func(t require.TestingT) {
			require.Equal(t, evictionCount, s.countEvictions())
		})
	})
}

// The timeouts stretch only once the stalls have been reported.
func TestSuddenStarvationOfAllNodesEvictsNobody(t *testing.T) {
	const duration = 4 * time.Second
	runScenario(t, 1, 3, nil, func(s scenario) {
		evictionCount := s.countEvictions()
		for range 3 {
			s.starveNodes(s.nodes, duration/2, 200*time.Millisecond)
			s.starveNodes(s.getSiteNodes(0), duration/2, 900*time.Millisecond)
			s.runFor(duration)
		}
		expectedfailure.Run(s.t, "An overload outlasts its load, and a healthy node may be evicted", func(t require.TestingT) {
			require.Equal(t, evictionCount, s.countEvictions())
		})
	})
}

// With a site down, five voters that run on time remain.
func TestStarvedHostsOfAVoterAndOfExecutorsLeaveCommitsFast(t *testing.T) {
	const writesPerSecond, sizeFactor, maxLatency = 200, 0.1, 200 * time.Millisecond
	runScenario(t, 1, 9, useDedicatedVoters, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(2 * time.Second)
		load := s.startBookingLoad([]int{0, 2}, writesPerSecond, sizeFactor)
		require.Less(s.t, load.measureInterval(time.Second).p99Latency, maxLatency)
		load.startPauses(slices.Concat([]*node{s.getRelay(0)}, s.getGatedNodes(0)[:2], s.getGatedNodes(2)[:2]), 0.5, 400*time.Millisecond)
		s.runFor(time.Second)
		report := load.measureInterval(2 * time.Second)
		load.isStopped = true
		expectedfailure.Run(s.t, "A large cluster rejects a tenth to a third of its peak load", func(t require.TestingT) {
			require.Zero(t, report.rejectedCount)
			require.Less(t, report.p99Latency, maxLatency)
		})
	})
}

// The first burst stays inline, because the setting promises room for it. With the true bandwidth the p99 is 0.6 s. See journal/steps-of-the-write-rate.md.
func TestSteepRiseLeavesCommitsFastBelowTheConfiguredBandwidth(t *testing.T) {
	const writesPerSecond, sizeFactor, egressBytesPerSecond, maxLatency = 400, 32, 16e6, time.Second
	runScenario(t, 1, 9, func(config *replica.Config) {
		useDedicatedVoters(config)
		config.PackLimits = packing.Limits{Interval: 8 * time.Millisecond, GuaranteedLogRate: packing.GetGuaranteedLogRate(400 << 20)}
	}, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(2 * time.Second)
		for _, n := range s.nodes {
			n.egress.bytesPerSecond = egressBytesPerSecond
		}
		load := s.startBookingLoad([]int{0, 2}, writesPerSecond, sizeFactor)
		report := load.measureInterval(2 * time.Second)
		load.isStopped = true
		for _, n := range s.nodes {
			n.egress = sendQueue{}
		}
		expectedfailure.Run(s.t, "Commits take a second or more for a few seconds", func(t require.TestingT) {
			require.Less(t, report.p99Latency, maxLatency)
		})
	})
}

func TestRestartedExecutorsFetchNoLogThatTheyHaveStored(t *testing.T) {
	runScenario(t, 1, 9, useLogRetention(8<<20), func(s scenario) {
		executors := s.restartSiteWithLongLog()
		countSentBytes := func() (byteCount int) {
			for _, from := range s.nodes {
				for _, to := range executors {
					byteCount += s.getLink(from, to).byteCount
				}
			}
			return byteCount
		}
		earlierCount := countSentBytes()
		s.waitUntil(10*time.Second, "the executors of the site are ready", func() bool { return getUnreadyReason(executors) == "" })
		expectedfailure.Run(s.t, "The outage after a crash of all nodes grows with the log", func(t require.TestingT) {
			require.Less(t, countSentBytes()-earlierCount, replayedLogSize/2)
		})
	})
}

func TestRebuildOfWipedSiteLeavesCommitsFast(t *testing.T) {
	const writesPerSecond, sizeFactor, egressBytesPerSecond, maxLatency = 200, 16, 37e6, 150 * time.Millisecond
	runScenario(t, 1, 3, func(config *replica.Config) { config.PageSize = 2 << 20 }, func(s scenario) {
		for _, n := range s.nodes {
			n.egress.bytesPerSecond = egressBytesPerSecond
		}
		s.wipeDisks(s.getSiteNodes(1), untilRemoved)
		s.runFor(time.Second)
		load := s.startBookingLoad([]int{0, 2}, writesPerSecond, sizeFactor)
		require.Less(s.t, load.measureInterval(3*time.Second).p99Latency, maxLatency)
		s.removeOutage()
		report := load.measureInterval(2 * time.Second)
		load.isStopped = true
		for _, n := range s.nodes {
			n.egress = sendQueue{}
		}
		expectedfailure.Run(s.t, "A wiped site makes the others miss the SLO", func(t require.TestingT) {
			require.Less(t, report.p99Latency, maxLatency)
		})
	})
}
