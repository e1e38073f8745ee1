package object

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// Tier is a source of bytes, ordered from nearest to farthest.
type Tier uint8

// The tiers.
const (
	TierMemory Tier = iota
	TierDisk
	TierNeighbor
	TierRemote
	TierDurable
	TierCount
)

// String returns the name that metrics and reports use.
func (t Tier) String() string {
	return [TierCount]string{"memory", "disk", "neighbor", "remote", "durable"}[t]
}

// Usage is the amount of data in one partition.
type Usage struct {
	ObjectCount, ObjectBytes, InlineBytes int64
	// RetainedCount and RetainedBytes are the share of the retained versions in ObjectCount
	// and ObjectBytes. Only a UsageReply encodes them.
	RetainedCount, RetainedBytes int64
}

// Add adds other to u.
func (u *Usage) Add(other *Usage) {
	u.ObjectCount += other.ObjectCount
	u.ObjectBytes += other.ObjectBytes
	u.InlineBytes += other.InlineBytes
	u.RetainedCount += other.RetainedCount
	u.RetainedBytes += other.RetainedBytes
}

// UsageReply is a Usage as a whole message.
type UsageReply Usage

// Code implements codec.Message.
func (r *UsageReply) Code(c *codec.Coder) {
	(*Usage)(r).Code(c)
	if c.Includes(protocol.V6) {
		codec.Int(c, &r.RetainedCount)
		codec.Int(c, &r.RetainedBytes)
	}
}

// Code implements codec.Message.
func (u *Usage) Code(c *codec.Coder) {
	codec.Int(c, &u.ObjectCount)
	codec.Int(c, &u.ObjectBytes)
	codec.Int(c, &u.InlineBytes)
}

const (
	// DefaultValidity is the Validity that a reader asks for on a fast network.
	DefaultValidity = 3 * time.Millisecond
	// MaxValidity is the longest time after a lookup that its Validity normally covers.
	MaxValidity = 20 * time.Millisecond
	// MaxRemoteValidity is that for a client that has failed over, and for a directory at a slow node.
	// It exceeds two round trips between sites.
	MaxRemoteValidity = 120 * time.Millisecond
)

// LookupResult is the answer to a lookup.
type LookupResult struct {
	// Record is nil for an absent key.
	Record *Record
	Tier   Tier
	// Validity is the time for which no later version of the key becomes visible
	// anywhere. Any process may count it on its own clock, from before it sent
	// the request that led to the lookup. It cannot be revoked, and may be zero.
	Validity time.Duration
}

// Metadata is the metadata service as any node sees it. Its methods route,
// retry and fail over internally, and are safe for concurrent use.
type Metadata interface {
	ExtentSource
	// StartLookup finds a record with its inline bytes, or fails with ErrExpired if the
	// snapshot has expired. It never blocks. It calls done once, within a few seconds
	// and possibly before it returns. done must not block.
	StartLookup(request LookupRequest, done func(LookupResult, error))
	// TryLookup is StartLookup that returns false instead of sending a message, waiting
	// or reading a snapshot.
	TryLookup(request LookupRequest) (LookupResult, bool)
	// Peek returns a recent record without waiting for writes in flight. The
	// record may prepare a transaction but must never reach a client.
	Peek(ctx context.Context, key string) (*Record, error)
	// GetSnapshot returns a timestamp that covers every result seen so far. It
	// stays readable for a few seconds.
	GetSnapshot(ctx context.Context) (Timestamp, error)
	// List returns one page.
	List(ctx context.Context, request ListRequest) (ListPage, error)
	// GetDirectoryTimes returns the times of each directory, which cover every result seen so far.
	GetDirectoryTimes(ctx context.Context, directories []string) ([]DirectoryTimes, error)
	// FindRemovals returns the latest removal of fileID through the snapshot at, from each
	// partition that still has one in memory. Its record has no Tree.
	FindRemovals(ctx context.Context, fileID uint64, at Timestamp) ([]*Removal, error)
	// ReadEvents returns the next events of request, or fails with ErrExpired. The page may
	// be empty before its Wait has passed. Its Through is at least the request's After.
	ReadEvents(ctx context.Context, request EventRequest) (EventPage, error)
	// Submit returns the stable outcome of transaction. After any error but
	// ErrUnknownOutcome this call has not put the transaction into the log,
	// which says nothing about other submissions of the same ID.
	Submit(ctx context.Context, transaction *Transaction) (Outcome, error)
	// StartSubmit is Submit that never blocks. It calls done as StartLookup does.
	StartSubmit(transaction *Transaction, done func(Outcome, error))
	// GetLogTime estimates the current log time. It is zero until the node has
	// reached the metadata service.
	GetLogTime() Timestamp
	// Scan visits every record under prefix at one stable timestamp, which it
	// returns, in no particular order and for as long as that takes. Records
	// have at most one visitor at a time, and no Tree.
	Scan(ctx context.Context, prefix string, visit func([]KeyedRecord) error) (Timestamp, error)
	// ScanInline returns, in key order after the key after, records of partition
	// that have inline bytes, up to about maxBytes. An empty page ends the pass.
	ScanInline(ctx context.Context, partition int, after string, maxBytes int) ([]KeyedRecord, error)
	// GetUsage returns the recent usage of partition.
	GetUsage(ctx context.Context, partition int) (Usage, error)
}
