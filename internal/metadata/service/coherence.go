package service

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

const writtenKeyValidity, longestValidity = 12 * time.Millisecond, object.MaxRemoteValidity

// coherenceModes holds the values of Tuning.CacheCoherence. journal/cache-leases.md
// has their measurements.
var coherenceModes = map[string]cachelease.Config{
	// The default: short leases, with invalidations pulled by their renewals.
	"pull": {
		LeaseDuration: timeouts.CacheLease, ClientLeaseDuration: timeouts.ClientCacheLease, Validity: longestValidity,
	},
	// Long leases with pushed invalidations send 2.6 times fewer requests to
	// executors, and serve nodes that read too rarely to keep a short lease. This is
	// off because one paused holder then stalls every write for up to 600 ms, and a write
	// costs two messages per holder. It suits a few reliable nodes with rare writes.
	"push": {
		LeaseDuration: timeouts.RosterLease, IsPushed: true, ClientLeaseDuration: timeouts.ClientCacheLease, Validity: longestValidity,
	},
	// No leases: no write ever waits for a reader. This is off because every read
	// of a hot key then reaches its executor. It suits keys that are all write-hot.
	"validate": {},
}

func getBindingConfig(coherence string, maxSize int64) cachelease.Config {
	// With 100,000 leased reads a second, 0.2% of writes wait for another key's slot.
	const slotCount = 1 << 17
	config := coherenceModes[coherence]
	config.MaxSize, config.SlotCount = int(maxSize), slotCount
	if config.LeaseDuration > 0 {
		config.MaxLeaseDuration, config.MaxDelay = timeouts.MaxCacheLease, writtenKeyValidity
	}
	return config
}
