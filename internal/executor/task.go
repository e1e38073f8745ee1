package executor

import (
	"cmp"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
)

// tally combines the verdicts on one submission, whatever their order.
type tally struct {
	voters  cluster.SlotSet
	outcome object.Outcome
}

func (t *tally) add(source cluster.SlotSet, verdict *Verdict) {
	if t.voters.Covers(source) {
		return
	}
	share, total := &verdict.Outcome, &t.outcome
	switch {
	case t.voters == 0 || share.Version < total.Version:
		*total = *share
	case total.Version != verdict.Version:
	case share.Status != object.StatusApplied:
		if total.Status == object.StatusApplied || share.Index < total.Index {
			*total = *share
		}
	case total.Status == object.StatusApplied && len(share.Results) > 0:
		total.Results = slices.Concat(total.Results, share.Results)
		slices.SortFunc(total.Results, func(a, b object.Result) int { return cmp.Compare(a.MutationIndex, b.MutationIndex) })
		// During a split, the sources of two verdicts may overlap.
		total.Results = slices.Compact(total.Results)
	}
	t.voters |= source
}

// task is a submission in progress. It is evaluated once the earlier tasks that
// may write what it reads are finished, and finished once it has all verdicts.
// Later writes need not wait for it, because it reads at its own version.
type task struct {
	*Ordered
	executor        *Executor
	dependencyCount int
	dependents      []*task
	// heldKeys are the keys that the task may write.
	heldKeys                              []string
	isRegistered, isEvaluated, isFinished bool
	// verdict has no recipients until the task is evaluated.
	verdict Verdict
	tally   tally
	writes  []object.KeyedRecord
	// installed lists the revisions that the finished task added.
	installed []historyItem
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
	return record
}

// IsPrefixChanged implements object.State.
func (t *task) IsPrefixChanged(prefix string, since object.Timestamp) bool {
	x := &t.executor.execution
	for _, other := range x.window {
		if other.Version >= t.Version {
			break
		}
		for _, item := range other.installed {
			if other.Version > since && item.isNewVersion && strings.HasPrefix(item.entry.key, prefix) {
				return true
			}
		}
	}
	return x.journal.findLastChange(prefix, since, t.Version) != 0
}

func (t *task) waitFor(other *task) {
	if other == nil || other == t || other.isFinished {
		return
	}
	if count := len(other.dependents); count == 0 || other.dependents[count-1] != t {
		other.dependents = append(other.dependents, t)
		t.dependencyCount++
	}
}

func (t *task) holdKey(key string) {
	t.waitFor(t.executor.execution.keyHolders[key])
	t.heldKeys = append(t.heldKeys, key)
}

// registerHolds makes later tasks wait for t. Most tasks finish on admission and never need it.
func (t *task) registerHolds() {
	x := &t.executor.execution
	if t.isRegistered = true; t.Voters.Overlaps(t.executor.slots) {
		x.idHolders[t.ID] = t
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
	if x.idHolders[t.ID] == t {
		delete(x.idHolders, t.ID)
	}
}

// isDirectorySettled reports whether marker exists and no unfinished task may
// remove it. Creates in such a directory do not wait for each other.
func (t *task) isDirectorySettled(marker string) bool {
	return t.executor.execution.markerWriters[marker] == nil && t.GetRecord(marker) != nil
}

// findDependencies orders the task after the tasks that it overlaps (H4).
func (t *task) findDependencies() {
	x := &t.executor.execution
	if t.Voters.Overlaps(t.executor.slots) {
		t.waitFor(x.idHolders[t.ID])
	}
	for index := range t.Conditions {
		condition := &t.Conditions[index]
		if condition.Kind != object.IfPrefixUnchanged {
			t.waitFor(x.keyHolders[condition.Key])
			continue
		}
		for _, other := range x.window {
			if !other.isFinished && slices.ContainsFunc(other.heldKeys, func(key string) bool { return strings.HasPrefix(key, condition.Key) }) {
				t.waitFor(other)
			}
		}
	}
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
