package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

// startAcquire returns once the request has been answered or is waiting.
func startAcquire(ctx context.Context, semaphore *Semaphore, cost int64, maxWait time.Duration) chan error {
	result := make(chan error, 1)
	go func() { result <- semaphore.Acquire(ctx, cost, maxWait) }()
	synctest.Wait()
	return result
}

func TestSemaphoreAdmitsInOrderWhateverTheCost(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		semaphore := NewSemaphore("tests", 1, 2, 200)
		require.NoError(t, semaphore.Acquire(t.Context(), 2, 0))
		ctx, cancel := context.WithCancel(t.Context())
		canceled := startAcquire(ctx, semaphore, 1, NoMaxWait)
		large, small := startAcquire(t.Context(), semaphore, 100, time.Hour), startAcquire(t.Context(), semaphore, 1, time.Hour)
		cancel()
		require.ErrorIs(t, <-canceled, context.Canceled)
		semaphore.Release(2)
		require.NoError(t, <-large)
		synctest.Wait()
		require.Empty(t, small)
		semaphore.AdjustLimit(func(_, inUse int64) int64 { return 10 * inUse })
		require.NoError(t, <-small)
		limit, inUse := semaphore.GetUsage()
		require.Equal(t, []int64{200, 101}, []int64{limit, inUse})
	})
}

func TestSemaphoreShortensWaitsOnlyWhileItSheds(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		semaphore := NewSemaphore("tests", 1, 1, 1)
		require.NoError(t, semaphore.Acquire(t.Context(), 1, 0))
		continuation := startAcquire(t.Context(), semaphore, 1, NoMaxWait)
		measureWait := func() time.Duration {
			start := time.Now()
			require.ErrorIs(t, semaphore.Acquire(t.Context(), 1, time.Minute), object.ErrOverloaded)
			return time.Since(start)
		}
		require.Equal(t, time.Minute, measureWait())
		require.Equal(t, sheddingMaxWait, measureWait())
		time.Sleep(sheddingDuration)
		require.Equal(t, time.Minute, measureWait())

		time.Sleep(sheddingDuration)
		for range longQueueCount {
			startAcquire(t.Context(), semaphore, 1, time.Hour)
		}
		time.Sleep(slowQueueWait + 1)
		require.Zero(t, measureWait())
		semaphore.Release(1)
		require.NoError(t, <-continuation)
	})
}

func TestThrottleSendsLittleMoreThanIsAcceptedAndRecovers(t *testing.T) {
	const capacity = 1000
	var throttle Throttle
	var now time.Duration
	// runSecond offers offeredCount requests to a receiver with a token bucket.
	runSecond := func(offeredCount int) (sentCount, acceptedCount, proportionalCount int) {
		tokens := 10.0
		for range offeredCount {
			now += time.Second / time.Duration(offeredCount)
			tokens = min(10, tokens+capacity/float64(offeredCount))
			if throttle.AdmitInProportion(now) {
				proportionalCount++
			}
			if throttle.Admit(now) {
				sentCount++
				throttle.RecordResult(now, tokens < 1)
				if tokens >= 1 {
					tokens--
					acceptedCount++
				}
			}
		}
		return sentCount, acceptedCount, proportionalCount
	}
	for _, factor := range []int{3, 10, 30} {
		runSecond(factor * capacity)
		sentCount, acceptedCount, proportionalCount := runSecond(factor * capacity)
		require.Less(t, sentCount, 2*capacity, "sent at %d times capacity", factor)
		require.Greater(t, acceptedCount, capacity*8/10, "accepted at %d times capacity", factor)
		require.InEpsilon(t, capacity, proportionalCount, 0.3, "admitted in proportion at %d times capacity", factor)
	}
	runSecond(capacity / 2)
	runSecond(capacity / 2)
	_, acceptedCount, proportionalCount := runSecond(capacity / 2)
	require.Equal(t, []int{capacity / 2, capacity / 2}, []int{acceptedCount, proportionalCount})
}

