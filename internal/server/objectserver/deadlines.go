package objectserver

import (
	"context"
	"sync"
	"time"
)

const (
	// maxRequestTime bounds the work on a request whatever its caller asks for.
	maxRequestTime = 30 * time.Second
	// deadlineGranularity is the interval whose deadlines share one timer.
	deadlineGranularity = 32 * time.Millisecond
)

// deadlineContexts shares one context among the requests with nearly the same
// deadline. It holds at most maxRequestTime/deadlineGranularity of them.
type deadlineContexts struct {
	parent   context.Context
	origin   time.Time
	mutex    sync.Mutex
	contexts map[time.Duration]context.Context
}

// getContext returns a context that ends less than deadlineGranularity after
// deadline, and after maxRequestTime at the latest.
func (d *deadlineContexts) getContext(deadline time.Time) context.Context {
	end := time.Since(d.origin) + maxRequestTime
	if !deadline.IsZero() {
		end = min(end, deadline.Sub(d.origin))
	}
	end = end.Truncate(deadlineGranularity) + deadlineGranularity
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if ctx, exists := d.contexts[end]; exists {
		return ctx
	}
	ctx, cancel := context.WithDeadline(d.parent, d.origin.Add(end))
	d.contexts[end] = ctx
	context.AfterFunc(ctx, func() {
		cancel()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.contexts, end)
	})
	return ctx
}
