package router

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
	"tierstore.example/tierstore/internal/test/polltest"
)

// routerNode is the node without the metadata role in the first site.
const routerNode = 4

func newRecord(revision object.Timestamp) *object.Record {
	return &object.Record{Info: object.Info{Version: revision, Size: 1}, Revision: revision, Value: object.NewInlineValue([]byte{byte(revision)})}
}

// startRouter returns a serving Router whose replicas all serve method with handler.
func startRouter(t *testing.T, method transport.Method, handler transport.Handler) (*Router, *transporttest.Cluster) {
	t.Helper()
	testCluster := transporttest.Start(t, routerNode)
	state, err := control.NewInitialState(testCluster.Map.Nodes, 1)
	if err != nil {
		t.Fatal(err)
	}
	state.Version = 1
	for _, id := range state.Voters {
		state.Roster = append(state.Roster, cluster.Member{Node: id, JoinedAt: state.Version})
	}
	for _, network := range testCluster.Networks {
		network.Handle(method, transport.AccessNode, handler)
		network.Handle(transport.MethodMetadataHeartbeat, transport.AccessNode, func(request *transport.Request) {
			request.Reply(&heartbeatResponse{LogTime: object.NewTimestamp(time.Second), IsServing: true, State: state.Encode()})
		})
	}
	r := New(Config{Self: routerNode, Initial: testCluster.Map, Network: testCluster.GetNetwork(routerNode), CacheBytes: 1 << 20})
	t.Cleanup(r.Close)
	waitUntil(t, "the router serves", r.IsServing)
	return r, testCluster
}

var waitUntil = polltest.Poller{Timeout: 10 * time.Second, Interval: time.Millisecond}.WaitUntil

func replyToLookup(request *transport.Request, record *object.Record) {
	var message lookupRequest
	err := codec.Decode(request.Payload, &message)
	completeRequest(request, newLookupResponse(&message, record, cachelease.Reply{}), err)
}

func checkLookup(t *testing.T, r *Router, expectedRevision object.Timestamp) object.Tier {
	t.Helper()
	record, tier, err := object.Lookup(t.Context(), r, "key", 0)
	if err != nil || record.GetRevision() != expectedRevision {
		t.Fatalf("Lookup returned revision %d, error %v; expected revision %d", record.GetRevision(), err, expectedRevision)
	}
	return tier
}

func TestH14LookupDoesNotShareEarlierRequest(t *testing.T) {
	var isWritten atomic.Bool
	earlierRequests := make(chan *transport.Request, maxPendingAttempts)
	r, _ := startRouter(t, transport.MethodMetadataLookup, func(request *transport.Request) {
		if isWritten.Load() {
			replyToLookup(request, newRecord(2))
		} else {
			earlierRequests <- request
		}
	})
	// Without other replicas to hedge to, the earlier lookup stays in flight.
	clusterMap := *r.GetMap()
	clusterMap.Version++
	clusterMap.Partitions = append(clusterMap.Partitions[:0:0], clusterMap.Partitions[0][:1])
	r.adoptMap(&clusterMap)
	done := make(chan error)
	go func() {
		_, _, err := object.Lookup(t.Context(), r, "key", 0)
		done <- err
	}()
	earlier := <-earlierRequests
	isWritten.Store(true)
	// The old answer must come before a hedge of the earlier lookup fetches the new one.
	time.AfterFunc(timeouts.ReadHedge/4, func() { replyToLookup(earlier, newRecord(1)) })
	checkLookup(t, r, 2)
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	checkLookup(t, r, 2)
}

func TestH14CachedRecordIsValidated(t *testing.T) {
	var current atomic.Pointer[object.Record]
	r, _ := startRouter(t, transport.MethodMetadataLookup,
		func(request *transport.Request) { replyToLookup(request, current.Load()) })
	for _, revision := range []object.Timestamp{1, 2} {
		current.Store(newRecord(revision))
		if tier := checkLookup(t, r, revision); tier == object.TierMemory {
			t.Fatalf("first lookup of revision %d came from tier %v", revision, tier)
		}
		if tier := checkLookup(t, r, revision); tier != object.TierMemory {
			t.Fatalf("second lookup of revision %d came from tier %v, expected memory", revision, tier)
		}
	}
	current.Store(nil)
	checkLookup(t, r, 0)
}

func TestLookupSkipsSilentAndUnavailableReplicas(t *testing.T) {
	var attemptCount atomic.Int32
	r, _ := startRouter(t, transport.MethodMetadataLookup, func(request *transport.Request) {
		switch attemptCount.Add(1) {
		case 1:
		case 2:
			request.Fail(object.ErrUnavailable)
		default:
			replyToLookup(request, newRecord(1))
		}
	})
	checkLookup(t, r, 1)
}

