package cachelease

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// A key gets no validity above Config.MaxDelay while its writes exceed one per minWriteInterval by
// more than maxWriteBurst. The burst covers a file that is written and given a mode and a time.
const minWriteInterval, maxWriteBurst = time.Second, 3

// slot has the validities of the keys that hash to it. A collision can shorten a new
// validity or delay a write, but never releases a write early.
type slot struct {
	// leasedUntil is the end of the latest validity.
	leasedUntil atomic.Int64
	// drainedAt is the time at which a leaky bucket of the writes is empty.
	drainedAt atomic.Int64
}

// recordWrite requires Directory.mutex.
func (s *slot) recordWrite(now time.Duration) {
	level := min(max(time.Duration(s.drainedAt.Load())-now, 0), maxWriteBurst*minWriteInterval)
	s.drainedAt.Store(int64(now + level + minWriteInterval))
}

func (s *slot) isFrequentlyWritten(now time.Duration) bool {
	return time.Duration(s.drainedAt.Load())-now > maxWriteBurst*minWriteInterval
}

func hashKey(key string) uint64 { return xxh3.HashString(key) }

// getSlot separates absent keys from present ones, so that a create does not
// wait for the readers of its existing parent directories.
func (d *Directory) getSlot(hash uint64, isAbsent bool) *slot {
	if isAbsent {
		hash = ^hash
	}
	return &d.slots[(hash>>32)*uint64(len(d.slots))>>32]
}

// grantValidity makes the writes of s wait for up to requested, and returns until when.
func (d *Directory) grantValidity(now time.Duration, s *slot, requested time.Duration) (until time.Duration) {
	duration := min(requested, d.config.Validity)
	if d.config.MaxDelay > 0 && s.isFrequentlyWritten(now) {
		duration = min(duration, d.config.MaxDelay)
	}
	until = min(now+duration, time.Duration(d.rosterExpiry.Load()))
	raiseTime(&s.leasedUntil, until)
	return until
}

// raiseTime sets value to at least until.
func raiseTime(value *atomic.Int64, until time.Duration) {
	for previous := value.Load(); previous < int64(until) && !value.CompareAndSwap(previous, int64(until)); {
		previous = value.Load()
	}
}
