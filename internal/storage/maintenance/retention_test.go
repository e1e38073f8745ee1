package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
)

func TestRetentionEndsUnlessItIsRenewed(t *testing.T) {
	var table retentionTable
	ids := []object.BlockID{{Random: 1}, {Random: 2}}
	require.NoError(t, table.addBlocks(ids, 0))
	require.NoError(t, table.addBlocks(ids[:1], time.Second))
	require.ElementsMatch(t, ids, table.listBlocks(timeouts.Retention-1))
	require.Equal(t, ids[:1], table.listBlocks(timeouts.Retention))
}

func TestFullRetentionTableStillRenews(t *testing.T) {
	var table retentionTable
	ids := make([]object.BlockID, maxRetainedBlocks+1)
	for index := range ids {
		ids[index].Random = uint64(index)
	}
	require.ErrorIs(t, table.addBlocks(ids, 0), object.ErrOverloaded)
	require.NoError(t, table.addBlocks(ids[:1], time.Second))
	require.Equal(t, ids[:1], table.listBlocks(timeouts.Retention))
}
