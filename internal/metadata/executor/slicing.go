package executor

import (
	"iter"

	"tierstore.example/tierstore/internal/base/object"
)

// An expensive transaction is evaluated, installed and recorded in time slices, and transactions
// that do not overlap it finish in between. It is then like a task that awaits a verdict, so the
// schedule changes no outcome (I2). See journal/execution-cost.md.
const (
	// defaultSliceCost is in the unit of object.Transaction.GetCost.
	defaultSliceCost = 512 << 10
	// maxUnslicedCount bounds the operations, hints and creations of a task that runs to completion.
	maxUnslicedCount = 64
	// keyCost and keyByteCost are the work of one phase on one key.
	keyCost, keyByteCost = 1 << 10, 4
)

// isExpensive reports whether o may take longer than a time slice.
func (o *Ordered) isExpensive(sliceCost int64) bool {
	if o.countOperations()+len(o.Hints)+len(o.Creations) > maxUnslicedCount {
		return true
	}
	for index := range o.Creations {
		if isLongKey(o.Creations[index].Directory) {
			return true
		}
	}
	return o.GetOperationCost() > sliceCost
}

// slicedPhase is a coroutine that runs one phase of a task.
type slicedPhase struct {
	task   *task
	resume func() (struct{}, bool)
	stop   func()
}

// sliceScheduler gives time slices to the phases of expensive tasks in turn.
type sliceScheduler struct {
	queue []slicedPhase
	// yield is not nil while a phase runs, which may spend budget.
	yield  func(struct{}) bool
	budget int64
}

// runPhase runs phase at once, or suspends an expensive task until phase has run in slices.
func (t *task) runPhase(phase func(*Executor, *task)) {
	if !t.isSliced {
		phase(t.executor, t)
		return
	}
	s := &t.executor.execution.scheduler
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		s.yield = yield
		phase(t.executor, t)
	})
	t.isSuspended = true
	s.queue = append(s.queue, slicedPhase{t, resume, stop})
}

// SpendCost implements object.CostMeter. The caller holds no lock but executionMutex.
func (t *task) SpendCost(cost int64) {
	s := &t.executor.execution.scheduler
	yield := s.yield
	if yield == nil {
		return
	}
	s.budget -= cost
	if s.budget <= 0 {
		yield(struct{}{})
		s.yield = yield
	}
}

func (t *task) spendKeyCost(key string) { t.SpendCost(int64(keyCost + keyByteCost*len(key))) }

// runSlice resumes suspended tasks until they have spent budget.
func (e *Executor) runSlice(budget int64) {
	x, s := &e.execution, &e.execution.scheduler
	for s.budget = budget; s.budget > 0 && len(s.queue) > 0 && x.err == nil; {
		phase := s.queue[0]
		s.queue = dropFirst(s.queue, 1)
		_, phase.task.isSuspended = phase.resume()
		s.yield = nil
		if phase.task.isSuspended {
			s.queue = append(s.queue, phase)
		} else {
			e.runTasks(phase.task)
			e.retireTasks()
		}
	}
}

// stopExecution releases the coroutines, of which a started one first completes its phase.
func (e *Executor) stopExecution(cause error) {
	e.executionMutex.Lock()
	defer e.executionMutex.Unlock()
	x := &e.execution
	for _, phase := range x.scheduler.queue {
		phase.stop()
	}
	x.scheduler, x.err = sliceScheduler{}, cause
}

var _ object.CostMeter = (*task)(nil)
