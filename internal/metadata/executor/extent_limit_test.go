package executor_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// Maintenance cannot merge extents that each fill a block. Holes stand for them here.
func TestPatchOfObjectWithMostExtentsApplies(t *testing.T) {
	h := newHarness(t, 1)
	h.applyMutations(object.Mutation{Key: "file", Value: slices.Repeat(object.Value{{Length: 3}}, object.MaxExtentCount)})
	patch := object.Mutation{Kind: object.Patch, Key: "file", Number: 1, Value: object.NewInlineValue([]byte("x"))}
	status := h.commitTransaction(h.newTransaction(nil, patch)).Status
	require.Contains(t, []object.Status{object.StatusApplied, object.StatusTooLarge}, status)
	expectedfailure.Run(t, "A patch of an object above about 300 GiB gets ErrTooLarge or EFBIG", func(t require.TestingT) {
		require.Equal(t, object.StatusApplied, status)
	})
}
