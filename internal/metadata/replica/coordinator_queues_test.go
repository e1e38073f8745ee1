package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
)

func newTransactionOfCost(cost int64) *object.Transaction {
	mutationCost := new(object.Mutation).GetCost()
	return &object.Transaction{Mutations: make([]object.Mutation, cost/mutationCost+1)}
}

func newFixedLag(lag time.Duration) func() func() time.Duration {
	finish := func() time.Duration { return lag }
	return func() func() time.Duration { return finish }
}

func TestOrdinaryTransactionDoesNotWaitBehindExpensiveOnes(t *testing.T) {
	queues := newSubmitQueues(func() time.Duration { return time.Hour }, newFixedLag(0))
	countStarted := func(transaction *object.Transaction, count int) (startedCount int) {
		for range count {
			queue, cost := queues.selectQueue(transaction, 0, false)
			queue.Enter(cost, timeouts.SubmitQueue, func(err error) {
				require.NoError(t, err)
				startedCount++
			})
		}
		return startedCount
	}
	require.Equal(t, 1, countStarted(newTransactionOfCost(admission.MaxConcurrentExecutionCost), 10))
	require.Equal(t, 2, countStarted(newTransactionOfCost(admission.MinCommitLimit/2), 10))
	require.Equal(t, 100, countStarted(newTransactionOfCost(0), 100))
}

// A voter on a slow host delays every commit, however few are in flight.
func TestSlowCommitsLeaveTheConfiguredLogRate(t *testing.T) {
	const logRate, size, latency, roundCount = 16 << 20, 2 << 10, drainTime * 4 / 3, 50
	var now time.Duration
	queues := newSubmitQueues(func() time.Duration { return now }, newFixedLag(0))
	queues.guaranteeLogRate(logRate)
	_, cost := queues.selectQueue(new(object.Transaction), size, false)
	var samples []admission.Sample
	for range roundCount {
		for _, sample := range samples {
			queues.ordinary.FinishSample(sample, true)
		}
		samples = nil
		for !queues.isAnyFull() {
			queues.ordinary.Enter(cost, timeouts.SubmitQueue, func(error) { samples = append(samples, queues.ordinary.StartSample(cost)) })
		}
		now += latency
	}
	require.GreaterOrEqual(t, float64(len(samples)*size)/latency.Seconds(), float64(logRate), "bytes a second")
}

func TestLongTransactionsStallOthersForUnderOnePercentOfTheTime(t *testing.T) {
	const duration, latency = 10 * time.Minute, 250 * time.Millisecond
	// sendContinuously returns the number of long transactions that were executed.
	sendContinuously := func(othersPerHeartbeat int64, lag time.Duration) (count int) {
		var now time.Duration
		queues := newSubmitQueues(func() time.Duration { return now }, newFixedLag(lag))
		queue, cost := queues.selectQueue(newTransactionOfCost(200<<20), 0, false)
		isWaiting := false
		for ; now < duration; now += timeouts.Heartbeat {
			queues.exclusive.executedCount.Add(othersPerHeartbeat)
			queues.rejectExpired()
			if isWaiting {
				continue
			}
			isWaiting = true
			queue.Enter(cost, timeouts.SubmitQueue, func(err error) {
				isWaiting = false
				if err != nil {
					require.ErrorIs(t, err, object.ErrOverloaded)
					return
				}
				sample := queue.StartSample(cost)
				now += latency
				count++
				queue.FinishSample(sample, true)
			})
		}
		return count
	}
	busyCount := sendContinuously(100, latency)
	require.Greater(t, busyCount, 10)
	require.Less(t, time.Duration(busyCount)*latency, duration/100)
	idleCount := sendContinuously(0, latency)
	require.InEpsilon(t, int64(duration/(occupancyFactor*200<<20)), idleCount, 0.1)
	require.Equal(t, idleCount, sendContinuously(100, toleratedLag), "long transactions that delay no others")
}

func TestLagWatchReportsTheLongestWaitForStability(t *testing.T) {
	s := newScript(t, 4, 4)
	s.publishServing()
	s.advanceTime(time.Minute)
	finish := s.watchStableLag()
	for _, lag := range []time.Duration{40 * time.Millisecond, 200 * time.Millisecond, 30 * time.Millisecond} {
		s.advanceTime(lag)
		s.stable.Advance(s.GetLogTime())
	}
	require.InDelta(t, 200*time.Millisecond, finish(), float64(time.Microsecond))
}

func TestWaitingTransactionsAreBoundedInBytes(t *testing.T) {
	const size, queuedCount = 1 << 20, 48
	queues := newSubmitQueues(func() time.Duration { return 0 }, newFixedLag(0))
	queue, cost := queues.selectQueue(newTransactionOfCost(0), size, false)
	var errs []error
	for range queuedCount + 2 {
		queue.Enter(cost, timeouts.SubmitQueue, func(err error) { errs = append(errs, err) })
	}
	require.Len(t, errs, 2)
	require.NoError(t, errs[0])
	require.ErrorIs(t, errs[1], object.ErrOverloaded)
	for range queuedCount {
		queue.FinishSample(queue.StartSample(cost), false)
	}
	require.Equal(t, make([]error, queuedCount), errs[2:])
}
