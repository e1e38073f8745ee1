package client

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
