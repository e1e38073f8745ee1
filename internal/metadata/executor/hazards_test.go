package executor_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
)

// newPrefixCondition requires that prefix "p" is unchanged.
func newPrefixCondition(since object.Timestamp) []object.Condition {
	return []object.Condition{{Kind: object.IfPrefixUnchanged, Key: "p", Version: since}}
}

func TestH4PrefixConditionWaitsForUndecidedInsert(t *testing.T) {
	h := newHarness(t, 3)
	since, output := h.closed, h.findKey("output", 2)
	h.appendBatch(h.newTransaction(nil, newPut(h.findKey("p", 0), "x"), newPut(h.findKey("q", 1), "y")))
	version := h.appendBatch(h.newTransaction(newPrefixCondition(since), newPut(output, "z")))
	h.runExecutor(0)
	h.applyLog()
	h.requireEqual("status", h.outcomes[version].Status, object.StatusConflict)
	h.requireContent(output, absent)
}

func TestH4PrefixConditionSeesCheckpointedDeletion(t *testing.T) {
	h := newHarness(t, 1)
	h.commitTransaction(h.newTransaction(nil, newPut("p", "x")))
	since := h.closed
	h.commitTransaction(h.newTransaction(nil, object.Mutation{Kind: object.Delete, Key: "p"}))
	h.checkpoint(0, true, h.closed)
	h.restartExecutor(0)
	h.requireEqual("status before the deletion", h.commitTransaction(h.newTransaction(newPrefixCondition(since))).Status, object.StatusConflict)
	h.requireEqual("status after the deletion", h.commitTransaction(h.newTransaction(newPrefixCondition(h.closed))).Status, object.StatusApplied)

	h.closed = h.closed.Add(2 * object.MaxTransactionLifetime)
	h.applyLog()
	h.checkpoint(0, true, h.closed)
	h.requireEqual("status below the horizon", h.commitTransaction(h.newTransaction(newPrefixCondition(since))).Status, object.StatusConflict)
}

func TestH5FailedMutationAbortsAllPartitions(t *testing.T) {
	stored := object.Value{{Length: 1, Block: object.BlockID{Deadline: object.NewTimestamp(time.Hour)}}}
	inline := func(size int) object.Value { return object.NewInlineValue(make([]byte, size)) }
	for name, test := range map[string]struct {
		initial  object.Value
		mutation object.Mutation
		expected object.Status
	}{
		"not inline":     {stored, object.Mutation{Kind: object.Add, Number: 1}, object.StatusStale},
		"overflow":       {newPut("", "9223372036854775807").Value, object.Mutation{Kind: object.Add, Number: 1}, object.StatusNotCounter},
		"size limit":     {nil, object.Mutation{Kind: object.Patch, Number: object.MaxObjectSize, Value: inline(1)}, object.StatusTooLarge},
		"inline limit":   {inline(object.MaxRecordInlineSize), object.Mutation{Kind: object.Append, Value: inline(1)}, object.StatusBusy},
		"upload expired": {nil, object.Mutation{Value: object.Value{{Length: 1, Block: object.BlockID{Deadline: 1}}}}, object.StatusUploadExpired},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			test.mutation.Key = h.findKey("failing", 1)
			h.commitTransaction(h.newTransaction(nil, object.Mutation{Key: test.mutation.Key, Value: test.initial}))
			key := h.findKey("directory/", 0)
			outcome := h.commitTransaction(h.newTransaction(nil, newPut(key, "x"), test.mutation))
			h.requireEqual("status and index", []int{int(outcome.Status), outcome.Index}, []int{int(test.expected), 1})
			h.requireContent(key, absent)
			h.requireContent("directory/", absent)
		})
	}
}

// importExecutor replaces the executor of partition by a copy of its checkpoint.
func (h *harness) importExecutor(partition int) {
	store, request := executortest.NewStore(), executor.PageRequest{Session: 1, Partition: h.executors[partition].GetPartition()}
	require.NoError(h, executor.Import(store, &executor.Page{}))
	_, err := executor.Open(executor.Config{Store: store})
	h.requireEqual("Open refuses an incomplete import", errors.Is(err, executor.ErrIncomplete), true)
	for isLast := false; !isLast; request.Number++ {
		page, err := h.executors[partition].Export(h.now, request)
		require.NoError(h, err)
		require.NoError(h, executor.Import(store, page))
		isLast = page.IsLast
	}
	h.stores[partition] = store
	h.restartExecutor(partition)
}

