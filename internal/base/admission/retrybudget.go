package admission

import "sync/atomic"

// RetryBudget limits retries to a fraction of the successful requests.
type RetryBudget struct {
	debt atomic.Int64
}

const (
	successesPerRetry = 10
	retryBurst        = 100
)

// RecordSuccess earns a fraction of a retry.
func (b *RetryBudget) RecordSuccess() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// TrySpend reports whether a retry is allowed.
func (b *RetryBudget) TrySpend() bool {
	if b.debt.Load() >= retryBurst*successesPerRetry {
		return false
	}
	b.debt.Add(successesPerRetry)
	return true
}
