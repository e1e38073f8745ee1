package clientcore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/rpc/attempt"
)

// A call that finds the window of every node full waits in the client, which costs the nodes nothing.
// That absorbs a pause of the client or of its nodes. Once one call has had to give up, the overload is
// sustained, a long queue would only add latency, and the client sheds. See journal/client-queue.md.
const (
	// The queue holds the requests that the client has recently sent in maxQueueTime.
	maxQueueTime                   = 2 * time.Second
	minQueueLength, maxQueueLength = 1 << 10, 1 << 17
	// Shedding lasts for sheddingTicks after the last rejection. The queue then holds the requests of one tick.
	sheddingTicks = 20
	// It also starts once the queues have held the requests of standingLengthTicks for maxStandingTicks.
	standingLengthTicks, maxStandingTicks = 8, 160
	// minOutageWaiterCount calls may wait out an outage, whatever the client's rate.
	minOutageWaiterCount = 8192
	// The estimate of the rate rises within rateRiseTicks, and outlasts a stall of the nodes for rateFallTicks.
	rateRiseTicks, rateFallTicks = 4, 200
)

// errCached ends a queued read whose key an earlier one has fetched meanwhile. After a write, all reads of a hot key
// miss until the first has left the queue. Sending them all would make the work for each read rise with the delay.
var errCached = errors.New("the client's cache has the key")

// freshKeys is a *recordCache, except in a simulation.
type freshKeys interface{ isFresh(key string) bool }

// queueLimiter bounds the calls that wait for a node. The zero value is ready.
type queueLimiter struct {
	waitingCount atomic.Int64
	// remainingSheddingTicks counts down from the last call that a full window failed.
	remainingSheddingTicks atomic.Int64
	// requestsPerTick is requestRate, rounded down.
	requestsPerTick atomic.Int64
	// The monitor owns these fields. requestRate is in requests per tick.
	requestRate   float64
	standingTicks int
	saturationMeter
}

// recordTick takes the number of requests that the client has sent since the last tick, and of those in the nodes' queues.
func (q *queueLimiter) recordTick(sentCount, queuedCount int64) {
	change := float64(sentCount) - q.requestRate
	q.requestRate += max(change/rateRiseTicks, change/rateFallTicks)
	q.requestsPerTick.Store(int64(q.requestRate))
	q.remainingSheddingTicks.Store(max(0, q.remainingSheddingTicks.Load()-1))
	q.remainingSaturatedTicks.Store(max(0, q.remainingSaturatedTicks.Load()-1))
	q.standingTicks++
	if float64(queuedCount) <= standingLengthTicks*q.requestRate || sentCount == 0 {
		q.standingTicks = 0
	}
	if q.standingTicks >= maxStandingTicks {
		q.startShedding()
	}
}

func (q *queueLimiter) getMaxLength() int64 {
	return min(max(q.requestsPerTick.Load()*int64(maxQueueTime/monitorInterval), minQueueLength), maxQueueLength)
}

// hasRoom reports whether another call may wait for a window.
func (q *queueLimiter) hasRoom() bool {
	if q.remainingSheddingTicks.Load() > 0 {
		return q.waitingCount.Load() < q.requestsPerTick.Load()
	}
	return q.waitingCount.Load() < q.getMaxLength()
}

// hasRoomInOutage reports whether another call may wait for a node to serve.
func (q *queueLimiter) hasRoomInOutage() bool {
	return q.waitingCount.Load() < max(q.getMaxLength(), minOutageWaiterCount)
}

func (q *queueLimiter) startShedding() {
	// Under overload every call gets here, and they would contend for the cache line.
	if q.remainingSheddingTicks.Load() != sheddingTicks {
		q.remainingSheddingTicks.Store(sheddingTicks)
	}
}

// recordFullWindow notes that e has no room for the call.
func (v *invocation) recordFullWindow(e *endpoint) {
	v.lastErr = errWindowFull
	if v.queuedAt.IsZero() {
		v.queuedAt = time.Now()
	}
	if v.traffic > trafficCommit || !e.backlog.IsFull() {
		return
	}
	if v.fullNode == nil || e.backlog.GetWaiterCount() < v.fullNode.backlog.GetWaiterCount() {
		v.fullNode = e
	}
}

// mayAwaitWindow reports whether the call waits, and starts shedding if it does not.
func (v *invocation) mayAwaitWindow() bool {
	if !v.isQueueClosed() && (v.hasWaited || v.pool.queue.hasRoom()) && time.Since(v.queuedAt) < maxQueueTime {
		return true
	}
	v.pool.queue.startShedding()
	return false
}

// leaveQueue ends the wait for fullNode after event, and reports whether the request has been sent there.
func (v *invocation) leaveQueue(ctx context.Context, event attempt.Event) (isSent bool, _ error) {
	e, waiter := v.fullNode, v.waiter
	v.waiter = nil
	if event != attempt.Delivered && v.cache != nil && v.cache.isFresh(v.key) {
		e.backlog.Dequeue(waiter, false)
		return false, errCached
	}
	v.attempts.StartPass()
	isUsable := v.pool.isPinned || e.isHealthy()
	shouldSend := event == attempt.Signaled && isUsable && v.checkAlive(ctx) == nil && e.windows[v.traffic].Acquire(0) == nil
	sequence := e.backlog.Dequeue(waiter, shouldSend)
	switch {
	case sequence != 0:
		v.attempts.MarkTried(e)
		v.sendRequest(e, sequence)
	case shouldSend:
		e.windows[v.traffic].Release(0)
	case !isUsable:
		// The call now waits for an outage, if at all.
		v.lastErr, v.queuedAt = nil, time.Time{}
	}
	return sequence != 0, nil
}
