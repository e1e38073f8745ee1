package executor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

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
	heldKeys                []string
	isEvaluated, isFinished bool
	// verdict has no recipients until the task is evaluated.
	verdict   Verdict
	tally     tally
	writes    []object.KeyedRecord
	revisions []*revision
}

// execution is the state that only Run changes.
type execution struct {
	// window holds the admitted tasks from the oldest unfinished one, in order.
	window          []*task
	admittedThrough object.Timestamp
	lastAdmitted    object.Timestamp
	// keyHolders and idHolders hold the last unfinished task of each key and ID.
	// markerWriters omits the tasks that hold a directory marker only as a parent.
	markerWriters map[string]*task
	keyHolders    map[string]*task
	idHolders     map[object.TransactionID]*task
	earlyTallies  map[object.Timestamp]tally
	runnable      []*task
	decisions     map[object.TransactionID]Decision
	journal       journal
	verdictsAfter object.Timestamp
	// revisions holds the overlay's revisions of retired tasks, in order.
	revisions []*revision
	usage     object.Usage
	hash      uint64
	hashes    []HashSample
	output    Output
	err       error
}

func newExecution() execution {
	return execution{
		keyHolders: make(map[string]*task), markerWriters: make(map[string]*task), idHolders: make(map[object.TransactionID]*task),
		earlyTallies: make(map[object.Timestamp]tally), decisions: make(map[object.TransactionID]Decision),
	}
}

func (x *execution) restoreChunk(chunk *journal) {
	x.journal.Changes = append(x.journal.Changes, chunk.Changes...)
	x.journal.Decisions = append(x.journal.Decisions, chunk.Decisions...)
	x.journal.Verdicts = append(x.journal.Verdicts, chunk.Verdicts...)
	for _, decision := range chunk.Decisions {
		x.decisions[decision.ID] = decision
	}
}

// OwnsKey implements object.State.
func (t *task) OwnsKey(key string) bool { return t.executor.OwnsKey(key) }

