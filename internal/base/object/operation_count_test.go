package object_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestOnlyTransactionsWithoutSplicesGetTheBulkLimit(t *testing.T) {
	for _, testCase := range []struct {
		lastKind object.MutationKind
		count    int
		expected error
	}{
		{object.Put, object.MaxBulkOperationCount, nil},
		{object.Put, object.MaxBulkOperationCount + 1, object.ErrTooLarge},
		{object.Truncate, object.MaxOperationCount, nil},
		{object.Truncate, object.MaxOperationCount + 1, object.ErrTooLarge},
	} {
		transaction := object.Transaction{Mutations: slices.Repeat([]object.Mutation{{Kind: object.Delete, Key: "key"}}, testCase.count)}
		transaction.Mutations[testCase.count-1].Kind = testCase.lastKind
		require.ErrorIs(t, transaction.Validate(), testCase.expected, "%+v", testCase)
	}
}
