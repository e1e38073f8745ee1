package clientcore

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/loadsim"
)

type cancelCountingPeer struct {
	peer
	count *atomic.Int64
}

func (p cancelCountingPeer) CancelDial() { p.count.Add(1) }

func TestSimulatedClientCancelsLateDialsOnceItsSiteServes(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		var cancelCount atomic.Int64
		for _, e := range s.pool.getNodes().endpoints {
			e.requests = cancelCountingPeer{e.requests, &cancelCount}
		}
		s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Silent }, 1, 2)
		s.pauseNodes(900 * time.Millisecond)
		require.NoError(t, s.runCall(1))
		time.Sleep(probeTimeout / 2)
		require.GreaterOrEqual(t, cancelCount.Load(), int64(2*maxOtherSiteDials))
		require.True(t, s.pool.route.Load().endpoints[0].isConnected())

		// The canceled nodes are dialled again when they are needed.
		s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Serving }, 1, 2)
		s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Killed }, 0)
		start := time.Now()
		require.NoError(t, s.runCall(1))
		require.Less(t, time.Since(start), time.Second)
	})
}

// measureFailover returns the duration of a read that starts as the client's site falls silent.
func (s *clientSimulation) measureFailover(t *testing.T) time.Duration {
	s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Silent }, 0)
	start := time.Now()
	require.NoError(t, s.runCall(1))
	return time.Since(start)
}

func TestSimulatedLateRepliesAfterASlowStartCauseNoDials(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.pauseNodes(3 * time.Second)
		require.NoError(t, s.runCall(1))
		time.Sleep(2 * time.Second)
		var signals []<-chan struct{}
		for _, e := range s.pool.route.Load().endpoints {
			signals = append(signals, e.status.GetFailureSignal())
		}
		s.pauseNodes(time.Second)
		require.NoError(t, s.runCall(1))
		for _, signal := range signals {
			select {
			case <-signal:
				require.Fail(t, "a node was suspected")
			default:
			}
		}

		s.RunPhase(2, slowStartDuration)
		require.Less(t, s.measureFailover(t), 750*time.Millisecond)
	})
}

func TestSimulatedStallAfterTheStartDelaysNoFailover(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.RunPhase(20, time.Second)
		s.pauseNodes(3 * time.Second)
		s.RunPhase(20, 5*time.Second)
		require.Less(t, s.measureFailover(t), 750*time.Millisecond)
	})
}
