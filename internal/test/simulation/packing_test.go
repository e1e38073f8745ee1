package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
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

// Distant sites leave one coordinator at its least limit, which admits about a third of the load.
func TestOverloadedCoordinatorPacksOnlyWhatItCommits(t *testing.T) {
	const valueSize, inlineSize, writeInterval, latency = 300, 12 << 10, 4 * time.Millisecond, 80 * time.Millisecond
	runScenario(t, 1, 3, func(config *replica.Config) { config.PartitionCount, config.PackLimits.MaxLogRate = 1, 1 }, func(s scenario) {
		for _, sites := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
			s.network.latencies[sites[0]][sites[1]], s.network.latencies[sites[1]][sites[0]] = latency, latency
		}
		s.runFor(time.Second)
		coordinator, value := s.getExecutors(0, "")[0], object.NewInlineValue(make([]byte, valueSize))
		// An append stays in the log, so that few transactions reach the limit.
		appended := object.NewInlineValue(make([]byte, inlineSize))
		var committedCount, rejectedCount int64
		offerLoad := func(duration time.Duration) {
			for range duration / writeInterval {
				coordinator.Submit(&object.Transaction{
					ID: object.TransactionID{s.random.Uint64(), s.random.Uint64()}, Deadline: coordinator.GetLogTime().Add(10 * time.Second),
					Mutations: []object.Mutation{
						{Kind: object.Put, Key: "load/packed", Value: value},
						{Kind: object.Append, Key: fmt.Sprint("load/", s.now), Value: appended},
					},
				}, func(_ object.Outcome, err error) {
					if err == nil {
						committedCount++
					} else {
						rejectedCount++
					}
				})
				s.runFor(writeInterval)
			}
		}
		offerLoad(7 * time.Second)
		packedBytes := coordinator.GetStatus().Packing.PackedBytes
		committedCount, rejectedCount = 0, 0
		offerLoad(2 * time.Second)
		packedCount := (coordinator.GetStatus().Packing.PackedBytes - packedBytes) / valueSize
		s.t.Logf("%d packed, %d committed, %d rejected", packedCount, committedCount, rejectedCount)
		require.Greater(s.t, rejectedCount, committedCount)
		require.Greater(s.t, committedCount, rejectedCount/10)
		require.Less(s.t, packedCount, committedCount*3/2)
	})
}
