package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// For each accepted request a Throttle sends the next one, and extraPerAccepted more at
	// random. It also sends throttleSlack, so that a light client is never throttled.
	extraPerAccepted = 0.5
	throttleSlack    = 24
	// proportionSlack keeps a single rejection from shedding anything.
	proportionSlack = 3
	// throttleMemory is the time constant of the counts' exponential decay.
	throttleMemory = 500 * time.Millisecond
	// throttleDuration is how long throttling continues after a rejection.
	throttleDuration = time.Second
)

// Throttle drops the requests that a receiver would reject, because a
// rejection costs the receiver a part of what service costs. Without a recent
// rejection each method costs one atomic load.
//
// The zero value is ready for use. Times are readings of one monotonic clock.
type Throttle struct {
	activeUntil atomic.Int64

	mutex             sync.Mutex
	offered, accepted float64
	decayedAt         time.Duration
	// creditCount is the number of next requests that are certain to be sent.
	creditCount int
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
	if rand.Float64()*t.offered < extraPerAccepted*t.accepted+throttleSlack {
		return true
	}
	hasCredit := t.creditCount > 0
	t.creditCount = max(0, t.creditCount-1)
	return hasCredit
}

func (t *Throttle) addCredit() { t.creditCount = min(t.creditCount+1, int(t.accepted)+throttleSlack) }

// RecordUnsent replaces RecordResult for an admitted request that another limit of the sender dropped.
func (t *Throttle) RecordUnsent(now time.Duration) {
	if t.isActive(now) {
		t.lockAndDecay(now)
		defer t.mutex.Unlock()
		t.addCredit()
	}
}

// AdmitInProportion returns true as often as the counted requests are accepted. It
// sheds a costlier kind of request alike, whose share would otherwise grow.
func (t *Throttle) AdmitInProportion(now time.Duration) bool {
	if !t.isActive(now) {
		return true
	}
	t.lockAndDecay(now)
	defer t.mutex.Unlock()
	return rand.Float64()*(t.offered-proportionSlack) < t.accepted
}

// RecordResult counts the answer to a request that Admit let through.
func (t *Throttle) RecordResult(now time.Duration, isRejected bool) {
	if isRejected {
		t.activeUntil.Store(int64(now + throttleDuration))
	} else if t.isActive(now) {
		t.lockAndDecay(now)
		defer t.mutex.Unlock()
		t.accepted++
		t.addCredit()
	}
}
