package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A Throttle sends at most sentPerAccepted requests for each accepted one,
	// and throttleSlack more, so that a light client is never throttled.
	sentPerAccepted = 1.5
	throttleSlack   = 24
	// proportionSlack keeps a single rejection from shedding anything.
	proportionSlack = 3
	// throttleMemory is the time constant of the counts' exponential decay.
	throttleMemory = 500 * time.Millisecond
	// throttleDuration is how long throttling continues after a rejection.
	throttleDuration = time.Second
)

// Throttle drops at random the requests that a receiver would reject. A Window
// cannot do that for a receiver that rejects quickly or has many senders. Without
// a recent rejection each method costs one atomic load.
//
// The zero value is ready for use. Times are readings of one monotonic clock.
type Throttle struct {
	activeUntil atomic.Int64

	mutex             sync.Mutex
	offered, accepted float64
	decayedAt         time.Duration
}

func (t *Throttle) isActive(now time.Duration) bool { return int64(now) < t.activeUntil.Load() }

// lockAndDecay leaves t.mutex locked.
func (t *Throttle) lockAndDecay(now time.Duration) {
	t.mutex.Lock()
	if elapsed := now - t.decayedAt; elapsed > throttleMemory/32 {
		factor := math.Exp(-float64(elapsed) / float64(throttleMemory))
		t.offered, t.accepted, t.decayedAt = t.offered*factor, t.accepted*factor, now
	}
}

// Admit counts a request, and reports whether to send it.
func (t *Throttle) Admit(now time.Duration) bool {
	if !t.isActive(now) {
		return true
	}
	t.lockAndDecay(now)
	defer t.mutex.Unlock()
	t.offered++
	return rand.Float64()*t.offered < sentPerAccepted*t.accepted+throttleSlack
}

// AdmitInProportion returns true as often as the counted requests are accepted. It
// sheds a costlier kind of request alike, whose share would otherwise grow.
func (t *Throttle) AdmitInProportion(now time.Duration) bool {
	if !t.isActive(now) {
		return true
	}
	t.lockAndDecay(now)
	defer t.mutex.Unlock()
	return rand.Float64()*t.offered < t.accepted+proportionSlack
}

// RecordResult counts the answer to a request that Admit let through.
func (t *Throttle) RecordResult(now time.Duration, isRejected bool) {
	if isRejected {
		t.activeUntil.Store(int64(now + throttleDuration))
	} else if t.isActive(now) {
		t.lockAndDecay(now)
		defer t.mutex.Unlock()
		t.accepted++
	}
}
