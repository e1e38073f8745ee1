package clientcore

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/test/loadsim"
)

const (
	simulatedNodesPerSite = 8
	// simulatedServiceTime gives a site a capacity of 80,000 requests a second.
	simulatedServiceTime = 100 * time.Microsecond
)

// clientSimulation is a real pool in site 0 over modeled nodes. A quarter of its calls are commits.
type clientSimulation struct {
	*loadsim.Load
	pool                         *pool
	sites                        [cluster.SiteCount][]*loadsim.Server
	readThrottle, commitThrottle admission.Throttle
	// resumed is closed unless the client's process is paused.
	resumed atomic.Pointer[chan struct{}]
}

// simulatedPeer implements the part of peer that reads, commits and probes use.
type simulatedPeer struct {
	peer
	simulation *clientSimulation
	server     *loadsim.Server
	id         cluster.NodeID
}

func (p simulatedPeer) Go(method transport.Method, _ codec.Message, timeout time.Duration, done func([]byte, error)) {
	p.simulation.waitUntilResumed()
	request := &loadsim.Request{Timeout: timeout, Done: func(payload []byte, err error) {
		p.simulation.waitUntilResumed()
		done(payload, err)
	}}
	switch method {
	case transport.MethodClientHello:
		request.IsProbe, request.Reply = true, codec.Append(nil, &clientwire.HelloReply{LogTime: 1, Node: p.id})
	case transport.MethodClientCommit:
		request.Wait = 45 * time.Millisecond
	default:
	}
	if p.server.Send(request) && !request.IsProbe {
		p.simulation.AttemptCount.Add(1)
	}
}

func newClientSimulation(t *testing.T, seed uint64) *clientSimulation {
	s := new(clientSimulation)
	s.Load = loadsim.NewLoad(seed, s.runCall)
	s.pauseClient(0)
	config := Config{HasStaticNodes: true, Timeout: DefaultTimeout}
	for index := range cluster.SiteCount * simulatedNodesPerSite {
		name := fmt.Sprint("n", index)
		config.Nodes = append(config.Nodes, Node{Name: name, Address: name, Site: index / simulatedNodesPerSite})
	}
	var err error
	s.pool, err = newPool(&config, nil)
	require.NoError(t, err)
	t.Cleanup(s.pool.close)
	for index, e := range s.pool.getNodes().endpoints {
		roundTrip := 200*time.Microsecond + time.Duration(min(e.Site, 1))*30*time.Millisecond
		server := loadsim.NewServer(seed<<8+uint64(index), roundTrip, simulatedServiceTime)
		s.sites[e.Site] = append(s.sites[e.Site], server)
		e.requests = simulatedPeer{e.requests, s, server, cluster.NodeID(index + 1)}
	}
	return s
}

func (s *clientSimulation) waitUntilResumed() { <-*s.resumed.Load() }

// pauseClient stops each goroutine of the client at its next call or message.
func (s *clientSimulation) pauseClient(duration time.Duration) {
	resumed := make(chan struct{})
	s.resumed.Store(&resumed)
	time.AfterFunc(duration, func() { close(resumed) })
}

func (s *clientSimulation) runCall(random uint64) error {
	s.waitUntilResumed()
	c := call{method: transport.MethodClientRead, request: &codec.Empty{}, reply: &codec.Empty{}, key: fmt.Sprint(random)}
	throttle := &s.readThrottle
	if random%4 == 0 {
		c.method, c.traffic, c.isCommit, throttle = transport.MethodClientCommit, trafficCommit, true, &s.commitThrottle
	}
	return s.pool.invokeThrottled(context.Background(), throttle, &c)
}

func (s *clientSimulation) changeSites(change func(*loadsim.Behavior), sites ...int) {
	for _, site := range sites {
		for _, server := range s.sites[site] {
			server.ChangeBehavior(change)
		}
	}
}

func (s *clientSimulation) emptyBudget() {
	for hasBudget := true; hasBudget; {
		hasBudget = s.pool.budget.TrySpendWithOverdraft()
	}
}

func (s *clientSimulation) requireNormalService(t *testing.T, rate float64) {
	t.Helper()
	result := s.RunPhase(rate, time.Second)
	require.Zero(t, len(result.Errors), result)
	require.Less(t, result.MaxLatency, 100*time.Millisecond)
	require.Less(t, result.GetAttemptsPerCall(), 1.01)
}

func TestSimulatedStarvedNodesGetFewExtraAttempts(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.requireNormalService(t, 500)
		s.changeSites(func(b *loadsim.Behavior) { b.SchedulingPeriod = 350 * time.Millisecond }, 0, 1, 2)
		result := s.RunPhase(1000, 8*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.GetAttemptsPerCall(), 1.2)
		s.changeSites(func(b *loadsim.Behavior) { b.SchedulingPeriod = 0 }, 0, 1, 2)
		s.RunPhase(500, time.Second)
		s.requireNormalService(t, 500)
	})
}

