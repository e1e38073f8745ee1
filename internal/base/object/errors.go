// Package object defines objects, transactions and their semantics. It performs
// no I/O and every other layer builds on it.
package object

import "errors"

// The errors that callers distinguish with errors.Is.
var (
	// ErrNotFound means that the key does not exist.
	ErrNotFound = errors.New("not found")
	// ErrConflict means that a condition failed and nothing was applied.
	ErrConflict = errors.New("conflict")
	// ErrOverloaded means that a bound was reached and nothing was applied.
	ErrOverloaded = errors.New("overloaded")
	// ErrUnavailable means that no node could serve and nothing was applied.
	ErrUnavailable = errors.New("unavailable")
	// ErrUnknownOutcome means that a transaction was applied once or not at all.
	ErrUnknownOutcome = errors.New("unknown outcome")
	// ErrInvalid means that the request can never succeed as given.
	ErrInvalid = errors.New("invalid argument")
	// ErrTooLarge means that the request exceeds a documented size limit.
	ErrTooLarge = errors.New("too large")
	// ErrExpired means that a snapshot, version or upload is no longer retained.
	ErrExpired = errors.New("expired")
	// ErrPermission means that the credential does not allow the request.
	ErrPermission = errors.New("permission denied")
	// ErrCorrupt means that stored bytes failed their checksum.
	ErrCorrupt = errors.New("corrupt data")
	// ErrNoSpace means that too many disks are full to add data, and nothing was applied.
	ErrNoSpace = errors.New("no space left in the cluster")
)

// SentinelErrors lists the errors that keep their identity across the network.
// The index of an error is part of the wire format, so only append to it.
var SentinelErrors = []error{
	ErrUnknownOutcome, ErrNotFound, ErrConflict, ErrOverloaded, ErrUnavailable,
	ErrInvalid, ErrTooLarge, ErrExpired, ErrPermission, ErrCorrupt, ErrNoSpace,
}
