package blockstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func TestVotersHoldBlocksOnlyInSmallSites(t *testing.T) {
	for _, test := range []struct {
		nodesPerSite, outCount int
		expected               bool
	}{{11, 0, true}, {12, 0, false}, {12, 7, false}, {12, 8, true}} {
		var m cluster.Map
		for index := range test.nodesPerSite * cluster.SiteCount {
			rank := index / cluster.SiteCount
			node := cluster.Node{ID: cluster.NodeID(index + 1), Site: index % cluster.SiteCount, Metadata: rank < 4}
			if rank >= test.nodesPerSite-test.outCount {
				node.State = cluster.NodeOut
			}
			if rank < 3 {
				m.Voters = append(m.Voters, node.ID)
			}
			m.Nodes = append(m.Nodes, node)
		}
		isVoter := func(node *cluster.Node) bool { return slices.Contains(m.Voters, node.ID) }
		usesVoter := false
		for group := range uint64(200) {
			targets := GetTargets(&m, object.BlockID{Random: group})
			require.Len(t, targets, cluster.SiteCount)
			usesVoter = usesVoter || slices.ContainsFunc(targets, isVoter)
		}
		require.Equal(t, test.expected, usesVoter, "%+v", test)
		before := computeLayoutHash(&m)
		m.Voters[0] = 10
		require.Equal(t, test.expected, computeLayoutHash(&m) == before, "layout after a change of voters, %+v", test)
	}
}
