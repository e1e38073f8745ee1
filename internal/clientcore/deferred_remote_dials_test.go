package clientcore

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/loadsim"
)

// Each handshake with another site outlasts a tick.
func TestSimulatedClientCancelsNoDeferredDialAfterAFailover(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		var cancelCount atomic.Int64
		for _, e := range s.pool.getNodes().endpoints[simulatedNodesPerSite:] {
			e.requests = cancelCountingPeer{e.requests, &cancelCount}
		}
		s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Killed }, 0)
		s.RunPhase(20, 6*simulatedNodesPerSite*deferredDialTicks*monitorInterval)
		require.Zero(t, cancelCount.Load())
		require.Len(t, s.pool.route.Load().endpoints, simulatedNodesPerSite)
	})
}
