package conflict

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

func countAttempts(ctx context.Context, t *testing.T, result error) (attemptCount int) {
	require.Equal(t, result, Retry(ctx, func() error {
		attemptCount++
		return result
	}))
	return attemptCount
}

func TestRetryIsBoundedAndBacksOff(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		start := time.Now()
		require.Equal(t, MaxAttemptCount, countAttempts(t.Context(), t, &object.ConflictError{Key: "key"}))
		require.WithinRange(t, time.Now(), start.Add(4*maxBackoff), start.Add(MaxAttemptCount*maxBackoff))
	})
}

func TestRetryRepeatsOnlyConflictsOfALiveContext(t *testing.T) {
	for _, result := range []error{nil, object.ErrOverloaded, errors.Join(object.ErrConflict, object.ErrUnknownOutcome)} {
		require.Equal(t, 1, countAttempts(t.Context(), t, result), "result %v", result)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Equal(t, 1, countAttempts(ctx, t, object.ErrConflict))
}
