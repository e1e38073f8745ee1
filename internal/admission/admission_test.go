package admission

import (
	"errors"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/object"
)

func TestLimiterBoundsCountAndBytes(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		sizes      []int64
		expectedOK int64
	}{
		{"count", []int64{1, 1, 1, 1}, 3},
		{"bytes", []int64{60, 41, 40}, 2},
		{"oversized request on an idle limiter", []int64{1000, 1}, 1},
	} {
		limiter := NewLimiter("tests", 3, 100)
		for _, size := range testCase.sizes {
			if err := limiter.Acquire(size); err != nil && !errors.Is(err, object.ErrOverloaded) {
				t.Errorf("%s: Acquire(%d) = %v", testCase.name, size, err)
			}
		}
		if actual := limiter.GetCount(); actual != testCase.expectedOK {
			t.Errorf("%s: admitted %d of %v, expected %d", testCase.name, actual, testCase.sizes, testCase.expectedOK)
		}
	}
}

func TestWindowKeepsRejectionsRareAndTheReceiverBusy(t *testing.T) {
	const capacity, roundCount = 100, 200
	window, servedCount, rejectedCount := NewWindow(4, 3000), 0, 0
	for round := range roundCount {
		sentCount := 0
		for window.TryAcquire() {
			sentCount++
		}
		for index := sentCount; index > 0; index-- {
			if window.Release(index > capacity); index <= capacity {
				servedCount++
			} else if round > 0 {
				rejectedCount++
			}
		}
		window.Adjust(0, time.Millisecond)
	}
	if servedCount != capacity*roundCount || rejectedCount > servedCount/7 {
		t.Errorf("served %d and rejected %d, expected %d and at most one step of widening a round", servedCount, rejectedCount, capacity*roundCount)
	}
}

func TestWindowConvergesOnTheTargetDelay(t *testing.T) {
	const serviceTime, target = 100 * time.Microsecond, 40 * time.Millisecond
	window := NewWindow(4, 4096)
	for round := range 50 {
		for window.TryAcquire() {
			continue
		}
		delay := time.Duration(window.GetInFlight()) * serviceTime
		if window.Adjust(delay, target); round > 5 && (delay < target/2 || delay > 2*target) {
			t.Fatalf("round %d: queue delay = %v, expected about %v", round, delay, target)
		}
		for window.GetInFlight() > 0 {
			window.Release(false)
		}
	}
}

func TestRetryBudgetFollowsSuccesses(t *testing.T) {
	var budget RetryBudget
	countRetries := func() (count int) {
		for budget.TrySpend() {
			count++
		}
		return count
	}
	burst := countRetries()
	for range 5 * successesPerRetry {
		budget.RecordSuccess()
	}
	if earned := countRetries(); burst != retryBurst || earned != 5 {
		t.Errorf("allowed %d and then %d retries, expected %d and 5", burst, earned, retryBurst)
	}
}
