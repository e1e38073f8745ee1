package admission

import (
	"context"
	"runtime"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

const (
	targetQueueDelay   = 30 * time.Millisecond
	queueDelayInterval = 20 * time.Millisecond
)

// getDelayLimit returns the limit that follows a measurement of queueing delay. It exceeds
// initial only while it is used, so that a sudden overload does not start all at once.
func getDelayLimit(limit, inUse, initial int64, delay, target time.Duration) int64 {
	if delay <= target {
		return min(max(initial, 4*inUse), limit+limit/4+1)
	}
	return min(limit, inUse*2*int64(target)/int64(target+delay))
}

// DelayLimiter is a Semaphore for work that shares processors or links with
// heartbeats and lease renewals. Its limit follows the time that those spend in
// queues. The excess waits here, where it delays nothing else. See journal/overload.md.
type DelayLimiter struct {
	*Semaphore
	initial int64
	started chan struct{}
}

// NewDelayLimiter returns a limiter. The caller calls Run.
func NewDelayLimiter(kind string, minimum, initial, maximum int64) *DelayLimiter {
	return &DelayLimiter{NewSemaphore(kind, minimum, initial, maximum), initial, make(chan struct{}, 1)}
}

// Acquire is Semaphore.Acquire.
func (l *DelayLimiter) Acquire(ctx context.Context, cost int64, maxWait time.Duration) error {
	select {
	case l.started <- struct{}{}:
	default:
	}
	return l.Semaphore.Acquire(ctx, cost, maxWait)
}

// Run adjusts the limit until ctx ends. It calls measureDelay only while there is work.
func (l *DelayLimiter) Run(ctx context.Context, measureDelay func(context.Context) (_ time.Duration, isMeasured bool)) {
	for {
		if _, inUse := l.GetUsage(); inUse == 0 {
			select {
			case <-l.started:
			case <-ctx.Done():
				return
			}
		}
		delay, isMeasured := measureDelay(ctx)
		if isMeasured {
			l.AdjustLimit(func(limit, inUse int64) int64 {
				return getDelayLimit(limit, inUse, l.initial, delay, targetQueueDelay)
			})
		}
		if clock.Sleep(ctx, queueDelayInterval) != nil {
			return
		}
	}
}

// MeasureSchedulingDelay returns the time that a runnable goroutine waits for a
// processor. A timer's lateness would not show it, because its goroutine runs next.
func MeasureSchedulingDelay(context.Context) (time.Duration, bool) {
	start := clock.GetUptime()
	runtime.Gosched()
	return clock.GetUptime() - start, true
}
