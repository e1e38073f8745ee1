package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/test/loadsim"
)

func TestSimulatedClientLeavesSilentVoterThatItsSiblingsSuspect(t *testing.T) {
	const suspicionDelay = 60 * time.Millisecond
	for rate, maxLatency := range map[float64]time.Duration{4000: 150 * time.Millisecond, 16000: 120 * time.Millisecond} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
				s := newClientSimulation(t, seed)
				s.hints.Store(&clientwire.HelloReply{IsVoter: true})
				s.RunPhase(rate, 400*time.Millisecond)
				s.sites[0][0].ChangeBehavior(func(b *loadsim.Behavior) { b.State = loadsim.Silent })
				time.AfterFunc(suspicionDelay, func() { s.hints.Store(&clientwire.HelloReply{IsVoter: true, Suspects: []cluster.NodeID{1}}) })
				result := s.RunPhase(rate, 200*time.Millisecond)
				t.Log(result)
				require.Zero(t, len(result.Errors), result)
				require.Less(t, result.MaxLatency, maxLatency)
			})
		})
	}
}

func TestSimulatedClientKeepsSuspectedVotersThatAnswer(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.hints.Store(&clientwire.HelloReply{IsVoter: true, Suspects: []cluster.NodeID{1, 2, 3}})
		s.requireNormalService(t, 4000)
		s.requireNormalService(t, 50)
	})
}

func TestSimulatedClientAllowsForLookupsThatItsSiteForwards(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const rate, lookupTime = 100, 30 * time.Millisecond
		s := newClientSimulation(t, seed)
		client, e := &Client{pool: s.pool}, s.pool.getNodes().candidates[0]
		s.hints.Store(&clientwire.HelloReply{RemoteLookupTime: lookupTime})
		s.requireNormalService(t, rate)
		require.True(t, client.IsFailedOver())
		require.Greater(t, (&recordCache{pool: s.pool}).extendValidity(e, sharedValidity), lookupTime+sharedValidity)
		s.hints.Store(nil)
		s.RunPhase(rate, 2*probeTicks*monitorInterval)
		require.False(t, client.IsFailedOver())
		require.Less(t, (&recordCache{pool: s.pool}).extendValidity(e, sharedValidity), object.MaxValidity)
	})
}
