package admission

import (
	"errors"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/virtualtime"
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

func TestBacklogConvergesOnTheTargetDelay(t *testing.T) {
	const serviceTime, target = 100 * time.Microsecond, 40 * time.Millisecond
	backlog := NewBacklog(4, 4096)
	for round := range 50 {
		var sequence int64
		for !backlog.IsFull() {
			sequence = backlog.Add()
		}
		delay := time.Duration(backlog.getLength()) * serviceTime
		backlog.Adjust(delay, target)
		if round > 5 && (delay < target/2 || delay > 2*target) {
			t.Fatalf("round %d: queue delay = %v, expected about %v", round, delay, target)
		}
		backlog.Remove(sequence)
	}
}

func TestBacklogIgnoresRequestsBeforeAnAnsweredOne(t *testing.T) {
	backlog := NewBacklog(3, 3)
	first, _, third := backlog.Add(), backlog.Add(), backlog.Add()
	wasFull := backlog.IsFull()
	backlog.Remove(third)
	backlog.Remove(first)
	if !wasFull || backlog.getLength() != 0 {
		t.Errorf("was full = %t and length = %d, expected true and 0", wasFull, backlog.getLength())
	}
}

func countAttempts(trySpend func() bool) (count int) {
	for trySpend() {
		count++
	}
	return count
}

func TestRetryBudgetFollowsSuccesses(t *testing.T) {
	var budget RetryBudget
	burst := countAttempts(budget.TrySpend)
	for range 5 * successesPerRetry {
		budget.RecordSuccess()
	}
	if earned := countAttempts(budget.TrySpend); burst != retryBurst || earned != 5 {
		t.Errorf("allowed %d and then %d retries, expected %d and 5", burst, earned, retryBurst)
	}
}

func TestRetryBudgetSavesHalfASecondOfRequests(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const rate = 2000
		var budget RetryBudget
		for range 30 * rate {
			budget.RecordSuccess()
			time.Sleep(time.Second / rate)
		}
		if count := countAttempts(budget.TrySpend); count < rate*45/100 || count > rate*55/100 {
			t.Errorf("allowed %d hedges at %d requests a second, expected about %d", count, rate, rate/2)
		}
	})
}

func TestOnlyTheOverdraftOfARetryBudgetRefillsWithTime(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var budget RetryBudget
		burst := countAttempts(budget.TrySpendWithOverdraft)
		time.Sleep(time.Second)
		refill := countAttempts(budget.TrySpendWithOverdraft)
		time.Sleep(time.Hour)
		if burst != retryBurst+retryOverdraft || refill != overdraftRefillRate || budget.TrySpend() {
			t.Errorf("allowed %d and then %d retries, expected %d, %d and no hedge", burst, refill, retryBurst+retryOverdraft, overdraftRefillRate)
		}
	})
}
