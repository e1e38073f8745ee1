package transport

import (
	"context"
	"sync/atomic"
	"time"
)

// linkAttempts is a set of concurrent checks of one path, of which one success suffices. They run until cancel.
type linkAttempts struct {
	cancel       context.CancelFunc
	hasSucceeded atomic.Bool
	// ends has room for one value from each attempt.
	ends chan struct{}
}

func startLinkAttempts(ctx context.Context, count int, attempt func(ctx context.Context, index int) error) *linkAttempts {
	a := &linkAttempts{ends: make(chan struct{}, count)}
	ctx, a.cancel = context.WithCancel(ctx)
	for index := range count {
		go func() {
			if attempt(ctx, index) == nil {
				a.hasSucceeded.Store(true)
			}
			a.ends <- struct{}{}
		}()
	}
	return a
}

// awaitSuccess may be called once. It counts timeout in ticks, so that a pause of this process is no failure.
func (a *linkAttempts) awaitSuccess(timeout time.Duration) bool {
	const tickCount = 10
	ticker := time.NewTicker(timeout / tickCount)
	defer ticker.Stop()
	for endedCount, elapsedTicks := 0, 0; endedCount < cap(a.ends) && elapsedTicks < tickCount && !a.hasSucceeded.Load(); {
		select {
		case <-ticker.C:
			elapsedTicks++
		case <-a.ends:
			endedCount++
		}
	}
	return a.hasSucceeded.Load()
}
