package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/loadsim"
)

func TestSimulatedLightClientTicksOnlyAroundItsRequests(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const requestCount, maxTicksPerRequest = 20, 5
		s := newClientSimulation(t, seed)
		s.RunPhase(20, 10*time.Second)
		countProbes := func() (count int64) {
			for _, e := range s.pool.getNodes().endpoints {
				count += e.backlog.GetSentCount()
			}
			return count - s.AttemptCount.Load()
		}
		tickCount, probeCount := s.pool.monitor.tickCount.Load(), countProbes()
		for range requestCount {
			require.NoError(t, s.runCall(1))
			time.Sleep(time.Second)
		}
		require.Less(t, s.pool.monitor.tickCount.Load()-tickCount, int64(requestCount*maxTicksPerRequest))
		// The skipped ticks still make the periodic probes due.
		require.GreaterOrEqual(t, countProbes()-probeCount, int64(requestCount/2-1))
		require.Less(t, s.measureFailover(t), 750*time.Millisecond)
	})
}
