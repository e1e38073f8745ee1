package admission

import "sync/atomic"

// Window is a sender's adaptive bound on its requests in flight to one
// receiver. A rejection costs the receiver a part of what a request costs, so a
// sender at many times its capacity must drop the excess itself.
//
// Concurrent adjustments may overwrite each other, which only delays adaptation.
type Window struct {
	minimum, maximum int64
	inFlight, limit  atomic.Int64
}

// NewWindow returns a window that is open to maximum.
func NewWindow(minimum, maximum int64) *Window {
	window := &Window{minimum: minimum, maximum: maximum}
	window.limit.Store(maximum)
	return window
}

// TryAcquire reports whether one more request may be sent.
func (w *Window) TryAcquire() bool {
	limit := w.limit.Load()
	if w.inFlight.Load() >= limit {
		return false
	}
	if w.inFlight.Add(1) > limit {
		w.inFlight.Add(-1)
		return false
	}
	return true
}

// Release ends a request. isRejected says that the receiver was overloaded,
// which narrows the window to the requests that remain in flight.
func (w *Window) Release(isRejected bool) {
	if inFlight := w.inFlight.Add(-1); isRejected {
		w.limit.Store(max(w.minimum, min(w.limit.Load(), inFlight)))
	}
}

// Widen opens the window by a step. The caller does so periodically.
func (w *Window) Widen() {
	limit := w.limit.Load()
	w.limit.Store(min(w.maximum, limit+limit/8+1))
}

// GetInFlight returns the number of requests in flight.
func (w *Window) GetInFlight() int64 { return w.inFlight.Load() }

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
