package clientwire

import (
	"time"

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
