package executor_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
)

// observedStore counts the record traffic of a store.
type observedStore struct {
	executor.Store
	readCount, writeCount int
	// afterRead, if not nil, runs once between a read and its return.
	afterRead func()
}

func (s *observedStore) Get(key []byte) ([]byte, error) {
	value, err := s.Store.Get(key)
	s.readCount++
	if afterRead := s.afterRead; afterRead != nil {
		s.afterRead = nil
		afterRead()
	}
	return value, err
}

func (s *observedStore) Write(pairs []executor.Pair) error {
	for _, pair := range pairs {
		if pair.Key[0] == 'r' {
			s.writeCount++
		}
	}
	return s.Store.Write(pairs)
}

func newObservedHarness(t *testing.T, cacheSize int64) (*harness, *observedStore) {
	h := newHarness(t, 1)
	store := &observedStore{Store: h.stores[0]}
	var err error
	h.executors[0], err = executor.Open(executor.Config{Partition: h.partitions[0], Store: store, Stable: &h.stable, FlushInterval: time.Minute, CacheSize: cacheSize})
	require.NoError(h, err)
	return h, store
}

func TestHotKeyIsWrittenOncePerCheckpointAndNeverRead(t *testing.T) {
	h, store := newObservedHarness(t, 1<<20)
	h.commitTransaction(h.newTransaction(nil, newPut("directory/hot", "first")))
	h.checkpoint(0, true, 0)
	*store = observedStore{Store: store.Store}
	for index := range 300 {
		h.commitTransaction(h.newTransaction(nil, newPut("directory/hot", fmt.Sprint(index))))
		h.checkpoint(0, index%100 == 99, 0)
		h.requireContent("directory/hot", fmt.Sprint(index))
	}
	h.requireEqual("record reads and writes", []int{store.readCount, store.writeCount}, []int{0, 3})
}

// The history's limit is 1 MiB here, so dirty records may take 1.33 MiB while it is empty.
func TestBurstAwaitsCheckpointPhaseWhileMemoryAllows(t *testing.T) {
	const burstLength, valueSize = 24, 32 << 10
	h, store := newObservedHarness(t, 1<<20)
	for burst, expectedWriteCount := range []int{0, 2 * burstLength} {
		for index := range burstLength {
			h.commitTransaction(h.newTransaction(nil, newPut(fmt.Sprint(burst, "-", index), strings.Repeat("x", valueSize))))
		}
		h.checkpoint(0, false, 0)
		require.Equal(t, expectedWriteCount, store.writeCount, "records written after burst %d", burst)
	}
}

func TestBulkLoadIsEvictedAndHotKeyStays(t *testing.T) {
	const cacheSize, valueSize, keyCount = 32 << 10, 1 << 10, 200
	h, _ := newObservedHarness(t, cacheSize)
	h.commitTransaction(h.newTransaction(nil, newPut("hot", "x")))
	for index := range keyCount {
		h.commitTransaction(h.newTransaction(nil, newPut(fmt.Sprint("cold", index), strings.Repeat("x", valueSize))))
		h.checkpoint(0, index%10 == 9, 0)
		if _, ok := h.executors[0].TryLookup("hot", h.closed); !ok {
			t.Fatalf("the hot key was evicted by write %d", index)
		}
	}
	residentCount := 0
	for index := range keyCount {
		if _, ok := h.executors[0].TryLookup(fmt.Sprint("cold", index), h.closed); ok {
			residentCount++
		}
	}
	if residentCount == 0 || residentCount > cacheSize/valueSize {
		t.Errorf("%d records are cached, expected 1 to %d", residentCount, cacheSize/valueSize)
	}
}

func TestReadOvertakenByCheckpointIsRepeated(t *testing.T) {
	h, store := newObservedHarness(t, 0)
	h.commitTransaction(h.newTransaction(nil, newPut("key", "old")))
	h.checkpoint(0, true, 0)
	store.afterRead = func() {
		h.commitTransaction(h.newTransaction(nil, newPut("key", "new")))
		h.checkpoint(0, true, 0)
	}
	h.executors[0].Prefetch([]string{"key"})
	h.requireContent("key", "new")
}

