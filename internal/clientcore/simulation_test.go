package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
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
	// hints, unless it is nil, has the fault hints of every HelloReply.
	hints atomic.Pointer[clientwire.HelloReply]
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
		hello := *cmp.Or(p.simulation.hints.Load(), new(clientwire.HelloReply))
		hello.LogTime, hello.Node = 1, p.id
		request.IsProbe, request.Reply = true, codec.AppendVersion(nil, &hello, protocol.Newest)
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

func (s *clientSimulation) pauseNodes(duration time.Duration) {
	for _, site := range s.sites {
		for _, server := range site {
			server.Pause(duration)
		}
	}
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
				s.pauseNodes(stall)
				result := s.RunPhase(200, stall+time.Second)
				t.Log(result)
				require.Zero(t, len(result.Errors), result)
			})
		})
	}
}

func TestSimulatedCallsOfALongOutageFailAtOnce(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Killed }, 0, 1, 2)
		timeoutCount := 0
		for range 200 {
			c := call{method: transport.MethodClientCommit, request: &codec.Empty{}, reply: &codec.Empty{}, traffic: trafficCommit, isCommit: true}
			c.deadline = time.Now().Add(DefaultTimeout / 2)
			err := s.pool.invoke(t.Context(), &c)
			require.ErrorIs(t, err, ErrUnavailable)
			if errors.Is(err, context.DeadlineExceeded) {
				timeoutCount++
			}
		}
		require.LessOrEqual(t, timeoutCount, 3)
	})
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

// A noisy host stops the client, its nodes or both, several times a second.
func TestSimulatedRepeatedPausesFailNoCall(t *testing.T) {
	const rate, pauseTime, period = 8000, 300 * time.Millisecond, 600 * time.Millisecond
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		// Two nodes have 2,048 requests in their windows.
		for _, site := range s.sites {
			for _, server := range site[2:] {
				server.ChangeBehavior(func(b *loadsim.Behavior) { b.State = loadsim.Killed })
			}
		}
		s.RunPhase(rate, 300*time.Millisecond)
		for index := range 4 {
			time.AfterFunc(time.Duration(index)*period, func() {
				if index != 2 {
					s.pauseClient(pauseTime * 3 / 2)
				}
				if index >= 2 {
					s.pauseNodes(pauseTime)
				}
			})
		}
		result := s.RunPhase(rate, 4*period)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Zero(t, s.pool.queue.waitingCount.Load())
		s.requireNormalService(t, rate/8)
	})
}

func TestSimulatedIdleClientProbesOneNodeAndFewMoreAfterAFailure(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		countProbes := func() (nodeCount, probeCount int64) {
			for _, e := range s.pool.getNodes().endpoints {
				nodeCount += min(e.backlog.GetSentCount(), 1)
				probeCount += e.backlog.GetSentCount()
			}
			return nodeCount, probeCount
		}
		go s.pool.refreshNodes()
		time.Sleep(10*nodeRefreshInterval + time.Second)
		nodeCount, _ := countProbes()
		require.EqualValues(t, 1, nodeCount)
		s.changeSites(func(b *loadsim.Behavior) { b.State = loadsim.Silent }, 0, 1, 2)
		time.Sleep(3 * nodeRefreshInterval)
		_, probeCount := countProbes()
		require.EqualValues(t, 10+1+2+4, probeCount)
	})
}

// keyAfterReply has every key once a request has been answered.
type keyAfterReply struct{ atomic.Bool }

func (k *keyAfterReply) isFresh(string) bool { return k.Load() }

func TestSimulatedQueuedReadsOfOneKeyAreNotSentOnceItIsCached(t *testing.T) {
	const windowSize, queuedCount = simulatedNodesPerSite * initialBacklog, minQueueLength / 2
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		var cache keyAfterReply
		var cachedCount atomic.Int64
		var calls sync.WaitGroup
		for range windowSize + queuedCount {
			calls.Go(func() {
				c := call{method: transport.MethodClientRead, request: &codec.Empty{}, reply: &codec.Empty{}, key: "key", cache: &cache}
				if errors.Is(s.pool.invoke(t.Context(), &c), errCached) {
					cachedCount.Add(1)
				}
				cache.Store(true)
			})
		}
		calls.Wait()
		require.Greater(t, cachedCount.Load(), int64(queuedCount*9/10))
		require.EqualValues(t, windowSize+queuedCount, cachedCount.Load()+s.AttemptCount.Load())
	})
}

func TestStandingQueueStartsSheddingButAnOutageDoesNot(t *testing.T) {
	for sentCount, expected := range map[int64]bool{50: false, 100: true, 0: true} {
		var queue queueLimiter
		queue.waitingCount.Store(minQueueLength / 2)
		for range maxStandingTicks {
			require.True(t, queue.hasRoom())
			queue.recordTick(sentCount, minQueueLength/2)
		}
		require.Equal(t, expected, queue.hasRoom(), "room at %d requests a tick", sentCount)
	}
}

func TestSimulatedSustainedOverloadKeepsTheQueueShort(t *testing.T) {
	const serviceTime = 8 * time.Millisecond
	const capacity = float64(simulatedNodesPerSite * time.Second / serviceTime)
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newClientSimulation(t, seed)
		s.changeSites(func(b *loadsim.Behavior) { b.ServiceTime = serviceTime }, 0, 1, 2)
		var waitingCount atomic.Int64
		time.AfterFunc(5900*time.Millisecond, func() { waitingCount.Store(s.pool.queue.waitingCount.Load()) })
		result := s.RunPhase(3*capacity, 6*time.Second)
		t.Log(result)
		require.NotEmpty(t, result.Errors)
		require.Less(t, float64(waitingCount.Load()), capacity/4)
	})
}
