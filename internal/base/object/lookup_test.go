package object_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestCancellationEndsOnlyAPendingRequest(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	wrapCancellation := func(cause error) error { return errors.Join(cause, object.ErrUnavailable) }
	for expected := range 100 {
		actual, err := object.AwaitResult(canceled, func(request int, done func(int, error)) {
			done(request, nil)
		}, expected, wrapCancellation)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	var finishRequest func(int, error)
	_, err := object.AwaitResult(canceled, func(_ int, done func(int, error)) { finishRequest = done }, 0,
		wrapCancellation)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, object.ErrUnavailable)
	finishRequest(1, nil) // A late result must not block.
}
