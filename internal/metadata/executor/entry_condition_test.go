package executor_test

import (
	"testing"

	"tierstore.example/tierstore/internal/base/object"
)

func newEntriesCondition(directory string, since object.Timestamp) []object.Condition {
	return []object.Condition{{Kind: object.IfPrefixUnchanged, Key: directory, Version: since, Number: object.CoversOnlyEntries}}
}

func TestEntriesConditionFailsOnlyAfterChangeOfName(t *testing.T) {
	for _, testCase := range []struct {
		name, directory string
		change          object.Mutation
		expected        object.Status
	}{
		{"create", "d/", newPut("d/new", "x"), object.StatusConflict},
		{"delete", "d/", object.Mutation{Kind: object.Delete, Key: "d/f"}, object.StatusConflict},
		{"implicit subdirectory", "d/", newPut("d/other/f", "x"), object.StatusConflict},
		{"create in the root", "", newPut("new", "x"), object.StatusConflict},
		{"append", "d/", object.Mutation{Kind: object.Append, Key: "d/f", Value: newPut("", "x").Value}, object.StatusApplied},
		{"create in a subdirectory", "d/", newPut("d/e/new", "x"), object.StatusApplied},
		{"internal key", "", newPut(object.ReservedPrefix+"sessions/1", "x"), object.StatusApplied},
	} {
		h := newHarness(t, 3)
		h.commitTransaction(h.newTransaction(nil, newPut("d/f", "x"), newPut("d/e/f", "x")))
		since := h.closed
		h.commitTransaction(h.newTransaction(nil, testCase.change))
		for index := range 3 {
			h.checkpoint(index, true, h.closed)
			h.restartExecutor(index)
		}
		outcome := h.commitTransaction(h.newTransaction(newEntriesCondition(testCase.directory, since)))
		h.requireEqual(testCase.name, outcome.Status, testCase.expected)
	}
}

func TestEntriesConditionWaitsForUndecidedInsert(t *testing.T) {
	h := newHarness(t, 3)
	h.commitTransaction(h.newTransaction(nil, newPut("d/f", "x")))
	since, output := h.closed, h.findKey("output", 2)
	h.appendBatch(h.newTransaction(nil, newPut(h.findKey("d/", 0), "x"), newPut(h.findKey("q", 1), "y")))
	version := h.appendBatch(h.newTransaction(newEntriesCondition("d/", since), newPut(output, "z")))
	h.runExecutor(0)
	h.applyLog()
	h.requireEqual("status", h.outcomes[version].Status, object.StatusConflict)
	h.requireContent(output, absent)
}
