// Package executor applies the merged log to one partition and reads from it.
//
// Recent writes live in a multi-version overlay in memory. Checkpoints move them
// to the Store a few seconds later, so the overlay is at once the write buffer
// and the history that snapshots read. The state is a function of the log (I2).
// The package starts no goroutine and reads no clock.
package executor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/watermark"
)

// Config configures an executor.
type Config struct {
	Partition cluster.Partition
	Store     Store
	// Stable is the process's stable timestamp, which reads wait for (I3).
	Stable *watermark.Watermark
	// History is how long a snapshot stays readable, memory permitting.
	History time.Duration
	// FlushInterval is the longest time for which a checkpoint stays volatile.
	FlushInterval time.Duration
	// CacheSize bounds the decoded records in bytes. Zero disables the cache.
	CacheSize int64
}

// Executor is one replica of one partition. Its methods are safe for concurrent
// use, except that at most one Run and one Maintain may be in progress.
//
// Invariant: durable <= header.Timestamp <= floor <= min(applied, stable).
type Executor struct {
	config Config
	// slots are the groups that the partition owns.
	slots   cluster.SlotSet
	applied watermark.Watermark

	// executionMutex guards execution. It is taken before mutex.
	executionMutex sync.Mutex
	execution      execution

	// mutex guards the fields below, and is never held during I/O.
	mutex   sync.Mutex
	overlay overlay
	pending pendingSet
	inbox   inbox
	// floor is the oldest timestamp that can be read.
	floor    object.Timestamp
	progress Progress
	sessions map[uint64]*session

	// fillMutex orders cache fills before a checkpoint's invalidations.
	fillMutex sync.RWMutex
	cache     *otter.Cache[string, *object.Record]

	maintenance maintenance
}

// Progress is a recent summary of an executor.
type Progress struct {
	Durable object.Timestamp
	Usage   object.Usage
	// Backlog is the number of transactions that are enqueued and not finished.
	Backlog int
	// Missing holds the slots whose verdicts block the submission at BlockedAt.
	Missing   cluster.SlotSet
	BlockedAt object.Timestamp
	// IsCreatingParent says that the partition has no vote on that submission.
	IsCreatingParent bool
	// Hashes holds recent samples of the running hash, oldest first.
	Hashes []HashSample
}

// HashSample is the running hash of the writes through Timestamp.
type HashSample struct {
	Timestamp object.Timestamp
	Hash      uint64
}

// ErrIncomplete means that a store holds an interrupted Import.
var ErrIncomplete = errors.New("store holds an incomplete copy")

// Open starts an executor from the checkpoint in config.Store.
func Open(config Config) (*Executor, error) {
	e := &Executor{
		config: config, slots: config.Partition.GetSlots(), overlay: newOverlay(), pending: pendingSet{marks: make(map[string]pendingMark)},
		sessions: make(map[uint64]*session), execution: newExecution(),
	}
	if config.CacheSize > 0 {
		e.cache = otter.Must(&otter.Options[string, *object.Record]{
			MaximumWeight: uint64(config.CacheSize),
			Weigher:       func(key string, record *object.Record) uint32 { return uint32(len(key) + record.GetMemorySize()) },
		})
	}
	if err := e.loadCheckpoint(); err != nil {
		return nil, fmt.Errorf("open partition %v: %w", config.Partition, err)
	}
	header := e.maintenance.header
	e.applied.Advance(header.Timestamp)
	e.floor, e.inbox.through, e.execution.admittedThrough = header.Timestamp, header.Timestamp, header.Timestamp
	e.execution.usage, e.execution.hash, e.execution.verdictsAfter = header.Usage, header.Hash, header.VerdictsAfter
	e.progress = Progress{Durable: header.Timestamp, Usage: header.Usage}
	return e, nil
}

func decodeStored(data []byte, message codec.Message) error {
	if err := codec.Decode(data, message); err != nil {
		return errors.Join(err, object.ErrCorrupt)
	}
	return nil
}

func (e *Executor) loadCheckpoint() error {
	store := e.config.Store
	// What a killed process left may be readable and not durable, yet it is
	// reported as durable and lets the log be truncated (I1).
	if err := store.Flush(); err != nil {
		return err
	}
	if marker, err := store.Get([]byte(importKey)); err != nil || marker != nil {
		return errors.Join(err, ErrIncomplete)
	}
	data, err := store.Get([]byte(headerKey))
	if err != nil || data == nil {
		return err
	}
	if format, _ := binary.Uvarint(data); format != formatVersion {
		return fmt.Errorf("store has format version %d, and this release reads version %d", format, formatVersion)
	}
	if err := decodeStored(data, &e.maintenance.header); err != nil {
		return err
	}
	snapshot, err := store.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return readPrefix(snapshot, journalPrefix, "", func(key, value []byte) (bool, error) {
		var chunk journal
		if err := decodeStored(value, &chunk); err != nil {
			return false, err
		}
		e.maintenance.chunks = append(e.maintenance.chunks, object.Timestamp(binary.BigEndian.Uint64(key)))
		e.execution.restoreChunk(&chunk)
		return true, nil
	})
}

// OwnsKey reports whether key belongs to the partition.
func (e *Executor) OwnsKey(key string) bool {
	return cluster.GetPartition(key, e.config.Partition.Count) == e.config.Partition.Index
}

// GetPartition returns the executor's partition.
func (e *Executor) GetPartition() cluster.Partition { return e.config.Partition }

// GetApplied returns the timestamp through which every transaction is finished.
func (e *Executor) GetApplied() object.Timestamp { return e.applied.Get() }

// GetProgress returns a summary.
func (e *Executor) GetProgress() Progress {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.progress
}

// getCached returns the stored record of key if it is in the cache.
func (e *Executor) getCached(key string) (*object.Record, bool) {
	if e.cache == nil {
		return nil, false
	}
	return e.cache.GetIfPresent(key)
}

// getStored returns the record of key in the store.
func (e *Executor) getStored(key string) (record *object.Record, err error) {
	if record, found := e.getCached(key); found {
		return record, nil
	}
	e.fillMutex.RLock()
	defer e.fillMutex.RUnlock()
	if record, err = e.loadRecord(key); err != nil {
		return nil, e.wrapReadError(err)
	}
	if e.cache != nil {
		e.cache.Set(key, record)
	}
	return record, nil
}

func (e *Executor) loadRecord(key string) (*object.Record, error) {
	data, err := e.config.Store.Get(getStoreKey(recordPrefix, key))
	if err != nil || data == nil {
		return nil, err
	}
	record := new(object.Record)
	return record, decodeStored(data, record)
}

// wrapReadError makes a store failure retryable at another replica. The next
// Maintain reports it, so that the process rebuilds the executor.
func (e *Executor) wrapReadError(err error) error {
	e.maintenance.failure.CompareAndSwap(nil, &err)
	return fmt.Errorf("read partition %v: %v: %w", e.config.Partition, err, object.ErrUnavailable) //nolint:errorlint // The cause's identity must not reach the client.
}

func decodeRecord(data []byte, withValue bool) (*object.Record, error) {
	if withValue {
		data = bytes.Clone(data)
	}
	record := new(object.Record)
	err := decodeStored(data, record)
	if !withValue {
		record.Value = nil
	}
	return record, err
}

// CancelReads fails the reads that are waiting for the log.
func (e *Executor) CancelReads(err error) { e.applied.Cancel(err) }

// Close fails waiting reads and closes the store.
func (e *Executor) Close() error {
	e.applied.Close(fmt.Errorf("executor of partition %v has stopped: %w", e.config.Partition, object.ErrUnavailable))
	return e.config.Store.Close()
}
