package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// Until the site leads a stream, each of its voters gets its own copy of the log from the leaders. See journal/limits-faults.md.
func TestReturningSiteLeavesCommitsFastOnHalfFullLinks(t *testing.T) {
	const writesPerSecond, sizeFactor, egressBytesPerSecond, maxLatency = 200, 32, 37e6, 500 * time.Millisecond
	runScenario(t, 1, 9, func(config *replica.Config) {
		useGates(config)
		config.PartitionCount, config.PackLimits.MaxLogRate = 3, math.MaxInt64
	}, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(time.Second)
		for _, n := range s.nodes {
			n.egress.bytesPerSecond = egressBytesPerSecond
		}
		load := s.startBookingLoad([]int{0, 2}, writesPerSecond, sizeFactor)
		require.Less(s.t, load.measureInterval(2*time.Second).p99Latency, maxLatency/2)
		s.removeOutage()
		report := load.measureInterval(3 * time.Second)
		load.isStopped = true
		for _, n := range s.nodes {
			n.egress = sendQueue{}
		}
		expectedfailure.Run(s.t, "Commits take up to 2 s while a site catches up", func(t require.TestingT) {
			require.Less(t, report.p99Latency, maxLatency)
		})
	})
}
