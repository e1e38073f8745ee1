package object

import (
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
)

// Status says how a transaction ended. Only StatusApplied changes any object.
type Status uint8

// The statuses.
const (
	StatusApplied Status = iota
	// StatusConflict means that a condition failed.
	StatusConflict
	// StatusNotFound means that a mutation needs a key that is absent.
	StatusNotFound
	// StatusNotCounter means that an object is no counter or would overflow.
	StatusNotCounter
	// StatusTooLarge means that an object would exceed a size limit.
	StatusTooLarge
	// StatusBusy means that an object awaits destaging before it can grow.
	StatusBusy
	// StatusUploadExpired means that a block is past its deadline.
	StatusUploadExpired
	// StatusStale means that the submitting node's hints or copied records are
	// missing or outdated, or that a file is reserved. It is not recorded: the node
	// prepares the transaction again and submits it under the same ID.
	StatusStale
	// StatusExpired means that this submission came after the deadline. It says
	// nothing about other submissions of the same ID.
	StatusExpired
)

// Result is the number that an Append or Add mutation returns.
type Result struct {
	MutationIndex int
	Number        int64
}

// Code implements codec.Message.
func (r *Result) Code(c *codec.Coder) {
	codec.Int(c, &r.MutationIndex)
	codec.Int(c, &r.Number)
}

// Outcome is the result of a transaction, or one partition's share of it.
type Outcome struct {
	// Version is the log position of the deciding submission.
	Version Timestamp
	Status  Status
	// Index identifies the operation that failed: conditions count from zero,
	// and mutations follow them.
	Index   int
	Results []Result
}

// Code implements codec.Message.
func (o *Outcome) Code(c *codec.Coder) {
	codec.Uint(c, &o.Version)
	codec.Uint(c, &o.Status)
	codec.Int(c, &o.Index)
	codec.Messages(c, &o.Results)
}

// ConflictError names the condition that failed. It matches ErrConflict.
type ConflictError struct {
	ConditionIndex int
	Key            string
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("condition %d on key %q failed: %v", e.ConditionIndex, e.Key, ErrConflict)
}

// Unwrap returns ErrConflict.
func (e *ConflictError) Unwrap() error { return ErrConflict }

// GetError returns nil if transaction was applied, and otherwise the cause.
func (o *Outcome) GetError(transaction *Transaction) error {
	if o.Status == StatusApplied {
		return nil
	}
	var key string
	if index := o.Index - len(transaction.Conditions); index < 0 && o.Index >= 0 {
		key = transaction.Conditions[o.Index].Key
	} else if index >= 0 && index < len(transaction.Mutations) {
		key = transaction.Mutations[index].Key
	}
	switch o.Status {
	case StatusConflict:
		return &ConflictError{ConditionIndex: o.Index, Key: key}
	case StatusNotFound:
		return fmt.Errorf("mutate key %q: %w", key, ErrNotFound)
	case StatusNotCounter:
		return fmt.Errorf("key %q is not a decimal counter or would overflow 64 bits: %w", key, ErrInvalid)
	case StatusTooLarge:
		return fmt.Errorf("key %q would exceed %d bytes, %d extents, %d attributes or %d attribute bytes: %w",
			key, int64(MaxObjectSize), MaxExtentCount, MaxAttributeCount, MaxAttributesSize, ErrTooLarge)
	case StatusBusy:
		return fmt.Errorf("key %q would have more than %d bytes awaiting destaging, or too many extents awaiting defragmentation: %w", key, MaxRecordInlineSize, ErrOverloaded)
	case StatusUploadExpired:
		return fmt.Errorf("upload for key %q is past its deadline: %w", key, ErrExpired)
	default:
		return fmt.Errorf("transaction %x was not decided before its deadline: %w", transaction.ID, ErrUnknownOutcome)
	}
}
