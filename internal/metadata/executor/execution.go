package executor

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// execution is the state that only Run changes.
type execution struct {
	// window holds the admitted tasks from the oldest unfinished one, in order.
	window               []*task
	windowOperationCount int
	// admitting holds the transactions that Run has taken from the inbox.
	admitting       []*Ordered
	admittedThrough object.Timestamp
	lastAdmitted    object.Timestamp
	// creators holds the unadmitted results of decodeCreators for the last admitted batch.
	creators []Ordered
	// keyHolders and idHolders hold the last unfinished task of each key and ID.
	// markerWriters omits the tasks that hold a directory marker only as a parent.
	markerWriters map[string]*task
	keyHolders    map[string]*task
	idHolders     map[object.TransactionID]*task
	// policyWriter is the last unfinished task that may change a policy. Every later task waits for it.
	policyWriter *task
	earlyTallies map[object.Timestamp]tally
	runnable     []*task
	scheduler    sliceScheduler
	checks       [object.MaxBatchLength]checkState
	// freeTasks holds retired tasks for reuse.
	freeTasks     []*task
	decisions     decisionTable
	journal       journal
	prefixes      prefixState
	verdictsAfter object.Timestamp
	longKeys      longKeyBudget
	// history lists the revisions of retired tasks that are above the floor, in order.
	history history
	// historyLimit is a recent result of table.getHistoryLimit.
	historyLimit int64
	summary      summary
	// decision and buffer are scratch space for encoding.
	decision decision
	buffer   []byte
	hashes   []HashSample
	output   Output
	err      error
}

func newExecution() execution {
	return execution{
		keyHolders: make(map[string]*task), markerWriters: make(map[string]*task), idHolders: make(map[object.TransactionID]*task),
		earlyTallies: make(map[object.Timestamp]tally), decisions: decisionTable{buckets: make(map[time.Duration]*decisionBucket)},
	}
}

func (e *Executor) admitTransaction(transaction *Ordered) {
	x := &e.execution
	x.lastAdmitted = transaction.Version
	t := x.allocateTask()
	t.Ordered, t.executor, t.tally = transaction, e, x.earlyTallies[transaction.Version]
	if t.tally.decidingSlots != 0 {
		delete(x.earlyTallies, t.Version)
	}
	t.isSliced = t.isExpensive(e.config.SliceCost)
	t.findDependencies()
	if !t.DecidingSlots.Overlaps(e.slots) && len(t.heldKeys) == 0 && !t.isCheck {
		x.freeTask(t)
		return
	}
	t.waitFor(x.policyWriter)
	t.awaitChecks()
	x.window, x.windowOperationCount = append(x.window, t), x.windowOperationCount+t.countOperations()
	e.runTasks(t)
	if t.isFinished {
		e.retireTasks()
	} else {
		t.registerHolds()
	}
}

func (x *execution) allocateTask() *task {
	count := len(x.freeTasks)
	if count == 0 {
		return new(task)
	}
	t := x.freeTasks[count-1]
	// A large task never returns to this slot, which would keep it and its whole batch in memory.
	x.freeTasks = slices.Delete(x.freeTasks, count-1, count)
	return t
}

func (x *execution) freeTask(t *task) {
	const maxFreeTaskCount, maxKeptLength = 256, 16
	if len(x.freeTasks) < maxFreeTaskCount && max(len(t.heldKeys), len(t.installed), len(t.dependents), cap(t.writeSeals)) <= maxKeptLength {
		clear(t.heldKeys)
		clear(t.installed)
		clear(t.dependents)
		*t = task{heldKeys: t.heldKeys[:0], installed: t.installed[:0], dependents: t.dependents[:0], writeSeals: t.writeSeals[:0]}
		x.freeTasks = append(x.freeTasks, t)
	}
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
	x.runnable = append(x.runnable, first)
	for index := 0; index < len(x.runnable) && x.err == nil; index++ {
		t := x.runnable[index]
		if t.dependencyCount > 0 || t.isFinished || t.isSuspended {
			continue
		}
		if !t.isEvaluated && t.DecidingSlots.Overlaps(e.slots) {
			t.runPhase((*Executor).evaluateTask)
		}
		if t.tally.decidingSlots.Covers(t.DecidingSlots) && t.unfinishedCheckCount == 0 && !t.isSuspended &&
			x.err == nil {
			t.runPhase((*Executor).finishTask)
		}
	}
	x.runnable = dropFirst(x.runnable, len(x.runnable))
}

