package router

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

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
