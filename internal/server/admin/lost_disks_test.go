package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

func TestLossOfTheLastCopyAfterACheckNeedsAnotherCheck(t *testing.T) {
	clusterMap, reports := buildCluster()
	for _, index := range []int{3, 7, 11} {
		reports[index].Status.HasStartedEmpty = true
	}
	reports[0].Status.References.Cleared = []LostDisk{{Node: 4}, {Node: 8}}
	require.True(t, Assess(clusterMap, reports, time.Now()).NeedsReferenceCheck())
}

func TestStalledNodeDelaysReferenceCheckOnlyUntilItIsOut(t *testing.T) {
	for _, testCase := range []struct {
		state                   cluster.NodeState
		isDiskStalled, expected bool
	}{{cluster.NodeDown, true, false}, {cluster.NodeOut, false, false}, {cluster.NodeOut, true, true}} {
		clusterMap, reports := buildCluster()
		clusterMap.Nodes[7].State, reports[7].Status = cluster.NodeOut, nil
		clusterMap.Nodes[3].State, reports[3].Status.IsDiskStalled = testCase.state, testCase.isDiskStalled
		require.Equal(t, testCase.expected, Assess(clusterMap, reports, time.Now()).NeedsReferenceCheck(), "%+v", testCase)
	}
}
