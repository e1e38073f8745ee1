package backup

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// conflictingMetadata fails the first condition of each transaction that puts directory/.
type conflictingMetadata struct {
	object.Metadata
	submitCount *atomic.Int32
}

func (m conflictingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if len(transaction.Mutations) == 0 || transaction.Mutations[0].Key != "directory/" {
		return m.Metadata.Submit(ctx, transaction)
	}
	if m.submitCount.Add(1) > 2*conflict.MaxAttemptCount {
		return object.Outcome{}, object.ErrInvalid
	}
	return object.Outcome{Status: object.StatusConflict}, nil
}

func TestCreationOfPlaceholdersBoundsItsConflicts(t *testing.T) {
	var submitCount atomic.Int32
	r := restorer{client: clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return conflictingMetadata{metadata, &submitCount}
	}}).NewClient(t, 0)}
	_, err := r.createPlaceholders(t.Context(), []pendingEntry{{record: &record{key: "directory/file"}}})
	require.ErrorIs(t, err, clientcore.ErrOverloaded)
	require.EqualValues(t, conflict.MaxAttemptCount, submitCount.Load())
}
