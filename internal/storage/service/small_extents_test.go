package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestReadOfNearbySmallExtentsSharesRequests(t *testing.T) {
	const extentCount, extentLength, stride, minExtentsPerRequest = 1000, 8, 200, 10
	c := startCluster(t, 3, disableReconciliation)
	var column testBlock
	for _, row := range c.writeBlock(c.nodes[0], extentCount*stride).split(stride) {
		column.value = append(column.value, row.value.Slice(0, extentLength)...)
		column.data = append(column.data, row.data[:extentLength]...)
	}
	c.checkRead(c.nodes[0], column)
	requestCount := c.sumStatus(c.nodes, func(status Status) int64 { return status.ServedReads })
	require.LessOrEqual(t, requestCount, int64(extentCount/minExtentsPerRequest))
}

func TestShortExtentsOfAnyOrderAndOverlapAreReadAndWarmedUp(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	blocks, random := c.writeBlocks(c.nodes[0], 3, 200_000), newRandom(8)
	var mixed testBlock
	for index := range 1500 {
		block, length := blocks[random.IntN(len(blocks))], 1+random.IntN(1100)
		if index%500 == 0 {
			length = 150_000
		}
		offset := random.IntN(len(block.data) - length + 1)
		mixed.value = append(mixed.value, block.value.Slice(int64(offset), int64(length))...)
		mixed.data = append(mixed.data, block.data[offset:][:length]...)
	}
	for _, isFirst := range []bool{true, false} {
		missingBytes, err := c.nodes[0].LoadHomes(t.Context(), "", mixed.value, 0, int64(len(mixed.data)))
		require.NoError(t, err)
		require.Equal(t, isFirst, missingBytes > 0, "the homes lacked bytes")
	}
	require.LessOrEqual(t, c.checkRead(c.nodes[1], mixed), object.TierNeighbor)
	c.clearCaches()
	c.checkRead(c.nodes[1], mixed)
}

func TestDefragmentationContinuesUntilAnObjectHasFewExtents(t *testing.T) {
	c := startCluster(t, 1, disableReconciliation)
	var column testBlock
	for _, row := range c.writeBlock(c.nodes[0], 20_000*2).split(2) {
		column.value, column.data = append(column.value, row.value.Slice(0, 1)...), append(column.data, row.data[0])
	}
	c.submit(object.Mutation{Kind: object.Put, Key: "column", Value: column.value})
	c.nodes[0].NoteGrowth("column", 1<<20)
	c.waitUntil("the object is defragmented", func() bool { return len(c.getRecord("column").Value) <= 65 })
	c.checkObjects(c.nodes[1], map[string][]byte{"column": column.data})
}
