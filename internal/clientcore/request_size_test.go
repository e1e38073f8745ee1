package clientcore_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestOversizedRequestIsNoFailureOfTheNodes(t *testing.T) {
	store := clienttest.New(t)
	_, err := store.List(t.Context(), clientcore.ListRequest{Prefix: strings.Repeat("x", transport.MaxPayloadBytes)})
	require.ErrorIs(t, err, clientcore.ErrTooLarge)
	require.NotErrorIs(t, err, clientcore.ErrUnavailable)
}

func TestConditionsOnStoredBytesCountOnce(t *testing.T) {
	const size = object.MaxTransactionSize * 5 / 8
	store, data := clienttest.New(t), objecttest.GenerateBytes(1, size)
	putObject(t, store, "key", data)
	transaction := clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete("key")}}
	for offset := 0; offset < size; offset += object.MaxInlineSize {
		transaction.Conditions = append(transaction.Conditions, clientcore.IfBytes("key", int64(offset), data[offset:][:object.MaxInlineSize]))
	}
	_, err := store.Commit(t.Context(), transaction)
	require.NoError(t, err)
}
