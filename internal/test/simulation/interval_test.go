package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/metadata/replica"
)

func TestBusyLogHasHalfAsManyBatches(t *testing.T) {
	const sizeFactor, duration = 16, 400 * time.Millisecond
	configure := func(config *replica.Config) {
		config.BatchInterval, config.History = 0, 5*time.Second
		config.LogRetention, config.SegmentSize, config.RecordCacheSize = 64<<20, 4<<20, 256<<20
	}
	expectedIntervals := map[int]time.Duration{20: 4 * time.Millisecond, 200: 8 * time.Millisecond}
	for writesPerSecond, expectedInterval := range expectedIntervals {
		t.Run(expectedInterval.String(), func(t *testing.T) {
			runScenario(t, 1, 3, configure, func(s scenario) {
				getCommitIndex := func() uint64 { return s.nodes[0].process.replica.GetStatus().Groups[0].Commit.Index }
				load := s.startBookingLoad([]int{0, 1, 2}, writesPerSecond, sizeFactor)
				s.runFor(time.Second)
				firstIndex := getCommitIndex()
				s.runFor(duration)
				load.isStopped = true
				require.InEpsilon(t, uint64(duration/expectedInterval), getCommitIndex()-firstIndex, 0.1)
			})
		})
	}
}

func TestSparseLogSyncsFewRoundsAndDelaysNoCommit(t *testing.T) {
	const writesPerSecond, duration, interval = 20, 2 * time.Second, 4 * time.Millisecond
	syncCount := 0
	runScenario(t, 1, 3, func(config *replica.Config) {
		config.BatchInterval = interval
		config.ObserveStage = func(stage replica.Stage, _ time.Duration) {
			if stage == replica.StageSync {
				syncCount++
			}
		}
	}, func(s scenario) {
		load := s.startBookingLoad([]int{0, 1, 2}, writesPerSecond, 1)
		s.runFor(time.Second)
		syncCount = 0
		report := load.measureInterval(duration)
		load.isStopped = true
		require.Less(s.t, syncCount/len(s.nodes), int(duration/interval)/3, "syncs of each voter")
		require.Less(s.t, report.p99Latency, 60*time.Millisecond)
	})
}
