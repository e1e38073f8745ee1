package executor_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/watermark"
)

// harness runs one executor per partition on a shared log. Verdicts move only
// through pullVerdicts, so a test chooses how long they are delayed.
type harness struct {
	*testing.T
	executors  []*executor.Executor
	stores     []*executortest.Store
	partitions []cluster.Partition
	stable     watermark.Watermark
	// log holds the transactions of each batch as they were submitted, and entries as it was ordered.
	log     [][]executor.Ordered
	entries []*stream.Entry
	// closed is the timestamp of the last batch.
	closed   object.Timestamp
	now      time.Duration
	lastID   uint64
	outcomes map[object.Timestamp]object.Outcome
	// runsOneSlice makes runExecutor leave expensive transactions suspended.
	runsOneSlice bool
	sliceCost    int64
	// clusterVersion is that of the batches.
	clusterVersion protocol.Version
}

func newHarness(t *testing.T, partitionCount int) *harness {
	h := &harness{T: t, outcomes: make(map[object.Timestamp]object.Outcome)}
	h.closed = object.NewTimestamp(time.Second)
	for partition := range partitionCount {
		h.addExecutor(cluster.Partition{Index: partition, Count: partitionCount}, executortest.NewStore())
	}
	return h
}

func (h *harness) addExecutor(partition cluster.Partition, store *executortest.Store) {
	h.executors, h.stores, h.partitions = append(h.executors, nil), append(h.stores, store), append(h.partitions, partition)
	h.openExecutor(len(h.executors) - 1)
}

func (h *harness) requireEqual(name string, actual, expected any) {
	h.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		h.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}

// openExecutor enables the record cache in odd partitions.
func (h *harness) openExecutor(partition int) {
	var err error
	h.executors[partition], err = executor.Open(executor.Config{
		Partition: h.partitions[partition], Store: h.stores[partition], Stable: &h.stable,
		FlushInterval: time.Minute, PageSize: 64, CacheSize: int64(partition%2) << 20, SliceCost: h.sliceCost,
	})
	require.NoError(h, err)
}

func (h *harness) restartExecutor(partition int) {
	h.stores[partition].Crash()
	h.stores[partition].Reopen()
	h.openExecutor(partition)
}

// checkpoint raises the floor to what is applied and stable, and stores that if isFlushed.
func (h *harness) checkpoint(partition int, isFlushed bool, logBase object.Timestamp) {
	h.now += time.Millisecond
	if isFlushed {
		h.now += time.Minute
	}
	require.NoError(h, h.executors[partition].Maintain(h.now, logBase))
}

// findKey returns a key under prefix that partition owns.
func (h *harness) findKey(prefix string, partition int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, index); h.executors[partition].OwnsKey(key) {
			return key
		}
	}
}

func (h *harness) getOwner(key string) *executor.Executor {
	return h.executors[cluster.GetPartition(key, h.partitions[0].Count)]
}

func (h *harness) newTransaction(conditions []object.Condition, mutations ...object.Mutation) object.Transaction {
	h.lastID++
	return object.Transaction{ID: object.TransactionID{h.lastID}, Deadline: h.closed.Add(10 * time.Second), Conditions: conditions, Mutations: mutations}
}

func newPut(key, content string) object.Mutation {
	value := object.NewInlineValue([]byte(content))
	return object.Mutation{Kind: object.Put, Key: key, Value: value, Overwrite: object.KeepAccess}
}

// appendBatch commits a batch and returns the version of its first transaction.
func (h *harness) appendBatch(transactions ...object.Transaction) object.Timestamp {
	h.closed = h.closed.Add(time.Millisecond)
	partitionCount := h.partitions[0].Count
	entry := newBatchEntry(h.closed, partitionCount, transactions...)
	entry.ClusterVersion = h.clusterVersion
	decoded := mustDecodeBatch(entry, partitionCount)
	first := decoded[len(decoded)-len(transactions)].Version
	var batch []executor.Ordered
	for index, transaction := range transactions {
		require.NoError(h, transaction.Validate())
		transaction.ClusterVersion, transaction.BatchTime = h.clusterVersion, batchWallTime
		batch = append(batch, executor.Ordered{Transaction: transaction, Version: first + object.Timestamp(index)})
		batch[index].SetRoute(partitionCount)
	}
	h.log, h.entries = append(h.log, batch), append(h.entries, entry)
	return first
}

