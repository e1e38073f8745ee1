package mount

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/object"
)

// One result answers the lookup, the open and the reads of a file only if its
// validity outlasts them. It counts from the start of the read, so the mount asks
// for more where the network or the kernel is slow. See journal/mount-speed.md.
const (
	maxExtraValidity = object.MaxValidity - object.DefaultValidity
	// A directory that is read again within hotDirectoryAge gets the longest validity.
	hotDirectoryAge = 100 * time.Millisecond
	// refreshMargin is added to a round trip to give the remaining validity at
	// which a result that lookups use is read again.
	refreshMargin = 700 * time.Microsecond
	// A refresh of a file is useful only if further lookups are likely. Every path
	// needs its directories, so one lookup is enough for those.
	minFileLookupCount, minDirectoryLookupCount = 3, 1
	// minReadCount exceeds the lookup and the two reads of a whole small file.
	minReadCount = 4
)

// percentileEstimator tracks the 90th percentile of durations of up to
// object.MaxValidity. A lost update only slows it down.
type percentileEstimator struct{ estimate atomic.Int64 }

func (e *percentileEstimator) getEstimate() time.Duration { return time.Duration(e.estimate.Load()) }

// addSample ignores a duration that no validity could cover.
func (e *percentileEstimator) addSample(sample time.Duration) {
	if sample > object.MaxValidity {
		return
	}
	estimate := e.getEstimate()
	step := max(estimate/8, 50*time.Microsecond)
	if sample <= estimate {
		step /= -9
	}
	e.estimate.Store(int64(max(estimate+step, 0)))
}

// validityEstimator measures how much validity the reading of a small file uses up.
type validityEstimator struct {
	// roundTrip passes before the lookup's result arrives, and readTime between the
	// open and the read that finds the end. That grows when requests queue in the
	// kernel, which is when further round trips would cost the most.
	roundTrip, readTime percentileEstimator
}

func (e *validityEstimator) getExtraValidity() time.Duration {
	return min(e.roundTrip.getEstimate()+e.readTime.getEstimate(), maxExtraValidity)
}

// recordResult takes a result that has just arrived, elapsed after its read was sent.
func (e *validityEstimator) recordResult(read *client.ReadRequest, result *client.Object, elapsed time.Duration) {
	if result.ValidUntil != 0 {
		// The wait for a write in flight costs no validity.
		e.roundTrip.addSample(min(elapsed, object.DefaultValidity+read.ExtraValidity-(result.ValidUntil-clock.Now())))
	}
}

// isHotDirectory takes the latest result for key, which may be nil.
func (v *volume) isHotDirectory(key string, recent *snapshot) bool {
	return isDirectoryKey(key) && recent.isYoungerThan(hotDirectoryAge) && (recent.Exists() || key == v.prefix)
}

// shouldRefresh counts a lookup that s has answered. It returns true once, in time
// for the next result to arrive within the validity. So an idle mount sends nothing.
func (v *volume) shouldRefresh(s *snapshot, minLookupCount int32) bool {
	if s.isRefreshing.Load() || s.lookupCount.Add(1) < minLookupCount {
		return false
	}
	lead := v.validity.roundTrip.getEstimate() + refreshMargin
	if isDirectoryKey(s.Key) {
		lead = max(lead, (s.ValidUntil-s.receivedAt)/2)
	}
	remaining := s.ValidUntil - clock.Now()
	return remaining > 0 && remaining < lead && s.isRefreshing.CompareAndSwap(false, true)
}