func TestTryRunNeverReadsTheStore(t *testing.T) {
	h, store := newObservedHarness(t, 1<<20)
	e := h.executors[0]
	h.appendBatch(h.newTransaction(nil, newPut("directory/key", "x")))
	e.Enqueue(h.log, h.closed)
	_, ok, _ := e.TryRun()
	h.requireEqual("TryRun succeeds with cold keys", ok, false)
	e.Prefetch(e.FindColdKeys(h.log[0]))
	store.readCount = 0
	output, ok, err := e.TryRun()
	h.requireEqual("ok, error, completions and reads after Prefetch", []any{ok, err, len(output.Completions), store.readCount}, []any{true, nil, 1, 0})
}

// legacyValue encodes the fields of a value in a store of format 1.
type legacyValue func(*codec.Coder)

func (v legacyValue) Code(c *codec.Coder) { v(c) }

func codeNumbers(c *codec.Coder, numbers ...object.Timestamp) {
	for index := range numbers {
		codec.Uint(c, &numbers[index])
	}
}

func TestFormat1JournalIsMigrated(t *testing.T) {
	h := newHarness(t, 2)
	key := h.findKey("p", 0)
	since, transaction := h.closed, h.newTransaction(nil, object.Mutation{Kind: object.Add, Key: key, Number: 1})
	expected := object.Outcome{Version: h.appendBatch(transaction), Results: []object.Result{{Number: 1}}}
	header := legacyValue(func(c *codec.Coder) {
		codeNumbers(c, 1, h.closed, 0)
		new(object.Usage).Code(c)
		codec.Fixed64(c, new(uint64))
	})
	chunk := legacyValue(func(c *codec.Coder) {
		codeNumbers(c, 1, expected.Version)
		codec.String(c, &key)
		codeNumbers(c, 1)
		transaction.ID.Code(c)
		codeNumbers(c, transaction.Deadline)
		expected.Code(c)
		codeNumbers(c, 1, expected.Version, 1<<1) // One verdict, for partition 1.
		expected.Code(c)
	})
	h.stores[0] = executortest.NewStore()
	require.NoError(h, h.stores[0].Write([]executor.Pair{
		{Key: []byte("h"), Value: codec.Append(nil, header)},
		{Key: binary.BigEndian.AppendUint64([]byte("j"), uint64(h.closed)), Value: codec.Append(nil, chunk)},
		{Key: []byte("r" + key), Value: codec.Append(nil, &object.Record{Info: object.Info{Size: 1}, Value: newPut("", "1").Value})},
	}))
	h.openExecutor(0)
	h.restartExecutor(0)
	h.requireEqual("usage", h.executors[0].GetProgress().Usage, object.Usage{ObjectCount: 1, ObjectBytes: 1, InlineBytes: 1})
	verdicts, _ := h.executors[0].GetVerdicts(cluster.Partition{Index: 1, Count: 2}.GetSlots(), 1)
	h.requireEqual("verdict count", len(verdicts), 1)
	h.requireEqual("outcome of a retry", h.commitTransaction(transaction), expected)
	h.requireEqual("status of a prefix condition", h.commitTransaction(h.newTransaction(newPrefixCondition(since))).Status, object.StatusConflict)
}

// The load needs several filters, and the last one takes more than one step to build.
func TestCreatesStopReadingTheStoreAndHideNoKey(t *testing.T) {
	const batchLength, batchCount = 4000, 45
	h, store := newObservedHarness(t, 4<<20)
	for batch := range batchCount {
		var mutations []object.Mutation
		for index := range batchLength {
			mutations = append(mutations, newPut(fmt.Sprint(index, "-", batch), ""))
		}
		h.commitTransaction(h.newTransaction(nil, mutations...))
		h.checkpoint(0, true, 0)
	}
	if store.readCount > batchLength*batchCount/8 {
		t.Errorf("%d creates read the store %d times, expected at most one in eight", batchLength*batchCount, store.readCount)
	}
	for index := range batchLength * batchCount {
		key := fmt.Sprint(index%batchLength, "-", index/batchLength)
		if record, err := h.executors[0].Peek(key); record == nil {
			t.Fatalf("Peek(%q) = nil, %v, expected a record", key, err)
		}
	}
}
