package mount

import (
	"context"

	"tierstore.example/tierstore/internal/mount/fusedevice"
)

type request = fusedevice.Request

// waiter is a request or a background task. GetContext must be called before
// blocking and only then, because it costs a request a goroutine handoff.
type waiter interface {
	GetContext() context.Context
}

type backgroundTask struct{ ctx context.Context }

func (t backgroundTask) GetContext() context.Context { return t.ctx }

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

func (m waitMutex) unlock() { <-m }
