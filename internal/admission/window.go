package admission

import "sync/atomic"

// Window is a sender's adaptive bound on its requests in flight to one
// receiver. A rejection costs the receiver a part of what a request costs, so a
// sender at many times its capacity must drop the excess itself.
type Window struct {
	minimum, maximum int64
	inFlight         atomic.Int64
	// scaledLimit is the limit in units of 1/windowScale request.
	scaledLimit atomic.Int64
}

// windowScale is the number of successes that widen a window by one request.
// It makes about one request in windowScale a rejection at the receiver.
const windowScale = 32

// NewWindow returns a window that is open to maximum.
func NewWindow(minimum, maximum int64) *Window {
	window := &Window{minimum: minimum, maximum: maximum}
	window.scaledLimit.Store(maximum * windowScale)
	return window
}

// TryAcquire reports whether one more request may be sent.
func (w *Window) TryAcquire() bool {
	if w.inFlight.Add(1)*windowScale > w.scaledLimit.Load() {
		w.inFlight.Add(-1)
		return false
	}
	return true
}

// Release ends a request. isRejected says that the receiver was overloaded,
// which narrows the window to the requests that remain in flight. Concurrent
// updates may overwrite each other, which only delays the adaptation.
func (w *Window) Release(isRejected bool) {
	inFlight, scaledLimit := w.inFlight.Add(-1), w.scaledLimit.Load()
	if isRejected {
		w.scaledLimit.Store(max(w.minimum*windowScale, min(scaledLimit, inFlight*windowScale)))
	} else if scaledLimit < w.maximum*windowScale {
		w.scaledLimit.Add(1)
	}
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