func (h *harness) decodeLastBatch() []executor.Ordered {
	return mustDecodeBatch(h.entries[len(h.entries)-1], h.partitions[0].Count)
}

// runExecutor feeds partition the rest of the log, filtered for two partitions
// in three. All completions of one submission, replays included, must agree.
func (h *harness) runExecutor(partition int) {
	h.Helper()
	e, first := h.executors[partition], len(h.log)
	for first > 0 && h.log[first-1][0].Version > e.GetEnqueued() {
		first--
	}
	var batches [][]executor.Ordered
	for _, entry := range h.entries[first:] {
		if partition%3 != 1 {
			entry = filterEntry(entry, h.partitions[partition])
		}
		batches = append(batches, mustDecodeBatch(entry, h.partitions[partition].Count))
	}
	e.Enqueue(batches, h.closed)
	for hasMore := true; hasMore; {
		output, err := e.Run()
		require.NoError(h, err)
		for _, completion := range output.Completions {
			if expected, found := h.outcomes[completion.Version]; found {
				h.requireEqual(fmt.Sprint("outcome in partition ", partition), completion.Outcome, expected)
			}
			h.outcomes[completion.Version] = completion.Outcome
		}
		hasMore = output.HasMore && !h.runsOneSlice
	}
}

func (h *harness) getSlots(partition int) cluster.SlotSet {
	return h.executors[partition].GetPartition().GetSlots()
}

func (h *harness) pullVerdicts(recipient, source int) {
	h.Helper()
	verdicts, _ := h.executors[source].GetVerdicts(h.getSlots(recipient), h.executors[recipient].GetApplied()+1)
	h.executors[recipient].DeliverVerdicts(h.getSlots(source), verdicts)
	h.runExecutor(recipient)
}

// applyLog exchanges verdicts until the whole log is applied, and makes it stable.
func (h *harness) applyLog() {
	h.Helper()
	for range 1000 {
		applied := h.closed
		for recipient, e := range h.executors {
			for source := range h.executors {
				h.pullVerdicts(recipient, source)
			}
			applied = min(applied, e.GetApplied())
		}
		if applied == h.closed {
			h.stable.Advance(h.closed)
			return
		}
	}
	h.Fatalf("executors did not apply timestamp %d", h.closed)
}

func (h *harness) commitTransaction(transaction object.Transaction) object.Outcome {
	h.Helper()
	version := h.appendBatch(transaction)
	h.applyLog()
	return h.outcomes[version]
}

const absent, waiting = "<absent>", "<waiting>"

func formatContent(record *object.Record) string {
	if record == nil {
		return absent
	}
	data, _ := record.Value.GetBytes()
	return string(data)
}

// startLookup returns a string that changes from waiting to the content of key.
func (h *harness) startLookup(key string, at, reported object.Timestamp) *string {
	content := new(waiting)
	h.getOwner(key).Lookup(key, at, reported, func(record *object.Record, err error) {
		require.NoError(h, err)
		*content = formatContent(record)
	})
	return content
}

func (h *harness) requireContent(key, expected string) {
	h.Helper()
	h.requireEqual("content of "+key, *h.startLookup(key, executor.Latest, h.closed), expected)
}

var errWaiting = errors.New("listing is waiting")

func (h *harness) listPage(partition int, request object.ListRequest) (page executor.PartialPage, err error) {
	err = errWaiting
	h.executors[partition].List(request, "", h.closed, runAtOnce, func(result executor.PartialPage, cause error) { page, err = result, cause })
	return page, err
}
