package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/test/loadsim"
)

func TestSimulatedShortPausesReleaseNoPostponedHedges(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s, preferred := newLookupSimulation(t, seed)
		s.delayLookups(4, waitForSlowWrite)
		// No hedge is answered first.
		s.changeExecutors(func(b *loadsim.Behavior) { b.Delay = timeouts.SlowHedge }, 0, 1, 2)
		preferred.ChangeBehavior(func(b *loadsim.Behavior) { b.Delay, b.SchedulingPeriod = 0, 90*time.Millisecond })
		s.RunPhase(1000, 2*time.Second)
		result := s.RunPhase(1000, 4*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.GetAttemptsPerCall(), 1.07)
	})
}

func TestSimulatedSilentExecutorIsLeftWhileHedgesArePostponed(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s, preferred := newLookupSimulation(t, seed)
		s.delayLookups(4, waitForSlowWrite)
		time.AfterFunc(2*time.Second, func() {
			s.getLookupWait.Store(nil)
			preferred.ChangeBehavior(func(b *loadsim.Behavior) { b.State = loadsim.Silent })
		})
		result := s.RunPhase(1000, 3*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.MaxLatency, timeouts.Failover)
	})
}

func TestSimulatedCongestionOfTheRoutersHostCausesNoHedges(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const queueDelay = 100 * time.Millisecond
		s, preferred := newLookupSimulation(t, seed)
		s.queueDelay.Store(int64(queueDelay))
		s.changeExecutors(func(b *loadsim.Behavior) { b.LinkDelay = queueDelay * 3 / 2 }, 0, 1, 2)
		result := s.RunPhase(1000, 3*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Equal(t, result.CallCount, result.AttemptCount)
		require.Same(t, preferred, s.servers[s.router.selectNode(cluster.AllSlots, nil)])
	})
}
