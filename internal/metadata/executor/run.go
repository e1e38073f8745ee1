package executor

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// maxWindowLength bounds the transactions between the oldest unfinished one
	// and the newest admitted one.
	maxWindowLength = 1 << 14
	// maxEarlyVerdictCount bounds the verdicts that precede their transactions.
	maxEarlyVerdictCount = 1 << 18
	// maxPulledVerdictCount bounds the result of GetVerdicts.
	maxPulledVerdictCount = 1 << 14
)

type verdictDelivery struct {
	source   cluster.SlotSet
	verdicts []Verdict
}

// inbox is the input that Run has not taken yet.
type inbox struct {
	transactions []*Ordered
	// through is the timestamp up to which the log has been enqueued.
	through      object.Timestamp
	deliveries   []verdictDelivery
	verdictCount int
	// isFresh says that something was added since the last Run.
	isFresh bool
}

// Enqueue queues the committed batches after GetEnqueued, in merge order,
// through timestamp through.
func (e *Executor) Enqueue(batches [][]Ordered, through object.Timestamp) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, batch := range batches {
		for index := range batch {
			if batch[index].isNeededBy(e.slots) {
				e.inbox.transactions = append(e.inbox.transactions, &batch[index])
				e.progress.Backlog++
			}
		}
	}
	e.inbox.through, e.inbox.isFresh = through, true
}

// GetEnqueued returns the timestamp through which the executor has the log.
func (e *Executor) GetEnqueued() object.Timestamp {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.inbox.through
}

// DeliverVerdicts queues verdicts from any executor of source. Verdicts
// that it drops are pulled again when they block.
func (e *Executor) DeliverVerdicts(source cluster.SlotSet, verdicts []Verdict) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.inbox.verdictCount < maxEarlyVerdictCount {
		e.inbox.deliveries = append(e.inbox.deliveries, verdictDelivery{source, verdicts})
		e.inbox.verdictCount, e.inbox.isFresh = e.inbox.verdictCount+len(verdicts), true
	}
}

// GetVerdicts returns the verdicts for recipient from position first onward.
// isPruned says that the one at first is no longer kept.
func (e *Executor) GetVerdicts(recipient cluster.SlotSet, first object.Timestamp) (verdicts []Verdict, isPruned bool) {
	e.executionMutex.Lock()
	defer e.executionMutex.Unlock()
	x := &e.execution
	collect := func(verdict *Verdict) {
		if verdict.Version >= first && verdict.Recipients.Overlaps(recipient) && len(verdicts) < maxPulledVerdictCount {
			verdicts = append(verdicts, *verdict)
		}
	}
	var stored Verdict
	for _, data := range x.journal[verdictLog].iterateAfter(max(first, 1) - 1) {
		// Open has checked the segments that came from the store.
		if codec.Decode(data, &stored) != nil || len(verdicts) == maxPulledVerdictCount {
			break
		}
		collect(&stored)
	}
	for _, task := range x.window {
		collect(&task.verdict)
	}
	return verdicts, first <= x.verdictsAfter
}

// Completion is the outcome of the submission at Version.
type Completion struct {
	Version object.Timestamp
	ID      object.TransactionID
	Outcome object.Outcome
}

// Output is the result of one Run. Its slices are valid until the next.
type Output struct {
	// Verdicts must reach the executors of their recipients.
	Verdicts []Verdict
	// Completions may reach clients once their versions are stable.
	Completions []Completion
	// HasMore says that another Run can make progress without new input.
	HasMore bool
}

const (
	// runLength is the number of transactions after which Run returns its verdicts.
	runLength = 1024
	// maxQuickOperationCount bounds the work of TryRun. It takes about as long as a few
	// hand-offs to another thread.
	maxQuickOperationCount = 64
	// maxQuickCost excludes few operations with many extents, hints or parent directories.
	maxQuickCost = 1 << 20
)

// HasInput reports whether Enqueue or DeliverVerdicts has given Run something to do.
func (e *Executor) HasInput() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.inbox.isFresh
}

func isPrefixCondition(condition object.Condition) bool {
	return condition.Kind == object.IfPrefixUnchanged
}

