package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
)

// retryTimeout leaves the last attempt within the two minutes for which an uploaded value is usable.
const retryTimeout = 90 * time.Second

// settlementDelay is the time after an unknown outcome from which a read is final. Tests shorten it.
var settlementDelay = timeouts.UnknownOutcome

// commitChunks passes items to commit in order, in chunks that fit a transaction, and retries each with retryTransient.
func commitChunks[Item any](ctx context.Context, store *clientcore.Client, items []Item, getKey func(*Item) string, commit func([]Item) error) error {
	for chunk := range slices.Chunk(items, maxBatchCount) {
		if err := clientcore.SplitOnTooLarge(chunk, func(part []Item) error {
			return retryTransient(ctx, store, getKey(&part[0]), func() error { return commit(part) })
		}); err != nil {
			return err
		}
	}
	return nil
}

// retryTransient repeats an idempotent operation through an overload or a short outage.
// key is one that operation mutates. After an unknown outcome, a final read of key precedes the
// next attempt, so that no earlier attempt can apply after the restore, over an application's write.
func retryTransient(ctx context.Context, store *clientcore.Client, key string, operation func() error) error {
	const retryInterval = 250 * time.Millisecond
	var unknownOutcomeErr error
	for start := time.Now(); ; {
		var err error
		if unknownOutcomeErr != nil {
			_, err = store.ReadMany(ctx, clientcore.ReadRequest{Key: key})
		}
		if err == nil {
			unknownOutcomeErr, err = nil, operation()
		}
		delay := retryInterval
		switch {
		case errors.Is(err, clientcore.ErrUnknownOutcome):
			unknownOutcomeErr, delay = err, settlementDelay
		case !errors.Is(err, clientcore.ErrUnavailable) && !errors.Is(err, clientcore.ErrOverloaded):
			return err
		}
		if time.Since(start)+delay > retryTimeout || clock.Sleep(ctx, delay) != nil {
			if unknownOutcomeErr != nil {
				return unknownOutcomeErr
			}
			return err
		}
	}
}
