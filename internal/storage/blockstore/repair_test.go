package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestCancellationAppliesOnlyToTheQueuedRepair(t *testing.T) {
	queue, block := newRepairQueue(1), BlockInfo{ID: object.BlockID{Deadline: 1}}
	queue.cancel(block.ID)
	require.Zero(t, queue.getLength())
	for range 2 {
		queue.add(block)
		require.False(t, queue.isCanceled(block.ID))
		queue.cancel(block.ID)
		require.True(t, queue.isCanceled((<-queue.blocks).ID))
		queue.finish(block.ID)
	}
}