// isInputQuick reports whether the input is small and needs no read of the store.
func (e *Executor) isInputQuick() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	count, cost := e.execution.windowOperationCount, int64(0)
	for _, transaction := range e.inbox.transactions {
		count += transaction.countOperations()
		if count > maxQuickOperationCount || slices.ContainsFunc(transaction.Conditions, isPrefixCondition) {
			return false
		}
		cost += transaction.GetCost()
		if cost > maxQuickCost {
			return false
		}
		for key := range transaction.iterateKeys() {
			if e.isCold(key) || e.table.hasTree(key) {
				return false
			}
		}
	}
	return count <= maxQuickOperationCount && e.inbox.verdictCount <= maxQuickOperationCount
}

// TryRun is Run for a caller that should not wait. It returns false, and does
// nothing, if the work may be long or is likely to read the disk.
func (e *Executor) TryRun() (output Output, ok bool, err error) {
	if !e.executionMutex.TryLock() {
		return Output{}, false, nil
	}
	if !e.isInputQuick() {
		e.executionMutex.Unlock()
		return Output{}, false, nil
	}
	output, err = e.runAndUnlock(0)
	return output, true, err
}

// Run executes what its input allows. After an error the executor is unusable.
func (e *Executor) Run() (Output, error) {
	e.executionMutex.Lock()
	return e.runAndUnlock(e.config.SliceCost)
}

// runAndUnlock takes the input, and spends budget on the suspended tasks.
func (e *Executor) runAndUnlock(budget int64) (Output, error) {
	output, applied, err := e.execute(budget)
	e.executionMutex.Unlock()
	if err == nil {
		e.applied.Advance(applied)
		e.releaseMarks(applied)
	}
	return output, err
}

func (e *Executor) execute(budget int64) (Output, object.Timestamp, error) {
	x := &e.execution

	e.mutex.Lock()
	count := countAdmissible(e.inbox.transactions, maxWindowLength-len(x.window))
	x.admitting = append(x.admitting, e.inbox.transactions[:count]...)
	deliveries, through := e.inbox.deliveries, e.inbox.through
	e.inbox = inbox{transactions: dropFirst(e.inbox.transactions, count), through: through}
	hasQueued := len(e.inbox.transactions) > 0
	if hasQueued {
		through = getTimestampBefore(e.inbox.transactions[0].Version)
	}
	e.mutex.Unlock()

	x.output = Output{Verdicts: x.output.Verdicts[:0], Completions: x.output.Completions[:0]}
	for _, delivery := range deliveries {
		for index := range delivery.verdicts {
			e.acceptVerdict(delivery.source, &delivery.verdicts[index])
		}
	}
	for _, transaction := range x.admitting {
		e.admitInOrder(transaction)
	}
	e.admitCreators(through)
	x.admitting, x.admittedThrough = dropFirst(x.admitting, count), max(x.admittedThrough, through)
	e.retireTasks()
	e.runSlice(budget)
	if x.err != nil {
		return Output{}, 0, x.err
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.progress.KeyBudgetFullAt = x.longKeys.update(e.table.getLongKeyCapacity())
	e.progress.Usage, e.progress.Hashes, e.progress.Backlog = x.summary.Usage, x.hashes, len(e.inbox.transactions)+len(x.window)
	e.progress.Missing, e.progress.BlockedAt, e.progress.IsCreatingParent = 0, 0, false
	applied := x.admittedThrough
	if len(x.window) > 0 {
		head := x.window[0]
		applied = getTimestampBefore(head.Version)
		if !head.isSuspended {
			e.progress.Missing, e.progress.BlockedAt = head.DecidingSlots&^head.tally.decidingSlots, head.Version
			e.progress.IsCreatingParent = !head.DecidingSlots.Overlaps(e.slots) && !head.isCheck
		}
	}
	x.output.HasMore = hasQueued && len(x.window) < maxWindowLength || len(x.scheduler.queue) > 0
	return x.output, applied, nil
}

// getTimestampBefore returns the last batch timestamp before version's batch.
func getTimestampBefore(version object.Timestamp) object.Timestamp {
	return version.GetPosition(0, 0) - 1
}