func TestH6VerdictsSurviveRestartAndImport(t *testing.T) {
	h := newHarness(t, 2)
	first, second := h.findKey("a", 0), h.findKey("b", 1)
	version := h.commitTransaction(h.newTransaction(nil, newPut(first, "x"), newPut(second, "y"))).Version
	h.checkpoint(0, true, 0)
	h.closed = h.closed.Add(2 * object.MaxTransactionLifetime)
	h.applyLog()
	h.checkpoint(0, true, 0)
	h.importExecutor(0)
	h.restartExecutor(1)
	h.requireEqual("applied timestamps", []any{h.executors[0].GetApplied(), h.executors[1].GetApplied()}, []any{h.closed, 0})
	h.runExecutor(1)
	h.requireEqual("missing partitions", h.executors[1].GetProgress().Missing, cluster.GetKeySlots(first, 2))
	h.applyLog()
	h.requireContent(second, "y")

	h.closed = h.closed.Add(time.Second)
	h.applyLog()
	h.checkpoint(0, true, h.closed)
	h.restartExecutor(0)
	verdicts, isPruned := h.executors[0].GetVerdicts(h.getSlots(1), version)
	h.requireEqual("verdict count and isPruned after log truncation", []any{len(verdicts), isPruned}, []any{0, true})
}

func TestH13ReadsWaitForReportedWrites(t *testing.T) {
	h := newHarness(t, 1)
	h.commitTransaction(h.newTransaction(nil, newPut("key", "old")))
	before, e := h.closed, h.executors[0]
	h.appendBatch(h.newTransaction(nil, newPut("key", "new"), newPut("parent/child", "x")))
	e.Receive(h.closed, h.decodeLastBatch())

	record, ok := e.TryLookup("key", before)
	h.requireEqual("TryLookup before the report", []any{formatContent(record), ok}, []any{"old", true})
	_, ok = e.TryLookup("key", h.closed)
	h.requireEqual("TryLookup succeeds after the report", ok, false)
	_, err := h.listPage(0, object.ListRequest{Prefix: "parent/", Limit: 1})
	h.requireEqual("listing error", err, errWaiting)
	h.requireContent("unrelated", absent)
	latest, snapshot := h.startLookup("key", executor.Latest, h.closed), h.startLookup("key", h.closed, h.closed)
	parent := h.startLookup("parent/", executor.Latest, h.closed)
	h.runExecutor(0)
	h.requireEqual("lookups before stability (I3)", []string{*latest, *snapshot, *parent}, []string{waiting, waiting, waiting})
	h.stable.Advance(h.closed)
	h.requireEqual("lookups", []string{*latest, *snapshot, *parent}, []string{"new", "new", ""})
	_, ok = e.TryLookup("key", h.closed)
	h.requireEqual("TryLookup succeeds after stability", ok, true)
}

func TestI3UnstableDeletionIsInvisible(t *testing.T) {
	h := newHarness(t, 1)
	h.commitTransaction(h.newTransaction(nil, newPut("key", "x")))
	h.appendBatch(h.newTransaction(nil, object.Mutation{Kind: object.Delete, Key: "key"}))
	h.runExecutor(0)
	h.checkpoint(0, true, 0)
	h.requireContent("key", waiting)
	_, err := h.listPage(0, object.ListRequest{Limit: 1})
	h.requireEqual("listing error", err, errWaiting)
}

func TestI7RetryReturnsFirstOutcome(t *testing.T) {
	h := newHarness(t, 3)
	first, second := h.findKey("a", 0), h.findKey("b", 1)
	transaction := h.newTransaction(nil, object.Mutation{Kind: object.Add, Key: first, Number: 1}, object.Mutation{Kind: object.Add, Key: second, Number: 2})
	version := h.appendBatch(transaction, transaction)
	h.applyLog()
	expected := object.Outcome{Version: version, Results: []object.Result{{MutationIndex: 0, Number: 1}, {MutationIndex: 1, Number: 2}}}
	h.requireEqual("outcome of a concurrent retry", h.outcomes[version+1], expected)
	for partition := range h.executors {
		h.checkpoint(partition, true, h.closed)
		h.restartExecutor(partition)
	}
	transaction.Conditions = []object.Condition{{Kind: object.IfExists, Key: h.findKey("absent", 2)}}
	h.requireEqual("outcome after a restart, with a new voter", h.commitTransaction(transaction), expected)
	h.closed = transaction.Deadline
	h.requireEqual("status after the deadline", h.commitTransaction(transaction).Status, object.StatusExpired)
	h.requireContent(first, "1")
	h.requireContent(second, "2")
}

