package executor_test

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/costtest"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
)

var (
	searchSeed      = flag.Uint64("cost.seed", 1, "seed of the search for expensive transactions")
	searchStepCount = flag.Int("cost.steps", 12, "shapes that the search tries for each type")
	updatesShapes   = flag.Bool("cost.update", false, "write the worst shapes to costtest/worst.json")
)

// storeAccessWork is the work of one read or write of a store, beyond its bytes.
const storeAccessWork = 1 << 10

// countingStore counts accesses. The store below it allocates a copy of their bytes.
type countingStore struct {
	executor.Store
	accessCount int64
}

func (s *countingStore) Get(key []byte) ([]byte, error) {
	s.accessCount++
	return s.Store.Get(key)
}

func (s *countingStore) Write(pairs []executor.Pair) error {
	s.accessCount += int64(len(pairs))
	return s.Store.Write(pairs)
}

// measureWork returns the bytes that run allocates plus the work of its accesses.
func (s *countingStore) measureWork(run func()) int64 {
	var before, after runtime.MemStats
	s.accessCount = 0
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc-before.TotalAlloc) + storeAccessWork*s.accessCount
}

func (h *harness) checkpointAll() {
	h.executors[0].RequireDurable(h.closed)
	h.checkpoint(0, true, h.closed)
	require.Equal(h, h.closed, h.executors[0].GetProgress().Durable)
}

// reopenCold checkpoints the only executor and opens it again with an empty cache.
func (h *harness) reopenCold() *countingStore {
	h.checkpointAll()
	store := &countingStore{Store: h.stores[0]}
	var err error
	h.executors[0], err = executor.Open(executor.Config{
		Partition: h.partitions[0], Store: store, Stable: &h.stable, FlushInterval: time.Minute, CacheSize: 1 << 30,
	})
	require.NoError(h, err)
	return store
}

// measureExecution returns the work of decoding, filtering, receiving and executing.
func (h *harness) measureExecution(store *countingStore, transaction object.Transaction) int64 {
	h.closed = h.closed.Add(time.Millisecond)
	entry, e := newBatchEntry(h.closed, 1, transaction), h.executors[0]
	defer h.stable.Advance(h.closed)
	return store.measureWork(func() {
		batch := mustDecodeBatch(entry, 1)
		stream.AppendFilteredBatch(make([]byte, 0, 2*len(entry.GetBatch())), entry.GetBatch(), h.getSlots(0))
		e.Receive(h.closed, batch)
		e.Enqueue([][]executor.Ordered{batch}, h.closed)
		var completions []executor.Completion
		for e.GetApplied() < h.closed {
			output, err := e.Run()
			require.NoError(h, err)
			completions = append(completions, output.Completions...)
		}
		// Any other status means that the transaction ended before it had done its work.
		expected := []object.Status{object.StatusApplied, object.StatusBusy, object.StatusTooLarge}
		require.Contains(h, expected, completions[0].Outcome.Status)
	})
}

const (
	// A transaction may take maxWorkPerCost times its cost, maxFixedWork, and for each of
	// its keys maxRecordWork to load the record or a path of its tree.
	maxWorkPerCost = 4
	maxFixedWork   = 512 << 10
	maxRecordWork  = 256 << 10
)

// measureShape returns the work per cost of shape, or zero if admission refuses it.
func measureShape(t *testing.T, shape costtest.Shape) float64 {
	if shape.Type == "copy" && shape.Count*shape.State.ExtentCount > object.MaxExtentCount {
		return 0
	}
	h := newHarness(t, 1)
	setup := h.newTransaction(nil, append(shape.NewState("cost/"), newPut("other", "x"))...)
	transaction := shape.NewTransaction("cost/", h.closed.Add(time.Millisecond))
	transaction.Deadline = setup.Deadline
	if setup.CheckAdmission() != nil || transaction.CheckAdmission() != nil ||
		len(codec.Append(nil, &transaction)) > object.MaxTransactionSize {
		return 0
	}
	require.Equal(t, object.StatusApplied, h.commitTransaction(setup).Status, "state of %+v", shape)
	work, cost := h.measureExecution(h.reopenCold(), transaction), transaction.GetCost()
	limit := maxWorkPerCost*cost + maxFixedWork + maxRecordWork*int64(len(setup.Mutations)-1)
	require.LessOrEqual(t, work, limit, "work of %+v, whose cost is %d", shape, cost)
	return float64(work) / float64(cost+maxFixedWork)
}

