package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/loadsim"
)

func (s *clientSimulation) countDialledNodes() (count int) {
	for _, e := range s.pool.getNodes().endpoints {
		count += int(min(e.backlog.GetSentCount(), 1))
	}
	return count
}

func TestSimulatedNewClientDialsFewNodesWhileHandshakesAreLate(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.pauseNodes(900 * time.Millisecond)
		require.NoError(t, s.runCall(1))
		require.Equal(t, maxOwnSiteDials+2*maxOtherSiteDials, s.countDialledNodes())

		// It comes to use its whole site.
		s.RunPhase(20, 3*simulatedNodesPerSite*deferredDialTicks*monitorInterval)
		require.Len(t, s.pool.route.Load().endpoints, simulatedNodesPerSite)
		require.Equal(t, simulatedNodesPerSite+2*maxOtherSiteDials, s.countDialledNodes())
	})
}

func TestSimulatedNewClientOutlastsASitePlusTheNodeThatItDials(t *testing.T) {
	for name, state := range map[string]loadsim.State{"killed": loadsim.Killed, "silent": loadsim.Silent, "refusing": loadsim.Refusing} {
		t.Run(name, func(t *testing.T) {
			loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
				s := newClientSimulation(t, seed)
				setState := func(b *loadsim.Behavior) { b.State = state }
				s.changeSites(setState, 0)
				firstRemote := s.pool.getNodes().candidates[simulatedNodesPerSite]
				s.sites[firstRemote.Site][int(firstRemote.grantorID-1)%simulatedNodesPerSite].ChangeBehavior(setState)
				start := time.Now()
				require.NoError(t, s.runCall(1))
				require.Less(t, time.Since(start), time.Second)
			})
		})
	}
}