// GetRecord implements object.State.
func (t *task) GetRecord(key string) *object.Record {
	e := t.executor
	// Every change of the overlay holds executionMutex as well, so reading needs no other lock.
	if found := e.overlay.find(key, t.Version); found != nil {
		return found.record
	}
	record, err := e.getStored(key)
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
		for _, item := range other.revisions {
			if other.Version > since && item.getVersion() == other.Version && strings.HasPrefix(item.key, prefix) {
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
	holders := t.executor.execution.keyHolders
	if holder := holders[key]; holder != t {
		t.waitFor(holder)
		holders[key], t.heldKeys = t, append(t.heldKeys, key)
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
		x.idHolders[t.ID] = t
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
		mutation := &t.Mutations[index]
		if t.OwnsKey(mutation.Key) {
			t.holdKey(mutation.Key)
			if object.IsDirectory(mutation.Key) {
				x.markerWriters[mutation.Key] = t
			}
		}
		if !mutation.Kind.IsCreating() {
			continue
		}
		for parent := range object.IterateParents(mutation.Key) {
			if t.OwnsKey(parent) && !t.isDirectorySettled(parent) {
				t.holdKey(parent)
			}
		}
	}
}

func (e *Executor) admitTransaction(transaction *Ordered) {
	x := &e.execution
	x.lastAdmitted = transaction.Version
	t := &task{Ordered: transaction, executor: e, tally: x.earlyTallies[transaction.Version]}
	delete(x.earlyTallies, t.Version)
	t.findDependencies()
	if !t.Voters.Overlaps(e.slots) && len(t.heldKeys) == 0 {
		return
	}
	x.window = append(x.window, t)
	e.runTasks(t)
}

func (e *Executor) acceptVerdict(source cluster.SlotSet, verdict *Verdict) {
	x := &e.execution
	if !verdict.Recipients.Overlaps(e.slots) {
		return
	}
	if verdict.Version > max(x.lastAdmitted, x.admittedThrough) {
		if early, found := x.earlyTallies[verdict.Version]; found || len(x.earlyTallies) < maxEarlyVerdictCount {
			early.add(source, verdict)
			x.earlyTallies[verdict.Version] = early
		}
		return
	}
	index, found := slices.BinarySearchFunc(x.window, verdict.Version, func(t *task, version object.Timestamp) int {
		return cmp.Compare(t.Version, version)
	})
	if found {
		x.window[index].tally.add(source, verdict)
		e.runTasks(x.window[index])
	}
}

// runTasks advances first and every task that this unblocks.
func (e *Executor) runTasks(first *task) {
	x := &e.execution
	x.runnable = append(x.runnable[:0], first)
	for index := 0; index < len(x.runnable) && x.err == nil; index++ {
		t := x.runnable[index]
		if t.dependencyCount > 0 || t.isFinished {
			continue
		}
		if !t.isEvaluated && t.Voters.Overlaps(e.slots) {
			e.evaluateTask(t)
		}
		if t.tally.voters.Covers(t.Voters) && x.err == nil {
			e.finishTask(t)
		}
	}
	clear(x.runnable)
}

func (e *Executor) evaluateTask(t *task) {
	x := &e.execution
	verdict := Verdict{Version: t.Version, Recipients: t.Participants &^ e.slots, Voters: t.Voters &^ e.slots}
	decision, isDecided := x.decisions[t.ID]
	switch {
	case t.Version > t.Deadline || t.Deadline > t.Version.Add(object.MaxTransactionLifetime):
		verdict.Outcome = object.Outcome{Version: t.Version, Status: object.StatusExpired}
	case isDecided && decision.Deadline >= t.Version: // I7
		verdict.Outcome = decision.Outcome
	default:
		verdict.Outcome, t.writes = object.Evaluate(&t.Transaction, t.Version, t)
	}
	if x.err != nil {
		return
	}
	t.verdict, t.isEvaluated = verdict, true
	t.tally.add(e.slots, &verdict)
	if verdict.Recipients != 0 {
		x.output.Verdicts = append(x.output.Verdicts, verdict)
	}
}

// isDeciding reports whether the finished task fixes the outcome of its ID here.
func (t *task) isDeciding() bool {
	outcome := &t.tally.outcome
	return t.isEvaluated && outcome.Version == t.Version && outcome.Status != object.StatusStale && outcome.Status != object.StatusExpired
}

func (e *Executor) finishTask(t *task) {
	x := &e.execution
	outcome := t.tally.outcome
	if outcome.Version == t.Version && outcome.Status == object.StatusApplied {
		e.installWrites(t, t.writes)
		if slices.ContainsFunc(t.heldKeys, object.IsDirectory) {
			e.installWrites(t, object.CreateParents(&t.Transaction, t.Version, t))
		}
	}
	if t.isDeciding() {
		x.decisions[t.ID] = Decision{ID: t.ID, Deadline: t.Deadline, Outcome: outcome}
	}
	if t.isEvaluated {
		x.output.Completions = append(x.output.Completions, Completion{Version: t.Version, ID: t.ID, Outcome: outcome})
	}
	t.isFinished = true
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
	for _, dependent := range t.dependents {
		if dependent.dependencyCount--; dependent.dependencyCount == 0 {
			x.runnable = append(x.runnable, dependent)
		}
	}
	t.dependents, t.writes = nil, nil
}

func getUsage(record *object.Record) object.Usage {
	if record == nil {
		return object.Usage{}
	}
	return object.Usage{ObjectCount: 1, ObjectBytes: record.Size, InlineBytes: record.GetInlineSize()}
}

func addUsage(total *object.Usage, delta object.Usage, sign int64) {
	total.ObjectCount += sign * delta.ObjectCount
	total.ObjectBytes += sign * delta.ObjectBytes
	total.InlineBytes += sign * delta.InlineBytes
}

func (e *Executor) installWrites(t *task, writes []object.KeyedRecord) {
	for _, write := range writes {
		before := getUsage(t.GetRecord(write.Key))
		if e.execution.err != nil {
			return
		}
		item := &revision{key: write.Key, timestamp: t.Version, record: write.Record, delta: getUsage(write.Record), wasInline: before.InlineBytes > 0}
		addUsage(&item.delta, before, -1)
		t.revisions = append(t.revisions, item)
		e.mutex.Lock()
		e.overlay.insert(item)
		e.mutex.Unlock()
	}
}

// maxHashSampleCount is the number of one-second samples that replicas compare.
const maxHashSampleCount = 32

// retireTasks moves the finished tasks at the head of the window to the journal.
func (e *Executor) retireTasks() {
	x := &e.execution
	count := 0
	for ; count < len(x.window) && x.window[count].isFinished; count++ {
		t := x.window[count]
		if t.verdict.Recipients != 0 {
			x.journal.Verdicts = append(x.journal.Verdicts, t.verdict)
		}
		if t.isDeciding() {
			x.journal.Decisions = append(x.journal.Decisions, Decision{ID: t.ID, Deadline: t.Deadline, Outcome: t.tally.outcome})
		}
		for _, item := range t.revisions {
			if item.getVersion() == t.Version {
				x.journal.Changes = append(x.journal.Changes, change{t.Version, item.key})
			}
			x.hash = xxh3.HashStringSeed(item.key, x.hash+uint64(t.Version)+uint64(item.delta.ObjectBytes))
			item.hash = x.hash
			addUsage(&x.usage, item.delta, 1)
		}
		x.revisions = append(x.revisions, t.revisions...)
		if last := len(x.hashes) - 1; len(t.revisions) > 0 &&
			(last < 0 || x.hashes[last].Timestamp.GetLogTime()/time.Second != t.Version.GetLogTime()/time.Second) {
			x.hashes = append(x.hashes[max(0, len(x.hashes)-maxHashSampleCount):], HashSample{t.Version, x.hash})
		}
	}
	x.window = dropFirst(x.window, count)
}
