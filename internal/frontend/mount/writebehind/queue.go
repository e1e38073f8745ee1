package writebehind

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// maxBatchCount bounds the batches that are in flight or waiting, and with maxBatchSize the queue's memory.
	maxBatchCount = 4
	// maxPendingAge is the age of the oldest batch from which changes and reads of pending keys wait for it.
	// The overlay hides a conflicting change by another writer, and this bounds the time until that drops the queue.
	maxPendingAge = 2 * time.Second
)

// ErrDropped matches the errors that report a loss of accepted changes.
var ErrDropped = fmt.Errorf("changes that no fsync had acknowledged were dropped: %w", clientcore.ErrUnknownOutcome)

// Config describes a Queue.
type Config struct {
	// Context ends the queue's background work.
	Context context.Context
	Client  *clientcore.Client
	Logger  *slog.Logger
	// ChainKey is an internal key that only this queue and its successors write.
	ChainKey string
	// Timeout bounds one attempt of a commit.
	Timeout time.Duration
}

// Queue holds the accepted changes of one mount. It is safe for concurrent use.
type Queue struct {
	config Config
	store  *clientcore.Client
	// wakeSender has a capacity of one.
	wakeSender chan struct{}
	// chain belongs to the sender.
	chain chainRecord

	mutex   sync.Mutex
	overlay overlay
	times   directoryTimeTable
	losses  *lossTable
	// batches is in the order of commit. Only the first may be in flight, and only the last may grow.
	batches []*batch
	claims  []*claim
	// lastVersion is at least each version that the queue has assigned or seen committed.
	lastVersion clientcore.Version
	// directVersion is the latest version of a commit that has bypassed the queue.
	directVersion clientcore.Version
	divergences   divergenceTable
	reservations  reservationTable
	// lastChangeAt is the clock time of the latest accepted transaction.
	lastChangeAt time.Duration
	// suspensionCount is the number of calls of Suspend that are in effect.
	suspensionCount int
	// refusalEndsAt is the clock time until which the store is expected to refuse batches.
	refusalEndsAt time.Duration
	statistics    Statistics
}

// Statistics describes a Queue. Its counters start at zero in each process.
type Statistics struct {
	PendingChanges int    `json:"pending_changes"`
	PendingBytes   int64  `json:"pending_bytes"`
	Batches        uint64 `json:"batches"`
	// DirectCommits counts the transactions that have bypassed the queue, and Reservations the commits that have reserved a directory.
	DirectCommits  uint64 `json:"direct_commits"`
	Reservations   uint64 `json:"reservations"`
	DroppedChanges uint64 `json:"dropped_changes"`
	// HasLoss says that the fsync of some file or directory fails.
	HasLoss bool `json:"has_loss"`
}

// NewQueue returns a queue that commits nothing before Start.
func NewQueue(config Config) *Queue {
	return &Queue{
		config: config, store: config.Client, wakeSender: make(chan struct{}, 1), chain: chainRecord{key: config.ChainKey},
		overlay: newOverlay(), times: make(directoryTimeTable), reservations: newReservationTable(),
	}
}

// Start must precede every other use. It continues memory, which a crashed predecessor may have left with pending changes.
func (q *Queue) Start(memory *LossMemory) {
	q.losses = &lossTable{memory: memory}
	if q.losses.restore() {
		q.config.Logger.Error("the previous worker has lost changes that no fsync had acknowledged; fsync reports the loss")
		// A batch of the predecessor may still be in flight, and must not follow later commits.
		q.appendBatch()
	}
	go q.runSender()
	go q.runReleases()
}

// GetStatistics returns the current values.
func (q *Queue) GetStatistics() Statistics {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	result := q.statistics
	for _, pending := range q.batches {
		result.PendingChanges += pending.transactionCount
		result.PendingBytes += pending.size
	}
	result.HasLoss = q.losses.hasLoss()
	return result
}

// waitFor returns once done is closed. Its error says that the caller's own transaction was not applied.
func waitFor(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	default:
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for earlier changes of the mount: %w: %w", context.Cause(ctx), clientcore.ErrUnavailable)
	}
}

// getLastOutcome returns that of the latest batch, or nil if the queue is empty.
func (q *Queue) getLastOutcome() *outcome {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.batches) == 0 {
		return nil
	}
	return q.batches[len(q.batches)-1].outcome
}

