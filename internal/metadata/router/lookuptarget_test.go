package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestShedLookupsGoToThePartner(t *testing.T) {
	var rejectedCount atomic.Int32
	r, testCluster := startRouter(t, transport.MethodMetadataLookup, func(request *transport.Request) {
		replyToLookup(request, newRecord(1))
	})
	shedding := testCluster.GetNetwork(r.selectNode(cluster.AllSlots, nil))
	shedding.Handle(transport.MethodMetadataLookup, transport.AccessNode, func(request *transport.Request) {
		rejectedCount.Add(1)
		request.Fail(object.ErrOverloaded)
	})
	var successCount int32
	waitUntil(t, "more lookups have succeeded than were rejected", func() bool {
		_, _, err := object.Lookup(t.Context(), r, "key", 0)
		if err == nil {
			successCount++
		}
		return rejectedCount.Load() > 0 && successCount > rejectedCount.Load()
	})
}

func TestShedLookupsDoNotLeaveTheSite(t *testing.T) {
	const lookupCount = 10_000
	r, _ := startRouter(t, transport.MethodMetadataLookup, func(*transport.Request) {})
	clusterMap, now, preferred := r.GetMap(), clock.Now(), r.selectNode(cluster.AllSlots, nil)
	for _, node := range clusterMap.Partitions[0] {
		r.getLookupTarget(node).throttle.RecordResult(now, r.getTier(clusterMap, node) == object.TierNeighbor)
	}
	sentCount := 0
	for range lookupCount {
		node := r.admitLookup(now, cluster.AllSlots, preferred)
		if node != 0 {
			require.Equal(t, object.TierNeighbor, r.getTier(clusterMap, node))
			sentCount++
		}
	}
	require.Less(t, sentCount, lookupCount/10)
}

func TestHedgeOfOneKeyDoesNotMoveTheOthers(t *testing.T) {
	for _, answersOthers := range []bool{true, false} {
		r, testCluster := startRouter(t, transport.MethodMetadataLookup, func(request *transport.Request) {
			replyToLookup(request, newRecord(1))
		})
		preferred := r.selectNode(cluster.AllSlots, nil)
		testCluster.GetNetwork(preferred).Handle(transport.MethodMetadataLookup, transport.AccessNode,
			func(*transport.Request) {})
		if answersOthers {
			later := clock.Now() + time.Hour
			r.getLookupTarget(preferred).recordResult(later, later, nil)
		}
		checkLookup(t, r, 1)
		require.Equal(t, !answersOthers, r.health.IsSuspected(preferred))
	}
}

func TestAvoidanceGrowsOnlyWhileANodeKeepsRefusing(t *testing.T) {
	var target lookupTarget
	now, refusalCount := time.Hour, 0
	for end := now + 5*time.Second; now < end; refusalCount++ {
		now += target.recordRefusal(now)
	}
	require.Less(t, refusalCount, 30)
	target.recordResult(now, now, nil)
	require.Equal(t, refusalAvoidanceDuration, target.recordRefusal(now), "after a success")
	require.Equal(t, refusalAvoidanceDuration, target.recordRefusal(now+time.Second), "after an idle second")
}
