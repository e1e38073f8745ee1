package service

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLossOfBlocksIsRememberedUntilRedundancyIsConfirmed(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	blocks := c.writeBlocks(node, 5, 100)
	restartAndCheck := func(isLossExpected bool) {
		t.Helper()
		c.crash(node)
		c.restart(node)
		require.Equal(t, isLossExpected, node.GetStatus().MayHaveLostBlocks)
		c.waitUntilSettled(blocks)
	}
	c.waitUntilSettled(blocks)
	node.ConfirmRedundancy(0)
	restartAndCheck(false)

	require.NoError(t, node.fs.RemoveAll(blockDirectory))
	c.restartKeepingUnsyncedFiles(node)
	c.waitUntilSettled(blocks)
	restartAndCheck(true)
	node.ConfirmRedundancy(0)
	restartAndCheck(false)

	node.setDiskHook(failWrites)
	require.NoError(t, node.fs.Remove(findBlockFile(node, blocks[0].getID())))
	node.ProbeDisk(t.Context())
	c.crash(node)
	c.restart(node)
	require.True(t, node.GetStatus().MayHaveLostBlocks)
}
