package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/test/loadsim"
)

// newSimulationWithHomes makes the nodes of site 0 one group of homes.
func newSimulationWithHomes(t *testing.T, seed uint64) *clientSimulation {
	s := newClientSimulation(t, seed)
	hints := clientwire.HelloReply{HomesHash: 1, Homes: make([][]uint64, 1)}
	for _, e := range s.pool.getNodes().endpoints[:simulatedNodesPerSite] {
		hints.Homes[0] = append(hints.Homes[0], e.addressHash)
	}
	s.hints.Store(&hints)
	s.RunPhase(1000, time.Second)
	return s
}

func (s *clientSimulation) countSlowNodes() (count int) {
	for _, e := range s.pool.getNodes().endpoints {
		if e.isSlow.Load() {
			count++
		}
	}
	return count
}

func TestSimulatedSlowHomeGetsNoRequestsUntilItRecovers(t *testing.T) {
	for name, impair := range map[string]func(*loadsim.Behavior){
		"runs rarely":     func(b *loadsim.Behavior) { b.SchedulingPeriod = 400 * time.Millisecond },
		"has a slow link": func(b *loadsim.Behavior) { b.LinkDelay = 700 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
				const rate = 400
				s := newSimulationWithHomes(t, seed)
				s.sites[0][3].ChangeBehavior(impair)
				s.RunPhase(rate, 2*time.Second)
				for range 5 {
					s.requireNormalService(t, rate)
					require.Equal(t, 1, s.countSlowNodes())
				}
				s.changeSites(func(b *loadsim.Behavior) { b.SchedulingPeriod, b.LinkDelay = 0, 0 }, 0)
				s.RunPhase(rate, 7*time.Second)
				require.Zero(t, s.countSlowNodes())
			})
		})
	}
}

func TestSimulatedCommonDelayOrOnePauseMakesNoNodeSlow(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const rate = 400
		s := newSimulationWithHomes(t, seed)
		s.sites[0][3].Pause(600 * time.Millisecond)
		for range 10 {
			s.RunPhase(rate, 100*time.Millisecond)
			require.Zero(t, s.countSlowNodes())
		}
		s.changeSites(func(b *loadsim.Behavior) { b.LinkDelay = 100 * time.Millisecond }, 0)
		s.RunPhase(rate, 5*time.Second)
		require.Zero(t, s.countSlowNodes())
	})
}
