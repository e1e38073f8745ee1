package clientwire

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/codec"
)

// TurnResult says how the attempt that held a turn ended.
type TurnResult uint8

// The results of a turn.
const (
	TurnAbandoned TurnResult = iota
	TurnWon
	TurnLost
)

// TurnRequest acquires or releases a site's turn to read, modify and write Key.
type TurnRequest struct {
	Key string
	// Owner is a non-zero random number that identifies the attempt.
	Owner uint64
	// Result and CommitTime describe the attempt, in a release.
	Result     TurnResult
	CommitTime time.Duration
}

// Code implements codec.Message.
func (r *TurnRequest) Code(c *codec.Coder) {
	codec.String(c, &r.Key)
	codec.Fixed64(c, &r.Owner)
	codec.Uint(c, &r.Result)
	codec.Int(c, &r.CommitTime)
}

// TurnReply grants a turn.
type TurnReply struct {
	// CommitDelay is the time to wait between reading and committing, which
	// gives the other sites their share.
	CommitDelay time.Duration
}

// Code implements codec.Message.
func (r *TurnReply) Code(c *codec.Coder) { codec.Int(c, &r.CommitDelay) }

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
