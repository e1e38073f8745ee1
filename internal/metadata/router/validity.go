package router

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
)

const (
	// validityIntervalCount is timeouts.RouterValidity in heartbeat intervals.
	validityIntervalCount = int32(timeouts.RouterValidity / timeouts.RouterHeartbeat)
	// firstIntervalCount lets the next heartbeat stop the timer, so that a serving node never wakes for it.
	firstIntervalCount = 2
)

// validityTimer measures timeouts.RouterValidity in the time for which this process runs.
// A pause counts as one timer interval, since no heartbeat could fail during it.
type validityTimer struct {
	first      *time.Timer
	hasExpired atomic.Bool
}

func startValidityTimer() *validityTimer {
	v := new(validityTimer)
	v.first = time.AfterFunc(firstIntervalCount*timeouts.RouterHeartbeat, func() { v.recordIntervals(firstIntervalCount) })
	return v
}

func (v *validityTimer) recordIntervals(elapsedCount int32) {
	if elapsedCount == validityIntervalCount {
		v.hasExpired.Store(true)
		return
	}
	time.AfterFunc(timeouts.RouterHeartbeat, func() { v.recordIntervals(elapsedCount + 1) })
}

// isResuming reports whether only a pause of this process, of up to about timeouts.Request, explains
// the age of the last heartbeat. It permits no answer: the replica that gets a request checks its own lease.
func (r *Router) isResuming() bool {
	sample := r.lastHeartbeat.Load()
	return sample != nil && !sample.validity.hasExpired.Load() && time.Since(sample.receivedAt) < timeouts.RouterValidity+timeouts.Request
}
