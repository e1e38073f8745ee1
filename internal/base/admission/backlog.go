package admission

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// Backlog is a sender's adaptive bound on the requests that a receiver may not
// have read yet: those after the newest one that it has answered. Earlier
// requests that wait for a commit do not count, because they use no processor.
// Requests beyond the bound may wait in a first-in, first-out queue.
//
// Concurrent adjustments may overwrite each other, which only delays adaptation.
type Backlog struct {
	minimum, initial int64
	limit            atomic.Int64
	// Invariant: answered <= sent. Both are sequence numbers.
	sent, answered atomic.Int64
	// reservedCount is the number of waiters that have a reservation.
	reservedCount atomic.Int64
	// waiterCount is waiters.Len(), for readers without the mutex.
	waiterCount atomic.Int64
	mutex       sync.Mutex
	waiters     list.List
}

// BacklogWaiter is a request in the queue of a Backlog.
type BacklogWaiter struct {
	// Ready is closed when the waiter has left the queue, with or without a reservation.
	Ready chan struct{}
	// Backlog.mutex guards these fields. element is nil once the waiter has left the queue.
	element        *list.Element
	hasReservation bool
}

// NewBacklog returns an empty backlog.
func NewBacklog(minimum, initial int64) *Backlog {
	backlog := &Backlog{minimum: minimum, initial: initial}
	backlog.limit.Store(initial)
	return backlog
}

func (b *Backlog) getLength() int64 {
	return b.sent.Load() - b.answered.Load() + b.reservedCount.Load()
}

// IsFull reports whether the next request must wait or fail.
func (b *Backlog) IsFull() bool { return b.waiterCount.Load() > 0 || b.getLength() >= b.limit.Load() }

// Add counts a request and returns its sequence number.
func (b *Backlog) Add() int64 { return b.sent.Add(1) }

// GetSentCount returns the number of calls of Add.
func (b *Backlog) GetSentCount() int64 { return b.sent.Load() }

// Remove records that the request with sequence has ended.
func (b *Backlog) Remove(sequence int64) {
	for answered := b.answered.Load(); answered < sequence && !b.answered.CompareAndSwap(answered, sequence); {
		answered = b.answered.Load()
	}
	b.dispatchWaiters()
}

// Adjust steers the time that requests spend queued toward target. The caller
// measures queueDelay periodically, with a request that needs no work.
func (b *Backlog) Adjust(queueDelay, target time.Duration) {
	length := b.getLength()
	// A sender with so few requests is not the cause of a delay.
	if queueDelay <= target || length > b.minimum {
		b.limit.Store(max(b.minimum, getDelayLimit(b.limit.Load(), length, b.initial, queueDelay, target)))
		b.dispatchWaiters()
	}
}

// GetWaiterCount returns the length of the queue.
func (b *Backlog) GetWaiterCount() int64 { return b.waiterCount.Load() }

// Enqueue adds a request to the queue. The caller must call Dequeue once.
func (b *Backlog) Enqueue() *BacklogWaiter {
	waiter := &BacklogWaiter{Ready: make(chan struct{})}
	b.mutex.Lock()
	waiter.element = b.waiters.PushBack(waiter)
	b.waiterCount.Add(1)
	b.mutex.Unlock()
	b.dispatchWaiters()
	return waiter
}

// Dequeue ends the wait. If waiter has a reservation and shouldSend is set, it counts the
// request like Add and returns its sequence number. Otherwise it returns zero.
func (b *Backlog) Dequeue(waiter *BacklogWaiter, shouldSend bool) (sequence int64) {
	b.mutex.Lock()
	if waiter.element != nil {
		b.removeWaiter(waiter)
	}
	b.mutex.Unlock()
	if !waiter.hasReservation {
		return 0
	}
	if shouldSend {
		sequence = b.Add()
	}
	b.reservedCount.Add(-1)
	b.dispatchWaiters()
	return sequence
}

// ReleaseWaiters empties the queue without reservations, so that its requests choose another receiver.
func (b *Backlog) ReleaseWaiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.waiters.Len() > 0 {
		b.removeWaiter(b.getOldestWaiter())
	}
}

// dispatchWaiters gives the oldest waiters a reservation while the limit allows it.
func (b *Backlog) dispatchWaiters() {
	if b.waiterCount.Load() == 0 || b.getLength() >= b.limit.Load() {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.waiters.Len() > 0 && b.getLength() < b.limit.Load() {
		waiter := b.getOldestWaiter()
		waiter.hasReservation = true
		b.reservedCount.Add(1)
		b.removeWaiter(waiter)
	}
}

func (b *Backlog) getOldestWaiter() *BacklogWaiter {
	waiter, _ := b.waiters.Front().Value.(*BacklogWaiter)
	return waiter
}

// removeWaiter requires b.mutex.
func (b *Backlog) removeWaiter(waiter *BacklogWaiter) {
	b.waiters.Remove(waiter.element)
	b.waiterCount.Add(-1)
	waiter.element = nil
	close(waiter.Ready)
}
