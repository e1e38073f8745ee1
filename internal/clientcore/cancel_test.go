package clientcore_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// withholdingMetadata answers each Put with an unknown outcome. Its estimate of log time is ahead by clockError.
type withholdingMetadata struct {
	object.Metadata
	withheld   *atomic.Pointer[object.Transaction]
	clockError *atomic.Int64
}

func (m withholdingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if transaction.Mutations[0].Kind != object.Put {
		return m.Metadata.Submit(ctx, transaction)
	}
	m.withheld.Store(transaction)
	return object.Outcome{}, object.ErrUnknownOutcome
}

func (m withholdingMetadata) GetLogTime() object.Timestamp {
	return m.Metadata.GetLogTime().Add(time.Duration(m.clockError.Load()))
}

func TestCancelCommitDoesNotTrustEstimateOfLogTime(t *testing.T) {
	withheld, clockError := new(atomic.Pointer[object.Transaction]), new(atomic.Int64)
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return withholdingMetadata{metadata, withheld, clockError}
	}})
	config := cluster.GetConfig(0)
	config.Timeout = 3 * time.Second
	store := clienttest.Connect(t, config)
	_, err := store.PutBytes(t.Context(), "key", nil)
	undecided, isUndecided := errors.AsType[*clientcore.UndecidedCommitError](err)
	require.True(t, isUndecided, err)

	clockError.Store(int64(clientwire.TransactionLifetime))
	require.ErrorIs(t, store.CancelCommit(t.Context(), undecided), clientcore.ErrUnavailable)
	clockError.Store(0)
	require.NoError(t, store.CancelCommit(t.Context(), undecided))

	outcome, err := cluster.Metadata.Submit(t.Context(), withheld.Load())
	require.NoError(t, err)
	require.NotEqual(t, object.StatusApplied, outcome.Status)
}
