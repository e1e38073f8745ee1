package clientcore

import (
	"sync/atomic"
	"time"
)

const (
	// The estimate moves by 1/medianStepDivisor for each sample, so it doubles in 11 samples.
	medianStepDivisor = 16
	// Below minMedianLatency a probe's round trip is accurate enough, and the estimate is not written.
	minMedianLatency = time.Millisecond
)

// medianLatency estimates the median of recent latencies. Unlike a mean, it ignores the few
// reads that wait for a write. The zero value has no samples.
type medianLatency struct{ excess atomic.Int64 }

// get returns zero while the median is at most minMedianLatency.
func (m *medianLatency) get() time.Duration {
	if excess := time.Duration(m.excess.Load()); excess > 0 {
		return minMedianLatency + excess
	}
	return 0
}

// record may lose a concurrent sample.
func (m *medianLatency) record(latency time.Duration) {
	excess := time.Duration(m.excess.Load())
	median := minMedianLatency + excess
	if latency > median {
		m.excess.Store(int64(excess + median/medianStepDivisor))
	} else if excess > 0 {
		m.excess.Store(int64(max(0, excess-median/medianStepDivisor)))
	}
}

// latencyLifetime is the time after its last sample for which an expiringLatency has an estimate.
const latencyLifetime = 5 * time.Second

// expiringLatency is a medianLatency of events that may stop.
type expiringLatency struct {
	median medianLatency
	// expiresAt is a clock time.
	expiresAt atomic.Int64
}

func (e *expiringLatency) get(now time.Duration) time.Duration {
	if int64(now) >= e.expiresAt.Load() {
		return 0
	}
	return e.median.get()
}

func (e *expiringLatency) record(latency, now time.Duration) {
	if int64(now) >= e.expiresAt.Swap(int64(now+latencyLifetime)) {
		e.median.excess.Store(int64(max(0, latency-minMedianLatency)))
	} else {
		e.median.record(latency)
	}
}
