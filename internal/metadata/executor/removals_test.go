package executor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func (h *harness) findRemoval(fileID uint64) *object.Removal {
	removal, err := h.executors[0].FindRemoval(fileID)
	require.NoError(h, err)
	return removal
}

func TestRemovalOutlastsHistoryAndPages(t *testing.T) {
	h, value := newHarness(t, 1), newRandomValue(rand.New(rand.NewPCG(4, 0)), 500)
	h.applyMutations(object.Mutation{Key: "deleted", FileID: 1, Value: value},
		object.Mutation{Key: "moved", FileID: 2}, object.Mutation{Key: "replaced", FileID: 3})
	h.checkpoint(0, true, 0)
	h.commitTransaction(h.newTransaction([]object.Condition{{Kind: object.IfSize, Key: "replaced"}},
		object.Mutation{Kind: object.Delete, Key: "deleted"},
		object.Mutation{Kind: object.Delete, Key: "moved", FileID: 2}, object.Mutation{Key: "replaced", FileID: 2}))
	h.checkpoint(0, true, 0)
	require.Zero(t, h.countPages(0))
	require.Equal(t, value, h.findRemoval(1).Record.Value)
	require.False(t, h.findRemoval(1).WasRead)
	require.Nil(t, h.findRemoval(2))
	require.True(t, h.findRemoval(3).WasRead)
}

func TestOldestRemovalsAreDroppedAtMemoryLimit(t *testing.T) {
	const fileCount = 32
	h, value := newHarness(t, 1), object.NewInlineValue(make([]byte, object.MaxInlineSize))
	h.executors[0].SetCacheSize(1 << 20)
	for fileID := uint64(1); fileID <= fileCount; fileID++ {
		h.applyMutations(object.Mutation{Key: fmt.Sprint(fileID), FileID: fileID, Value: value})
		h.applyMutations(object.Mutation{Kind: object.Delete, Key: fmt.Sprint(fileID)})
	}
	require.Nil(t, h.findRemoval(1))
	require.NotNil(t, h.findRemoval(fileCount))
}
