package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Update runs update and commits, and runs it again after a conflict until ctx
// ends or, if ctx has no deadline, for Config.Timeout. It never runs it again
// after ErrUnknownOutcome. Contenders for one key are queued, fairly between
// sites. An error from update is returned only if its reads were consistent.
func (c *Client) Update(ctx context.Context, update func(*Tx) error) (CommitResult, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = c.pool.getDeadline(ctx)
	}
	var lastConflict error
	for attempt := 1; ; attempt++ {
		tx := &Tx{client: c, advisoryLock: advisoryLock{deadline: deadline}}
		result, err := tx.runAttempt(ctx, update)
		if err != nil && lastConflict != nil && errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, ErrUnknownOutcome) {
			return result, fmt.Errorf("update timed out in attempt %d: %w", attempt, lastConflict)
		}
		if !conflict.IsConflict(err) {
			return result, err
		}
		lastConflict = err
		// The queue for an advisory lock is backoff enough, and the first retry is about to ask for one.
		var delay time.Duration
		if tx.advisoryLock.result != clientwire.AttemptConflicted && attempt > 1 {
			delay = getBackoffDelay(attempt)
		}
		// An attempt that the deadline interrupts would end with an unknown outcome.
		if time.Until(deadline) < delay+2*tx.advisoryLock.commitTime || clock.Sleep(ctx, delay) != nil {
			return result, fmt.Errorf("update gave up after %d attempts: %w", attempt, err)
		}
	}
}

func (t *Tx) runAttempt(ctx context.Context, update func(*Tx) error) (CommitResult, error) {
	defer t.Rollback()
	err := update(t)
	if err == nil {
		return t.Commit(ctx)
	}
	if t.readConflict != nil && !errors.Is(err, ErrUnknownOutcome) {
		return CommitResult{}, t.readConflict
	}
	isFailure := conflict.IsConflict(err) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnknownOutcome)
	if !isFailure && len(t.transaction.Conditions) > 1 {
		if _, validationErr := t.validateReads(ctx); validationErr != nil {
			return CommitResult{}, validationErr
		}
	}
	return CommitResult{}, err
}

// validateReads checks the conditions without applying anything. Versions are
// checked against a snapshot, which stays inside the site.
func (t *Tx) validateReads(ctx context.Context) (result CommitResult, err error) {
	conditions := t.transaction.Conditions
	if slices.ContainsFunc(conditions, func(condition Condition) bool { return condition.Kind != object.IfVersion }) {
		result, err = t.client.Commit(ctx, Transaction{Conditions: conditions})
		if errors.Is(err, ErrUnknownOutcome) {
			err = fmt.Errorf("validate reads: %s: %w", err.Error(), ErrUnavailable)
		}
		return result, err
	}
	requests := make([]ReadRequest, len(conditions))
	for index := range conditions {
		requests[index].Key = conditions[index].Key
	}
	err = t.client.View(ctx, func(snapshot *Snapshot) error {
		objects, err := snapshot.ReadMany(ctx, requests...)
		for index := range objects {
			if objects[index].Version != conditions[index].Version {
				return &ConflictError{ConditionIndex: index, Key: conditions[index].Key}
			}
		}
		result.Version = snapshot.at
		return err
	})
	return result, err
}

// Commit ends an attempt that Begin started.
func (t *Tx) Commit(ctx context.Context) (result CommitResult, err error) {
	if t.isFinished {
		return result, fmt.Errorf("commit: the transaction has already ended: %w", ErrInvalid)
	}
	defer t.Rollback()
	if err := cmp.Or(t.readConflict, t.applyErr); err != nil {
		return result, fmt.Errorf("commit: %w", err)
	}
	if t.advisoryLock.endpoint != nil && t.getMutationIndexes(t.advisoryLock.key) == nil {
		// Transactions that only read a key do not conflict with each other.
		t.releaseAdvisoryLock()
	}
	if len(t.transaction.Mutations) == 0 {
		return t.validateReads(ctx)
	}
	if err := clock.Sleep(ctx, t.advisoryLock.commitDelay); err != nil {
		return result, fmt.Errorf("commit: %w: %w", err, ErrUnavailable)
	}
	start := time.Now()
	result, err = t.client.CommitInNamespace(ctx, t.transaction)
	t.advisoryLock.commitTime = time.Since(start)
	var conflict *ConflictError
	if errors.As(err, &conflict) && t.getMutationIndexes(conflict.Key) != nil {
		t.client.updatedKeys.Add(conflict.Key)
		if conflict.Key == t.advisoryLock.key {
			t.advisoryLock.result = clientwire.AttemptConflicted
		}
	} else if err == nil {
		t.advisoryLock.result = clientwire.AttemptCommitted
		for _, mutation := range t.transaction.Mutations {
			if _, wasRead := t.versions[mutation.wire.Key]; wasRead {
				t.client.updatedKeys.Add(mutation.wire.Key)
			}
		}
	}
	return result, err
}

