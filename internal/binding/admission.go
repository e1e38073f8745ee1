package binding

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/object"
)

// A lease is beneficial if it saves many lookups for each write that it delays, and a
// delayed receipt also delays every later write. The penalty is the number of
// lookups for which a key is not leased after it has delayed one. It adapts so
// that few receipts are held. See journal/cache-leases.md.
const (
	minPenalty = 16
	// A key is bound after penalty/penaltyPerStreak lookups without a write.
	penaltyPerStreak = 4
	// The penalty doubles or halves if of windowLength timestamps at least
	// highHeldCount or at most lowHeldCount were held.
	windowLength, highHeldCount, lowHeldCount = 64, 12, 3
)

// slot is the state of the keys that hash to it. A collision can deny a lease
// or delay a write, but never shortens a lease.
type slot struct {
	// leasedUntil is the end of the latest validity.
	leasedUntil atomic.Int64
	// debt counts the lookups that remain of a penalty.
	debt atomic.Int32
	// streak has a tag of the last key that a holder looked up in its high half,
	// and the number of consecutive lookups of it in the low half.
	streak atomic.Uint32
}

// admission decides which keys are leased. It needs no lock, because a lost
// update changes only that decision.
type admission struct {
	slots      []slot
	penalty    atomic.Int32
	maxPenalty int32
	// Directory.mutex guards the fields below. The counts describe the current
	// window, and isHeld the timestamp received.
	reportCount, heldCount int
	received               object.Timestamp
	isHeld                 bool
}

func hashKey(key string) uint64 { return xxh3.HashString(key) }

// getSlot separates absent keys from present ones, so that a create does not
// wait for the readers of its existing parent directories.
func (a *admission) getSlot(hash uint64, isAbsent bool) *slot {
	if isAbsent {
		hash = ^hash
	}
	return &a.slots[(hash>>32)*uint64(len(a.slots))>>32]
}

// admitLookup counts a lookup and reports whether it may be leased.
func (a *admission) admitLookup(s *slot) bool {
	debt := s.debt.Load()
	if debt > 0 {
		s.debt.Store(min(debt, a.penalty.Load()) - 1)
	}
	return debt == 0
}

// admitBinding counts a holder's lookup and reports whether it may be bound.
func (a *admission) admitBinding(s *slot, hash uint64) bool {
	tag, streak := uint32(hash)&^math.MaxUint16, s.streak.Load()
	if streak&^math.MaxUint16 != tag {
		streak = tag
	}
	if int32(streak-tag) >= a.penalty.Load()/penaltyPerStreak-1 {
		return true
	}
	s.streak.Store(streak + 1)
	return false
}

// recordWrite ends the streak of s, and penalizes it if it had a binding.
func (a *admission) recordWrite(s *slot, wasBound bool) {
	if s.streak.Load() != 0 {
		s.streak.Store(0)
	}
	if wasBound {
		a.penalize(s)
	}
}

func (a *admission) penalize(s *slot) { s.debt.Store(a.penalty.Load()) }

// recordReport notes whether the receipt of received is held, and returns true
// the first time that it is.
func (a *admission) recordReport(received object.Timestamp, isHeld bool) bool {
	if received != a.received {
		a.received, a.isHeld = received, false
		if a.reportCount++; a.reportCount > windowLength {
			a.adaptPenalty()
		}
	}
	if !isHeld || a.isHeld {
		return false
	}
	a.isHeld = true
	a.heldCount++
	return true
}

func (a *admission) adaptPenalty() {
	if a.heldCount >= highHeldCount {
		a.penalty.Store(min(2*a.penalty.Load(), a.maxPenalty))
	} else if a.heldCount <= lowHeldCount {
		a.penalty.Store(max(a.penalty.Load()/2, min(minPenalty, a.maxPenalty)))
	}
	a.reportCount, a.heldCount = 1, 0
}

// raiseTime sets value to at least until.
func raiseTime(value *atomic.Int64, until time.Duration) {
	for previous := value.Load(); previous < int64(until) && !value.CompareAndSwap(previous, int64(until)); {
		previous = value.Load()
	}
}
