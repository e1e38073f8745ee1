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
// for more where a round trip is slow. See journal/mount-speed.md.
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

// roundTripEstimator tracks the 90th percentile of the validity that is lost before
// a result arrives. A lost update only slows it down.
type roundTripEstimator struct{ percentile atomic.Int64 }

func (e *roundTripEstimator) getRoundTrip() time.Duration { return time.Duration(e.percentile.Load()) }

// getExtraValidity also covers the read of content that the lookup did not get.
func (e *roundTripEstimator) getExtraValidity() time.Duration { return e.getRoundTrip() * 3 / 2 }

// recordResult takes a result that has just arrived, elapsed after its read was sent.
func (e *roundTripEstimator) recordResult(read *client.ReadRequest, result *client.Object, elapsed time.Duration) {
	if result.ValidUntil == 0 {
		return
	}
	// The wait for a write in flight costs no validity.
	lost := min(elapsed, object.DefaultValidity+read.ExtraValidity-(result.ValidUntil-clock.Now()))
	estimate := e.getRoundTrip()
	step := max(estimate/8, 50*time.Microsecond)
	if lost <= estimate {
		step /= -9
	}
	e.percentile.Store(int64(min(max(estimate+step, 0), maxExtraValidity*2/3)))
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
	lead := v.roundTrips.getRoundTrip() + refreshMargin
	if isDirectoryKey(s.Key) {
		lead = max(lead, (s.ValidUntil-s.receivedAt)/2)
	}
	remaining := s.ValidUntil - clock.Now()
	return remaining > 0 && remaining < lead && s.isRefreshing.CompareAndSwap(false, true)
}
