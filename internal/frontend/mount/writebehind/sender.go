package writebehind

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	minRetryDelay, maxRetryDelay = 10 * time.Millisecond, 500 * time.Millisecond
	maxParallelListings          = 16
	maxPrefixConflicts           = 32
	// refusalPeriod follows a batch that the store has refused. On full disks, direct commits then report ENOSPC, and deletes succeed.
	refusalPeriod = 5 * time.Minute
)

// errRetry says that another attempt may commit the batch.
var errRetry = errors.New("the batch needs another attempt")

// chainRecord is an object that each batch rewrites with its own ID, conditioned on its version. So a batch applies at most
// once however often it is sent, and never after a later batch, also one of the next worker.
type chainRecord struct {
	key string
	// version is the latest that is known, or zero.
	version clientcore.Version
}

// delivery is the commit of one batch, with all of its attempts.
type delivery struct {
	queue *Queue
	batch *batch
	id    []byte
	// isUndecided says that an attempt may still apply.
	isUndecided bool
	// prefixCount is the number of conditions on prefixes, which follow that on the chain record.
	prefixCount, prefixConflictCount int
}

func (q *Queue) runSender() {
	for {
		q.mutex.Lock()
		var next *batch
		if len(q.batches) > 0 {
			next = q.batches[0]
			next.isSent = true
		}
		q.mutex.Unlock()
		if next != nil {
			d := delivery{queue: q, batch: next, id: []byte(rand.Text())}
			d.run()
		} else {
			select {
			case <-q.wakeSender:
			case <-q.config.Context.Done():
			}
		}
		if q.config.Context.Err() != nil {
			return
		}
	}
}

func isTransient(err error) bool {
	return !errors.Is(err, clientcore.ErrPermission) && slices.ContainsFunc([]error{
		clientcore.ErrUnknownOutcome, clientcore.ErrUnavailable, clientcore.ErrOverloaded, clientcore.ErrExpired,
		context.DeadlineExceeded, context.Canceled,
	}, func(transient error) bool { return errors.Is(err, transient) })
}

