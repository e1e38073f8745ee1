package clientcore

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/test/loadsim"
)

type slowLinkPeer struct {
	peer
	isSlow *atomic.Bool
}

func (p slowLinkPeer) HasSlowLink() bool { return p.isSlow.Load() }

func TestSimulatedCongestedHomeIsLeftForAnotherOfItsShard(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const rate, usualDelay, congestedDelay = 2000, 30 * time.Millisecond, 90 * time.Millisecond
		s := newClientSimulation(t, seed)
		endpoints := s.pool.getNodes().endpoints[:simulatedNodesPerSite]
		hints := clientwire.HelloReply{HomesHash: 1, Homes: make([][]uint64, 1)}
		var isLinkSlow atomic.Bool
		for _, e := range endpoints {
			e.requests, hints.Homes[0] = slowLinkPeer{e.requests, &isLinkSlow}, append(hints.Homes[0], e.addressHash)
		}
		s.hints.Store(&hints)
		s.changeSites(func(b *loadsim.Behavior) { b.LinkDelay = usualDelay }, 0)
		// The client uses, and therefore probes, every home until it finds the links slow.
		s.RunPhase(rate, 5*time.Second)
		isLinkSlow.Store(true)
		s.RunPhase(rate, 2*time.Second)
		require.Zero(t, s.countSlowNodes())
		congested := choosePreferredHome(s.pool.getCurrentHomes().groups[0], 0, nil)
		s.sites[0][slices.Index(endpoints, congested)].ChangeBehavior(func(b *loadsim.Behavior) { b.LinkDelay = congestedDelay })
		s.RunPhase(rate, 3*time.Second)
		result := s.RunPhase(rate, time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.MaxLatency, congestedDelay)
		require.True(t, congested.isSlow.Load())
	})
}
