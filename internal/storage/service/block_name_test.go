package service

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
