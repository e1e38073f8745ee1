package executor_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// expandValue returns the content of value. Byte i of every block is byte(i).
func expandValue(value object.Value) []byte {
	data := make([]byte, 0, value.GetSize())
	for _, extent := range value {
		part := data[len(data):][:extent.Length]
		copy(part, extent.Data)
		for index := 0; extent.IsStored() && index < len(part); index++ {
			part[index] = byte(int(extent.Offset) + index)
		}
		data = data[:len(data)+len(part)]
	}
	return data
}

var testBlock = object.BlockID{Deadline: executor.Latest}

func newRandomValue(random *rand.Rand, extentCount int) (value object.Value) {
	for range extentCount {
		extent := object.Extent{Length: 1 + random.Int64N(20)}
		switch random.IntN(3) {
		case 0:
			extent.Data = bytes.Repeat([]byte{byte(random.Int())}, int(extent.Length))
		case 1:
			extent.Block, extent.Offset = testBlock, random.Int64N(256)
		}
		value = append(value, extent)
	}
	return value
}

func (h *harness) queryRange(e *executor.Executor, key string, start, end int64) object.Value {
	page, err := e.QueryExtents(&object.ExtentQuery{Key: key, Start: start, End: end})
	require.NoError(h, err)
	require.Zero(h, page.Next)
	if len(page.Spans) == 0 {
		return nil
	}
	require.Len(h, page.Spans, 1)
	return page.Spans[0].Value.Slice(start-page.Spans[0].Offset, end-start)
}

func (h *harness) countPages(partition int) (count int) {
	snapshot, err := h.stores[partition].NewSnapshot()
	require.NoError(h, err)
	require.NoError(h, snapshot.Read([]byte("p"), []byte("q"), func(iterator executor.Iterator) error {
		for isValid := iterator.SeekGE([]byte("p")); isValid; isValid = iterator.Next() {
			count++
		}
		return nil
	}))
	return count
}

func (h *harness) applyMutations(mutations ...object.Mutation) {
	h.Helper()
	require.Equal(h, object.StatusApplied, h.commitTransaction(h.newTransaction(nil, mutations...)).Status)
}

// drawMutation returns a mutation of content and its result.
func drawMutation(random *rand.Rand, content []byte) (object.Mutation, []byte) {
	mutation := object.Mutation{Kind: object.Patch, Key: "file", Number: random.Int64N(int64(len(content)) + 50)}
	mutation.Value = newRandomValue(random, []int{1, 1, 1, 2, 40, 300}[random.IntN(6)])
	size := max(int64(len(content)), mutation.Number+mutation.Value.GetSize())
	switch random.IntN(60) {
	case 0:
		mutation.Kind, mutation.Value, size = object.Truncate, nil, mutation.Number
	case 1:
		mutation.Kind, mutation.Number, mutation.Value = object.Put, 0, newRandomValue(random, 1<<random.IntN(13))
		size = mutation.Value.GetSize()
	case 2, 3, 4:
		mutation.Kind, mutation.Number = object.Append, int64(len(content))
		size = mutation.Number + mutation.Value.GetSize()
	}
	result := make([]byte, size)
	copy(result, content)
	copy(result[mutation.Number:], expandValue(mutation.Value))
	return mutation, result
}

func TestExtentTreeMatchesByteSliceAcrossCheckpointsAndRestarts(t *testing.T) {
	h, random := newHarness(t, 1), rand.New(rand.NewPCG(1, 0))
	h.applyMutations(newPut("file", ""))
	var expected []byte
	maxPageCount := 0
	for step := range 1500 {
		mutations := make([]object.Mutation, 1+random.IntN(3))
		for index := range mutations {
			mutations[index], expected = drawMutation(random, expected)
		}
		// The checkpoint lags, so that it releases pages which a later revision shares.
		h.appendBatch(h.newTransaction(nil, mutations...))
		h.runExecutor(0)
		h.checkpoint(0, random.IntN(3) == 0, 0)
		if random.IntN(20) == 0 {
			h.restartExecutor(0)
		}
		h.applyLog()
		start := random.IntN(len(expected)+1) * random.IntN(2)
		actual := expandValue(h.queryRange(h.executors[0], "file", int64(start), object.MaxObjectSize))
		require.True(t, bytes.Equal(expected[start:], actual), "step %d: content from offset %d differs", step, start)
		maxPageCount = max(maxPageCount, h.countPages(0))
	}
	require.Greater(t, maxPageCount, 100)
	h.applyMutations(object.Mutation{Kind: object.Delete, Key: "file"})
	h.checkpoint(0, true, 0)
	require.Zero(t, h.countPages(0), "pages remain after the deletion")
}

