package blockstore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func TestIndexAgreesWithAMap(t *testing.T) {
	const groupCount = 3
	random, index, model := rand.New(rand.NewPCG(1, 0)), new(blockIndex), make(map[object.BlockID]localBlock)
	for step := range 30_000 {
		id := object.BlockID{Deadline: object.Timestamp(random.IntN(1500)), Random: uint64(random.IntN(2)*cluster.GroupCount + random.IntN(groupCount))}
		switch block, found := model[id]; {
		case step%4 < 2:
			model[id] = index.putBlock(localBlock{ID: id, Length: random.Uint32N(100)})
		case step%4 == 2:
			index.deleteBlock(id)
			delete(model, id)
		case found:
			index.settleRange(newBlockRange([]localBlock{block}))
			block.flags |= flagSettled
			model[id] = block
		}
		if step%3000 != 2999 {
			continue
		}
		expected := slices.SortedFunc(maps.Values(model), func(a, b localBlock) int {
			return 2*(int(getGroup(a.ID))-int(getGroup(b.ID))) + compareIDs(a.ID, b.ID)
		})
		require.Equal(t, expected, slices.Collect(index.iterateBlocks(index.listGroups(nil))))
		var byteCount int64
		for _, block := range expected {
			byteCount += int64(block.Length)
		}
		require.Equal(t, [2]int64{int64(len(model)), byteCount}, [2]int64{index.getTotals().blockCount, index.getTotals().byteCount})
		for number := range uint64(groupCount) {
			position := slices.IndexFunc(expected, func(block localBlock) bool { return getGroup(block.ID) == number && !block.hasFlag(flagSettled) })
			first, _ := index.setPlacement(number, 0, false)
			require.Equal(t, expected[position].ID, first, "first unsettled block of group %d", number)
		}
	}
}

func TestIndexTakesAtMost32BytesForABlock(t *testing.T) {
	const blockCount, groupCount = 200_000, 220
	index := new(blockIndex)
	checkSize := func() {
		byteCount := 0
		index.listGroups(func(_ uint64, group *blockGroup) bool {
			byteCount += int(unsafe.Sizeof(*group)) + cap(group.blocks)*int(unsafe.Sizeof(localBlock{}))
			return false
		})
		require.LessOrEqual(t, int64(byteCount), 32*index.getTotals().blockCount)
	}
	getID := func(number int) object.BlockID {
		return object.BlockID{Deadline: object.Timestamp(number), Random: uint64(number % groupCount)}
	}
	for number := range blockCount {
		index.putBlock(localBlock{ID: getID(number)})
	}
	checkSize()
	for number := range blockCount * 3 / 4 {
		index.deleteBlock(getID(number))
	}
	checkSize()
}

func TestSampleHasDistinctBlocksOfAllGroups(t *testing.T) {
	index := new(blockIndex)
	for number := range uint64(1000) {
		index.putBlock(localBlock{ID: object.BlockID{Deadline: object.Timestamp(number), Random: number % 10 * 6000}})
	}
	for count, expected := range map[int]int{10: 10, 999: 999, 5000: 1000} {
		ids, groups := make(map[object.BlockID]bool), make(map[uint64]bool)
		for _, block := range index.sampleBlocks(count) {
			ids[block.ID], groups[getGroup(block.ID)] = true, true
		}
		require.Len(t, ids, expected)
		require.Len(t, groups, 10)
	}
}

func TestDigestCoversLengthsAndDamage(t *testing.T) {
	for name, change := range map[string]func(*blockIndex, localBlock){
		"deleted": func(x *blockIndex, block localBlock) { x.deleteBlock(block.ID) },
		"shorter": func(x *blockIndex, block localBlock) { x.putBlock(localBlock{ID: block.ID, Length: 1}) },
		"damaged": func(x *blockIndex, block localBlock) { deviceIndex{shared: x}.setFlag(block, flagDamaged) },
	} {
		index := new(blockIndex)
		var blocks []localBlock
		for deadline := range object.Timestamp(3) {
			blocks = append(blocks, index.putBlock(localBlock{ID: object.BlockID{Deadline: deadline}, Length: 2}))
		}
		r := newBlockRange(blocks)
		require.Equal(t, matchAll, index.compareRange(r))
		require.Equal(t, matchNone, new(blockIndex).compareRange(r))
		change(index, blocks[1])
		require.Equal(t, matchUnknown, index.compareRange(r), name)
		index.settleRange(r)
		require.False(t, slices.ContainsFunc(index.listRange(r), func(block localBlock) bool { return block.hasFlag(flagSettled) }), name)
	}
}

func (x *blockIndex) putBlock(block localBlock) localBlock {
	x.putEntry(block)
	block, _ = x.findEntry(block.ID)
	return block
}

func (x *blockIndex) deleteBlock(id object.BlockID) { deviceIndex{shared: x}.deleteBlock(id) }
