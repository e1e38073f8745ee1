package object

import (
	"context"
	"fmt"
	"time"
)

// LookupRequest asks for the record of Key.
type LookupRequest struct {
	Key string
	// At is the snapshot to read, or zero for a linearizable read.
	At Timestamp
	// RequestedValidity asks for a LookupResult.Validity, which can delay a write of Key by as much.
	RequestedValidity time.Duration
}

// Lookup is the blocking form of Metadata.StartLookup. It asks for no validity.
func Lookup(ctx context.Context, metadata Metadata, key string, at Timestamp) (*Record, Tier, error) {
	result, err := AwaitResult(ctx, metadata.StartLookup, LookupRequest{Key: key, At: at}, func(cause error) error {
		return fmt.Errorf("lookup of key %q ended: %w: %w", key, cause, ErrUnavailable)
	})
	return result.Record, result.Tier, err
}

// AwaitResult passes request to start, and returns what start passes to its callback. If ctx
// ends first, it returns wrapCancellation(ctx.Err()), and the request stays in flight.
func AwaitResult[Request, Result any](
	ctx context.Context, start func(Request, func(Result, error)), request Request, wrapCancellation func(error) error,
) (Result, error) {
	var result, zero Result
	errs := make(chan error, 1)
	start(request, func(delivered Result, err error) {
		result = delivered
		errs <- err
	})
	// An immediate result takes precedence over an ended ctx.
	var canceled <-chan struct{}
	if len(errs) == 0 {
		canceled = ctx.Done()
	}
	select {
	case err := <-errs:
		return result, err
	case <-canceled:
		return zero, wrapCancellation(ctx.Err())
	}
}
