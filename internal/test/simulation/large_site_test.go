package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// The leaders are paced at about twice the load, and the packets of the rounds carry the verdicts.
func TestVotersOfALargeSiteSendFewPacketsAndSurviveTheLossOfARelay(t *testing.T) {
	const writesPerSecond, sizeFactor, duration = 2000, 0.25, 500 * time.Millisecond
	// A relay sends entries and the stable timestamp to its 8 children in each of 125 rounds, and 530 heartbeats.
	// Separate messages for the verdicts make that 5,400.
	const maxPacketRate = 3800
	runScenario(t, 1, 18, func(config *replica.Config) {
		useGates(config)
		config.PartitionCount, config.BatchInterval = 15, 0
		config.PackLimits.MaxLogRate, config.PackLimits.GuaranteedLogRate = math.MaxInt64, 3<<20
	}, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(time.Second)
		load := s.startBookingLoad([]int{0, 2}, writesPerSecond, sizeFactor)
		s.runFor(duration)
		packetCounts, voters := make(map[*node]int), s.getNewestMap().Voters
		s.network.inspectMessage = func(n *node, _ any) { packetCounts[n]++ }
		report := load.measureInterval(duration)
		s.network.inspectMessage = nil
		require.Less(s.t, report.p99Latency, 150*time.Millisecond)
		var relay *node
		for _, n := range s.nodes {
			if slices.Contains(voters, n.ID) && packetCounts[n] > packetCounts[relay] {
				relay = n
			}
		}
		require.Less(s.t, packetCounts[relay]*int(time.Second/duration), maxPacketRate, "packets per second of %s", relay.Name)

		s.crashNodes([]*node{relay}, untilRemoved)
		failover := load.measureInterval(3 * duration)
		load.isStopped = true
		require.Zero(s.t, failover.rejectedCount)
		require.Greater(s.t, failover.committedCount, writesPerSecond)
	})
}
