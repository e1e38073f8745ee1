package admission

import (
	"sync/atomic"
	"time"
)

// maxYieldTime is just below the scheduler's time slice.
const maxYieldTime = 8 * time.Millisecond

// Yielder gives the work that a process has accepted priority over new requests. Go's scheduler
// has no priorities, and a preempted goroutine waits behind all runnable ones, even if it holds the
// lock that heartbeats need. So while a yield takes longer than maxYieldTime, a reader
// yields after each request. The excess stays in the sockets, where a Backlog measures it.
//
// The zero value is ready for use. See journal/admission.md.
type Yielder struct {
	// dueAt is the time.Duration from which readers yield.
	dueAt atomic.Int64
}

// IsDue reports whether the caller must yield and then call RecordYield.
func (y *Yielder) IsDue(now time.Duration) bool { return int64(now) >= y.dueAt.Load() }

// RecordYield records a yield that lasted from start to end.
func (y *Yielder) RecordYield(start, end time.Duration) {
	if end-start <= maxYieldTime {
		y.dueAt.Store(int64(end + queueDelayInterval))
	}
}
