package service

import (
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
)

func TestReturnedDrainedSiteTakesBlocks(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.editMap(func(node *cluster.Node) { node.Draining = true }, c.getSiteNodes(2)...)
	c.crash(c.getSiteNodes(0)...)
	c.setState(cluster.NodeDown, c.getSiteNodes(0)...)
	writer := c.getSiteNodes(1)[0]
	blocks := c.writeBlocks(writer, 10, 3000)
	c.clearCaches()
	c.checkReads(writer, blocks)

	c.restart(c.getSiteNodes(0)...)
	c.setState(cluster.NodeUp, c.getSiteNodes(0)...)
	c.waitUntilSettled(blocks)
}
