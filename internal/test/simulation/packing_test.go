package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// The links and the limit are a tenth of those for which the default is chosen. The
// middle load is about twice what the voters can relay with the values in the log.
func TestValuesLeaveTheLogOnlyUnderLoad(t *testing.T) {
	const sizeFactor, egressBytesPerSecond = 4, 7.5e6
	configure := func(config *replica.Config) {
		useGates(config)
		config.PartitionCount, config.PackLimits.MaxLogRate = 6, 3e6
	}
	runScenario(t, 1, 9, configure, func(s scenario) {
		for _, n := range s.nodes {
			n.egress.bytesPerSecond = egressBytesPerSecond
		}
		for _, phase := range []struct {
			writesPerSecond int
			expectsPacks    bool
		}{{30, false}, {1200, true}, {30, false}} {
			load := s.startBookingLoad([]int{0, 1, 2}, phase.writesPerSecond, sizeFactor)
			s.runFor(1500 * time.Millisecond)
			packCount := s.counts["pack"]
			report := load.measureInterval(500 * time.Millisecond)
			load.isStopped = true
			packCount = s.counts["pack"] - packCount
			s.require((packCount > 0) == phase.expectsPacks, "%+v: %d packs were stored", phase, packCount)
			s.require(report.committedCount > phase.writesPerSecond*4/10 && report.p99Latency < 250*time.Millisecond,
				"%+v: %+v, expected all writes, with a p99 under 250 ms", phase, report)
		}
	})
}
