package filelock

import (
	"math"
	"math/rand/v2"
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
)

func TestLockRangesMatchModel(t *testing.T) {
	const size = 24
	random := rand.New(rand.NewPCG(1, 2))
	var locks []lockRange
	// The model holds 0 for no lock, 1 for a shared one and 2 for an exclusive one.
	var model [2][size]int
	for step := range 5000 {
		owner, start, level := random.IntN(2), random.IntN(size), random.IntN(3)
		end := start + random.IntN(size-start)
		requested := lockRange{owner: uint64(owner), start: uint64(start), end: uint64(end), isExclusive: level == 2}
		isConflict := false
		for _, other := range model[1-owner][start : end+1] {
			isConflict = isConflict || other+level > 2
		}
		if level == 0 {
			locks = removeRange(locks, &requested)
		} else if actual := findConflict(locks, &requested) != nil; actual != isConflict {
			t.Fatalf("step %d: conflict of %+v with %+v = %t, expected %t", step, requested, locks, actual, isConflict)
		} else if isConflict {
			continue
		} else {
			locks = addRange(locks, requested)
		}
		for index := start; index <= end; index++ {
			model[owner][index] = level
		}
	}
}

func FuzzLockTable(f *testing.F) {
	codectest.FuzzMessage(f, lockTable{delegateID: 1, locks: []lockRange{{sessionID: 2, end: math.MaxInt64, isFlock: true}}})
}

func FuzzLockWaiter(f *testing.F) {
	codectest.FuzzMessage(f, lockWaiter{ticket: 1, requested: lockRange{sessionID: 2, end: math.MaxInt64}})
}

func FuzzLockQueue(f *testing.F) {
	f.Add(append([]byte{queueSlotSize - 1, lockQueueFormatVersion}, make([]byte, 2*queueSlotSize)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if count := len(decodeLockQueue(data)); count > len(data)/queueSlotSize {
			t.Errorf("decoded %d waiters from %d bytes", count, len(data))
		}
	})
}