func TestSimulatedOverloadKeepsMostOfTheCapacityAndEndsWithTheLoad(t *testing.T) {
	const serviceTime, duration = 4 * time.Millisecond, 3 * time.Second
	const capacity = float64(simulatedNodesPerSite * time.Second / serviceTime)
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.changeSites(func(b *loadsim.Behavior) { b.ServiceTime, b.MaxQueueTime = serviceTime, 300*time.Millisecond }, 0, 1, 2)
		result := s.RunPhase(10*capacity, duration)
		t.Log(result)
		require.Greater(t, float64(result.CallCount-len(result.Errors)), 0.8*capacity*duration.Seconds())
		require.Less(t, result.GetAttemptsPerCall(), 1.0)
		s.changeSites(func(b *loadsim.Behavior) { b.ServiceTime = simulatedServiceTime }, 0, 1, 2)
		s.RunPhase(capacity/2, 3*time.Second)
		s.requireNormalService(t, capacity/2)
	})
}

func TestSimulatedSiteLossFailsNoCall(t *testing.T) {
	for name, state := range map[string]loadsim.State{"killed": loadsim.Killed, "silent": loadsim.Silent, "refusing": loadsim.Refusing} {
		for _, hasBudget := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/hasBudget=%t", name, hasBudget), func(t *testing.T) {
				loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
					const rate = 1000
					s := newClientSimulation(t, seed)
					s.RunPhase(rate, 4*time.Second)
					if !hasBudget {
						s.emptyBudget()
					}
					time.AfterFunc(50*time.Millisecond, func() { s.changeSites(func(b *loadsim.Behavior) { b.State = state }, 0) })
					result := s.RunPhase(rate, 1500*time.Millisecond)
					t.Log(result)
					require.Zero(t, len(result.Errors), result)
					maxLatency := 400 * time.Millisecond
					if state == loadsim.Silent && !hasBudget {
						maxLatency += time.Second
					}
					require.Less(t, result.MaxLatency, maxLatency)
					s.requireNormalService(t, rate)
				})
			})
		}
	}
}

func TestSimulatedStallOfAllNodesFailsNoCallOfALightClient(t *testing.T) {
	for _, stall := range []time.Duration{300 * time.Millisecond, 2 * time.Second, DefaultTimeout - 500*time.Millisecond} {
		t.Run(stall.String(), func(t *testing.T) {
			loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
				s := newClientSimulation(t, seed)
				s.requireNormalService(t, 200)
				for _, site := range s.sites {
					for _, server := range site {
						server.Pause(stall)
					}
				}
				result := s.RunPhase(200, stall+time.Second)
				t.Log(result)
				require.Zero(t, len(result.Errors), result)
			})
		})
	}
}

func TestSimulatedRejectionWithAnEmptyBudgetFailsAtOnce(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.requireNormalService(t, 100)
		s.emptyBudget()
		s.changeSites(func(b *loadsim.Behavior) { b.Err = ErrOverloaded }, 0)
		s.AttemptCount.Store(0)
		start := time.Now()
		require.ErrorIs(t, s.runCall(1), ErrOverloaded)
		require.Less(t, time.Since(start), minBackoff)
		require.EqualValues(t, 1, s.AttemptCount.Load())
	})
}

func TestSimulatedCommitThatMayHaveBeenSentOutlastsRejections(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const commit = 4
		s := newClientSimulation(t, seed)
		setError := func(err error) { s.changeSites(func(b *loadsim.Behavior) { b.Err = err }, 0, 1, 2) }
		for overloadTime, expected := range map[time.Duration]error{time.Second: nil, 2 * DefaultTimeout: ErrUnknownOutcome} {
			s.emptyBudget()
			setError(ErrUnknownOutcome)
			time.AfterFunc(time.Millisecond, func() { setError(ErrOverloaded) })
			time.AfterFunc(overloadTime, func() { setError(nil) })
			err := s.runCall(commit)
			require.ErrorIs(t, err, expected)
			require.NotErrorIs(t, err, ErrOverloaded)
			time.Sleep(overloadTime)
		}
	})
}

func TestSimulatedPauseOfABusyClientFailsNoCall(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const rate = 30_000
		s := newClientSimulation(t, seed)
		s.RunPhase(rate, 200*time.Millisecond)
		time.AfterFunc(100*time.Millisecond, func() { s.pauseClient(400 * time.Millisecond) })
		result := s.RunPhase(rate, time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors))
	})
}

func TestStarvedClientIsNotTakenForAPausedOne(t *testing.T) {
	var m monitor
	now := time.Hour
	m.tickedAt.Store(int64(now))
	runTicks := func(interval, duration time.Duration) {
		for end := now + duration; now < end; {
			now += interval
			m.recordTick(now)
		}
	}
	runTicks(4*monitorInterval, 2*resumptionTime)
	require.False(t, m.isResumingAt(now+4*monitorInterval), "while every tick is late")
	runTicks(monitorInterval, minRunTime)
	require.False(t, m.isResumingAt(now), "while the ticks are on time")
	require.True(t, m.isResumingAt(now+time.Second), "before the first tick after a pause")
	runTicks(time.Second, time.Second)
	require.True(t, m.isResumingAt(now), "after that tick")
}
