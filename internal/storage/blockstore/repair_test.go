package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestCancellationAppliesOnlyToTheQueuedRepair(t *testing.T) {
	queue, block := newRepairQueue(Tuning{}.applyDefaults()), BlockInfo{ID: object.BlockID{Deadline: 1}}
	queue.cancel(block.ID)
	require.Zero(t, queue.getLength())
	for range 2 {
		queue.addBlock(repair{BlockInfo: block}, urgencyRestore)
		require.False(t, queue.isCanceled(block.ID, urgencyRestore))
		queue.cancel(block.ID)
		next, err := queue.takeBlock(t.Context(), urgencyRestore)
		require.NoError(t, err)
		require.True(t, queue.isCanceled(next.ID, urgencyRestore))
		queue.finish(block, urgencyRestore)
	}
}
