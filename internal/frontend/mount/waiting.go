package mount

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

type request = fusedevice.Request

// waiter is a request or a background task. GetContext must be called before
// blocking and only then, because it costs a request a goroutine handoff.
type waiter = interface {
	GetContext() context.Context
}

type backgroundTask struct{ ctx context.Context }

func (t backgroundTask) GetContext() context.Context { return t.ctx }

// lazyContext is a waiter's context for a call that usually does not block, and
// uses its context before it does.
type lazyContext struct{ waiter }

func (c lazyContext) Deadline() (time.Time, bool) { return c.GetContext().Deadline() }
func (c lazyContext) Done() <-chan struct{}       { return c.GetContext().Done() }
func (c lazyContext) Err() error                  { return c.GetContext().Err() }
func (c lazyContext) Value(key any) any           { return c.GetContext().Value(key) }

// waitMutex is a mutex that may be held across requests to the store. Waiting
// for it ends with the waiter's context.
type waitMutex chan struct{}

func newWaitMutex() waitMutex { return make(waitMutex, 1) }

func (m waitMutex) tryLock() bool {
	select {
	case m <- struct{}{}:
		return true
	default:
		return false
	}
}

func (m waitMutex) lock(w waiter) error {
	if m.tryLock() {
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

func (m waitMutex) isLocked() bool { return len(m) > 0 }

func (m waitMutex) unlock() { <-m }
