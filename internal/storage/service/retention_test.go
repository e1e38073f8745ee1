package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestCollectionKeepsTheBlocksThatAnyNodeRetains(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	retained, abandoned := c.writeBlocks(c.nodes[0], len(c.nodes), 2000), c.writeBlocks(c.nodes[0], 5, 2000)
	for index, block := range retained {
		require.NoError(t, c.nodes[index].RetainBlocks([]object.BlockID{block.getID()}))
	}
	require.EqualValues(t, len(abandoned), c.collectAfterDeadlines().Collection.DeletedBlocks)
	c.checkReads(c.nodes[5], retained)
}
