package executor_test

import (
	"testing"

	"tierstore.example/tierstore/internal/base/object"
)

// commitBehindUndecided returns the outcome of second, which both partitions admit
// before they exchange verdicts.
func (h *harness) commitBehindUndecided(first, second object.Transaction) object.Outcome {
	h.appendBatch(first)
	version := h.appendBatch(second)
	h.runExecutor(0)
	h.runExecutor(1)
	h.applyLog()
	return h.outcomes[version]
}

func TestH4ConditionWaitsForUndecidedWriteOfItsKey(t *testing.T) {
	h := newHarness(t, 2)
	key := h.findKey("p", 0)
	write := h.newTransaction(nil, newPut(key, "x"), newPut(h.findKey("q", 1), "y"))
	outcome := h.commitBehindUndecided(write, h.newTransaction([]object.Condition{{Kind: object.IfExists, Key: key}}))
	h.requireEqual("status", outcome.Status, object.StatusApplied)
}

func TestH4ConditionWaitsForUndecidedCreationOfItsDirectory(t *testing.T) {
	h := newHarness(t, 2)
	key := "d/"
	for h.getOwner(key).GetPartition().Index != 0 {
		key = "d" + key
	}
	write := h.newTransaction(nil, newPut(h.findKey(key, 1), "x"))
	outcome := h.commitBehindUndecided(write, h.newTransaction([]object.Condition{{Kind: object.IfExists, Key: key}}))
	h.requireEqual("status", outcome.Status, object.StatusApplied)
}

// A transaction of conditions alone holds no key, so only its ID orders its submissions.
func TestH4RetryWaitsForUndecidedSubmissionOfItsID(t *testing.T) {
	h := newHarness(t, 2)
	key := h.findKey("p", 0)
	check := h.newTransaction([]object.Condition{{Key: key}, {Key: h.findKey("q", 1)}})
	firstVersion := h.appendBatch(check)
	outcome := h.commitBehindUndecided(h.newTransaction(nil, newPut(key, "x")), check)
	h.requireEqual("status", outcome.Status, object.StatusApplied)
	h.requireEqual("version", outcome.Version, firstVersion)
}
