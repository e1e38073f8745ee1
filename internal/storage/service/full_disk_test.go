package service

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

func (c *testCluster) waitUntilDurable(blocks []testBlock) {
	c.t.Helper()
	c.waitUntil("every block satisfies I1", func() bool {
		return !slices.ContainsFunc(blocks, func(block testBlock) bool { return !cluster.IsDurable(c.countCopies(block.getID())) })
	})
	c.waitUntil("redundancy is full", c.isRedundancyFull)
}

func TestCopiesAreRebuiltBesideFullDisks(t *testing.T) {
	for name, fullCount := range map[string]int{"in the site": 2, "in the other sites": 3} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4, nil)
			blocks := c.writeBlocks(c.nodes[0], 60, 2000)
			c.waitUntilSettled(blocks)
			fullNodes, lostNode := c.nodes[:fullCount], c.nodes[3]
			for _, node := range fullNodes {
				node.setDiskHook(failWrites)
			}
			c.wipe(lostNode)
			c.setState(cluster.NodeOut, lostNode)
			c.waitUntilDurable(blocks)
			for _, node := range fullNodes {
				node.setDiskHook(nil)
			}
			c.waitUntilSettled(blocks)
		})
	}
}

func TestDrainEndsBesideAFullDisk(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks := c.writeBlocks(c.nodes[0], 60, 2000)
	c.waitUntilSettled(blocks)
	c.nodes[0].setDiskHook(failWrites)
	c.editMap(func(node *cluster.Node) { node.Draining = true }, c.nodes[1])
	c.waitUntil("the draining node is empty", func() bool { return c.nodes[1].GetStatus().BlockCount == 0 })
	for _, block := range blocks {
		require.True(t, cluster.IsDurable(c.countCopies(block.getID())))
	}
	c.waitUntilDurable(blocks)
}

func TestWritesFindTheOnlyNodeWithSpaceInEachSite(t *testing.T) {
	c := startCluster(t, 8, disableReconciliation)
	for index, node := range c.nodes {
		if index%8 != 7 {
			node.setDiskHook(failWrites)
		}
	}
	c.checkReads(c.nodes[0], c.writeBlocks(c.nodes[0], 30, 2000))
}

func TestManyShortBlocksAreFetchedAtOnce(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.Tuning.Blocks.MaxRunningReads = 300 })
	blocks := c.writeBlocks(c.nodes[0], 100, 500)
	c.waitUntilSettled(blocks)
	c.wipe(c.nodes[0])
	var runningCount atomic.Int64
	blocked, release := context.WithCancel(t.Context())
	for _, source := range c.nodes[1:] {
		source.setDiskHook(func(op errorfs.Op) error {
			if isBlockRead(op) {
				runningCount.Add(1)
				<-blocked.Done()
			}
			return nil
		})
	}
	c.network.Restart(c.nodes[0].id)
	c.openStore(c.nodes[0])
	c.editMap(func(node *cluster.Node) { node.Incarnation++ }, c.nodes[0])
	c.waitUntil("64 fetches are in progress", func() bool { return runningCount.Load() >= 64 })
	release()
	c.waitUntilSettled(blocks)
}
