package clientcore

import (
	"math/rand/v2"
	"sync/atomic"
)

const (
	// hotSlotsPerNode limits a key to about a quarter of one node's fair share of a
	// client's requests. What exceeds that spreads over the site.
	hotSlotsPerNode = 4
	// One request in hotSampleInterval writes the table, so that it stays in the
	// processors' caches.
	hotSampleInterval = 64
)

// hotKeys holds the hashes of a sample of the recent requests' keys. A key with the
// share s of the requests is in its slot for the share s/(s+1/len) of the time.
type hotKeys []atomic.Uint64

// recordRequest reports whether a request for the key with hash may go to any node.
func (h hotKeys) recordRequest(hash uint64) bool {
	slot := &h[hash%uint64(len(h))]
	if slot.Load() == hash {
		return true
	}
	if rand.N(hotSampleInterval) == 0 {
		slot.Store(hash)
	}
	return false
}

// samplesPerGroup makes it rare that a group with its fair share seems to have twice that.
const samplesPerGroup = 16

// groupShares counts a sample of the recent reads by their group of homes.
type groupShares struct {
	// Invariant: counts[index] is the number of samples that equal index.
	samples, counts []atomic.Int32
}

func newGroupShares(groupCount int) *groupShares {
	s := &groupShares{make([]atomic.Int32, samplesPerGroup*groupCount), make([]atomic.Int32, groupCount)}
	for position := range s.samples {
		s.samples[position].Store(int32(position % groupCount))
		s.counts[position%groupCount].Add(1)
	}
	return s
}

// recordRequest reports whether a read exceeds maxOverload times the fair share of group index.
func (s *groupShares) recordRequest(index int, maxOverload int32) bool {
	maxCount := maxOverload * samplesPerGroup
	if rand.N(hotSampleInterval) == 0 {
		s.counts[s.samples[rand.N(len(s.samples))].Swap(int32(index))].Add(-1)
		s.counts[index].Add(1)
	}
	count := s.counts[index].Load()
	return count > maxCount && rand.N(count) >= maxCount
}