// Clone returns another attempt with the operations that t has so far, and without its advisory lock. It lets
// a caller repeat a commit that has failed by a temporary condition. The result is only for Require, Apply and Commit.
func (t *Tx) Clone() *Tx {
	clone := &Tx{client: t.client, transaction: t.transaction, versions: t.versions, readConflict: t.readConflict, applyErr: t.applyErr}
	clone.transaction.Conditions, clone.transaction.Mutations = slices.Clip(t.transaction.Conditions), slices.Clip(t.transaction.Mutations)
	return clone
}

// Rollback abandons the attempt. It does nothing after Commit.
func (t *Tx) Rollback() {
	if !t.isFinished {
		t.isFinished = true
		t.releaseAdvisoryLock()
	}
}

// advisoryLock is a transaction's entry in its site's queue of contenders for one key.
// A transaction asks for at most one, so advisory locks cannot deadlock.
type advisoryLock struct {
	key      string
	owner    uint64
	endpoint *endpoint
	// deadline is when the whole update gives up, or zero.
	deadline                time.Time
	commitDelay, commitTime time.Duration
	result                  clientwire.AttemptResult
}

// advisoryLockReserve is the time that an attempt needs after it gets its advisory lock.
const advisoryLockReserve = 300 * time.Millisecond

// awaitAdvisoryLock waits until the site's earlier contenders for key have finished.
func (t *Tx) awaitAdvisoryLock(ctx context.Context, key string) error {
	if t.advisoryLock.owner != 0 || t.isFinished || !t.client.updatedKeys.Contains(key) {
		return nil
	}
	deadline := t.advisoryLock.deadline
	if deadline.IsZero() {
		deadline = t.client.pool.getDeadline(ctx)
	}
	deadline = deadline.Add(-min(advisoryLockReserve, time.Until(deadline)/2))
	t.advisoryLock.key, t.advisoryLock.owner, t.advisoryLock.endpoint = key, rand.Uint64()|1, t.client.pool.chooseAdvisoryLockEndpoint(key)
	if t.advisoryLock.endpoint == nil {
		return nil
	}
	var reply clientwire.AdvisoryLockReply
	request := clientwire.AdvisoryLockRequest{Key: key, Owner: t.advisoryLock.owner}
	err := t.client.pool.invoke(ctx, &call{
		method: transport.MethodClientAcquireAdvisoryLock, traffic: trafficAdvisoryLock, request: &request,
		reply:  &reply,
		target: t.advisoryLock.endpoint, deadline: deadline,
	})
	if conflict.IsConflict(err) || err != nil && time.Until(deadline) <= 0 {
		return fmt.Errorf("key %q has too many contenders: %w", key, &ConflictError{Key: key, ConditionIndex: len(t.transaction.Conditions)})
	}
	// After any other failure the attempt proceeds without an advisory lock.
	t.advisoryLock.commitDelay = min(reply.CommitDelay, advisoryLockReserve)
	if err != nil {
		t.releaseAdvisoryLock()
		t.advisoryLock.key = ""
	}
	return nil
}

func (t *Tx) releaseAdvisoryLock() {
	if t.advisoryLock.endpoint != nil {
		release := clientwire.AdvisoryLockRequest{
			Key: t.advisoryLock.key, Owner: t.advisoryLock.owner, Result: t.advisoryLock.result, CommitTime: t.advisoryLock.commitTime,
		}
		t.advisoryLock.endpoint.requests.Send(transport.MethodClientReleaseAdvisoryLock, &release)
		t.advisoryLock.endpoint, t.advisoryLock.commitDelay = nil, 0
	}
}
