package router

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func revokeAllMembers(r *Router) {
	clusterMap := *r.GetMap()
	clusterMap.Roster = slices.Clone(clusterMap.Roster)
	for index := range clusterMap.Roster {
		clusterMap.Roster[index].RevokedAt = clusterMap.Version
	}
	r.clusterMap.Store(&clusterMap)
}

func TestValueIsSentAgainOnlyIfItsCoordinatorIsSilentOrEvicted(t *testing.T) {
	for state, expectedSubmitCount := range map[string]int{"slow": 1, "silent": 2, "evicted": 2} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			applied := &object.Outcome{Status: object.StatusApplied}
			var submitCount atomic.Int32
			r, testCluster := startRouter(t, transport.MethodMetadataSubmit, func(request *transport.Request) {
				if submitCount.Add(1) > 1 {
					request.Reply(applied)
				}
			})
			if state == "evicted" {
				revokeAllMembers(r)
			}
			for _, network := range testCluster.Networks {
				network.Handle(transport.MethodMetadataAwaitOutcome, transport.AccessNode,
					func(request *transport.Request) {
						if state == "slow" && len(request.Payload) < 64 {
							request.Reply(applied)
						}
					})
			}
			if state == "silent" {
				coordinator := testCluster.GetNetwork(r.selectNode(cluster.AllSlots, nil))
				coordinator.Handle(transport.MethodMetadataHeartbeat, transport.AccessNode, func(*transport.Request) {})
			}
			put := object.Mutation{Kind: object.Put, Key: "key", Value: object.NewInlineValue(make([]byte, 1024))}
			_, err := r.Submit(t.Context(), &object.Transaction{Mutations: []object.Mutation{put}})
			require.NoError(t, err)
			require.EqualValues(t, expectedSubmitCount, submitCount.Load())
		})
	}
}

func TestRefusedTransactionIsNotSentJustBeforeItsTimeout(t *testing.T) {
	r, _ := startRouter(t, transport.MethodMetadataSubmit, func(*transport.Request) {})
	submit, err := r.newSubmit(newPuts(1))
	require.NoError(t, err)
	submit.startedAt -= timeouts.Request - minSubmitTimeout/2
	submit.done = func(_ object.Outcome, result error) { err = result }
	submit.escalate(escalation{})
	require.ErrorIs(t, err, object.ErrUnavailable)
}

func newPuts(count int) *object.Transaction {
	put := object.Mutation{Key: "key", Value: object.NewInlineValue(make([]byte, object.MaxInlineSize))}
	return &object.Transaction{Mutations: slices.Repeat([]object.Mutation{put}, count)}
}

func TestRejectionOfAnExpensiveTransactionDoesNotRejectPuts(t *testing.T) {
	r, _ := startRouter(t, transport.MethodMetadataSubmit,
		func(request *transport.Request) { request.Reply(new(object.Outcome)) })
	rejected, err := r.newSubmit(newPuts(100))
	require.NoError(t, err)
	rejected.recordRejectedBytes()
	require.ErrorIs(t, rejected.getBackoff().check(rejected.startedAt, object.MaxInlineSize), object.ErrOverloaded)
	_, err = r.Submit(t.Context(), newPuts(1))
	require.NoError(t, err)
}

func TestAllNodesOfASiteSendAnExpensiveTransactionToOneCoordinator(t *testing.T) {
	first, testCluster := startRouter(t, transport.MethodMetadataSubmit, func(*transport.Request) {})
	submit, err := first.newSubmit(newPuts(admission.MaxConcurrentExecutionCost / object.MaxInlineSize))
	require.NoError(t, err)
	expected := first.selectCoordinator(nil, submit)
	require.NotZero(t, expected)
	for id := range cluster.NodeID(20) {
		clusterMap := *first.GetMap()
		self := cluster.Node{ID: cluster.NodeID(len(testCluster.Map.Nodes)) + 1 + id}
		clusterMap.Nodes = append(clusterMap.Nodes[:len(clusterMap.Nodes):len(clusterMap.Nodes)], self)
		other := &Router{config: Config{Self: self.ID}}
		other.clusterMap.Store(&clusterMap)
		other.lastHeartbeat.Store(first.lastHeartbeat.Load())
		require.Equal(t, expected, other.selectCoordinator(nil, submit))
	}
}

func TestTransactionGoesToTheExecutorOfItsFirstMutation(t *testing.T) {
	first, _ := startRouter(t, transport.MethodMetadataSubmit, func(*transport.Request) {})
	clusterMap := *first.GetMap()
	clusterMap.Partitions = nil
	for _, id := range clusterMap.Voters {
		clusterMap.Partitions = append(clusterMap.Partitions, []cluster.NodeID{id})
	}
	r := &Router{config: first.config}
	r.clusterMap.Store(&clusterMap)
	for index := range 20 {
		r.lastHeartbeat.Store(&heartbeatSample{logTime: 1, receivedAt: time.Now(), validity: startValidityTimer()})
		key := fmt.Sprint("seatmaps/", index)
		submit, err := r.newSubmit(&object.Transaction{Mutations: []object.Mutation{{Key: key}, {Key: "bookings/1"}}})
		require.NoError(t, err)
		require.Equal(t, r.selectNode(clusterMap.GetKeySlots(key), nil), r.selectCoordinator(nil, submit))
	}
}
