package router

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/test/loadsim"
)

// newLookupSimulation offers no commits. It also returns the executor that the router prefers.
func newLookupSimulation(t *testing.T, seed uint64) (*routerSimulation, *loadsim.Server) {
	s := newRouterSimulation(t, seed)
	s.Load = loadsim.NewLoad(seed, func(random uint64) error {
		_, _, err := object.Lookup(context.Background(), s.router, fmt.Sprint(random), 0)
		return err
	})
	return s, s.servers[s.router.selectNode(cluster.AllSlots, nil)]
}

func shedAllLookups(b *loadsim.Behavior) { b.Err = object.ErrOverloaded }

func TestSimulatedPartnerAnswersEveryShedLookup(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s, preferred := newLookupSimulation(t, seed)
		s.emptyBudget()
		// The executor has the time for two thirds of the lookups.
		preferred.ChangeBehavior(func(b *loadsim.Behavior) { b.ServiceTime, b.MaxQueueTime = 1500*time.Microsecond, 20*time.Millisecond })
		result := s.RunPhase(1000, 3*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.GetAttemptsPerCall(), 1.5)
		require.Zero(t, s.remoteCount.Load())
	})
}

func TestSimulatedShedHedgeDoesNotFailItsLookup(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s, preferred := newLookupSimulation(t, seed)
		s.changeExecutors(shedAllLookups, 0, 1, 2)
		preferred.ChangeBehavior(func(b *loadsim.Behavior) { b.Err = nil })
		s.delayLookups(4, func(executor cluster.NodeID, _ uint64) time.Duration {
			if s.servers[executor] == preferred {
				return timeouts.SlowHedge + 2*timeouts.ReadHedge
			}
			return 0
		})
		result := s.RunPhase(1000, 3*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.GetAttemptsPerCall(), 1.15)
	})
}

func TestSimulatedLookupsThatTheWholeSiteShedsFailAtOnce(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s, _ := newLookupSimulation(t, seed)
		s.changeExecutors(shedAllLookups, 0)
		result := s.RunPhase(1000, 3*time.Second)
		t.Log(result)
		require.Len(t, result.Errors, result.CallCount)
		for _, err := range result.Errors {
			require.ErrorIs(t, err, object.ErrOverloaded)
		}
		require.Less(t, result.MaxLatency, timeouts.ReadHedge)
		require.Less(t, result.GetAttemptsPerCall(), 0.3)
		require.Zero(t, s.remoteCount.Load())
	})
}
