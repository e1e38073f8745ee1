package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

func TestRefusalToRemoveAStalledNodeNamesTheRemedy(t *testing.T) {
	for _, report := range []NodeReport{
		{Node: cluster.Node{State: cluster.NodeDown}, Status: &NodeStatus{IsDiskStalled: true}},
		{Node: cluster.Node{State: cluster.NodeOut}, Status: new(NodeStatus)},
	} {
		require.ErrorContains(t, new(ClusterStatus).CheckRemovable(&report), "stop its process")
	}
}
