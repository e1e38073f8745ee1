// Package admission bounds the work that nodes and clients accept, so that
// overload becomes explicit rejections instead of queues.
package admission

import (
	"fmt"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/object"
)

// Limiter bounds the count and the bytes of the requests in flight.
type Limiter struct {
	maxCount, maxBytes int64
	count, bytes       atomic.Int64
	// rejection is built once, because rejecting must cost less than serving.
	rejection error
}

// NewLimiter returns a limiter whose rejections name kind.
func NewLimiter(kind string, maxCount, maxBytes int64) *Limiter {
	rejection := fmt.Errorf("%s in flight reached the limit of %d requests or %d bytes: %w", kind, maxCount, maxBytes, object.ErrOverloaded)
	return &Limiter{maxCount: maxCount, maxBytes: maxBytes, rejection: rejection}
}

// Acquire admits a request of size bytes or returns object.ErrOverloaded. An
// idle limiter admits a request of any size.
func (l *Limiter) Acquire(size int64) error {
	count, bytes := l.count.Add(1), l.bytes.Add(size)
	if count > l.maxCount || bytes > l.maxBytes && count > 1 {
		l.Release(size)
		return l.rejection
	}
	return nil
}

// Release ends a request that Acquire admitted with size.
func (l *Limiter) Release(size int64) {
	l.bytes.Add(-size)
	l.count.Add(-1)
}

// GetCount returns the number of requests in flight.
func (l *Limiter) GetCount() int64 { return l.count.Load() }
