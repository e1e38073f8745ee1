package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

// One node once ran two of the three destagers, and was evicted under a bulk load.
func TestDestagersAndMarkersSpreadOverTheSites(t *testing.T) {
	m := &cluster.Map{Partitions: [][]cluster.NodeID{{1, 2, 4, 5, 7, 8}, {3, 1, 6, 4, 9, 7}, {2, 3, 5, 6, 8, 9}}}
	for id := cluster.NodeID(1); id <= 9; id++ {
		m.Nodes = append(m.Nodes, cluster.Node{ID: id, Site: int(id-1) / 3, State: cluster.NodeUp})
		m.Roster = append(m.Roster, cluster.Member{Node: id})
	}
	var destagerSites, markerSites []int
	for partition, executors := range m.Partitions {
		destagerSites = append(destagerSites, m.GetNode(selectDestager(m, partition)).Site)
		markerSites = append(markerSites, m.GetNode(selectMarker(m, executors, partition)).Site)
	}
	require.ElementsMatch(t, []int{0, 1, 2}, destagerSites)
	require.ElementsMatch(t, []int{0, 1, 2}, markerSites)
}