func TestThrottleKeepsTheReceiverBusyWhileAnotherLimitDropsRequests(t *testing.T) {
	const capacity, offeredRate, secondCount, admittedPerSent = 1000, 30_000, 5, 4
	var throttle Throttle
	admittedCount, sentCount, acceptedCount, tokens := 0, 0, 0, 0.0
	for index := range offeredRate * secondCount {
		now := time.Duration(index) * time.Second / offeredRate
		tokens = min(capacity/10, tokens+1.0*capacity/offeredRate)
		if !throttle.Admit(now) {
			continue
		}
		admittedCount++
		if admittedCount%admittedPerSent != 0 {
			throttle.RecordUnsent(now)
			continue
		}
		sentCount++
		throttle.RecordResult(now, tokens < 1)
		if tokens >= 1 {
			tokens--
			acceptedCount++
		}
	}
	require.Less(t, sentCount, 2*capacity*secondCount)
	require.Greater(t, acceptedCount, capacity*secondCount*9/10)
}

func TestThrottleKeepsTheProportionOfASenderWithFewAcceptedRequests(t *testing.T) {
	const offeredRate, acceptedRate, secondCount = 500, 10, 600
	var throttle Throttle
	proportionalCount := 0
	for index := range offeredRate * secondCount {
		now := time.Duration(index) * time.Second / offeredRate
		throttle.Admit(now)
		throttle.RecordResult(now, index%(offeredRate/acceptedRate) != 0)
		if throttle.AdmitInProportion(now) {
			proportionalCount++
		}
	}
	require.InEpsilon(t, acceptedRate*secondCount, proportionalCount, 0.15)
}

func TestReadersYieldAfterEachRequestUntilAYieldIsQuick(t *testing.T) {
	var yielder Yielder
	now := time.Second
	require.True(t, yielder.IsDue(now))
	yielder.RecordYield(now-maxYieldTime-1, now)
	require.True(t, yielder.IsDue(now))
	yielder.RecordYield(now-maxYieldTime, now)
	require.False(t, yielder.IsDue(now+queueDelayInterval-1))
	require.True(t, yielder.IsDue(now+queueDelayInterval))
}

func TestThrottleKeepsRejectionsNearOneThirdAndTheReceiverBusy(t *testing.T) {
	// The receiver buffers 10 ms of requests.
	const capacity, bufferSize, secondCount = 1000, 10, 30
	for _, offeredRate := range []int{3 * capacity, 10 * capacity, 30 * capacity} {
		var throttle Throttle
		rejectedCount, acceptedCount, tokens := 0, 0, 0.0
		for index := range offeredRate * secondCount {
			now := time.Duration(index) * time.Second / time.Duration(offeredRate)
			tokens = min(bufferSize, tokens+capacity/float64(offeredRate))
			if !throttle.Admit(now) {
				continue
			}
			throttle.RecordResult(now, tokens < 1)
			if tokens < 1 {
				rejectedCount++
				continue
			}
			tokens--
			acceptedCount++
		}
		require.Less(t, rejectedCount, (rejectedCount+acceptedCount)*38/100, "offered rate %d", offeredRate)
		require.Greater(t, acceptedCount, capacity*secondCount*97/100, "offered rate %d", offeredRate)
	}
}

func TestThrottleSendsLittleToAReceiverThatRejectsEverything(t *testing.T) {
	// The expected count is 4,900, with a standard deviation of 70.
	const duration, maxSentCount = 100 * time.Second, 6000
	var throttle Throttle
	sentCount := 0
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		if throttle.Admit(now) {
			sentCount++
			throttle.RecordResult(now, true)
		}
	}
	if sentCount > maxSentCount {
		t.Errorf("%d requests were sent in %v, expected at most %d", sentCount, duration, maxSentCount)
	}
}
