package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/test/loadsim"
)

// delayLookups makes one key in keyDivisor wait for getWait, which gets the hash of the key.
func (s *routerSimulation) delayLookups(keyDivisor uint64, getWait func(executor cluster.NodeID, hash uint64) time.Duration) {
	getLookupWait := func(executor cluster.NodeID, key string) time.Duration {
		if hash := xxh3.HashString(key); hash%keyDivisor == 0 {
			return getWait(executor, hash>>8)
		}
		return 0
	}
	s.getLookupWait.Store(&getLookupWait)
}

// waitForSlowWrite is the wait for a write that ends within 500 ms, at all executors at once.
func waitForSlowWrite(_ cluster.NodeID, hash uint64) time.Duration {
	const commitLatency = 500 * time.Millisecond
	return commitLatency - (clock.Now()+time.Duration(hash))%commitLatency
}

func TestSimulatedSlowWritesCauseFewHedges(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newRouterSimulation(t, seed)
		s.delayLookups(4, waitForSlowWrite)
		result := s.RunPhase(1000, 4*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.GetAttemptsPerCall(), 1.08)
	})
}

func TestSimulatedHedgesAvoidTheHungDiskOfAReplyingExecutor(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newRouterSimulation(t, seed)
		s.delayLookups(4, waitForSlowWrite)
		hung := s.router.selectNode(cluster.AllSlots, nil)
		time.AfterFunc(time.Second, func() {
			s.delayLookups(20, func(executor cluster.NodeID, _ uint64) time.Duration {
				if executor == hung {
					return 2 * time.Second
				}
				return 0
			})
		})
		result := s.RunPhase(1000, 3*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.MaxLatency, timeouts.Failover, "while the debt of the useless hedges is repaid")
		result = s.RunPhase(1000, 2*time.Second)
		t.Log(result)
		require.Less(t, result.MaxLatency, 2*timeouts.ReadHedge)
	})
}
