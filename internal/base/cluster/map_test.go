package cluster

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
)

func TestDurableCopiesSurviveASiteAndANode(t *testing.T) {
	for copyCounts, expected := range map[[SiteCount]int]bool{
		{1, 1, 1}: true, {2, 2, 0}: true, {0, 2, 3}: true, {2, 1, 0}: false, {0, 1, 9}: false, {0, 9, 0}: false, {}: false,
	} {
		require.Equal(t, expected, IsDurable(copyCounts), copyCounts)
	}
}

func TestMapLookupsHandleRemovedAndRevokedNodes(t *testing.T) {
	m := Map{Nodes: []Node{{ID: 1}, {ID: 3}, {ID: 65535}}, Roster: []Member{{Node: 3, RevokedAt: 7}, {Node: 1}}}
	require.Same(t, &m.Nodes[2], m.GetNode(65535))
	require.Nil(t, m.GetNode(2))
	require.True(t, m.IsActive(1))
	require.False(t, m.IsActive(3))
	require.False(t, m.IsActive(65535))
}

func TestEachKeyBelongsToTheSlotsOfExactlyItsPartition(t *testing.T) {
	for count := 1; count <= MaxSlotGroupCount; count++ {
		for keyIndex := range 100 {
			key := fmt.Sprint("key", keyIndex)
			require.Equal(t, GetKeySlots(key, count), GetKeySlots(key+"/", count), "file and directory %q", key)
			for index := range count {
				isCovered := Partition{index, count}.GetSlots().Covers(GetKeySlots(key, count))
				require.Equal(t, index == GetPartition(key, count), isCovered, "key %q, partition %d/%d", key, index, count)
			}
		}
	}
}

func TestSplitKeepsEachChildInsideItsParent(t *testing.T) {
	for count := 1; count <= MaxSlotGroupCount; count++ {
		groupCount := GetSlotGroupCount(count)
		for nextCount := 2 * count; nextCount <= groupCount; nextCount += count {
			if groupCount%nextCount != 0 {
				continue
			}
			require.Equal(t, groupCount, GetSlotGroupCount(nextCount), "split from %d to %d", count, nextCount)
			for index := range nextCount {
				parent, child := Partition{index % count, count}, Partition{index, nextCount}
				require.True(t, parent.GetSlots().Covers(child.GetSlots()), "parent %v, child %v", parent, child)
			}
		}
	}
}

func TestExecutorsCoverBothLayoutsOfASplit(t *testing.T) {
	m := Map{Partitions: [][]NodeID{{1}}, NextPartitions: [][]NodeID{{2}, {3}}}
	expected := map[Partition][]NodeID{{0, 1}: {1}, {0, 2}: {2}, {1, 2}: {3}}
	require.Equal(t, expected, maps.Collect(m.IteratePartitions()))
	for partition, nodes := range expected {
		require.Equal(t, nodes, m.GetExecutors(partition))
	}
	require.Nil(t, m.GetExecutors(Partition{0, 4}))
}

func TestPartitionOutOfRangeIsNotDecoded(t *testing.T) {
	for _, partition := range []Partition{{-1, 2}, {2, 2}, {0, -1}, {0, MaxSlotGroupCount + 1}} {
		require.ErrorIs(t, codec.Decode(codec.Append(nil, &partition), new(Partition)), codec.ErrMalformed, partition)
	}
}

// Stored checksums and the placement of blocks depend on this value, the first output of SplitMix64 with seed 0.
func TestMixBitsIsSplitMix64(t *testing.T) {
	require.Equal(t, uint64(0xe220a8397b1dcdaf), ScoreNode(0, 1))
}
