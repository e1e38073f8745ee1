package service

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// hangDirectory blocks the operations of node under directory until resume is called or the test ends.
func (c *testCluster) hangDirectory(node *testNode, directory string) (resume func()) {
	ctx, resume := context.WithCancel(c.t.Context())
	node.setDiskHook(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, directory) {
			<-ctx.Done()
		}
		return nil
	})
	return resume
}

func TestHungCacheDiskFailsNoRead(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.MemoryCacheBytes = 0 })
	block := c.writeBlock(c.nodes[0], 5000)
	home := c.getHome(block)
	c.checkRead(home, block)
	var isReadFromFile atomic.Bool
	home.setDiskHook(func(op errorfs.Op) error {
		isReadFromFile.CompareAndSwap(false, op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, cacheDirectory))
		return nil
	})
	c.waitUntil("the segment is read from a cache file", func() bool {
		c.checkRead(home, block)
		return isReadFromFile.Load()
	})
	c.hangDirectory(home, cacheDirectory)
	tiers := make(chan object.Tier, 1)
	go func() { tiers <- c.checkRead(home, block) }()
	c.waitUntil("the read returns", func() bool { return len(tiers) > 0 })
	require.Greater(t, <-tiers, object.TierDisk)
	c.checkRead(c.nodes[home.id%3], block)
}

// Background reads are never hedged, so each would wait for the hung disk until its timeout.
func TestReadsAvoidAHungBlockDiskUntilItResumes(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	block := c.writeBlock(c.nodes[0], 5000)
	holder := c.findHolders(block.getID())[0]
	reader := c.nodes[holder.id%3]
	resume := c.hangDirectory(holder, blockDirectory)
	r, err := blockstore.NewRange(&block.value[0])
	require.NoError(t, err)
	for _, node := range []*testNode{reader, holder} {
		data, err := node.blocks.ReadInBackground(t.Context(), r)
		require.NoError(t, err)
		require.Equal(t, block.data, data)
		require.False(t, node.blocks.GetPeers().IsLive(c.sharedMap.Load().GetNode(holder.id)))
	}
	resume()
	c.waitUntilConnected()
}

func TestReadsWaitWhileAllDisksAreStalled(t *testing.T) {
	c := startCluster(t, 1, useDefaultHedges)
	block := c.writeBlock(c.nodes[0], 5000)
	var resumeFunctions []func()
	for _, node := range c.nodes {
		resumeFunctions = append(resumeFunctions, c.hangDirectory(node, blockDirectory))
		go node.ProbeDisk(t.Context())
	}
	c.waitUntil("all disks are stalled", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return !node.IsDiskStalled() })
	})
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.checkRead(c.nodes[0], block)
	}()
	c.waitUntil("the read has tried another node", func() bool {
		return c.nodes[0].blocks.GetPeers().IsSuspected(2) || c.nodes[0].blocks.GetPeers().IsSuspected(3)
	})
	for _, resume := range resumeFunctions {
		resume()
	}
	<-done
}

func TestStatusAndCheckNoticeAHungDisk(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.putBlocks(40)
	c.waitUntil("redundancy is full", c.isRedundancyFull)
	node := c.nodes[4]
	c.hangDirectory(node, blockDirectory)
	go node.ProbeDisk(t.Context())
	c.waitUntil("the status reports the stall", func() bool { return !node.GetStatus().IsRedundancyFull })
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	// A check that the stall interrupts fails, and the next one omits the node.
	result, err := c.nodes[0].Check(ctx, CheckRequest{})
	if err != nil {
		require.ErrorContains(t, err, "stalled")
		result = c.check(CheckRequest{})
	}
	require.Len(t, result.UnreachableNodes, 1)
	require.Positive(t, result.UnderReplicatedBlocks)
}

func TestCollectionRunsBesideAHungDisk(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	abandoned, node := c.writeBlocks(c.nodes[0], 20, 2000), c.nodes[4]
	c.hangDirectory(node, blockDirectory)
	go node.ProbeDisk(t.Context())
	c.waitUntil("the disk counts as stalled", node.IsDiskStalled)
	require.EqualValues(t, len(abandoned), c.collectAfterDeadlines().Collection.DeletedBlocks)
}