// manyFullRecords is a start for the search that random parameters seldom reach.
var manyFullRecords = costtest.Shape{
	Count: 128, KeyCount: 128, KeyLength: 1, Depth: 1, IsStateInline: true,
	Value: costtest.Content{ExtentCount: 1, ExtentLength: 1, AttributeCount: 2},
	State: costtest.Content{ExtentCount: 1, ExtentLength: object.MaxInlineSize, AttributeCount: 256},
}

func TestI10SearchFindsNoTransactionThatExceedsItsCost(t *testing.T) {
	const maxCount = 2048
	known, err := costtest.LoadWorstShapes()
	require.NoError(t, err)
	var lines []string
	for typeIndex, requestType := range costtest.Types {
		random := rand.New(rand.NewPCG(*searchSeed, uint64(typeIndex)))
		worst := costtest.Shape{Type: requestType}.Mutate(random, maxCount)
		index := slices.IndexFunc(known, func(shape costtest.Shape) bool { return shape.Type == requestType })
		if index >= 0 {
			worst = known[index]
		}
		worstRatio := measureShape(t, worst)
		for step := range *searchStepCount {
			// Two steps in three start elsewhere, to leave a local maximum.
			shape := []costtest.Shape{worst, {}, manyFullRecords}[step%3].Mutate(random, maxCount)
			shape.Type = requestType
			ratio := measureShape(t, shape)
			if ratio > worstRatio {
				worst, worstRatio = shape, ratio
			}
		}
		line, err := json.Marshal(worst)
		require.NoError(t, err)
		t.Logf("work per cost %.1f: %s", worstRatio, line)
		lines = append(lines, string(line))
	}
	if *updatesShapes {
		content := "[\n" + strings.Join(lines, ",\n") + "\n]\n"
		require.NoError(t, os.WriteFile("../../base/object/costtest/worst.json", []byte(content), 0o600))
	}
}

func TestI10ManyOperationsOnOneObjectTakeLinearWork(t *testing.T) {
	for _, requestType := range costtest.Types {
		for _, state := range []costtest.Content{
			{ExtentCount: 1, ExtentLength: 1 << 20}, {ExtentCount: 1 << 16, ExtentLength: 64, AttributeCount: 1024},
		} {
			shape := costtest.Shape{
				Type: requestType, Count: 3000, KeyCount: 1, KeyLength: 16, Depth: 1,
				Value: costtest.Content{ExtentCount: 1, ExtentLength: 8, AttributeCount: 2}, State: state,
			}
			if requestType != "copy" {
				require.Positive(t, measureShape(t, shape), "%+v is refused", shape)
			}
		}
	}
}

func TestI10NewDirectoriesCountTowardAdmission(t *testing.T) {
	shape := costtest.Shape{Type: "put", Count: 1900, KeyCount: 1900, KeyLength: 512, Depth: 250}
	shape.Value = costtest.Content{ExtentCount: 1, ExtentLength: 1}
	shape.State = shape.Value
	transaction := shape.NewTransaction("deep/", 0)
	require.NoError(t, transaction.Validate())
	require.ErrorIs(t, transaction.CheckAdmission(), object.ErrTooLarge)

	shape.Count, shape.KeyCount, shape.KeyLength, shape.Depth = object.MaxOperationCount, object.MaxOperationCount, 200, 2
	transaction = shape.NewTransaction("a/b/c/d/", 0)
	require.NoError(t, transaction.CheckAdmission())
}

