package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const testPartitionCount, testMetadataCount = 12, 15

func newSiteMap(nodeCount int) *Map {
	m := &Map{Voters: []NodeID{1, 2, 3}}
	for index := range nodeCount {
		address := fmt.Sprint("host:", index)
		m.Nodes = append(m.Nodes, Node{ID: NodeID(index + 1), Address: address, Metadata: index < testMetadataCount})
	}
	for index := range NodeID(testPartitionCount) {
		m.Partitions = append(m.Partitions, []NodeID{4 + index, 4 + (index+1)%testPartitionCount})
	}
	return m
}

func selectHomes(m *Map) map[string]NodeID {
	site, homes := new(HomeCache).GetHomes(m, 0), make(map[string]NodeID)
	for index := range 60_000 {
		key := fmt.Sprint("key/", index)
		homes[key] = site.SelectHome(key, func(node *Node) bool { return node.State == NodeUp }).ID
	}
	return homes
}

func TestEachOrdinaryNodeIsHomeToOnePartition(t *testing.T) {
	partitions, keyCounts := make(map[NodeID]SlotSet), make(map[NodeID]int)
	homes := selectHomes(newSiteMap(300))
	for key, id := range homes {
		partitions[id] |= 1 << GetPartition(key, testPartitionCount)
		keyCounts[id]++
	}
	require.Len(t, partitions, 300-testMetadataCount)
	for id, mask := range partitions {
		require.Greater(t, int(id), testMetadataCount)
		require.Zero(t, mask&(mask-1), "node %d has keys of the partitions %b", id, mask)
		require.InEpsilon(t, len(homes)/len(partitions), keyCounts[id], 0.3, "keys of node %d", id)
	}
}

func TestChangeOfOneNodeMovesFewKeys(t *testing.T) {
	before := selectHomes(newSiteMap(300))
	down, removed := newSiteMap(300), newSiteMap(300)
	down.Nodes[20].State = NodeDown
	removed.Nodes = slices.Delete(removed.Nodes, 20, 21)
	for m, maxPercentage := range map[*Map]int{down: 1, removed: 5, newSiteMap(301): 5} {
		movedCount := 0
		for key, id := range selectHomes(m) {
			if id != before[key] {
				movedCount++
			}
		}
		require.Positive(t, movedCount)
		require.Less(t, movedCount, len(before)*maxPercentage/100, "with %d nodes", len(m.Nodes))
	}
}

func TestHomesOfSmallerSites(t *testing.T) {
	small := newSiteMap(2 * testMetadataCount)
	for key, id := range selectHomes(small) {
		require.Contains(t, small.Partitions[GetPartition(key, testPartitionCount)], id)
	}
	medium := newSiteMap(2*testMetadataCount + 1)
	groups := new(HomeCache).GetHomes(medium, 0).Groups
	require.Len(t, groups, 1)
	require.Len(t, groups[0], len(medium.Nodes)-len(medium.Voters))
}

func TestKeyOfALostGroupHasAHome(t *testing.T) {
	m := newSiteMap(300)
	for _, home := range new(HomeCache).GetHomes(m, 0).Groups[0] {
		home.State = NodeDown
	}
	for _, id := range selectHomes(m) {
		require.Equal(t, NodeUp, m.GetNode(id).State)
	}
}