func (e *Executor) evaluateTask(t *task) {
	x := &e.execution
	verdict := Verdict{Version: t.Version, DecidingSlots: t.DecidingSlots &^ e.slots, HasWaited: t.isRegistered}
	if bits.OnesCount64(uint64(t.Participants)) > 1 {
		verdict.Recipients = t.Participants
	}
	if t.isCheck {
		verdict.DecidingSlots = t.Participants &^ e.slots
	}
	decided, isDecided := x.decisions.findOutcome(t.Ordered)
	switch {
	case t.Version > t.Deadline || t.Deadline > t.Version.Add(object.MaxTransactionLifetime):
		verdict.Outcome = object.Outcome{Version: t.Version, Status: object.StatusExpired}
	case isDecided && !t.isCheck: // I7
		verdict.Outcome = decided
	default:
		var writes []object.KeyedRecord
		verdict.Outcome, writes = object.Evaluate(&t.Transaction, t.Version, t)
		t.sealWrites(writes)
		t.restoreIndexes(&verdict.Outcome)
	}
	if err := t.verify(t); err != nil {
		x.err = err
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
	return t.isEvaluated && !t.isCheck && outcome.Version == t.Version &&
		outcome.Status != object.StatusStale && outcome.Status != object.StatusExpired
}

// getDecision returns the decision of a deciding task, which is valid until the next call.
func (t *task) getDecision() *decision {
	x := &t.executor.execution
	x.decision = decision{ID: t.ID, Deadline: t.Deadline, DecidingSlots: t.DecidingSlots, Outcome: t.tally.outcome}
	return &x.decision
}

func (e *Executor) finishTask(t *task) {
	if t.isCheck {
		t.finishCheck()
		return
	}
	x := &e.execution
	t.applyChecks()
	outcome := t.tally.outcome
	if outcome.Version == t.Version && outcome.Status == object.StatusApplied {
		e.installWrites(t)
		if slices.ContainsFunc(t.heldKeys, object.IsDirectory) {
			t.sealWrites(object.CreateParents(&t.Transaction, t.Creations, t.Version, t))
			e.installWrites(t)
		}
		if t.GetPolicyChange() != nil {
			e.policies.addSet(t.GetPolicies().ApplyChange(&t.Transaction, t.Version))
		}
	}
	if t.isDeciding() {
		x.decisions.addDecision(t.getDecision())
	}
	if t.isEvaluated {
		x.output.Completions = append(x.output.Completions, Completion{Version: t.Version, ID: t.ID, Outcome: outcome})
	}
	t.isFinished = true
	if t.isRegistered {
		t.releaseHolds()
	}
	for _, dependent := range t.dependents {
		dependent.dependencyCount--
		if dependent.dependencyCount == 0 {
			x.runnable = append(x.runnable, dependent)
		}
	}
}

// maxHashSampleCount is the number of one-second samples that replicas compare.
const maxHashSampleCount = 32

func (x *execution) appendToJournal(log int, version object.Timestamp, message codec.Message) {
	x.buffer = codec.Append(x.buffer[:0], message)
	appendItem(&x.journal[log], version, x.buffer)
}

// retireTasks moves the finished tasks at the head of the window to the journal.
func (e *Executor) retireTasks() {
	x := &e.execution
	count := 0
	for ; count < len(x.window) && x.window[count].isFinished && x.err == nil; count++ {
		t := x.window[count]
		if !t.isRecorded && !t.isSuspended {
			t.runPhase((*Executor).recordTask)
		}
		if t.isSuspended {
			break
		}
		x.windowOperationCount -= t.countOperations()
		t.resumePrefixReaders()
		x.freeTask(t)
	}
	x.window = dropFirst(x.window, count)
}

// recordTask adds the oldest task to the journal, the history and the directory times.
func (e *Executor) recordTask(t *task) {
	x := &e.execution
	for index := range t.installed {
		t.recordChange(&t.installed[index])
	}
	e.directories.recordTask(t)
	if t.verdict.Recipients != 0 {
		x.appendToJournal(verdictLog, t.Version, &t.verdict)
	}
	if t.isDeciding() {
		x.appendToJournal(decisionLog, t.Version, t.getDecision())
	}
	if last := len(x.hashes) - 1; len(t.installed) > 0 &&
		(last < 0 || x.hashes[last].Timestamp.GetLogTime()/time.Second != t.Version.GetLogTime()/time.Second) {
		x.hashes = append(x.hashes[max(0, len(x.hashes)-maxHashSampleCount):], HashSample{t.Version, x.summary.Hash})
	}
	t.isRecorded = true
}
