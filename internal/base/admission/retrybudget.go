package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// successesPerRetry successful requests earn one extra attempt.
	successesPerRetry = 10
	// A budget starts with retryBurst extra attempts. It saves that many, or the requests of
	// retryBurstTime if that is more, which covers those in flight when a site falls silent.
	retryBurst     = 100
	retryBurstTime = 500 * time.Millisecond
	// rateMemory is the time constant of the average rate of successes.
	rateMemory = 5 * time.Second
	// retryOverdraft is the debt that retries may cause, and overdraftRefillRate what each second
	// repays of it. They carry a light sender through an outage, in which it earns nothing.
	retryOverdraft, overdraftRefillRate = 500, 20
	// settlementInterval is the number of successes that share one reading of the clock.
	settlementInterval = 64
)

// RetryBudget limits the attempts after a request's first to a fraction of the successful
// requests, so that the work per request does not rise with delay. The zero value is ready for use.
type RetryBudget struct {
	// unsettledCount is the number of successes since settledAt.
	unsettledCount atomic.Int64

	mutex     sync.Mutex
	settledAt time.Time
	// balance is in attempts. Invariant: balance >= -retryOverdraft.
	balance float64
	// recentCount is the number of successes, each weighted by its age.
	recentCount float64
}

// RecordSuccess earns a fraction of an attempt.
func (b *RetryBudget) RecordSuccess() {
	if b.unsettledCount.Add(1) == settlementInterval {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.settleBalance()
	}
}

// settleBalance requires b.mutex.
func (b *RetryBudget) settleBalance() {
	now := time.Now()
	if b.settledAt.IsZero() {
		b.settledAt, b.balance = now, retryBurst
	}
	elapsed, successCount := now.Sub(b.settledAt).Seconds(), float64(b.unsettledCount.Swap(0))
	b.settledAt, b.recentCount = now, b.recentCount*math.Exp(-elapsed/rateMemory.Seconds())+successCount
	if b.balance < 0 {
		b.balance = min(0, b.balance+overdraftRefillRate*elapsed)
	}
	capacity := max(retryBurst, b.recentCount*retryBurstTime.Seconds()/rateMemory.Seconds())
	b.balance = min(capacity, b.balance+successCount/successesPerRetry)
}

func (b *RetryBudget) trySpendDownTo(floor float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.settleBalance()
	if b.balance-1 < floor {
		return false
	}
	b.balance--
	return true
}

// TrySpend reports whether a hedge is allowed: an attempt beside one that may still succeed.
func (b *RetryBudget) TrySpend() bool { return b.trySpendDownTo(0) }

// TrySpendWithOverdraft reports whether a retry is allowed, without which the request fails.
func (b *RetryBudget) TrySpendWithOverdraft() bool { return b.trySpendDownTo(-retryOverdraft) }
