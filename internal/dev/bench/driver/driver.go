// Package driver adapts each interface of a store to the few calls that the
// load generator makes. Errors wrap the sentinels of package object, and a write
// that fails with any but ErrUnknownOutcome has changed nothing.
package driver

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/workload"
)

// Sink receives the bytes of a read.
type Sink interface {
	io.Writer
	// Reset discards what was written, before a read starts again.
	Reset()
}

// Read asks for a range of one object.
type Read struct {
	Key            string
	Offset, Length int64
	// IsWhole says that the range covers the object. In a transaction a whole
	// read is conditioned on the version, and any other on its bytes.
	IsWhole bool
	Sink    Sink
	// IsFound is the result. An absent key is not an error.
	IsFound bool
	// Inconsistency, unless nil, says how the bytes contradict the size that was reported with them.
	Inconsistency error
}

// Write replaces one object.
type Write struct {
	Key   string
	Value workload.Value
}

// Page is the result of a listing.
type Page struct {
	Keys []string
	// IsAtomic says that the interface promises a snapshot.
	IsAtomic bool
	// IgnoresStart says that the interface lists only from the first key.
	IgnoresStart bool
}

// TransactionKind lets a store choose the cheapest mechanism for a transaction.
type TransactionKind uint8

// The kinds of transaction.
const (
	ReadWrite TransactionKind = iota
	ReadOnly
	// SingleUpdate reads one whole object and replaces it.
	SingleUpdate
)

// Transaction is one attempt of a transaction. Writes take effect at its commit.
type Transaction interface {
	Read(ctx context.Context, reads []*Read) error
	Write(ctx context.Context, write Write) error
	// Patch overwrites bytes of an object that the attempt has read.
	Patch(ctx context.Context, key string, offset int64, data []byte) error
}

// Store is one site's access to the store. It is safe for concurrent use.
type Store interface {
	Read(ctx context.Context, read *Read) error
	Write(ctx context.Context, write Write) error
	// Delete succeeds on an absent key.
	Delete(ctx context.Context, key string) error
	// List returns up to limit keys with keyPrefix, in order, above after.
	List(ctx context.Context, keyPrefix, after string, limit int) (Page, error)
	// Transact calls attempt and commits, and starts again after a conflict.
	// Another error from attempt ends it.
	Transact(ctx context.Context, kind TransactionKind, attempt func(Transaction) error) error
}

// FileStore is a Store that uses file calls.
type FileStore interface {
	// WithCalls returns a store that adds calls to its operations.
	WithCalls(calls []workload.FileCall) Store
}

// SetupStore serves the preload and the audit, which are not measured.
type SetupStore interface {
	Store
	// WriteBatch stores up to MaxBatchLength objects, in any order.
	WriteBatch(ctx context.Context, writes []Write) error
	// MakeDirectory prepares for keys with keyPrefix.
	MakeDirectory(ctx context.Context, keyPrefix string) error
}

// The bounds of a batch. One object may exceed MaxBatchSize by itself.
const (
	MaxBatchLength = 128
	MaxBatchSize   = 512 << 10
)

// Site is the stores of one site.
type Site struct {
	// RatePerProcessor is the small operations per second that one processor of
	// the generator keeps with ease, or zero if that is unknown.
	RatePerProcessor float64
	// MaxInFlightCount, unless zero, is the operations that Load can run or queue.
	MaxInFlightCount int64
	// Load takes the measured operations, and may fail over to other sites.
	Load Store
	// ConnectClients, unless nil, returns a replacement for Load that has clientCount separate clients.
	ConnectClients func(clientCount int) (Store, error)
	// Isolated takes them while the site is cut off or paused, and must not.
	Isolated Store
	// Setup uses only this site.
	Setup SetupStore
	// Nodes has, by name, a store that uses only that node.
	Nodes map[string]Store
	Close func()
}

// RetryConflicts calls attempt until it returns anything but a conflict. The
// first retry is immediate, and later ones wait a random, growing time.
func RetryConflicts(ctx context.Context, attempt func() error) error {
	const firstBackoff, maxBackoff = 10 * time.Millisecond, 320 * time.Millisecond
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, firstBackoff), maxBackoff) {
		err := attempt()
		if !errors.Is(err, object.ErrConflict) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(rand.N(backoff + 1)):
		}
	}
}

func newValueReader(value workload.Value) io.Reader { return io.NewSectionReader(value, 0, value.Size) }
