package clientcore

import (
	"context"
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// RetryOverloaded calls operation again, with backoff and for up to a minute,
// while it fails with ErrOverloaded. It suits batch jobs, whose concurrency is
// bounded; a service should pass the rejection on to its callers instead.
func RetryOverloaded(ctx context.Context, operation func() error) error {
	for start, retryCount := time.Now(), 1; ; retryCount++ {
		err := operation()
		if !errors.Is(err, ErrOverloaded) || time.Since(start) > time.Minute || clock.Sleep(ctx, 4*getBackoffDelay(retryCount)) != nil {
			return err
		}
	}
}
