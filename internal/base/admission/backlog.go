package admission

import (
	"sync/atomic"
	"time"
)

// Backlog is a sender's adaptive bound on the requests that a receiver may not
// have read yet: those after the newest one that it has answered. Earlier
// requests that wait for a commit do not count, because they use no processor.
//
// Concurrent adjustments may overwrite each other, which only delays adaptation.
type Backlog struct {
	minimum, initial int64
	limit            atomic.Int64
	// Invariant: answered <= sent. Both are sequence numbers.
	sent, answered atomic.Int64
}

// NewBacklog returns an empty backlog.
func NewBacklog(minimum, initial int64) *Backlog {
	backlog := &Backlog{minimum: minimum, initial: initial}
	backlog.limit.Store(initial)
	return backlog
}

func (b *Backlog) getLength() int64 { return b.sent.Load() - b.answered.Load() }

// IsFull reports whether the next request must wait or fail.
func (b *Backlog) IsFull() bool { return b.getLength() >= b.limit.Load() }

// Add counts a request and returns its sequence number.
func (b *Backlog) Add() int64 { return b.sent.Add(1) }

// GetSentCount returns the number of calls of Add.
func (b *Backlog) GetSentCount() int64 { return b.sent.Load() }

// Remove records that the request with sequence has ended.
func (b *Backlog) Remove(sequence int64) {
	for answered := b.answered.Load(); answered < sequence && !b.answered.CompareAndSwap(answered, sequence); {
		answered = b.answered.Load()
	}
}

// Adjust steers the time that requests spend queued toward target. The caller
// measures queueDelay periodically, with a request that needs no work.
func (b *Backlog) Adjust(queueDelay, target time.Duration) {
	length := b.getLength()
	// A sender with so few requests is not the cause of a delay.
	if queueDelay <= target || length > b.minimum {
		b.limit.Store(max(b.minimum, getDelayLimit(b.limit.Load(), length, b.initial, queueDelay, target)))
	}
}