// drain returns once each transaction that was accepted before the call has been committed or dropped.
func (q *Queue) drain(ctx context.Context) (isDropped bool, _ error) {
	for last := q.getLastOutcome(); last != nil; last = q.getLastOutcome() {
		if err := waitFor(ctx, last.done); err != nil {
			return isDropped, err
		} else if last.version != 0 || !last.isFenced {
			return isDropped || last.hasLoss, nil
		}
		isDropped = isDropped || last.hasLoss
	}
	return isDropped, nil
}

// Drain returns once each transaction that was accepted before the call has been committed or dropped.
func (q *Queue) Drain(ctx context.Context) error {
	_, err := q.drain(ctx)
	return err
}

// Flush is Drain for a call on key that acknowledges the earlier changes. It returns ErrDropped if any were dropped and no Sync has
// reported that, on the mount or for the directory of the file. Every error matches clientcore.ErrUnknownOutcome.
func (q *Queue) Flush(ctx context.Context, key string) error { return q.flush(ctx, key, false) }

// Sync is Flush for an fsync. Once it has returned ErrDropped, the queue accepts changes again in the directories
// without a loss, and in that of the file key or under the directory key.
func (q *Queue) Sync(ctx context.Context, key string) error { return q.flush(ctx, key, true) }

func (q *Queue) flush(ctx context.Context, key string, isReport bool) error {
	isDropped, err := q.drain(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", err, clientcore.ErrUnknownOutcome)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isDirectory := key == "" || object.IsDirectory(key)
	if isDropped || q.losses.isUnreported() || !isDirectory && q.losses.isUnreportedAt(key) {
		err = ErrDropped
	}
	if isReport && len(q.batches) == 0 {
		q.losses.markReported()
	}
	// For a directory with a loss, CheckLoss fails the call.
	if isReport && (err != nil || isDirectory) && q.losses.hasLoss() {
		q.losses.markReportedAt(key)
	}
	return err
}

// GetDropCount returns a number that rises with each drop, also through crashes and handovers.
func (q *Queue) GetDropCount() uint64 { return q.losses.memory.dropCount.Load() }

// CheckLoss returns ErrDropped if a drop has affected the file or directory at key, and the file has not been rewritten since.
func (q *Queue) CheckLoss(key string, fileID uint64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.losses.isAffected(key, fileID) {
		return fmt.Errorf("key %q: %w", key, ErrDropped)
	}
	return nil
}

// ListLostIDs returns the FileID of each file and directory that a drop has affected, among other numbers.
func (q *Queue) ListLostIDs() []uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Collect(maps.Keys(q.losses.lostIndexes))
}

// Settle drains the queue and releases its directories, so that it changes nothing more unless it gets another transaction.
func (q *Queue) Settle(ctx context.Context) error {
	return cmp.Or(q.Drain(ctx), q.releaseDirectories(ctx, true))
}

// Suspend settles the queue, and commits every transaction directly until resume is called. That is also due after an error.
func (q *Queue) Suspend(ctx context.Context) (resume func(), _ error) {
	addSuspensions := func(count int) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.suspensionCount += count
	}
	addSuspensions(1)
	return func() { addSuspensions(-1) }, q.Settle(ctx)
}

// Close commits the accepted changes, and accepts no more. It returns an error if any may have been lost since the mount's start.
func (q *Queue) Close(ctx context.Context) error {
	if _, err := q.Suspend(ctx); err != nil {
		if count := q.GetStatistics().PendingChanges; count > 0 {
			return fmt.Errorf("%d changes may not have been committed: %w: %w", count, err, ErrDropped)
		}
	} else if q.GetStatistics().Batches > 0 {
		// After a failure, any mount deletes the record once it is abandoned.
		_, _ = q.store.Commit(ctx, clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete(q.config.ChainKey)}})
	}
	if q.GetStatistics().HasLoss {
		return ErrDropped
	}
	return nil
}

// isBypassed reports whether every transaction is committed directly. It requires q.mutex.
func (q *Queue) isBypassed() bool { return q.suspensionCount > 0 || clock.Now() < q.refusalEndsAt }

// isStalled requires q.mutex.
func (q *Queue) isStalled() bool {
	return len(q.batches) > 0 && q.batches[0].isLate()
}

// appendBatch requires q.mutex, unless the sender has not started.
func (q *Queue) appendBatch() *batch {
	added := newBatch(q.losses.openSegment())
	q.batches = append(q.batches, added)
	select {
	case q.wakeSender <- struct{}{}:
	default:
	}
	return added
}
