package maintenance

import (
	"math/rand/v2"
	"testing"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/codec/codectest"
	"tierstore.example/tierstore/internal/object"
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
		if value = applyRewrites(t, value, planDestage("key", value)); value.GetInlineSize() != 0 {
			t.Errorf("size %d: %d bytes are inline after destaging", size, value.GetInlineSize())
		}
		record := &object.Record{Info: object.Info{Size: size}, Value: value}
		for round := 0; isFragmented(record); round++ {
			if round == 10 {
				t.Fatalf("size %d: %d extents remain, limit %d", size, len(record.Value), getExtentLimit(size))
			}
			record.Value = applyRewrites(t, record.Value, planDefragment("key", record))
		}
	}
}

func TestDestagingAnAppendRewritesOnlyTheTail(t *testing.T) {
	block := object.BlockID{Deadline: 1}
	value := append(object.Value{{Length: 1 << 20, Block: block}, {Length: 1 << 30}, {Length: 100, Block: block}}, object.NewInlineValue(make([]byte, 50))...)
	if plan := planDestage("key", value); len(plan) != 1 || plan[0].offset != 1<<20+1<<30 || plan[0].source.GetSize() != 150 {
		t.Errorf("planDestage = %+v, expected the last 150 bytes", plan)
	}
}

func TestCompactionTakesTheSparsestBlocksUntilLittleIsWasted(t *testing.T) {
	var candidates []sparseBlock
	for _, live := range []int64{900, 100, 950, 500} {
		candidates = append(candidates, sparseBlock{BlockInfo: blockstore.BlockInfo{ID: object.BlockID{Random: uint64(live)}, Length: 1000}, liveBytes: live})
	}
	sparse, wastedBytes := selectSparseBlocks(candidates, 4450)
	if len(sparse) != 2 || sparse[0].ID.Random != 100 || sparse[1].ID.Random != 500 || wastedBytes != 150 {
		t.Errorf("selectSparseBlocks = %v, %d; expected the blocks with 100 and 500 live bytes, and 150", sparse, wastedBytes)
	}
}

func FuzzDelivery(f *testing.F) {
	codectest.FuzzMessage(f, delivery{roundID{1, purposeCheck, 2}, stepMark, 4, []blockEntry{{object.BlockID{Deadline: 1, Random: 2}, 3, "key", true}}})
}
