package executor_test

import (
	"testing"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// newCachingHarness returns an executor that keeps the records it reads, with one written key.
func newCachingHarness(t *testing.T) (h *harness, e *executor.Executor, key string, record *object.Record) {
	h = newHarness(t, 2)
	e, key = h.executors[1], h.findKey("key", 1)
	h.commitTransaction(h.newTransaction(nil, newPut(key, "old")))
	record, _ = e.TryLookup(key, h.closed)
	h.requireEqual("IsSettled without a write in flight", e.IsSettled(key, record), true)
	return h, e, key, record
}

func (h *harness) receiveTransaction(e *executor.Executor, mutation object.Mutation) []cachelease.Change {
	h.appendBatch(h.newTransaction(nil, mutation))
	return e.Receive(h.closed, h.decodeLastBatch())
}

func TestH13ReceivedKeyIsInvalidatedAndNotSettled(t *testing.T) {
	for kind, changeKind := range map[object.MutationKind]cachelease.ChangeKind{object.Put: cachelease.ChangeVersion, object.Relayout: cachelease.ChangeLayout} {
		h, e, key, record := newCachingHarness(t)
		mutation := newPut(key, "old")
		mutation.Kind = kind
		h.requireEqual("changes", h.receiveTransaction(e, mutation), []cachelease.Change{{Key: key, Kind: changeKind}})
		h.requireEqual("IsSettled after the receipt", e.IsSettled(key, record), false)
	}
}

func TestH19SupersededRecordIsNotSettled(t *testing.T) {
	h, e, key, old := newCachingHarness(t)
	h.receiveTransaction(e, newPut(key, "new"))
	h.runExecutor(1)
	h.requireEqual("IsSettled of the old record once the new one is applied", e.IsSettled(key, old), false)
	h.stable.Advance(h.closed)
	h.requireEqual("IsSettled of the old record once the new one is stable", e.IsSettled(key, old), false)
	record, _ := e.TryLookup(key, h.closed)
	h.requireEqual("IsSettled of the new record", e.IsSettled(key, record), true)
}

// A lookup that waits for the first absence can finish after a later one is applied.
func TestH19AbsentKeyIsNotSettledBeforeLaterDeletionIsStable(t *testing.T) {
	h, e, _, _ := newCachingHarness(t)
	key := h.findKey("absent", 1)
	h.requireContent(key, absent)
	h.receiveTransaction(e, newPut(key, "brief"))
	h.receiveTransaction(e, object.Mutation{Kind: object.Delete, Key: key})
	h.runExecutor(1)
	h.requireEqual("IsSettled once the put and the delete are applied", e.IsSettled(key, nil), false)
	h.stable.Advance(h.closed)
	h.requireEqual("IsSettled once they are stable", e.IsSettled(key, nil), true)
}

func TestH19AbsentKeyIsNotSettledBeforeItsCreation(t *testing.T) {
	h, e, _, _ := newCachingHarness(t)
	parent := "d/"
	for !e.OwnsKey(parent) {
		parent = "d" + parent
	}
	h.requireContent(parent, absent)
	h.requireEqual("IsSettled of an absent directory", e.IsSettled(parent, nil), true)
	h.receiveTransaction(e, newPut(parent+"first", "x"))
	h.requireEqual("IsSettled of a directory that a pending put creates", e.IsSettled(parent, nil), false)
	h.applyLog()
	record, _ := e.TryLookup(parent, h.closed)
	h.receiveTransaction(e, newPut(parent+"second", "x"))
	h.requireEqual("IsSettled of an existing directory during a put in it", e.IsSettled(parent, record), true)
}
