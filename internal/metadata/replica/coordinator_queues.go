package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// drainTime is the queueing that the log may add to the links, and is far below a roster lease.
	drainTime = 150 * time.Millisecond
	// A transaction has drained once it is executed here, and the slowest member of the
	// roster is at most maxStabilityLag behind it.
	maxStabilityLag = 100 * time.Millisecond
	// A coordinator may always have its guaranteed log rate in flight for guaranteedLatency. The links
	// carry that in about drainTime, so a longer latency has another cause, which a smaller limit cannot remove.
	guaranteedLatency = 200 * time.Millisecond
	// That rate counts bytes. The cost of a small put is mostly that of parent directories which exist,
	// and would leave it half of the rate, so it is divided by guaranteedExecutionDivisor.
	guaranteedExecutionDivisor = 4
	// The limits on the transactions in flight at one coordinator. An ordinary
	// transaction waits at an executor for at most the expensive ones in flight.
	initialOrdinaryCost = 2 * admission.MinCommitLimit
	maxOrdinaryCost     = 8 << 20 * admission.LogByteCost
	maxExpensiveCost    = admission.MaxConcurrentExecutionCost
	// maxQueuedCost bounds each queue (I8).
	maxQueuedCost = 48 << 20 * admission.LogByteCost
)

// submitQueue is the methods of admission.Pacer that a coordinator uses.
type submitQueue interface {
	Enter(cost int64, maxWait time.Duration, start func(error))
	StartSample(cost int64) admission.Sample
	FinishSample(sample admission.Sample, hasSucceeded bool)
	RejectExpired()
}

// submitQueues holds transactions until the log has room for them. What has entered
// the log must be copied to every voter over the links that heartbeats use, so the
// excess of an overload or a stall waits here. See journal/admission.md.
type submitQueues struct {
	ordinary, expensive *admission.Pacer
	exclusive           *exclusiveQueue
}

func newSubmitQueues(getTime func() time.Duration, watchLag func() func() time.Duration) submitQueues {
	newPacer := func(kind string, initial, maximum int64) *admission.Pacer {
		return admission.NewPacer(admission.PacerConfig{
			Kind: kind, Minimum: min(admission.MinCommitLimit, maximum), Initial: initial, Maximum: maximum,
			MaxQueuedCost: maxQueuedCost, DrainTime: drainTime, GetTime: getTime,
		})
	}
	return submitQueues{
		ordinary:  newPacer("transactions", initialOrdinaryCost, maxOrdinaryCost),
		expensive: newPacer("expensive transactions", admission.MinCommitLimit, maxExpensiveCost),
		exclusive: &exclusiveQueue{
			Pacer: newPacer("very expensive transactions", 1, 1), getTime: getTime, watchLag: watchLag,
		},
	}
}

// guaranteeLogRate takes the coordinator's share of packing.Limits.GuaranteedLogRate.
func (q submitQueues) guaranteeLogRate(bytesPerSecond int64) {
	guaranteedCost := min(float64(bytesPerSecond)*guaranteedLatency.Seconds()*admission.LogByteCost, maxOrdinaryCost)
	q.ordinary.SetMinimum(max(admission.MinCommitLimit, int64(guaranteedCost)))
}

// selectQueue returns the queue of transaction, or nil, and its cost there.
func (q submitQueues) selectQueue(transaction *object.Transaction, encodedSize int, isRateGuaranteed bool) (submitQueue, int64) {
	if !admission.IsPaced(transaction) {
		return nil, 0
	}
	executionCost := transaction.GetCost()
	cost := admission.GetCommitCost(executionCost, int64(encodedSize))
	if executionCost > admission.MaxConcurrentExecutionCost {
		return q.exclusive, cost
	}
	if executionCost > admission.MaxOrdinaryExecutionCost {
		return q.expensive, cost
	}
	if isRateGuaranteed {
		executionCost /= guaranteedExecutionDivisor
	}
	return q.ordinary, admission.GetCommitCost(executionCost, int64(encodedSize))
}

// shedEarly rejects a transaction of the ordinary queue before its values are stored in a pack.
func (q submitQueues) shedEarly(transaction *object.Transaction) error {
	err := q.ordinary.ShedEarly()
	if err == nil || !admission.IsPaced(transaction) || transaction.GetCost() > admission.MaxOrdinaryExecutionCost {
		return nil
	}
	return err
}

func (q submitQueues) rejectExpired() {
	q.ordinary.RejectExpired()
	q.expensive.RejectExpired()
	q.exclusive.RejectExpired()
}

// isAnyFull reports whether a transaction may be waiting.
func (q submitQueues) isAnyFull() bool {
	return slices.ContainsFunc([]*admission.Pacer{q.ordinary, q.expensive, q.exclusive.Pacer},
		func(pacer *admission.Pacer) bool {
			limit, inUse := pacer.GetUsage()
			return inUse >= limit
		})
}
