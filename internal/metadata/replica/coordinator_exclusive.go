package replica

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
)

const (
	// A transaction occupies an exclusiveQueue for occupancyFactor times its estimated
	// execution time, which bounds the executors' time and the memory that such ones fill.
	occupancyFactor = 7
	// Later commits wait while a transaction is copied, decoded and marked, although not while it is
	// executed. Once the stable timestamp lags by more than toleratedLag, they may miss their SLO.
	// That may happen for one part in stallPeriodFactor of the time, after a burst of maxStallDebt.
	toleratedLag      = 60 * time.Millisecond
	stallPeriodFactor = 250
	maxStallDebt      = 10 * time.Second
	// minStallingCost is the least cost of a transaction that can cause such a lag. A mount's
	// commit of 4,096 scattered writes costs up to 36 Mi, and its rejection would fail the descriptor.
	minStallingCost = 48 << 20
	// minBusyRate is the transactions per second below which a stall harms nobody.
	minBusyRate = 20
)

// exclusiveQueue starts the most expensive transactions one at a time, and seldom
// enough to leave the others' commit p99 alone. See journal/admission.md.
type exclusiveQueue struct {
	*admission.Pacer
	getTime func() time.Duration
	// watchLag is readService.watchStableLag. finishWatch is its result for the transaction in flight.
	watchLag    func() (finish func() time.Duration)
	finishWatch func() time.Duration
	// executedCount counts all transactions that this process has executed.
	executedCount atomic.Int64
	// isStopped says that no heartbeat will come, so the waiting transactions must fail now.
	isStopped atomic.Bool

	mutex sync.Mutex
	// finished, if not nil, is the sample of a transaction that occupies the queue until releaseAt.
	finished  *admission.Sample
	releaseAt time.Duration
	// The stalls so far are paid off at debtEnd. The last was at stalledAt, after stalledCount transactions.
	debtEnd, stalledAt time.Duration
	stalledCount       int64
}

// Enter implements submitQueue.
func (q *exclusiveQueue) Enter(cost int64, maxWait time.Duration, start func(error)) {
	q.Pacer.Enter(cost, maxWait, func(err error) {
		if err != nil {
			start(err)
			return
		}
		err = q.checkStallDebt(cost)
		start(err)
		if err != nil {
			// Decoding it took time too, so its sender must not get through the queue at once.
			q.releaseLater(q.Pacer.StartSample(cost))
		}
	})
}

func (q *exclusiveQueue) checkStallDebt(cost int64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getTime()
	remaining := q.debtEnd - maxStallDebt - now
	isBusy := float64(q.executedCount.Load()-q.stalledCount) > minBusyRate*(now-q.stalledAt).Seconds()
	if cost < minStallingCost || remaining <= 0 || !isBusy {
		return nil
	}
	return fmt.Errorf("transaction of cost %d would delay other commits, as earlier ones have; split it or retry in %v: %w",
		cost, remaining.Round(time.Millisecond), object.ErrOverloaded)
}

// StartSample implements submitQueue.
func (q *exclusiveQueue) StartSample(cost int64) admission.Sample {
	q.finishWatch = q.watchLag()
	return q.Pacer.StartSample(cost)
}

// FinishSample implements submitQueue.
func (q *exclusiveQueue) FinishSample(sample admission.Sample, hasSucceeded bool) {
	lag := q.finishWatch()
	if !hasSucceeded {
		q.Release(sample.Cost)
		return
	}
	now := q.getTime()
	q.mutex.Lock()
	// The debt follows the cost and not the lag, which a failover can stretch.
	if lag > toleratedLag && sample.Cost >= minStallingCost {
		q.debtEnd = max(q.debtEnd, now) + stallPeriodFactor*time.Duration(sample.Cost)
		q.stalledAt, q.stalledCount = now, q.executedCount.Load()
	}
	q.mutex.Unlock()
	q.releaseLater(sample)
}

func (q *exclusiveQueue) releaseLater(sample admission.Sample) {
	q.mutex.Lock()
	q.finished = &sample
	q.releaseAt = max(q.releaseAt, sample.StartedAt) + occupancyFactor*time.Duration(sample.Cost)
	q.mutex.Unlock()
	q.RejectExpired()
}

// RejectExpired implements submitQueue. It also starts the next transaction, at the
// heartbeat nearest to its time.
func (q *exclusiveQueue) RejectExpired() {
	var releasedCost int64
	q.mutex.Lock()
	if q.finished != nil && (q.getTime() >= q.releaseAt-timeouts.Heartbeat/2 || q.isStopped.Load()) {
		releasedCost, q.finished = q.finished.Cost, nil
	}
	q.mutex.Unlock()
	q.Release(releasedCost)
}

// watchStableLag starts to measure how long timestamps from now on take to become stable.
// finish ends that, and returns the longest time.
func (r *readService) watchStableLag() (finish func() time.Duration) {
	watch := &lagWatch{reads: r, awaited: r.GetLogTime()}
	r.stable.Wait(watch.awaited, watch.awaitNext)
	return watch.finish
}

type lagWatch struct {
	reads *readService

	mutex sync.Mutex
	// awaited is the oldest timestamp that is not known to be stable.
	awaited    object.Timestamp
	maxLag     time.Duration
	isFinished bool
}

func (w *lagWatch) recordLag() {
	w.maxLag = max(w.maxLag, w.reads.GetLogTime().GetLogTime()-w.awaited.GetLogTime())
}

func (w *lagWatch) awaitNext(err error) {
	next := w.reads.stable.Get() + 1
	w.mutex.Lock()
	w.recordLag()
	w.awaited = next
	isFinished := w.isFinished
	w.mutex.Unlock()
	if err == nil && !isFinished {
		w.reads.stable.Wait(next, w.awaitNext)
	}
}

func (w *lagWatch) finish() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recordLag()
	w.isFinished = true
	return w.maxLag
}
