package router

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/test/loadsim"
)

// routerSimulation is a real Router in site 0 over modeled metadata nodes. A tenth of its calls are commits.
// It implements the part of Network that those use.
type routerSimulation struct {
	Network
	*loadsim.Load
	router  *Router
	state   *control.State
	servers map[cluster.NodeID]*loadsim.Server
	// remoteCount counts the attempts that left the site.
	remoteCount  atomic.Int64
	renewalClass atomic.Int64
	queueDelay   atomic.Int64
	// suspect is the voter that the others suspect, or zero. inquiryCount counts the calls of askSibling.
	suspect, inquiryCount atomic.Int64
	// getLookupWait, unless it is nil, returns the time for which a lookup waits at an executor.
	getLookupWait atomic.Pointer[func(executor cluster.NodeID, key string) time.Duration]
}

func (*routerSimulation) GetClusterVersion() protocol.Version { return protocol.Newest }

func (*routerSimulation) Handle(transport.Method, transport.Access, transport.Handler) {}

func (s *routerSimulation) Go(
	to cluster.NodeID, class transport.TrafficClass, method transport.Method, message codec.Message, timeout time.Duration, done func([]byte, error),
) {
	request := &loadsim.Request{Timeout: timeout, Done: done, IsProbe: class == transport.ClassControl}
	var reply codec.Message
	switch method {
	case transport.MethodMetadataHeartbeat:
		reply = &heartbeatResponse{LogTime: 1, IsServing: true, Suspects: []cluster.NodeID{cluster.NodeID(s.suspect.Load())}}
		if timeout == maxInquirySilence {
			s.inquiryCount.Add(1)
		} else if timeout != timeouts.CoordinatorProbe {
			// A node without an executor answers, so the router serves whatever the executors do.
			to = s.state.Voters[len(s.state.Voters)-1]
		}
	case transport.MethodMetadataRenew:
		s.renewalClass.Store(int64(class))
		reply = new(cachelease.Grant)
	case transport.MethodMetadataLookup:
		reply = new(lookupResponse)
		if lookup, isLookup := message.(*lookupRequest); isLookup && s.getLookupWait.Load() != nil {
			request.Wait = (*s.getLookupWait.Load())(to, lookup.Key)
		}
	default:
		reply, request.Wait = &object.Outcome{Status: object.StatusApplied}, 45*time.Millisecond
	}
	request.Reply = codec.AppendVersion(nil, reply, protocol.Newest)
	if s.servers[to].Send(request) && !request.IsProbe {
		s.AttemptCount.Add(1)
		s.remoteCount.Add(int64(min(1, s.state.GetNode(to).Site)))
	}
}

func newRouterSimulation(t *testing.T, seed uint64) *routerSimulation {
	const self = 100
	s := &routerSimulation{servers: make(map[cluster.NodeID]*loadsim.Server)}
	s.Load = loadsim.NewLoad(seed, s.runCall)
	var nodes []cluster.Node
	for index := range cluster.SiteCount * control.VotersPerSite {
		node := cluster.Node{ID: cluster.NodeID(index + 1), Site: index / control.VotersPerSite, Metadata: true}
		roundTrip := 200*time.Microsecond + time.Duration(min(node.Site, 1))*30*time.Millisecond
		nodes, s.servers[node.ID] = append(nodes, node), loadsim.NewServer(seed<<8+uint64(index), roundTrip, 50*time.Microsecond)
	}
	var err error
	s.state, err = control.NewInitialState(append(nodes, cluster.Node{ID: self}), 1)
	require.NoError(t, err)
	s.state.Version = 1
	for _, id := range s.state.Voters {
		s.state.Roster = append(s.state.Roster, cluster.Member{Node: id, JoinedAt: 1})
	}
	s.router = New(Config{Self: self, Initial: &s.state.Map, Network: s, GetQueueDelay: func() time.Duration { return time.Duration(s.queueDelay.Load()) }})
	t.Cleanup(s.router.Close)
	time.Sleep(time.Second)
	require.True(t, s.router.IsServing())
	return s
}

