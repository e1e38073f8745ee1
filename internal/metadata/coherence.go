package metadata

import (
	"time"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/roster"
)

// shortLease is the longest that a silent holder delays a write.
const shortLease = 4 * time.Millisecond

// coherenceModes holds the values of Tuning.CacheCoherence. journal/cache-leases.md
// has their measurements.
var coherenceModes = map[string]binding.Config{
	// The default: short leases, with invalidations pulled by their renewals.
	"pull": {LeaseDuration: shortLease, ClientLeaseDuration: shortLease, Validity: object.MaxValidity},
	// Long leases with pushed invalidations send 2.6 times fewer requests to
	// executors, and serve nodes that read too rarely to keep a short lease. This is
	// off because one paused holder then stalls every write for up to 600 ms, and a write
	// costs two messages per holder. It suits a few reliable nodes with rare writes.
	"push": {LeaseDuration: roster.LeaseDuration, IsPushed: true, ClientLeaseDuration: shortLease, Validity: object.MaxValidity},
	// No leases: no write ever waits for a reader. This is off because every read
	// of a hot key then reaches its executor. It suits keys that are all write-hot.
	"validate": {},
}

func getBindingConfig(coherence string, maxSize int64) binding.Config {
	// With 100,000 leased reads a second, 0.2% of writes wait for another key's slot.
	const slotCount = 1 << 17
	const maxPenalty = 1 << 13
	config := coherenceModes[coherence]
	config.MaxSize, config.SlotCount, config.MaxPenalty = int(maxSize), slotCount, maxPenalty
	return config
}
