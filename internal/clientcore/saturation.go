package clientcore

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// A waiting call costs the nodes nothing, but it costs the client a stack and several wakeups. In a process that is
// short of processor time the queue thus lengthens the run queue, which shrinks the windows and lets the cache leases
// lapse, so that still more calls wait. A saturated client therefore has no queue.
// See journal/bug-client-collapses-on-full-windows.md.
const (
	// A client is saturated once it has shed or had a long queue for minSaturatedTime, and every scheduling
	// delay in that time was at least minSaturatedDelay. The burst that follows a pause ends sooner.
	minSaturatedDelay, minSaturatedTime = 5 * time.Millisecond, time.Second
	// maxCountedDelay keeps one measurement that includes a pause from deciding.
	maxCountedDelay = minSaturatedTime / 4
)

var errSaturated = fmt.Errorf("the client's process is short of processor time, and no node has room for a request: %w", ErrOverloaded)

// saturationMeter tells whether the client's own process is the bottleneck.
type saturationMeter struct {
	// remainingSaturatedTicks counts down from the last long scheduling delay of a saturated client that sheds.
	remainingSaturatedTicks atomic.Int64
	// delayedTime is the duration of the current series of long scheduling delays. The monitor owns it.
	delayedTime time.Duration
}

func (m *saturationMeter) isSaturated() bool { return m.remainingSaturatedTicks.Load() > 0 }

// measureSaturation precedes each tick. It calls measureDelay only while the client sheds or its queue is long.
func (q *queueLimiter) measureSaturation(ctx context.Context, measureDelay func(context.Context) (time.Duration, bool)) {
	var delay time.Duration
	if q.remainingSheddingTicks.Load() > 0 || float64(q.waitingCount.Load()) > max(minQueueLength, standingLengthTicks*q.requestRate) {
		delay, _ = measureDelay(ctx)
	}
	if delay < minSaturatedDelay {
		q.delayedTime = 0
		return
	}
	q.delayedTime += monitorInterval + min(delay, maxCountedDelay)
	if q.delayedTime >= minSaturatedTime || q.isSaturated() {
		q.remainingSaturatedTicks.Store(sheddingTicks)
	}
}

// shedIfSaturated returns errSaturated if the client is saturated and no node of its route has room.
// That costs far less than preparing a request and trying each node.
func (p *pool) shedIfSaturated() error {
	if !p.queue.isSaturated() || slices.ContainsFunc(p.route.Load().endpoints, func(e *endpoint) bool { return !e.backlog.IsFull() }) {
		return nil
	}
	// Only the monitor ends the saturation.
	p.ensureMonitor()
	p.queue.startShedding()
	return errSaturated
}

// isQueueClosed reports whether saturation forbids the call to wait. Transfers of blocks and
// advisory locks are not counted in the backlogs, and are too few to saturate the client.
func (v *invocation) isQueueClosed() bool {
	return v.traffic <= trafficCommit && v.pool.queue.isSaturated()
}