func (s *routerSimulation) runCall(random uint64) error {
	key := fmt.Sprint(random)
	if random%10 != 0 {
		_, _, err := object.Lookup(context.Background(), s.router, key, 0)
		return err
	}
	_, err := s.router.Submit(context.Background(), &object.Transaction{Mutations: []object.Mutation{{Kind: object.Put, Key: key}}})
	return err
}

// getExecutors returns the executors in sites.
func (s *routerSimulation) getExecutors(sites ...int) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(s.state.Partitions[0]), func(id cluster.NodeID) bool {
		return !slices.Contains(sites, s.state.GetNode(id).Site)
	})
}

func (s *routerSimulation) changeExecutors(change func(*loadsim.Behavior), sites ...int) {
	for _, id := range s.getExecutors(sites...) {
		s.servers[id].ChangeBehavior(change)
	}
}

func (s *routerSimulation) emptyBudget() {
	for hasBudget := true; hasBudget; {
		hasBudget = s.router.budget.TrySpendWithOverdraft()
	}
}

func (s *routerSimulation) requireNormalService(t *testing.T) {
	t.Helper()
	s.remoteCount.Store(0)
	result := s.RunPhase(500, time.Second)
	require.Zero(t, len(result.Errors), result)
	require.Less(t, result.MaxLatency, 100*time.Millisecond)
	require.Equal(t, result.CallCount, result.AttemptCount)
	require.Zero(t, s.remoteCount.Load())
}

func TestSimulatedSlowExecutorsGetFewExtraAttempts(t *testing.T) {
	for _, period := range []time.Duration{250 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(period.String(), func(t *testing.T) {
			loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
				s := newRouterSimulation(t, seed)
				s.requireNormalService(t)
				s.changeExecutors(func(b *loadsim.Behavior) { b.SchedulingPeriod = period }, 0, 1, 2)
				result := s.RunPhase(1000, 8*time.Second)
				t.Log(result)
				require.Zero(t, len(result.Errors), result)
				require.Less(t, result.GetAttemptsPerCall(), 1.2)
				s.changeExecutors(func(b *loadsim.Behavior) { b.SchedulingPeriod = 0 }, 0, 1, 2)
				s.RunPhase(500, 2*time.Second)
				s.requireNormalService(t)
			})
		})
	}
}

func TestSimulatedQueuesDoNotMoveLookupsToAnotherSite(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const rate = 1000
		s := newRouterSimulation(t, seed)
		s.requireNormalService(t)
		// Other routers keep 300 ms of work in each queue.
		for _, id := range s.getExecutors(0) {
			s.servers[id].ChangeBehavior(func(b *loadsim.Behavior) { b.Delay = 300 * time.Millisecond })
		}
		result := s.RunPhase(rate, 8*time.Second)
		t.Log(result, "; attempts in other sites:", s.remoteCount.Load())
		require.Zero(t, len(result.Errors), result)
		require.Less(t, int(s.remoteCount.Load()), result.CallCount/4)
	})
}

func TestSimulatedRefusalsOfAllReplicasCostFewAttemptsAndFailNoCall(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newRouterSimulation(t, seed)
		s.emptyBudget()
		s.changeExecutors(func(b *loadsim.Behavior) { b.State = loadsim.Refusing }, 0, 1, 2)
		time.AfterFunc(2*time.Second, func() { s.changeExecutors(func(b *loadsim.Behavior) { b.State = loadsim.Serving }, 0, 1, 2) })
		result := s.RunPhase(3000, 3*time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.GetAttemptsPerCall(), 1.3)
		s.RunPhase(500, 2*time.Second)
		s.requireNormalService(t)
	})
}

func TestSimulatedLossOfLocalExecutorsNeedsNoBudget(t *testing.T) {
	for name, state := range map[string]loadsim.State{"killed": loadsim.Killed, "silent": loadsim.Silent, "refusing": loadsim.Refusing} {
		t.Run(name, func(t *testing.T) {
			loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
				s := newRouterSimulation(t, seed)
				s.emptyBudget()
				time.AfterFunc(50*time.Millisecond, func() { s.changeExecutors(func(b *loadsim.Behavior) { b.State = state }, 0) })
				result := s.RunPhase(1000, 2*time.Second)
				t.Log(result)
				require.Zero(t, len(result.Errors), result)
			})
		})
	}
}