func TestLookupFailsWithoutServingReplica(t *testing.T) {
	r, testCluster := startRouter(t, transport.MethodMetadataLookup,
		func(request *transport.Request) { replyToLookup(request, newRecord(1)) })
	checkLookup(t, r, 1)
	for _, network := range testCluster.Networks {
		network.Handle(transport.MethodMetadataHeartbeat, transport.AccessNode,
			func(request *transport.Request) { request.Reply(&heartbeatResponse{}) })
	}
	waitUntil(t, "the router stops serving", func() bool { return !r.IsServing() })
	if _, _, err := object.Lookup(t.Context(), r, "key", 0); !errors.Is(err, object.ErrUnavailable) {
		t.Fatalf("Lookup returned %v, expected ErrUnavailable", err)
	}
}

func TestH1SubmitReportsUnknownOutcome(t *testing.T) {
	newFailure := func(err error) transport.Handler { return func(request *transport.Request) { request.Fail(err) } }
	newReply := func(status object.Status) transport.Handler {
		return func(request *transport.Request) { request.Reply(&object.Outcome{Status: status}) }
	}
	unknown := newFailure(object.ErrUnknownOutcome)
	for name, test := range map[string]struct {
		first, later transport.Handler
		expected     error
	}{
		"overloaded":               {newFailure(object.ErrOverloaded), newReply(object.StatusApplied), object.ErrOverloaded},
		"unavailable then invalid": {newFailure(object.ErrUnavailable), newFailure(object.ErrInvalid), object.ErrInvalid},
		"unknown then applied":     {unknown, newReply(object.StatusApplied), nil},
		"unknown then overloaded":  {unknown, newFailure(object.ErrOverloaded), object.ErrUnknownOutcome},
		"unknown then unavailable": {unknown, newFailure(object.ErrUnavailable), object.ErrUnknownOutcome},
		"unknown then expired":     {unknown, newReply(object.StatusExpired), object.ErrUnknownOutcome},
		"silent then invalid":      {func(*transport.Request) {}, newFailure(object.ErrInvalid), object.ErrUnknownOutcome},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var attemptCount atomic.Int32
			r, _ := startRouter(t, transport.MethodMetadataSubmit, func(request *transport.Request) {
				if attemptCount.Add(1) == 1 {
					test.first(request)
				} else {
					test.later(request)
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := r.Submit(ctx, &object.Transaction{ID: object.NewTransactionID(), Mutations: []object.Mutation{{Kind: object.Put, Key: "key"}}})
			if !errors.Is(err, test.expected) || errors.Is(err, object.ErrUnavailable) {
				t.Fatalf("Submit returned %v, expected only %v", err, test.expected)
			}
		})
	}
}

func TestMergePages(t *testing.T) {
	a, c := object.ListEntry{Key: "a"}, object.ListEntry{Key: "c"}
	prefix := object.ListEntry{Key: "b/", IsPrefix: true}
	marker := object.ListEntry{Key: "b/", IsPrefix: true, Info: object.Info{Version: 7}}
	newPage := func(entries ...object.ListEntry) executor.PartialPage {
		return executor.PartialPage{ListPage: object.ListPage{Entries: entries}}
	}
	pages := []executor.PartialPage{newPage(prefix, c), newPage(a, marker), newPage(prefix), newPage()}
	entries := []object.ListEntry{a, marker, c}
	for limit := 1; limit <= len(entries); limit++ {
		expected := object.ListPage{Entries: entries[:limit], HasMore: limit < len(entries), Timestamp: 9}
		if page := MergePages(pages, limit, 9); !reflect.DeepEqual(page, expected) {
			t.Errorf("limit %d: got %+v, expected %+v", limit, page, expected)
		}
	}
	pages[0].HasMore = true
	if !MergePages(pages, len(entries), 9).HasMore {
		t.Error("HasMore is false although partition 0 has more entries")
	}
}

func TestSelectSnapshot(t *testing.T) {
	pages := []executor.PartialPage{{ListPage: object.ListPage{Timestamp: 5}}, {ListPage: object.ListPage{Timestamp: 8}, UnchangedSince: 5}}
	if timestamp, isConsistent := SelectSnapshot(pages); timestamp != 5 || !isConsistent {
		t.Errorf("overlapping intervals: got %d, %t, expected 5, true", timestamp, isConsistent)
	}
	pages[1].UnchangedSince = 6
	if timestamp, isConsistent := SelectSnapshot(pages); timestamp != 8 || isConsistent {
		t.Errorf("disjoint intervals: got %d, %t, expected 8, false", timestamp, isConsistent)
	}
}
