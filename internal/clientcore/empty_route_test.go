package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/loadsim"
)

func TestSimulatedNewClientFindsTheOnlyNodeThatServes(t *testing.T) {
	for name, state := range map[string]loadsim.State{"killed": loadsim.Killed, "silent": loadsim.Silent} {
		// The keys are indexes of the last site's candidates. The client dials them in that order.
		for index, maxDuration := range map[int]time.Duration{1: 2 * time.Second, simulatedNodesPerSite - 1: DefaultTimeout} {
			t.Run(fmt.Sprint(name, " before ", index), func(t *testing.T) {
				loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
					s := newClientSimulation(t, seed)
					s.changeSites(func(b *loadsim.Behavior) { b.State = state }, 0, 1, 2)
					serving := s.pool.getNodes().candidates[2*simulatedNodesPerSite+index]
					s.sites[serving.Site][int(serving.grantorID-1)%simulatedNodesPerSite].ChangeBehavior(func(b *loadsim.Behavior) { b.State = loadsim.Serving })
					start := time.Now()
					require.NoError(t, s.runCall(1))
					require.Less(t, time.Since(start), maxDuration)
				})
			})
		}
	}
}
