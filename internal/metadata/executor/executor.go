// Package executor applies the merged log to one partition and reads from it.
//
// One table in memory holds the recently read records, the recent writes that
// snapshots read, and the older writes that await a checkpoint. A checkpoint
// writes each changed key to the Store once. The state is a function of the log
// (I2). The package runs nothing concurrently by itself and reads no clock.
package executor

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/watermark"
)

// Config configures an executor.
type Config struct {
	Partition cluster.Partition
	Store     Store
	// Stable is the process's stable timestamp, which reads wait for (I3).
	Stable *watermark.Watermark
	// History is how long a snapshot stays readable, memory permitting.
	History time.Duration
	// FlushInterval is the longest time between checkpoints.
	FlushInterval time.Duration
	// FlushPhase shifts the times of checkpoints, so that executors do not all write at once.
	FlushPhase time.Duration
	// CacheSize bounds the unmodified records in memory, in bytes, until SetCacheSize.
	// The history may take half as much again, the key filter a quarter, and the writes that await
	// a checkpoint and the recent removals a sixth each.
	CacheSize int64
	// PageSize is the approximate size in bytes of a page of Scan or Export.
	PageSize int
	// EventLogSize bounds the bytes of the events in the store. Zero selects 256 MiB.
	EventLogSize int64
	// SliceCost is the cost above which a transaction runs in time slices, and that of one slice.
	// Zero selects half a millisecond.
	SliceCost int64
	// Pause, unless it is nil, is called between the steps of a page of Export, each of
	// about half a millisecond. It may sleep, which limits the rate of a copy.
	Pause func()
}

// Executor is one replica of one partition. Its methods are safe for concurrent
// use, except that at most one Run or TryRun and one Maintain may be in progress.
//
// Invariant: header.Timestamp <= floor <= min(applied, stable).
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
	table   table
	pending pendingSet
	inbox   inbox
	// floor is the oldest timestamp that can be read.
	floor    object.Timestamp
	progress Progress
	sessions map[uint64]*session

	// earlyReads counts the waits of WaitForSnapshot.
	earlyReads  *admission.Limiter
	directories directoryTable
	removals    removalLog
	policies    policyLog
	events      eventLog
	deadlines   deadlineIndex
	gaps        gapCache
	index       keyIndex
	exports     exportSet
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
	// KeyBudgetFullAt is the timestamp from which the whole budget for long keys is available again.
	KeyBudgetFullAt object.Timestamp
	// Hashes holds recent samples of the hash, oldest first.
	Hashes []HashSample
}

// HashSample is the hash of the records at Timestamp.
type HashSample struct {
	Timestamp object.Timestamp
	Hash      uint64
}

// ErrIncomplete means that a store holds an interrupted Import.
var ErrIncomplete = errors.New("store holds an incomplete copy")

// Open starts an executor from the checkpoint in config.Store.
func Open(config Config) (*Executor, error) {
	config.SliceCost = cmp.Or(config.SliceCost, defaultSliceCost)
	config.EventLogSize = cmp.Or(config.EventLogSize, defaultEventLogSize)
	e := &Executor{
		config: config, slots: config.Partition.GetSlots(), pending: pendingSet{marks: make(map[string]pendingMark)},
		table:    table{entries: make(map[string]*entry), modifiedByChecksum: make(map[uint32]*entry), cacheLimit: config.CacheSize},
		sessions: make(map[uint64]*session), execution: newExecution(),
		earlyReads: admission.NewLimiter("reads of a snapshot that has not arrived", maxEarlyReadCount, 0),
	}
	e.index.tree = e.newEntryTree()
	if err := e.loadCheckpoint(); err != nil {
		return nil, fmt.Errorf("open partition %v: %w", config.Partition, err)
	}
	header := e.maintenance.header
	e.applied.Advance(header.Timestamp)
	e.exports.sessions, e.exports.timestamp, e.maintenance.floor = make(map[uint64]*export), header.Timestamp, header.Timestamp
	e.floor, e.inbox.through, e.execution.admittedThrough = header.Timestamp, header.Timestamp, header.Timestamp
	e.execution.summary, e.execution.verdictsAfter = header.summary, header.VerdictsAfter
	e.progress = Progress{Durable: header.Timestamp, Usage: header.Usage}
	return e, nil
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

// SetCacheSize replaces Config.CacheSize.
func (e *Executor) SetCacheSize(size int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.table.cacheLimit = size
}

// GetReadFailure returns the first failure of a read, which the read's own error does not match, or nil.
func (e *Executor) GetReadFailure() error {
	if failure := e.maintenance.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// CancelReads fails the reads that are waiting for the log.
func (e *Executor) CancelReads(err error) { e.applied.Cancel(err) }

// Close fails waiting reads and closes the store.
func (e *Executor) Close() error {
	cause := fmt.Errorf("executor of partition %v has stopped: %w", e.config.Partition, object.ErrUnavailable)
	e.applied.Close(cause)
	defer e.stopExecution(cause)
	return e.config.Store.Close()
}