func TestI7ConflictInOnePartitionIsFinalInAll(t *testing.T) {
	h := newHarness(t, 2)
	first, second := h.findKey("a/", 0), h.findKey("b/", 1)
	late := h.newTransaction(nil, newPut(first, "late"), newPut(second, "late"))
	cancellation := h.newTransaction([]object.Condition{{Kind: object.IfExists, Key: first}}, newPut(first, ""))
	cancellation.ID, cancellation.Deadline = late.ID, late.Deadline
	h.requireEqual("status of the cancellation", h.commitTransaction(cancellation).Status, object.StatusConflict)
	h.requireEqual("status of the late transaction", h.commitTransaction(late).Status, object.StatusConflict)
	for _, key := range []string{first, second, "a/", "b/"} {
		h.requireContent(key, absent)
	}
}

func TestI7ConflictIsFinalAndStaleIsNot(t *testing.T) {
	h := newHarness(t, 2)
	conflicting := h.newTransaction([]object.Condition{{Kind: object.IfExists, Key: "key"}}, newPut("other", "x"))
	expected := h.commitTransaction(conflicting)
	stale := h.newTransaction([]object.Condition{{Kind: object.IfRevision, Key: "key", Version: 1}}, newPut("key", "x"))
	h.requireEqual("status", h.commitTransaction(stale).Status, object.StatusStale)
	stale.Conditions = nil
	h.requireEqual("status of the second submission", h.commitTransaction(stale).Status, object.StatusApplied)
	h.requireEqual("outcome of the retried conflict", h.commitTransaction(conflicting), expected)
}

func TestCheckpointKeepsMarkerRecreatedByItsDeleter(t *testing.T) {
	h := newHarness(t, 1)
	h.commitTransaction(h.newTransaction(nil, newPut("directory/", "content")))
	h.commitTransaction(h.newTransaction(nil, object.Mutation{Kind: object.Delete, Key: "directory/"}, newPut("directory/child", "x")))
	h.requireContent("directory/", "")
	h.checkpoint(0, true, 0)
	h.requireContent("directory/", "")
}

func TestSnapshotBelowCheckpointExpires(t *testing.T) {
	h := newHarness(t, 1)
	at := h.closed
	h.commitTransaction(h.newTransaction(nil, newPut("key", "x")))
	h.requireEqual("content in the snapshot", *h.startLookup("key", at, h.closed), absent)
	h.checkpoint(0, false, 0)
	_, listError := h.listPage(0, object.ListRequest{Limit: 1, At: at})
	var lookupError error
	h.executors[0].Lookup("key", at, h.closed, func(_ *object.Record, err error) { lookupError = err })
	if !errors.Is(listError, object.ErrExpired) || !errors.Is(lookupError, object.ErrExpired) {
		t.Fatalf("List = %v and Lookup = %v, expected ErrExpired", listError, lookupError)
	}
}

func TestI1RecoveredCheckpointSurvivesPowerLoss(t *testing.T) {
	h := newHarness(t, 1)
	h.commitTransaction(h.newTransaction(nil, newPut("key", "x")))
	// The process is killed between writing a checkpoint and flushing it.
	unflushed := executortest.NewStore()
	h.checkpoint(0, true, 0)
	for request, isLast := (executor.PageRequest{Partition: h.executors[0].GetPartition()}), false; !isLast; request.Number++ {
		page, err := h.executors[0].Export(h.now, request)
		require.NoError(h, errors.Join(err, unflushed.Write(page.Pairs)))
		isLast = page.IsLast
	}
	h.stores[0] = unflushed
	h.openExecutor(0)
	durable := h.executors[0].GetProgress().Durable
	h.requireEqual("durable timestamp after the kill", durable, h.closed)
	h.restartExecutor(0)
	h.requireEqual("applied timestamp after the power loss", h.executors[0].GetApplied(), durable)
}