// run commits or drops the batch. It outlasts any outage.
func (d *delivery) run() {
	q := d.queue
	for delay := minRetryDelay; ; {
		ctx, cancel := context.WithTimeout(q.config.Context, q.config.Timeout)
		version, err := d.attempt(ctx)
		cancel()
		switch {
		case err == nil:
			q.finishBatch(d.batch, version)
			return
		case errors.Is(err, errRetry):
			continue
		case !isTransient(err):
			q.dropBatches(err, d.isUndecided)
			return
		case clock.Sleep(q.config.Context, delay) != nil:
			return
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

func (d *delivery) attempt(ctx context.Context) (clientcore.Version, error) {
	q, chain := d.queue, &d.queue.chain
	transaction, err := d.buildTransaction(ctx)
	var result clientcore.CommitResult
	if err == nil {
		result, err = q.store.Commit(ctx, transaction)
	}
	if err == nil {
		chain.version = result.Version
		return result.Version, nil
	}
	d.isUndecided = d.isUndecided || errors.Is(err, clientcore.ErrUnknownOutcome)
	if isTransient(err) {
		return 0, err
	}
	// An earlier attempt, or a batch of the previous worker, may have caused the failure.
	records, readErr := q.store.ReadMany(ctx, clientcore.ReadRequest{Key: chain.key, Length: int64(len(d.id))})
	if readErr != nil {
		return 0, readErr
	}
	previousVersion := chain.version
	chain.version = records[0].Version
	switch conflict, isConflict := errors.AsType[*clientcore.ConflictError](err); {
	case bytes.Equal(records[0].Data, d.id):
		return chain.version, nil
	case chain.version == 0 && previousVersion != 0 && d.isUndecided:
		return 0, fmt.Errorf("the chain record %q was deleted while the outcome of a batch was unknown: %w", chain.key, clientcore.ErrNotFound)
	case chain.version != previousVersion:
		return 0, errRetry
	case isConflict && conflict.ConditionIndex >= 1 && conflict.ConditionIndex <= d.prefixCount:
		// The change may be harmless, as is the release of a reservation. The next listing and the other conditions decide that.
		if d.prefixConflictCount++; d.prefixConflictCount <= maxPrefixConflicts {
			return 0, errRetry
		}
	case isConflict:
		return 0, d.relaxCondition(ctx, conflict.Key, err)
	}
	return 0, err
}

// relaxCondition returns errRetry if the batch may follow another writer's change of key, and otherwise conflictErr. An append may follow
// any. A patch, a deletion or a change of attributes could erase it, so those follow only a concurrent change that is no rewrite.
func (d *delivery) relaxCondition(ctx context.Context, key string, conflictErr error) error {
	q, change := d.queue, d.batch.changes[key]
	if change == nil || change.final == nil || !change.base.object.Exists() || change.needsExactBase || change.concurrentVersion != 0 {
		return conflictErr
	}
	results, err := q.store.ReadMany(ctx, clientcore.ReadRequest{Key: key})
	if err != nil {
		return err
	}
	current, base := &results[0], &change.base.object
	if current.FileID != base.FileID || !change.onlyAppends() && (d.batch.isLate() || current.Generation != base.Generation) {
		return conflictErr
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if change.concurrentVersion = current.Version; !change.isRemoved {
		q.markDiverged(change)
	}
	return errRetry
}

// markDiverged makes the later reads and changes of the key wait for its commit. It requires q.mutex.
func (q *Queue) markDiverged(change *keyChange) {
	change.final.isDiverged = true
	q.divergences.recordFile(clock.Now(), change.final.object.FileID, q.lastVersion)
	if latest := q.overlay.getState(change.final.object.Key); latest.object.FileID == change.final.object.FileID {
		latest.isDiverged = true
	}
}

func (d *delivery) buildTransaction(ctx context.Context) (clientcore.Transaction, error) {
	q, b := d.queue, d.batch
	prefixConditions, err := d.verifyPrefixes(ctx)
	if err != nil {
		return clientcore.Transaction{}, err
	}
	d.prefixCount = len(prefixConditions)
	transaction := clientcore.Transaction{
		Conditions: append([]clientcore.Condition{clientcore.IfVersion(q.chain.key, q.chain.version)}, prefixConditions...),
		Mutations:  []clientcore.Mutation{clientcore.Put(q.chain.key, clientcore.Bytes(d.id))},
		WallTime:   b.wallTime,
	}
	keys := slices.Sorted(maps.Keys(b.changes))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range keys {
		change := b.changes[key]
		if change.base.isDiverged && change.final != nil && !change.isRemoved {
			q.markDiverged(change)
		}
		condition, isPossible := change.getCondition(b.isLate())
		if !isPossible {
			return transaction, fmt.Errorf("another writer has changed key %q: %w", key, clientcore.ErrConflict)
		}
		transaction.Conditions, transaction.Mutations = append(transaction.Conditions, condition), change.appendMutations(transaction.Mutations)
	}
	transaction.Mutations = append(transaction.Mutations, b.listTransientEntries()...)
	for _, record := range b.moveRecords {
		transaction.Mutations = append(transaction.Mutations, clientcore.Mutation{}.WithWireMutation(record))
	}
	return transaction, nil
}

// verifyPrefixes returns the conditions for batch.prefixes. The listings that the transactions have used precede the earlier batches.
func (d *delivery) verifyPrefixes(ctx context.Context) ([]clientcore.Condition, error) {
	var outermost []string
	for _, prefix := range slices.Sorted(slices.Values(d.batch.prefixes)) {
		if len(outermost) == 0 || !strings.HasPrefix(prefix, outermost[len(outermost)-1]) {
			outermost = append(outermost, prefix)
		}
	}
	conditions := make([]clientcore.Condition, len(outermost))
	return conditions, workerpool.ForEach(ctx, len(outermost), maxParallelListings, func(ctx context.Context, index int) (err error) {
		conditions[index], err = d.verifyPrefix(ctx, outermost[index])
		return err
	})
}

// verifyPrefix returns a conflict if the store has a key under prefix that the batch does not change.
func (d *delivery) verifyPrefix(ctx context.Context, prefix string) (condition clientcore.Condition, _ error) {
	for request := (clientcore.ListRequest{Prefix: prefix}); ; {
		page, err := d.queue.store.List(ctx, request)
		if err != nil {
			return condition, err
		} else if request.After == "" {
			condition = clientcore.IfPrefixUnchanged(prefix, page.Timestamp)
		}
		for index := range page.Entries {
			request.After = page.Entries[index].Key
			if change := d.batch.changes[request.After]; change == nil || change.final == nil {
				return condition, fmt.Errorf("another writer has added key %q to a directory that was removed or renamed: %w", request.After, clientcore.ErrConflict)
			}
		}
		if !page.HasMore || len(page.Entries) == 0 {
			return condition, nil
		}
	}
}

func (q *Queue) finishBatch(b *batch, version clientcore.Version) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	b.outcome.version, q.lastVersion = version, max(q.lastVersion, version)
	for _, change := range b.changes {
		if change.final != nil {
			q.overlay.retireState(change.final)
		}
	}
	q.times.evictEntries()
	q.losses.closeSegment(b.affected, false)
	q.batches = slices.Delete(q.batches, 0, 1)
	q.statistics.Batches++
	close(b.outcome.done)
}

// dropBatches empties the queue. If the first batch may still apply, an empty one follows, which ends that possibility.
func (q *Queue) dropBatches(cause error, isUndecided bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	dropped, droppedCount := q.batches, 0
	for _, b := range dropped {
		droppedCount += b.transactionCount
		q.losses.closeSegment(b.affected, true)
		for key, change := range b.changes {
			if change.final != nil {
				q.overlay.removeState(change.final)
				if change.final.creation != nil && change.final.creation.version == 0 {
					q.reservations.forgetDirectory(key)
				}
			}
		}
	}
	q.batches, q.times = nil, make(directoryTimeTable)
	q.statistics.DroppedChanges += uint64(droppedCount)
	q.config.Logger.Error("dropping changes that no fsync has acknowledged; fsync reports the loss", "count", droppedCount, "error", cause)
	if !errors.Is(cause, clientcore.ErrConflict) && !errors.Is(cause, clientcore.ErrNotFound) {
		q.refusalEndsAt = clock.Now() + refusalPeriod
	}
	isFenced := isUndecided && droppedCount > 0
	if isFenced {
		q.appendBatch()
	}
	for _, b := range dropped {
		b.outcome.hasLoss, b.outcome.isFenced = droppedCount > 0, isFenced
		close(b.outcome.done)
	}
}
