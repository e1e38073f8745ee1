package fstree

import (
	"context"
	"time"
)

// BackgroundTask is the Waiter of work that no request waits for.
type BackgroundTask struct{ Ctx context.Context }

// GetContext implements Waiter.
func (t BackgroundTask) GetContext() context.Context { return t.Ctx }

// LazyContext is a waiter's context for a call that usually does not block, and
// uses its context before it does.
type LazyContext struct{ Waiter }

// Deadline implements context.Context.
func (c LazyContext) Deadline() (time.Time, bool) { return c.GetContext().Deadline() }

// Done implements context.Context.
func (c LazyContext) Done() <-chan struct{} { return c.GetContext().Done() }

// Err implements context.Context.
func (c LazyContext) Err() error { return c.GetContext().Err() }

// Value implements context.Context.
func (c LazyContext) Value(key any) any { return c.GetContext().Value(key) }

// WaitMutex is a mutex that may be held across requests to the store. Waiting
// for it ends with the waiter's context.
type WaitMutex chan struct{}

// NewWaitMutex returns an unlocked mutex.
func NewWaitMutex() WaitMutex { return make(WaitMutex, 1) }

// TryLock reports whether it has locked m without waiting.
func (m WaitMutex) TryLock() bool {
	select {
	case m <- struct{}{}:
		return true
	default:
		return false
	}
}

// Lock returns an error if the context of w ends first.
func (m WaitMutex) Lock(w Waiter) error {
	if m.TryLock() {
		return nil
	}
	ctx := w.GetContext()
	select {
	case m <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// IsLocked reports whether anyone holds m.
func (m WaitMutex) IsLocked() bool { return len(m) > 0 }

// Unlock may run on another goroutine than Lock.
func (m WaitMutex) Unlock() { <-m }
