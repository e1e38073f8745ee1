package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestUnnoticedCorruptCopySurvivesSitePlusNode(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	block := c.writeBlock(c.nodes[0], 3000)
	c.waitUntil("each site has a copy", func() bool { return c.countCopies(block.getID()) == [cluster.SiteCount]int{1, 1, 1} })
	holders := c.findHolders(block.getID())
	lost := append([]*testNode{holders[2]}, c.getSiteNodes(1)...)
	c.crash(lost...)
	c.setState(cluster.NodeDown, lost...)
	c.flipByte(holders[0], findBlockFile(holders[0], block.getID()), 0)
	c.clearCaches()

	_, _, err := holders[0].Read(t.Context(), "", block.value, 0, int64(len(block.data)))
	expectedfailure.Run(t, "A site plus a node is too much while a copy is corrupt", func(t require.TestingT) { require.NoError(t, err) })
}
