package executor

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// tally combines the verdicts on one submission, whatever their order.
type tally struct {
	decidingSlots cluster.SlotSet
	outcome       object.Outcome
}

func (t *tally) add(source cluster.SlotSet, verdict *Verdict) {
	if t.decidingSlots.Covers(source) {
		return
	}
	share, total := &verdict.Outcome, &t.outcome
	switch {
	case t.decidingSlots == 0 || share.Version < total.Version:
		*total = *share
	case total.Version != verdict.Version:
	case share.Status != object.StatusApplied:
		if total.Status == object.StatusApplied || share.Index < total.Index {
			*total = *share
		}
	case total.Status == object.StatusApplied && len(share.Results) > 0:
		total.Results = mergeResults(total.Results, share.Results)
	}
	t.decidingSlots |= source
}

// mergeResults returns the union of two lists that are sorted by MutationIndex.
func mergeResults(first, second []object.Result) []object.Result {
	merged := make([]object.Result, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		if second[0].MutationIndex < first[0].MutationIndex {
			first, second = second, first
		}
		merged, first = append(merged, first[0]), first[1:]
	}
	// During a split, the sources of two verdicts may overlap.
	return slices.Compact(append(append(merged, first...), second...))
}

// task is a submission in progress. It is evaluated once the earlier tasks that
// may write what it reads are finished, and finished once it has all verdicts.
// Later writes need not wait for it, because it reads at its own version.
type task struct {
	*Ordered
	executor        *Executor
	dependencyCount int
	dependents      []*task
	// prefixReaders are the dependents that wait until the task is retired.
	prefixReaders []*task
	// heldKeys are the keys that the task may write.
	heldKeys                              []string
	isRegistered, isEvaluated, isFinished bool
	// isRecorded says that the journal has the finished task.
	isRecorded bool
	// isSliced is the result of isExpensive. isSuspended says that one of its phases awaits a time slice.
	isSliced, isSuspended bool
	// verdict has no recipients until the task is evaluated.
	verdict Verdict
	tally   tally
	// writes awaits installWrites, and writeSeals is parallel to it.
	writes     []object.KeyedRecord
	writeSeals []writeSeal
	// installed lists the changes that the finished task made.
	installed []change
	// checkUsers await a task that is a directory check. The other fields describe the task's own checks.
	checkUsers                                 []checkUser
	unfinishedCheckCount, failedConditionIndex int
	hasFailedCheck                             bool
}

// OwnsKey implements object.State.
func (t *task) OwnsKey(key string) bool { return t.executor.OwnsKey(key) }

// GetRecord implements object.State.
func (t *task) GetRecord(key string) *object.Record {
	e := t.executor
	record, _, err := e.readRecord(key, t.Version)
	if err != nil {
		e.execution.err = err
	}
	if t.isSuspended {
		t.spendKeyCost(key)
		t.SpendCost(int64(record.GetMemorySize()))
	}
	return record
}

// isVoter reports whether the executor helps to decide the task's ID. A directory check has none.
func (t *task) isVoter() bool { return t.DecidingSlots.Overlaps(t.executor.slots) && !t.isCheck }

func (t *task) waitFor(other *task) {
	if other == nil || other == t || other.isFinished {
		return
	}
	if count := len(other.dependents); count == 0 || other.dependents[count-1] != t {
		other.dependents = append(other.dependents, t)
		t.dependencyCount++
	}
}

// holdKey holds the key of an object in place of its retained versions, which its writes create and its restores read.
func (t *task) holdKey(key string) {
	key = object.GetObjectKey(key)
	t.waitFor(t.executor.execution.keyHolders[key])
	t.heldKeys = append(t.heldKeys, key)
}

// registerHolds makes later tasks wait for t. Most tasks finish on admission and never need it.
func (t *task) registerHolds() {
	x := &t.executor.execution
	t.isRegistered = true
	if t.isVoter() {
		x.idHolders[t.ID] = t
	}
	if t.GetPolicyChange() != nil {
		x.policyWriter = t
	}
	for _, key := range t.heldKeys {
		x.keyHolders[key] = t
	}
	for index := range t.Mutations {
		if key := t.Mutations[index].Key; object.IsDirectory(key) && t.OwnsKey(key) {
			x.markerWriters[key] = t
		}
	}
}

func (t *task) releaseHolds() {
	x := &t.executor.execution
	for _, key := range t.heldKeys {
		if x.keyHolders[key] == t {
			delete(x.keyHolders, key)
		}
		if x.markerWriters[key] == t {
			delete(x.markerWriters, key)
		}
	}
	if x.policyWriter == t {
		x.policyWriter = nil
	}
	if x.idHolders[t.ID] == t {
		delete(x.idHolders, t.ID)
	}
}

// isDirectorySettled reports whether marker exists and no unfinished task may
// remove it. Creates in such a directory do not wait for each other. Admission is not sliced,
// so an expensive task holds a marker instead of reading the store for it.
func (t *task) isDirectorySettled(marker string) bool {
	switch e := t.executor; {
	case e.execution.markerWriters[marker] != nil:
		return false
	case t.isSliced:
		return e.isKnownToExist(marker, t.Version)
	}
	return t.GetRecord(marker) != nil
}

// findDependencies orders the task after the tasks that it overlaps (H4).
func (t *task) findDependencies() {
	x := &t.executor.execution
	if t.isVoter() {
		t.waitFor(x.idHolders[t.ID])
	}
	// An executor without a vote may own the key of a condition that a check decides.
	if t.DecidingSlots.Overlaps(t.executor.slots) {
		for index := range t.Conditions {
			if condition := &t.Conditions[index]; condition.Kind != object.IfPrefixUnchanged {
				t.waitFor(x.keyHolders[object.GetObjectKey(condition.Key)])
			}
		}
		t.waitForPrefixes()
	}
	t.heldKeys = slices.Grow(t.heldKeys, t.executor.estimateOwnedCount(t.Ordered))
	for index := range t.Mutations {
		if key := t.Mutations[index].Key; t.OwnsKey(key) {
			t.holdKey(key)
		}
	}
	for marker := range t.iterateMarkers() {
		if t.OwnsKey(marker) && !t.isDirectorySettled(marker) {
			t.holdKey(marker)
		}
	}
}
