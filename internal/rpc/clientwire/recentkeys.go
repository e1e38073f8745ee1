package clientwire

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// RecentKeys is a fixed-size, approximate set of the keys added within a
// retention period. It may forget a key early and, rarely, report a false one.
type RecentKeys struct {
	origin    time.Time
	retention time.Duration
	// slots holds 32 bits of a key's hash above the millisecond of its addition.
	slots [4096]atomic.Uint64
}

// NewRecentKeys returns an empty set.
func NewRecentKeys(retention time.Duration) *RecentKeys {
	return &RecentKeys{origin: time.Now(), retention: retention}
}

// Add inserts key or restarts its retention period.
func (r *RecentKeys) Add(key string) {
	hash := xxh3.HashString(key)
	r.slots[hash%uint64(len(r.slots))].Store(hash>>32<<32 | uint64(uint32(time.Since(r.origin).Milliseconds())))
}

// Contains reports whether key was added within the retention period.
func (r *RecentKeys) Contains(key string) bool {
	hash := xxh3.HashString(key)
	slot := r.slots[hash%uint64(len(r.slots))].Load()
	return slot>>32 == hash>>32 && uint32(time.Since(r.origin).Milliseconds())-uint32(slot) < uint32(r.retention.Milliseconds())
}
