// Package throttle keeps the mount's callers out of queues in which they could neither time out nor
// be interrupted. It delays and refuses calls, and changes no result.
package throttle

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// ExpiringFlag holds the clock time at which it ends, or zero.
type ExpiringFlag struct{ until atomic.Int64 }

// Activate sets f for at least duration.
func (f *ExpiringFlag) Activate(duration time.Duration) {
	f.until.Store(max(f.until.Load(), int64(clock.Now()+duration)))
}

// IsActive reads the clock only while f may be set.
func (f *ExpiringFlag) IsActive() bool {
	until := f.until.Load()
	if until != 0 && int64(clock.Now()) >= until {
		return !f.until.CompareAndSwap(until, 0)
	}
	return until != 0
}