func TestScanKeepsItsTreesAfterTheyAreDeleted(t *testing.T) {
	h, random := newHarness(t, 1), rand.New(rand.NewPCG(2, 0))
	value, tail := newRandomValue(random, 2000), newRandomValue(random, 100)
	h.applyMutations(newPut("a", "x"), object.Mutation{Key: "b", Value: value}, object.Mutation{Key: "c", Value: value})
	h.checkpoint(0, true, 0)
	h.applyMutations(object.Mutation{Kind: object.Append, Key: "c", Value: tail})
	at := h.closed
	readPage := func(after string) object.Value {
		records, err := h.executors[0].Scan(h.now, executor.Cursor{Session: 1, After: after}, "", at)
		require.NoError(t, err)
		return records[0].Record.Value
	}
	readPage("")
	h.checkpoint(0, true, 0)
	readPage("")
	h.applyMutations(newPut("b", "x"), newPut("c", "x"))
	h.checkpoint(0, true, 0)
	require.Equal(t, value, readPage("a"))
	require.Equal(t, slices.Concat(value, tail), readPage("b"))
}

func TestPagesMoveWithTheirSlots(t *testing.T) {
	h, value := newHarness(t, 1), newRandomValue(rand.New(rand.NewPCG(3, 0)), 500)
	h.applyMutations(object.Mutation{Key: "file", Value: value})
	h.checkpoint(0, true, h.closed)
	h.copyPart(cluster.GetPartition("file", 2), 2)
	h.copyPart(1-cluster.GetPartition("file", 2), 2)
	require.Equal(t, value, h.queryRange(h.executors[1], "file", 0, object.MaxObjectSize))
	require.Zero(t, h.countPages(2))
}

func TestExtentQueryReadsAReplacedVersionUntilTheFloorPassesIt(t *testing.T) {
	h, value := newHarness(t, 1), newRandomValue(rand.New(rand.NewPCG(4, 0)), 500)
	version := h.commitTransaction(h.newTransaction(nil, object.Mutation{Key: "file", Value: value})).Version
	h.checkpoint(0, true, 0)
	h.applyMutations(newPut("file", "x"))
	query := object.ExtentQuery{Key: "file", Version: version, Revision: version, End: object.MaxObjectSize}
	page, err := h.executors[0].QueryExtents(&query)
	require.NoError(t, err)
	require.Equal(t, []object.Span{{Value: value}}, page.Spans)
	h.checkpoint(0, true, 0)
	_, err = h.executors[0].QueryExtents(&query)
	require.ErrorIs(t, err, object.ErrExpired)
}

func TestH32LegacyEntriesKeepTheirExtentLimit(t *testing.T) {
	for isLegacy, expected := range map[bool]object.Status{true: object.StatusTooLarge, false: object.StatusApplied} {
		h := newHarness(t, 1)
		h.applyMutations(object.Mutation{Key: "file", Value: slices.Repeat(object.Value{{Length: 1}}, 1<<16)})
		appendHole := object.Mutation{Kind: object.Append, Key: "file", Value: object.Value{{Length: 1}}}
		transaction := h.newTransaction(nil, appendHole)
		transaction.IsLegacy = isLegacy
		require.Equal(t, expected, h.commitTransaction(transaction).Status, "IsLegacy=%t", isLegacy)
	}
}
