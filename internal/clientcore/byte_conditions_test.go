package clientcore_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// overtakingMetadata submits *write before each transaction that puts the key "booking".
type overtakingMetadata struct {
	object.Metadata
	write *atomic.Pointer[func() object.Mutation]
}

func (m overtakingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if getMutation := m.write.Load(); getMutation != nil && transaction.Mutations[0].Key == "booking" {
		overtaking := object.Transaction{ID: object.NewTransactionID(), Deadline: transaction.Deadline, Mutations: []object.Mutation{(*getMutation)()}}
		if _, err := m.Metadata.Submit(ctx, &overtaking); err != nil {
			return object.Outcome{}, err
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

func startOvertakingCluster(t *testing.T) (*clientcore.Client, *overtakingMetadata) {
	wrapper := &overtakingMetadata{write: new(atomic.Pointer[func() object.Mutation])}
	return clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		wrapper.Metadata = metadata
		return *wrapper
	}}).NewClient(t, 0), wrapper
}

func newBooking(conditions ...clientcore.Condition) clientcore.Transaction {
	return clientcore.Transaction{Conditions: conditions, Mutations: []clientcore.Mutation{clientcore.Put("booking", clientcore.Value{})}}
}

func TestByteConditionCommitsWhileItsKeyIsPut(t *testing.T) {
	store, metadata := startOvertakingCluster(t)
	putObject(t, store, "seats", bytes.Repeat([]byte("."), 4*object.MaxInlineSize))
	original, err := metadata.Peek(t.Context(), "seats")
	require.NoError(t, err)
	// Each put has the same bytes in another range of the block.
	var putCount atomic.Int64
	metadata.write.Store(new(func() object.Mutation {
		return object.Mutation{Key: "seats", Value: original.Value.Slice(putCount.Add(1), 2*object.MaxInlineSize)}
	}))
	result, err := store.Commit(t.Context(), newBooking(clientcore.IfBytes("seats", 5, []byte("."))))
	require.NoError(t, err)
	require.EqualValues(t, 3, putCount.Load())
	waitUntil(t, "the reservation is released", func() bool {
		record, err := metadata.Peek(t.Context(), "seats")
		return err == nil && record.Revision > result.Version
	})
	require.ErrorIs(t, getError(store.Commit(t.Context(), newBooking(clientcore.IfBytes("seats", 5, []byte("X"))))), clientcore.ErrConflict)
}

func newLargeConditions(data []byte) (conditions []clientcore.Condition) {
	for chunk := range slices.Chunk(data, object.MaxInlineSize) {
		conditions = append(conditions, clientcore.IfBytes("key", int64(len(conditions)*object.MaxInlineSize), slices.Clone(chunk)))
	}
	return conditions
}

func TestLargeByteConditionsReportTheirConflict(t *testing.T) {
	store, metadata := startOvertakingCluster(t)
	data := objecttest.GenerateBytes(1, object.MaxTransactionSize*5/8)
	putObject(t, store, "key", data)
	requireConflict := func(conditions []clientcore.Condition, expectedIndex int) {
		var conflict *clientcore.ConflictError
		require.ErrorAs(t, getError(store.Commit(t.Context(), newBooking(conditions...))), &conflict)
		require.Equal(t, expectedIndex, conflict.ConditionIndex)
	}
	conditions := newLargeConditions(data)
	requireConflict(append(conditions, clientcore.IfBytes("key", int64(len(data)-1), []byte("past the end"))), len(conditions))
	conditions[7].Data[100]++
	conditions[7].Data[200]++
	requireConflict(conditions, 7)

	// The first differing byte comes to match after the node has compared it.
	metadata.write.Store(new(func() object.Mutation {
		return object.Mutation{Kind: object.Patch, Key: "key", Number: conditions[7].Number + 100, Value: object.NewInlineValue(conditions[7].Data[100:101])}
	}))
	requireConflict(conditions, 7)
}

func TestLargeByteConditionsCommitWhileOtherBytesChange(t *testing.T) {
	store, metadata := startOvertakingCluster(t)
	data := objecttest.GenerateBytes(1, object.MaxTransactionSize*5/8)
	putObject(t, store, "key", data)
	metadata.write.Store(new(func() object.Mutation {
		return object.Mutation{Kind: object.Append, Key: "key", Value: object.NewInlineValue([]byte("x"))}
	}))
	require.NoError(t, getError(store.Commit(t.Context(), newBooking(newLargeConditions(data)...))))
}
