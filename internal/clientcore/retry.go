package clientcore

import (
	"context"
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// RetryOverloaded calls operation again, with backoff and for up to a minute,
// while it fails with ErrOverloaded. It suits batch jobs, whose concurrency is
// bounded; a service should pass the rejection on to its callers instead.
func RetryOverloaded(ctx context.Context, operation func() error) error {
	return retryErrors(ctx, operation, ErrOverloaded)
}

// retryThroughOutage is RetryOverloaded for a read of a snapshot, which any node can answer later.
func retryThroughOutage(ctx context.Context, operation func() error) error {
	return retryErrors(ctx, operation, ErrOverloaded, ErrUnavailable)
}

func retryErrors(ctx context.Context, operation func() error, retried ...error) error {
	for start, retryCount := time.Now(), 1; ; retryCount++ {
		err := operation()
		isRetried := slices.ContainsFunc(retried, func(target error) bool { return errors.Is(err, target) }) && !errors.Is(err, ErrPermission)
		if !isRetried || time.Since(start) > time.Minute || clock.Sleep(ctx, 4*getBackoffDelay(retryCount)) != nil {
			return err
		}
	}
}
