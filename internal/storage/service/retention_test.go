package service

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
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

func TestCollectionKeepsTheBlocksThatARestartedNodeRetains(t *testing.T) {
	for name, isDownAtStart := range map[string]bool{"left the round": false, "missed its start": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, disableReconciliation)
			retained, node := c.writeBlocks(c.nodes[0], 20, 2000), c.nodes[7]
			c.writeBlocks(c.nodes[0], 20, 2000)
			if isDownAtStart {
				c.crash(node)
			}
			scanned, resumed := make(chan struct{}), make(chan struct{})
			pauseOnce := sync.OnceFunc(func() {
				close(scanned)
				select {
				case <-resumed:
				case <-t.Context().Done():
				}
			})
			var pauseScan aroundHook = func(run func()) error { run(); pauseOnce(); return nil }
			c.metadata.aroundScan.Store(&pauseScan)
			c.metadata.AdvanceLogTime(2 * time.Minute)
			deletedCount := make(chan int64, 1)
			go func() {
				// The collection reports an error if the restarted node owned a share of the blocks.
				report, _ := c.nodes[0].maintenance.Collect(t.Context())
				deletedCount <- report.DeletedBlocks
			}()
			<-scanned
			if !isDownAtStart {
				c.crash(node)
			}
			c.restart(node)
			for _, block := range retained {
				require.NoError(t, node.RetainBlocks([]object.BlockID{block.getID()}))
			}
			close(resumed)
			require.Positive(t, <-deletedCount)
			for _, block := range retained {
				require.NotEmpty(t, c.findHolders(block.getID()))
			}
		})
	}
}

// collectBehindCutLink collects while a node in state retains blocks, and cannot be reached by the coordinator.
func collectBehindCutLink(t *testing.T, state cluster.NodeState) (deletedCount int64, _ error) {
	c := startCluster(t, 3, disableReconciliation)
	retained, coordinator, node := c.writeBlocks(c.nodes[0], 20, 2000), c.nodes[0], c.nodes[4]
	for _, block := range retained {
		require.NoError(t, node.RetainBlocks([]object.BlockID{block.getID()}))
	}
	c.network.Faults.SetCut(coordinator.id, node.id, true)
	c.network.Faults.SetCut(node.id, coordinator.id, true)
	c.setState(state, node)
	c.metadata.AdvanceLogTime(2 * time.Minute)
	report, err := coordinator.maintenance.Collect(t.Context())
	return report.DeletedBlocks, err
}

func TestCollectionKeepsTheBlocksThatAnUnreachableNodeRetains(t *testing.T) {
	deletedCount, err := collectBehindCutLink(t, cluster.NodeUp)
	require.ErrorIs(t, err, object.ErrUnavailable)
	require.Zero(t, deletedCount)
}

func TestCollectionKeepsTheBlocksOfServingNodeThatCountsAsDown(t *testing.T) {
	// The collection may also refuse.
	deletedCount, _ := collectBehindCutLink(t, cluster.NodeDown)
	require.Zero(t, deletedCount)
}

func TestCollectionDeletesOnlyUnretainedBlocksBesideServingNodeThatCountsAsOut(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	retained, abandoned, node := c.writeBlocks(c.nodes[0], 20, 2000), c.writeBlocks(c.nodes[0], 5, 2000), c.nodes[4]
	for _, block := range retained {
		require.NoError(t, node.RetainBlocks([]object.BlockID{block.getID()}))
	}
	for _, peer := range c.getSiteNodes(0) {
		c.network.Faults.SetCut(peer.id, node.id, true)
		c.network.Faults.SetCut(node.id, peer.id, true)
	}
	c.setState(cluster.NodeOut, node)
	require.EqualValues(t, len(abandoned), c.collectAfterDeadlines().Collection.DeletedBlocks)
	c.checkReads(c.nodes[8], retained)
}

// The S3 endpoint of a node has no other node to renew its blocks on.
func TestCollectionKeepsTheBlocksThatANodeWithAHungDiskRetains(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	block, node := c.writeBlock(c.nodes[0], 2000), c.nodes[4]
	c.hangDirectory(node, blockDirectory)
	go node.ProbeDisk(t.Context())
	c.waitUntil("the disk counts as stalled", node.IsDiskStalled)
	require.ErrorIs(t, node.RetainBlocks([]object.BlockID{block.getID()}), object.ErrUnavailable)
	require.Zero(t, c.collectAfterDeadlines().Collection.DeletedBlocks)
}