func TestSimulatedRouterLeavesSilentVoterThatItsSiblingSuspects(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const suspicionDelay = 60 * time.Millisecond
		s := newRouterSimulation(t, seed)
		s.requireNormalService(t)
		require.Zero(t, s.inquiryCount.Load())
		s.emptyBudget()
		silent := s.router.selectNode(cluster.AllSlots, nil)
		s.servers[silent].Pause(400 * time.Millisecond)
		time.AfterFunc(suspicionDelay, func() { s.suspect.Store(int64(silent)) })
		result := s.RunPhase(2000, 300*time.Millisecond)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.MaxLatency, 150*time.Millisecond)
		time.Sleep(200 * time.Millisecond)
		require.False(t, s.router.isSilentVoter(silent), "the voter has replied since")
	})
}

func TestSimulatedRouterOfEvictedSiteReportsTheLookupTime(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newRouterSimulation(t, seed)
		require.Zero(t, s.router.GetRemoteLookupTime())
		evicted := s.state.Map
		evicted.Version, evicted.Roster = evicted.Version+1, evicted.Roster[control.VotersPerSite:]
		s.router.adoptMap(&evicted)
		require.Equal(t, initialRemoteLookupTime, s.router.GetRemoteLookupTime())
		s.RunPhase(500, time.Second)
		require.InDelta(t, 30*time.Millisecond, s.router.GetRemoteLookupTime(), float64(time.Millisecond))
	})
}

func TestSimulatedEvictionEndsTheWaitForASilentExecutor(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newRouterSimulation(t, seed)
		s.emptyBudget()
		s.changeExecutors(func(b *loadsim.Behavior) { b.State = loadsim.Silent }, 0)
		time.AfterFunc(timeouts.Eviction, func() {
			evicted := s.state.Map
			evicted.Version++
			evicted.Roster = slices.DeleteFunc(slices.Clone(evicted.Roster), func(member cluster.Member) bool {
				return slices.Contains(s.getExecutors(0), member.Node)
			})
			s.router.adoptMap(&evicted)
		})
		result := s.RunPhase(1000, time.Second)
		t.Log(result)
		require.Zero(t, len(result.Errors), result)
		require.Less(t, result.MaxLatency, timeouts.Failover)
	})
}

func TestSimulatedFailureWithAnEmptyBudgetEndsTheCallAtOnce(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		const lookup, commit = 1, 10
		s := newRouterSimulation(t, seed)
		s.changeExecutors(func(b *loadsim.Behavior) { b.Err = object.ErrCorrupt }, 0, 1, 2)
		s.emptyBudget()
		require.ErrorIs(t, s.runCall(lookup), object.ErrOverloaded)
		require.EqualValues(t, 1, s.AttemptCount.Load())
		s.changeExecutors(func(b *loadsim.Behavior) { b.Err = object.ErrUnknownOutcome }, 0, 1, 2)
		start, err := time.Now(), s.runCall(commit)
		require.ErrorIs(t, err, object.ErrUnknownOutcome)
		require.NotErrorIs(t, err, object.ErrOverloaded)
		require.Less(t, time.Since(start), timeouts.SlowHedge)
	})
}

func TestRenewalLeavesTheConnectionOfQueuedLookups(t *testing.T) {
	loadsim.RunSeeds(t, func(t *testing.T, seed uint64) {
		s := newRouterSimulation(t, seed)
		for roundTrip, expected := range map[time.Duration]transport.TrafficClass{
			3 * time.Millisecond: transport.ClassRequest, timeouts.MaxCacheLease: transport.ClassControl,
		} {
			call := cachelease.Call{Grantor: 1}
			call.RoundTrip = roundTrip
			leaseEnvironment{router: s.router}.SendRenewal(&call, func(cachelease.Grant) {})
			require.EqualValues(t, expected, s.renewalClass.Load())
		}
	})
}
