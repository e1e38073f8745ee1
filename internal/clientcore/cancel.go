package clientcore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// UndecidedCommitError is the ErrUnknownOutcome of a commit with mutations.
type UndecidedCommitError struct {
	cause    error
	id       object.TransactionID
	deadline object.Timestamp
	// key is that of the first mutation, so its partition has a verdict on the commit.
	key       string
	failedAt  time.Time
	isDecided atomic.Bool
}

func (e *UndecidedCommitError) Error() string { return e.cause.Error() }
func (e *UndecidedCommitError) Unwrap() error { return e.cause }

// IsDecided reports whether a CancelCommit of e has succeeded.
func (e *UndecidedCommitError) IsDecided() bool { return e.isDecided.Load() }

// markUndecided returns err, the result of request, as an *UndecidedCommitError if it is one.
func markUndecided(request *clientwire.CommitRequest, err error) error {
	if !errors.Is(err, ErrUnknownOutcome) || len(request.Mutations) == 0 {
		return err
	}
	return &UndecidedCommitError{cause: err, id: request.ID, deadline: request.Deadline, key: request.Mutations[0].Key, failedAt: time.Now()}
}

// CancelCommit returns nil once undecided has been applied or can no longer be.
// The error never matches ErrUnknownOutcome, because the call changes no object.
func (c *Client) CancelCommit(ctx context.Context, undecided *UndecidedCommitError) error {
	deadline := c.pool.getDeadline(ctx)
	for retryCount := 1; !undecided.isDecided.Load(); retryCount++ {
		isDecided, err := c.submitCancellation(ctx, undecided, deadline)
		delay := getBackoffDelay(retryCount)
		switch {
		case errors.Is(err, ErrUnknownOutcome):
			return fmt.Errorf("cancel transaction %x of key %q: %s: %w", undecided.id, undecided.key, err.Error(), ErrUnavailable)
		case err != nil:
			return err
		case isDecided:
			undecided.isDecided.Store(true)
		case delay > time.Until(deadline) || clock.Sleep(ctx, delay) != nil:
			return fmt.Errorf("cancel transaction %x of key %q: the log is behind its deadline: %w", undecided.id, undecided.key, ErrUnavailable)
		}
	}
	return nil
}

// submitCancellation submits contradictory conditions under the ID of undecided. The first outcome of
// an ID is final, and one partition that has it overrules the verdicts of the others (I7).
func (c *Client) submitCancellation(ctx context.Context, undecided *UndecidedCommitError, deadline time.Time) (isDecided bool, _ error) {
	key := undecided.key
	request := clientwire.CommitRequest{
		ID: undecided.id, Deadline: undecided.deadline,
		Conditions: []Condition{IfAbsent(key), IfExists(key)},
		Mutations:  []clientwire.Mutation{Delete(key).wire},
	}
	probe, reply := request, new(clientwire.CommitReply)
	err := c.invokeCommit(ctx, &call{
		method: transport.MethodClientCommit, traffic: trafficCommit, request: &request, reply: reply,
		deadline: deadline, isCommit: true, key: key,
	}, 0)
	if err != nil {
		return false, err
	}
	isRecorded := !reply.IsDeadlineRefused && reply.Outcome.Status != object.StatusExpired
	if isRecorded || time.Since(undecided.failedAt) > timeouts.UnknownOutcome {
		return true, nil
	}
	// A node only estimates log time. The version of a new transaction shows whether the log still accepts the deadline.
	outcome, _, err := c.submitTransaction(ctx, &probe, deadline)
	switch {
	case errors.Is(err, ErrConflict):
		return outcome.Version > undecided.deadline, nil
	case errors.Is(err, errDeadlineRefused):
		return false, nil
	}
	return false, err
}
