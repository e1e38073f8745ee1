package router

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// newBindingHandler binds every lookup that can hold a binding for an hour.
func newBindingHandler(lookupCount *atomic.Int32) transport.Handler {
	return func(request *transport.Request) {
		var message lookupRequest
		var reply cachelease.Reply
		err := codec.Decode(request.Payload, &message)
		lookupCount.Add(1)
		if message.Holder != 0 {
			reply.Grant = cachelease.Grant{Epoch: 1, Duration: time.Hour, IsBound: true}
		}
		completeRequest(request, newLookupResponse(&message, newRecord(1), reply), err)
	}
}

// bindKey repeats the lookup, because one that was hedged asks for no binding.
func bindKey(t *testing.T, r *Router) {
	waitUntil(t, "the key is bound", func() bool {
		checkLookup(t, r, 1)
		_, isBound := r.TryLookup(object.LookupRequest{Key: "key"})
		return isBound
	})
	// The attempts that lost to a hedge arrive before a later request on the same connection.
	for _, node := range r.GetMap().Voters {
		require.NoError(t, r.config.Network.Call(t.Context(), node, transport.ClassRequest, transport.MethodMetadataLookup, new(lookupRequest), nil))
	}
}

func TestBoundKeyIsReadWithoutMessageOrAllocation(t *testing.T) {
	var lookupCount atomic.Int32
	r, _ := startRouter(t, transport.MethodMetadataLookup, newBindingHandler(&lookupCount))
	bindKey(t, r)
	sentCount := lookupCount.Load()
	done := func(result object.LookupResult, err error) {
		if err != nil || result.Record.GetRevision() != 1 || result.Validity <= 0 || result.Validity > object.DefaultValidity {
			t.Errorf("StartLookup returned %+v, error %v; expected revision 1 with a validity", result, err)
		}
	}
	if allocationCount := testing.AllocsPerRun(1000, func() {
		r.StartLookup(object.LookupRequest{Key: "key", RequestedValidity: object.DefaultValidity}, done)
	}); allocationCount != 0 {
		t.Errorf("a hit makes %v allocations, expected none", allocationCount)
	}
	if count := lookupCount.Load() - sentCount; count != 0 {
		t.Errorf("hits sent %d lookups, expected none", count)
	}
}

func TestSnapshotReadIgnoresBinding(t *testing.T) {
	var lookupCount atomic.Int32
	r, _ := startRouter(t, transport.MethodMetadataLookup, newBindingHandler(&lookupCount))
	bindKey(t, r)
	sentCount := lookupCount.Load()
	if _, _, err := object.Lookup(t.Context(), r, "key", 5); err != nil || lookupCount.Load() == sentCount {
		t.Fatalf("snapshot read returned error %v after %d lookups, expected at least one", err, lookupCount.Load()-sentCount)
	}
}

func TestH11KeyOfAnotherSiteIsNotBound(t *testing.T) {
	var lookupCount atomic.Int32
	r, _ := startRouter(t, transport.MethodMetadataLookup, newBindingHandler(&lookupCount))
	clusterMap := *r.GetMap()
	clusterMap.Version++
	clusterMap.Partitions = [][]cluster.NodeID{{routerNode + 1}}
	r.adoptMap(&clusterMap)
	checkLookup(t, r, 1)
	if _, isBound := r.TryLookup(object.LookupRequest{Key: "key"}); isBound {
		t.Fatal("key is bound by an executor in another site")
	}
}

func TestGetHoldersMergesTheExecutorsThatAnswer(t *testing.T) {
	var callCount atomic.Int32
	r, _ := startRouter(t, transport.MethodMetadataGetHolders, func(request *transport.Request) {
		if count := callCount.Add(1); count > 2 {
			request.Fail(object.ErrUnavailable)
		} else {
			request.Reply(&holdersResponse{Nodes: []cluster.NodeID{9, cluster.NodeID(count)}})
		}
	})
	holders, err := r.GetHolders(t.Context(), "key")
	if expected := []cluster.NodeID{1, 2, 9}; err != nil || !slices.Equal(holders, expected) {
		t.Fatalf("GetHolders returned %v, error %v; expected %v", holders, err, expected)
	}
}
