package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/object"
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
		tx := &Tx{client: c, turn: turn{deadline: deadline}}
		result, err := tx.runAttempt(ctx, update)
		if err != nil && lastConflict != nil && errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, ErrUnknownOutcome) {
			return result, fmt.Errorf("update timed out in attempt %d: %w", attempt, lastConflict)
		}
		if !isConflict(err) {
			return result, err
		}
		lastConflict = err
		// The queue for a turn is backoff enough, and the first retry is about to ask for one.
		var delay time.Duration
		if tx.turn.result != clientwire.TurnLost && attempt > 1 {
			delay = getBackoffDelay(attempt)
		}
		// An attempt that the deadline interrupts would end with an unknown outcome.
		if time.Until(deadline) < delay+2*tx.turn.commitTime || clock.Sleep(ctx, delay) != nil {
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
	isFailure := isConflict(err) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnknownOutcome)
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
		if result, err = t.client.Commit(ctx, Transaction{Conditions: conditions}); errors.Is(err, ErrUnknownOutcome) {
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
	if t.turn.endpoint != nil && t.getMutationIndexes(t.turn.key) == nil {
		// Transactions that only read a key do not conflict with each other.
		t.releaseTurn()
	}
	if len(t.transaction.Mutations) == 0 {
		return t.validateReads(ctx)
	}
	if err := clock.Sleep(ctx, t.turn.commitDelay); err != nil {
		return result, fmt.Errorf("commit: %w: %w", err, ErrUnavailable)
	}
	start := time.Now()
	result, err = t.client.Commit(ctx, t.transaction)
	t.turn.commitTime = time.Since(start)
	var conflict *ConflictError
	if errors.As(err, &conflict) && t.getMutationIndexes(conflict.Key) != nil {
		if t.client.updatedKeys.Add(conflict.Key); conflict.Key == t.turn.key {
			t.turn.result = clientwire.TurnLost
		}
	} else if err == nil {
		t.turn.result = clientwire.TurnWon
		for _, mutation := range t.transaction.Mutations {
			if _, wasRead := t.versions[mutation.wire.Key]; wasRead {
				t.client.updatedKeys.Add(mutation.wire.Key)
			}
		}
	}
	return result, err
}

// Rollback abandons the attempt. It does nothing after Commit.
func (t *Tx) Rollback() {
	if !t.isFinished {
		t.isFinished = true
		t.releaseTurn()
	}
}

// turn is a transaction's entry in its site's queue of contenders for one key.
// A transaction asks for at most one, so turns cannot deadlock.
type turn struct {
	key      string
	owner    uint64
	endpoint *endpoint
	// deadline is when the whole update gives up, or zero.
	deadline                time.Time
	commitDelay, commitTime time.Duration
	result                  clientwire.TurnResult
}

// turnReserve is the time that an attempt needs after it gets its turn.
const turnReserve = 300 * time.Millisecond

// awaitTurn waits until the site's earlier contenders for key have finished.
func (t *Tx) awaitTurn(ctx context.Context, key string) error {
	if t.turn.owner != 0 || t.isFinished || !t.client.updatedKeys.Contains(key) {
		return nil
	}
	deadline := t.turn.deadline
	if deadline.IsZero() {
		deadline = t.client.pool.getDeadline(ctx)
	}
	deadline = deadline.Add(-min(turnReserve, time.Until(deadline)/2))
	t.turn.key, t.turn.owner, t.turn.endpoint = key, rand.Uint64()|1, t.client.pool.chooseTurnEndpoint(key)
	if t.turn.endpoint == nil {
		return nil
	}
	var reply clientwire.TurnReply
	request := clientwire.TurnRequest{Key: key, Owner: t.turn.owner}
	err := t.client.pool.invoke(ctx, &call{
		method: clientwire.MethodAcquireTurn, traffic: trafficTurn, request: &request, reply: &reply, target: t.turn.endpoint, deadline: deadline,
	})
	if isConflict(err) || err != nil && time.Until(deadline) <= 0 {
		return fmt.Errorf("key %q has too many contenders: %w", key, &ConflictError{Key: key, ConditionIndex: len(t.transaction.Conditions)})
	}
	// After any other failure the attempt proceeds without a turn.
	if t.turn.commitDelay = min(reply.CommitDelay, turnReserve); err != nil {
		t.releaseTurn()
		t.turn.key = ""
	}
	return nil
}

func (t *Tx) releaseTurn() {
	if t.turn.endpoint != nil {
		release := clientwire.TurnRequest{Key: t.turn.key, Owner: t.turn.owner, Result: t.turn.result, CommitTime: t.turn.commitTime}
		t.turn.endpoint.requests.Send(clientwire.MethodReleaseTurn, &release)
		t.turn.endpoint, t.turn.commitDelay = nil, 0
	}
}
