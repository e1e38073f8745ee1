// Package conflict repeats an optimistic transaction whose reads have become outdated.
package conflict

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// MaxAttemptCount bounds the attempts of Retry.
	MaxAttemptCount        = 16
	minBackoff, maxBackoff = time.Millisecond, 64 * time.Millisecond
)

// IsConflict reports whether err says that a transaction has not applied because a condition failed.
func IsConflict(err error) bool {
	return errors.Is(err, object.ErrConflict) && !errors.Is(err, object.ErrUnknownOutcome)
}

// Retry repeats attempt, which must read again what it depends on, while its error satisfies IsConflict.
// It returns the last conflict after MaxAttemptCount attempts, or when ctx ends. The first retry is
// immediate, and random delays separate the contenders in later ones.
func Retry(ctx context.Context, attempt func() error) error {
	var backoff time.Duration
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if !IsConflict(err) || attemptCount == MaxAttemptCount || ctx.Err() != nil {
			return err
		}
		if backoff > 0 && clock.Sleep(ctx, backoff/2+rand.N(backoff/2)) != nil {
			return err
		}
		backoff = min(max(2*backoff, minBackoff), maxBackoff)
	}
}
