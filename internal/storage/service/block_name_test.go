package service

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestDamagedLengthInFileNameIsCorrected(t *testing.T) {
	for _, damagedLength := range []int{200000, 299999, 700000} {
		t.Run(fmt.Sprint(damagedLength), func(t *testing.T) {
			c := startCluster(t, 1, nil)
			blocks, node := c.writeBlocks(c.nodes[0], 1, 300000), c.nodes[1]
			c.waitUntilSettled(blocks)
			path := damageLength(c, node, findBlockFile(node, blocks[0].getID()), damagedLength)
			c.waitUntil("the file has its name again", func() bool { return findBlockFile(node, blocks[0].getID()) == path })
			c.checkSoleCopies(blocks)
		})
	}
}

func TestDrainDropsCopyWithDamagedLength(t *testing.T) {
	c := startCluster(t, 2, nil)
	blocks := c.writeBlocks(c.nodes[0], 1, 300000)
	c.waitUntilSettled(blocks)
	node := c.findHolders(blocks[0].getID())[0]
	c.crash(node)
	c.editMap(func(node *cluster.Node) { node.Draining = true }, node)
	path := findBlockFile(node, blocks[0].getID())
	require.NoError(t, node.fs.Rename(path, strings.Replace(path, "-300000.", "-700000.", 1)))
	c.restart(node)
	c.checkReads(node, blocks)
	// That is the time of 100 passes of the reconciler.
	time.Sleep(2 * time.Second)
	expectedfailure.Run(t, "A drain does not end", func(t require.TestingT) { require.False(t, slices.Contains(c.findHolders(blocks[0].getID()), node)) })
}

// An empty node stores such a copy if a holder offers it a damaged length.
func TestTruncatedCopyWithValidChecksumsIsReplaced(t *testing.T) {
	const frameCount, chunkSize, frameSize = 100, 1024, 1028
	c := startCluster(t, 1, nil)
	blocks, node := c.writeBlocks(c.nodes[0], 1, 300000), c.nodes[1]
	c.waitUntilSettled(blocks)
	path := findBlockFile(node, blocks[0].getID())
	require.NoError(t, vfs.LimitedCopy(node.fs, path, path+".short", frameCount*frameSize))
	require.NoError(t, node.fs.Rename(path+".short", path))
	require.NoError(t, diskio.SyncDirectory(node.fs, node.fs.PathDir(path)))
	damageLength(c, node, path, frameCount*chunkSize)
	c.waitUntil("the copy is replaced", func() bool { return node.GetStatus().RepairedBlocks > 0 })
	require.Equal(t, path, findBlockFile(node, blocks[0].getID()))
	c.checkSoleCopies(blocks)
}

func TestReadSkipsCopyWithDamagedLength(t *testing.T) {
	c := startCluster(t, 1, disableReconciliation)
	block, node := c.writeBlock(c.nodes[0], 300000), c.nodes[1]
	damageLength(c, node, findBlockFile(node, block.getID()), 200000)
	c.checkRead(node, block)
}

// damageLength restarts node with length instead of 300000 in the name of the block file at path, and returns path.
func damageLength(c *testCluster, node *testNode, path string, length int) string {
	c.crash(node)
	require.NoError(c.t, node.fs.Rename(path, strings.Replace(path, "-300000.", fmt.Sprintf("-%d.", length), 1)))
	c.restart(node)
	return path
}
