package executor

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// A create through a mount is conditioned on its directory (H31), which would make the
// directory's partition a deciding group of every create. So a directory condition that a batch
// repeats becomes a check: a transaction at the start of the batch with only that condition.
// Its one verdict serves all its users. See journal/mount-identity.md.

// checkUse says that the check at batchIndex decides the condition at conditionIndex of a whole transaction.
type checkUse struct {
	batchIndex     uint16
	conditionIndex int
}

// Code implements codec.Message.
func (u *checkUse) Code(c *codec.Coder) {
	codec.Uint(c, &u.batchIndex)
	codec.Int(c, &u.conditionIndex)
	if u.batchIndex >= object.MaxBatchLength {
		c.Fail("the batch index of a directory check is out of range")
	}
}

// isShareable reports whether a check may decide condition. A mutation keeps a deciding group in transaction.
func isShareable(transaction *object.Transaction, condition *object.Condition) bool {
	return condition.IsDirectoryIdentity() && !transaction.IsLegacy && len(transaction.Mutations) > 0
}

// checkState is that of the latest admitted check with some batch index. An executor starts
// between two batches, so it admits each check before the users, and them before the next batch.
type checkState struct {
	// unfinished is nil once hasFailed is known.
	unfinished *task
	hasFailed  bool
}

// awaitChecks keeps t from finishing, but not from being evaluated, before its checks have.
func (t *task) awaitChecks() {
	checks := &t.executor.execution.checks
	if t.isCheck {
		checks[t.Version.GetBatchIndex()] = checkState{unfinished: t}
	}
	for _, use := range t.checkUses {
		if state := checks[use.batchIndex]; state.unfinished != nil {
			state.unfinished.checkUsers = append(state.unfinished.checkUsers, checkUser{t, use.conditionIndex})
			t.unfinishedCheckCount++
		} else if state.hasFailed {
			t.failCondition(use.conditionIndex)
		}
	}
}

// checkUser is a task whose condition at conditionIndex awaits a check.
type checkUser struct {
	task           *task
	conditionIndex int
}

// finishCheck gives the outcome of the check t to its users.
func (t *task) finishCheck() {
	x := &t.executor.execution
	t.isFinished = true
	hasFailed := t.tally.outcome.Status != object.StatusApplied
	if state := &x.checks[t.Version.GetBatchIndex()]; state.unfinished == t {
		*state = checkState{hasFailed: hasFailed}
	}
	for _, user := range t.checkUsers {
		if hasFailed {
			user.task.failCondition(user.conditionIndex)
		}
		user.task.unfinishedCheckCount--
		x.runnable = append(x.runnable, user.task)
	}
}

func (t *task) failCondition(index int) {
	if !t.hasFailedCheck || index < t.failedConditionIndex {
		t.hasFailedCheck, t.failedConditionIndex = true, index
	}
}

// applyChecks adds the outcomes of the checks to a tally that has all verdicts.
func (t *task) applyChecks() {
	total := &t.tally.outcome
	if !t.hasFailedCheck || total.Version != t.Version || total.Status == object.StatusExpired {
		return
	}
	if total.Status == object.StatusApplied || t.failedConditionIndex < total.Index {
		*total = object.Outcome{Version: t.Version, Status: object.StatusConflict, Index: t.failedConditionIndex}
	}
}
