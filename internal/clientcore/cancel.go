package clientcore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// UndecidedCommitError is the ErrUnknownOutcome of a commit that names a single key.
type UndecidedCommitError struct {
	cause    error
	id       object.TransactionID
	deadline object.Timestamp
	key      string
}

func (e *UndecidedCommitError) Error() string { return e.cause.Error() }
func (e *UndecidedCommitError) Unwrap() error { return e.cause }

// markUndecided returns err, the result of request, as an *UndecidedCommitError if it is one.
func markUndecided(request *clientwire.CommitRequest, err error) error {
	if !errors.Is(err, ErrUnknownOutcome) || len(request.Mutations) == 0 {
		return err
	}
	key := request.Mutations[0].Key
	if slices.ContainsFunc(request.Conditions, func(condition Condition) bool { return condition.Key != key }) ||
		slices.ContainsFunc(request.Mutations, func(mutation clientwire.Mutation) bool { return mutation.Key != key }) {
		return err
	}
	return &UndecidedCommitError{cause: err, id: request.ID, deadline: request.Deadline, key: key}
}

// CancelCommit returns nil once undecided has been applied or can no longer be. It submits
// contradictory conditions under the same ID, whose first outcome is final (I7).
// The error never matches ErrUnknownOutcome, because the call changes no object.
func (c *Client) CancelCommit(ctx context.Context, undecided *UndecidedCommitError) error {
	key := undecided.key
	request := clientwire.CommitRequest{
		ID: undecided.id, Deadline: undecided.deadline,
		Conditions: []Condition{IfAbsent(key), IfExists(key)},
		Mutations:  []clientwire.Mutation{Delete(key).wire},
	}
	err := c.invokeCommit(ctx, &call{
		method: transport.MethodClientCommit, traffic: trafficCommit, request: &request, reply: new(clientwire.CommitReply),
		deadline: c.pool.getDeadline(ctx), isCommit: true, key: key,
	}, 0)
	if errors.Is(err, ErrUnknownOutcome) {
		return fmt.Errorf("cancel transaction %x of key %q: %s: %w", undecided.id, key, err.Error(), ErrUnavailable)
	}
	return err
}
