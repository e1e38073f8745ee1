package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestUpgradeFinalizesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	previous := &NodeStatus{Versions: protocol.Range{Oldest: 4, Newest: 5}}
	next := &NodeStatus{Versions: protocol.Range{Oldest: 5, Newest: 6}}
	for _, testCase := range []struct {
		nodes                              []*NodeStatus
		expectedDescription, expectedError string
	}{
		{[]*NodeStatus{previous, previous}, "5", ""},
		{[]*NodeStatus{previous, next}, "5; 1 of 2 nodes support 6", "run an older release: n0"},
		{[]*NodeStatus{next, nil}, "5; 1 of 2 nodes support 6", "do not answer: n1"},
		{[]*NodeStatus{next, next}, "5; all nodes support 6, which `tierstore cluster finalize` turns on", ""},
	} {
		clusterMap := &cluster.Map{Version: 1, ClusterVersion: 5}
		var reports []NodeReport
		for index, node := range testCase.nodes {
			clusterMap.Nodes = append(clusterMap.Nodes, cluster.Node{Name: fmt.Sprint("n", index)})
			reports = append(reports, NodeReport{Status: node})
		}
		status := Assess(clusterMap, reports, time.Now())
		require.Equal(t, testCase.expectedDescription, status.DescribeUpgrade())
		if testCase.expectedError == "" {
			require.NoError(t, status.CheckCanFinalize())
		} else {
			require.ErrorContains(t, status.CheckCanFinalize(), testCase.expectedError)
		}
	}
}
