package maintenance

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

func applyRewrites(t *testing.T, value object.Value, rewrites []rewrite) object.Value {
	for index, next := range rewrites {
		length := next.source.GetSize()
		if length > blockstore.MaxBlockSize || string(value.Slice(next.offset, length).GetDigest()) != string(next.source.GetDigest()) {
			t.Fatalf("the rewrite of %d bytes at offset %d is too long or overlaps another", length, next.offset)
		}
		value = value.Splice(next.offset, object.Value{{Length: length, Block: object.BlockID{Deadline: 2, Random: uint64(index)}}})
	}
	return value
}

func TestPlansRemoveInlineBytesAndFragmentation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range []int64{2 << 10, 1 << 20, 64 << 20, 256 << 20} {
		var value object.Value
		for offset := int64(0); offset < size; offset += blockstore.MaxBlockSize {
			value = append(value, object.Extent{Length: min(size, blockstore.MaxBlockSize), Block: object.BlockID{Deadline: 1}})
		}
		for range 3000 {
			value = value.Splice(random.Int64N(size-16), object.NewInlineValue(make([]byte, 16)))
		}
		value = applyRewrites(t, value, planValue(value, planDestage))
		if value.GetInlineSize() != 0 {
			t.Errorf("size %d: %d bytes are inline after destaging", size, value.GetInlineSize())
		}
		for round := 0; isFragmented(newRecord(value)); round++ {
			if round == 10 {
				t.Fatalf("size %d: %d extents remain, limit %d", size, len(value), getExtentLimit(size))
			}
			value = applyRewrites(t, value, planValue(value, planDefragment))
		}
	}
}

func newRecord(value object.Value) *object.Record {
	record := new(object.Record)
	record.SetContent(value)
	return record
}

func planValue(value object.Value, plan planner) []rewrite {
	return plan("key", newRecord(value), object.Span{Value: value})
}

func TestDestagingASparseObjectKeepsItsHoles(t *testing.T) {
	var value object.Value
	for range 32768 {
		value = append(value, object.Extent{Length: 1, Data: []byte{1}}, object.Extent{Length: 60000})
	}
	var size int64
	for _, next := range planValue(value, planDestage) {
		size += next.source.GetSize()
	}
	if size != value.GetInlineSize() {
		t.Errorf("destaging rewrites %d bytes, expected the %d inline ones", size, value.GetInlineSize())
	}
}

func TestDestagingAnAppendRewritesOnlyTheTail(t *testing.T) {
	block := object.BlockID{Deadline: 1}
	value := append(object.Value{{Length: 1 << 20, Block: block}, {Length: 1 << 30}, {Length: 100, Block: block}}, object.NewInlineValue(make([]byte, 50))...)
	if plan := planValue(value, planDestage); len(plan) != 1 || plan[0].offset != 1<<20+1<<30 || plan[0].source.GetSize() != 150 {
		t.Errorf("planDestage = %+v, expected the last 150 bytes", plan)
	}
}

func TestCompactionTakesTheSparsestBlocksUntilLittleIsWasted(t *testing.T) {
	var candidates []sparseBlock
	for _, live := range []int64{900, 100, 950, 500} {
		candidates = append(candidates, sparseBlock{BlockInfo: blockstore.BlockInfo{ID: object.BlockID{Random: uint64(live)}, Length: 1000}, liveBytes: live})
	}
	sparse, wastedBytes := selectSparseBlocks(candidates, 4450, minCompactionBytes)
	if len(sparse) != 2 || sparse[0].ID.Random != 100 || sparse[1].ID.Random != 500 || wastedBytes != 150 {
		t.Errorf("selectSparseBlocks = %v, %d; expected the blocks with 100 and 500 live bytes, and 150", sparse, wastedBytes)
	}
}

func FuzzDelivery(f *testing.F) {
	codectest.FuzzMessage(f, delivery{roundID{1, purposeCheck, 2}, stepMark, 4, []blockEntry{{object.BlockID{Deadline: 1, Random: 2}, 3, "key", true, 0, hasColdReference}}})
}

func TestCompactionReadsOnlyTheRangesOfItsPartition(t *testing.T) {
	const distantOffset = 10 * maxCompactionGap
	block := object.BlockID{Deadline: 1, Random: 1}
	newExtent := func(offset, length int64) object.Extent {
		return object.Extent{Block: block, Offset: offset, Length: length}
	}
	var rewrites []rewrite
	for _, bounds := range [][2]int64{{distantOffset, 50}, {100, 1000}, {200, 10}, {1100 + maxCompactionGap, 100}} {
		rewrites = append(rewrites, rewrite{source: object.Value{newExtent(bounds[0], bounds[1])}})
	}
	actual := appendCompactionReads(nil, rewrites)
	expected := []compactionRead{
		{newExtent(100, 1100+maxCompactionGap), rewrites[:3]}, {newExtent(distantOffset, 50), rewrites[3:]},
	}
	require.Equal(t, expected, actual)
}

func TestDefragmentationOfASparseObjectFillsItsShortestHoles(t *testing.T) {
	const writeCount, meanGap = 4096, 60_000
	random := rand.New(rand.NewPCG(1, 0))
	var value object.Value
	for range writeCount {
		value = append(value, object.Extent{Length: 512, Block: object.BlockID{Deadline: 1}}, object.Extent{Length: 1 + int64(random.ExpFloat64()*meanGap)})
	}
	var size, removedCount int64
	for _, next := range planDefragment("key", newRecord(object.Value{{Length: 8 << 30}}), object.Span{Value: value}) {
		size, removedCount = size+next.source.GetSize(), removedCount+int64(len(next.source)-1)
	}
	require.GreaterOrEqual(t, removedCount, int64(len(value)/defragmentDivisor))
	require.Less(t, size/removedCount, int64(meanGap/10), "bytes rewritten for each extent that is removed")
}
