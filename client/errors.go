package client

import (
	"context"

	"tierstore.example/tierstore/internal/clientcore"
)

// The errors that callers distinguish with errors.Is. A write that fails with
// any error but ErrUnknownOutcome has changed nothing.
var (
	// ErrNotFound means that the key does not exist.
	ErrNotFound = clientcore.ErrNotFound
	// ErrConflict means that a condition failed. See ConflictError.
	ErrConflict = clientcore.ErrConflict
	// ErrOverloaded means that the request was rejected and may be retried later.
	ErrOverloaded = clientcore.ErrOverloaded
	// ErrUnavailable means that no node could serve the request in time.
	ErrUnavailable = clientcore.ErrUnavailable
	// ErrUnknownOutcome means that a write applies once or not at all.
	ErrUnknownOutcome = clientcore.ErrUnknownOutcome
	// ErrInvalid means that the request can never succeed as given.
	ErrInvalid = clientcore.ErrInvalid
	// ErrTooLarge means that the request exceeds a size limit.
	ErrTooLarge = clientcore.ErrTooLarge
	// ErrExpired means that a snapshot, version or upload is no longer retained.
	ErrExpired = clientcore.ErrExpired
	// ErrPermission means that the credential does not allow the request.
	ErrPermission = clientcore.ErrPermission
	// ErrCorrupt means that every reachable copy failed its checksum.
	ErrCorrupt = clientcore.ErrCorrupt
	// ErrNoSpace means that the cluster's disks are full. Reads and deletes still work.
	ErrNoSpace = clientcore.ErrNoSpace
)

// ConflictError names the condition that failed, in its fields ConditionIndex (an int)
// and Key (a string). A *ConflictError matches ErrConflict.
type ConflictError = clientcore.ConflictError

// RetryOverloaded calls operation again, with backoff and for up to a minute,
// while it fails with ErrOverloaded. It suits batch jobs, whose concurrency is
// bounded; a service should pass the rejection on to its callers instead.
func RetryOverloaded(ctx context.Context, operation func() error) error {
	return clientcore.RetryOverloaded(ctx, operation)
}
