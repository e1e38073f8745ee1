package clientwire

import (
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

// AttemptResult says how the attempt that held an advisory lock ended.
type AttemptResult uint8

// The results of an attempt.
const (
	AttemptAbandoned AttemptResult = iota
	AttemptCommitted
	AttemptConflicted
)

// AdvisoryLockRequest acquires or releases a site's advisory lock to read, modify and write Key.
type AdvisoryLockRequest struct {
	Key string
	// Owner is a non-zero random number that identifies the attempt.
	Owner uint64
	// Result and CommitTime describe the attempt, in a release.
	Result     AttemptResult
	CommitTime time.Duration
}

// Code implements codec.Message.
func (r *AdvisoryLockRequest) Code(c *codec.Coder) {
	codec.String(c, &r.Key)
	codec.Fixed64(c, &r.Owner)
	codec.Uint(c, &r.Result)
	codec.Int(c, &r.CommitTime)
}

// AdvisoryLockReply grants an advisory lock.
type AdvisoryLockReply struct {
	// CommitDelay is the time to wait between reading and committing, which
	// gives the other sites their share.
	CommitDelay time.Duration
}

// Code implements codec.Message.
func (r *AdvisoryLockReply) Code(c *codec.Coder) { codec.Int(c, &r.CommitDelay) }
