package router

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestFewLookupsRepeatWhileEveryReplicaRefuses(t *testing.T) {
	const lookupCount, replicaCount, passCount = 50, 6, 5
	var isServing atomic.Bool
	var attemptCounts [lookupCount]atomic.Int32
	r, _ := startRouter(t, transport.MethodMetadataLookup, func(request *transport.Request) {
		var message lookupRequest
		if isServing.Load() || codec.Decode(request.Payload, &message) != nil {
			replyToLookup(request, newRecord(1))
			return
		}
		attemptCounts[message.At-1].Add(1)
		request.Fail(object.ErrUnavailable)
	})
	countLookupsAbove := func(attemptCount int32) (count int) {
		for index := range attemptCounts {
			if attemptCounts[index].Load() > attemptCount {
				count++
			}
		}
		return count
	}
	var lookups sync.WaitGroup
	for index := range lookupCount {
		lookups.Go(func() {
			_, _, err := object.Lookup(t.Context(), r, "key", object.Timestamp(index+1))
			if err != nil {
				t.Errorf("lookup %d: %v, expected success once a replica serves", index, err)
			}
		})
	}
	waitUntil(t, "a lookup has made several passes", func() bool {
		return countLookupsAbove(passCount*replicaCount) > 0
	})
	repeatingCount := countLookupsAbove(replicaCount)
	isServing.Store(true)
	lookups.Wait()
	if repeatingCount > maxRepeatingLookupCount {
		t.Errorf("%d lookups made a second pass, expected at most %d", repeatingCount, maxRepeatingLookupCount)
	}
}

func TestExecutorsOutsideRosterGetNoLookups(t *testing.T) {
	const refusalCount = 3
	var evictedAttemptCount, memberAttemptCount atomic.Int32
	r, testCluster := startRouter(t, transport.MethodMetadataLookup, func(request *transport.Request) {
		evictedAttemptCount.Add(1)
		request.Fail(object.ErrUnavailable)
	})
	clusterMap := *r.GetMap()
	member := *clusterMap.GetMember(clusterMap.Partitions[0][0])
	clusterMap.Version, clusterMap.Roster = clusterMap.Version+1, []cluster.Member{member}
	r.adoptMap(&clusterMap)
	testCluster.GetNetwork(member.Node).Handle(transport.MethodMetadataLookup, transport.AccessNode,
		func(request *transport.Request) {
			if memberAttemptCount.Add(1) <= refusalCount {
				request.Fail(object.ErrUnavailable)
			} else {
				replyToLookup(request, newRecord(1))
			}
		})
	checkLookup(t, r, 1)
	require.Zero(t, evictedAttemptCount.Load(), "attempts at evicted executors")
}