func TestLongKeysSpendTheirBudgetAndShortOnesDoNot(t *testing.T) {
	h := newHarness(t, 1)
	applyPuts := func(prefix string, count, keyLength, depth int) time.Duration {
		shape := costtest.LargestShapes[0]
		shape.Count, shape.KeyCount, shape.KeyLength, shape.Depth = count, count, keyLength, depth
		transaction := shape.NewTransaction(prefix, 0)
		h.applyMutations(transaction.Mutations...)
		return h.getKeyBudgetDelay(transaction)
	}
	applyPuts("short/", 4000, 64, 24)
	require.Zero(t, h.executors[0].GetProgress().KeyBudgetFullAt.GetLogTime())
	require.Zero(t, applyPuts("first/", 12, 4096, 256))
	delay := applyPuts("second/", 12, 4096, 256)
	require.Positive(t, delay)
	require.Less(t, delay, object.MaxTransactionLifetime)
}

func (h *harness) getKeyBudgetDelay(transaction object.Transaction) time.Duration {
	return executor.GetKeyBudgetDelay(&transaction, h.closed, h.executors[0].GetProgress().KeyBudgetFullAt)
}

func TestOnlyBulkWritesOfMediumKeysSpendTheBudget(t *testing.T) {
	h := newHarness(t, 1)
	newPuts := func(prefix string, count, keyCount, keyLength int) object.Transaction {
		shape := costtest.LargestShapes[0]
		shape.Count, shape.KeyCount, shape.KeyLength, shape.Depth = count, keyCount, keyLength, 1
		return shape.NewTransaction(prefix, 0)
	}
	bulk := newPuts("first/", 25_000, 25_000, 250)
	require.Zero(t, h.getKeyBudgetDelay(bulk))
	h.applyMutations(bulk.Mutations...)
	require.Positive(t, h.getKeyBudgetDelay(bulk))
	require.Zero(t, h.getKeyBudgetDelay(newPuts("", 1, 1, 300)), "bulk writes stop before single long keys")
	h.applyMutations(newPuts("second/", 25_000, 25_000, 250).Mutations...)
	for _, testCase := range []struct {
		count, keyCount, keyLength int
		expected                   bool
	}{{1000, 1000, 250, true}, {1000, 1, 250, false}, {64, 64, 250, false}, {1000, 1000, 64, false}, {1, 1, 300, true}} {
		delay := h.getKeyBudgetDelay(newPuts("", testCase.count, testCase.keyCount, testCase.keyLength))
		require.Equal(t, testCase.expected, delay > 0, "%+v", testCase)
	}
}

func TestI10RandomWriteCostsTheSameAtThe100000th(t *testing.T) {
	const writeSize, batchLength = 4096, 1000
	h, random := newHarness(t, 1), rand.New(rand.NewPCG(1, 0))
	h.applyMutations(object.Mutation{Key: "disk", Value: object.Value{{Length: object.MaxObjectSize}}})
	drawWrite := func() object.Mutation {
		offset := random.Int64N(object.MaxObjectSize/writeSize) * writeSize
		value := object.Value{{Length: writeSize, Block: testBlock}}
		return object.Mutation{Kind: object.Patch, Key: "disk", Number: offset, Value: value}
	}
	// measureWrite returns the work of one write from a cold cache, its checkpoint and a read of it.
	measureWrite := func() int64 {
		store, write := h.reopenCold(), drawWrite()
		return h.measureExecution(store, h.newTransaction(nil, write)) + store.measureWork(func() {
			h.checkpointAll()
			record, err := h.executors[0].Peek("disk")
			require.NoError(t, err)
			codec.Append(nil, record)
			require.Equal(t, write.Value, h.queryRange(h.executors[0], "disk", write.Number, write.Number+writeSize))
		})
	}
	var firstWork int64
	for count := 0; count < 100_000; count += batchLength {
		writes := make([]object.Mutation, batchLength)
		for index := range writes {
			writes[index] = drawWrite()
		}
		h.applyMutations(writes...)
		if count == 0 {
			firstWork = measureWrite()
		}
	}
	lastWork := measureWrite()
	t.Logf("work after 1,000 writes: %d; after 100,000: %d", firstWork, lastWork)
	require.Less(t, lastWork, 2*firstWork)
}
