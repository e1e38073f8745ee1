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
	// results has room for the result of each attempt.
	results chan error
}

func startLinkAttempts(ctx context.Context, count int, attempt func(ctx context.Context, index int) error) *linkAttempts {
	a := &linkAttempts{results: make(chan error, count)}
	ctx, a.cancel = context.WithCancel(ctx)
	for index := range count {
		go func() {
			err := attempt(ctx, index)
			if err == nil {
				a.hasSucceeded.Store(true)
			}
			a.results <- err
		}()
	}
	return a
}

// awaitSuccess may be called once. It counts timeout in ticks, so that a pause of this process is no failure.
func (a *linkAttempts) awaitSuccess(timeout time.Duration) bool {
	const tickCount = 10
	ticker := time.NewTicker(timeout / tickCount)
	defer ticker.Stop()
	for resultCount, elapsedTicks := 0, 0; resultCount < cap(a.results) && elapsedTicks < tickCount && !a.hasSucceeded.Load(); {
		select {
		case <-ticker.C:
			elapsedTicks++
		case <-a.results:
			resultCount++
		}
	}
	return a.hasSucceeded.Load()
}
