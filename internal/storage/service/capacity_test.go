package service

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func (c *testCluster) setClusterVersion(version protocol.Version) {
	m := *c.sharedMap.Load()
	m.Version, m.ClusterVersion = m.Version+1, version
	c.sharedMap.Store(&m)
}

// restartWithEmptyBlocks gives every node the same count blocks without content.
func (c *testCluster) restartWithEmptyBlocks(count int) {
	c.crash(c.nodes...)
	for _, node := range c.nodes {
		for number := range count {
			directory := fmt.Sprintf("%s/%02x", blockDirectory, uint8(number))
			require.NoError(c.t, node.fs.MkdirAll(directory, 0o700))
			file, err := node.fs.Create(fmt.Sprintf("%s/%016x%016x-0.v1", directory, 1+number, uint8(number)), vfs.WriteCategoryUnspecified)
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
		}
	}
	c.restart(c.nodes...)
	c.waitUntil("redundancy is full", c.isRedundancyFull)
}

func TestFilesMoveIntoSubdirectoriesOnlyAfterFinalization(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.setClusterVersion(protocol.First)
	blocks, node := c.writeBlocks(c.nodes[0], 50, 2000), c.nodes[0]
	c.crash(node)
	c.restart(node)
	c.waitUntilSettled(blocks)
	names, err := node.fs.List(blockDirectory)
	require.NoError(t, err)
	require.Len(t, names, len(blocks))
	require.False(t, slices.ContainsFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".v1") }), "names %v", names)

	c.setClusterVersion(protocol.V5)
	blocks = append(blocks, c.writeBlocks(node, 10, 2000)...)
	c.waitUntil("only subdirectories are left", func() bool {
		names, _ := node.fs.List(blockDirectory)
		return !slices.ContainsFunc(names, func(name string) bool { return len(name) != 2 })
	})
	c.crash(node)
	c.restart(node)
	c.checkSoleCopies(blocks)
	require.Zero(t, node.GetStatus().RepairedBlocks)
}

func TestRestartComparesDigestsAndListsOnlyWhatDiffers(t *testing.T) {
	const emptyCount = 20_000
	c := startCluster(t, 1, nil)
	var packs []testBlock
	for range 200 {
		packs = append(packs, c.writeBlockWith(c.nodes[0].WritePack, 100))
	}
	c.restartWithEmptyBlocks(emptyCount)
	node := c.nodes[0]
	c.crash(node)
	require.NoError(t, node.fs.Remove(findBlockFile(node, packs[100].getID())))
	c.restart(node)
	c.checkSoleCopies(packs)
	require.Less(t, c.sumStatus(c.nodes, func(status Status) int64 { return status.ListedBlocks }), int64(emptyCount/4))
}

func TestProbesListAFewSubdirectoriesInTurn(t *testing.T) {
	c := startCluster(t, 1, nil)
	block, node := c.writeBlock(c.nodes[0], 100), c.nodes[0]
	c.restartWithEmptyBlocks(70_000)
	var listCount atomic.Int64
	node.setDiskHook(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList {
			listCount.Add(1)
		}
		return nil
	})
	node.ProbeDisk(t.Context())
	require.InDelta(t, 120, listCount.Load(), 2, "listed subdirectories of 256")
	require.NoError(t, node.fs.Remove(findBlockFile(node, block.getID())))
	c.waitUntil("a probe finds the deleted file", func() bool {
		node.ProbeDisk(t.Context())
		return node.GetStatus().RepairedBlocks > 0
	})
}

func TestOneDamagedCopyCountsAsIsolatedAfterASample(t *testing.T) {
	c := startCluster(t, 1, nil)
	block, node := c.writeBlock(c.nodes[0], 100), c.nodes[0]
	c.restartWithEmptyBlocks(20_000)
	c.flipByte(node, findBlockFile(node, block.getID()), 0)
	var openCount atomic.Int64
	resume := make(chan struct{})
	node.setDiskHook(func(op errorfs.Op) error {
		// A read that fails with a transient error is repeated, and does not stall the disk.
		select {
		case <-resume:
		default:
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, "-0.v1") && openCount.Add(1) > 8000 {
				return syscall.EMFILE
			}
		}
		return nil
	})
	c.checkRead(node, block)
	c.waitUntil("the damage counts as isolated", func() bool { return node.GetStatus().IsDamageIsolated })
	require.False(t, node.GetStatus().IsRedundancyFull, "redundancy before every copy is verified")
	close(resume)
	c.waitUntil("redundancy is full", c.isRedundancyFull)
}

func (c *testCluster) countRepairs() int64 {
	return c.sumStatus(c.nodes, func(status Status) int64 { return status.RepairedBlocks })
}

// loseSite makes site 1 out, and waits until the two copies of each of blocks are deferred.
func (c *testCluster) loseSite(blocks []testBlock) {
	c.waitUntilSettled(blocks)
	c.crash(c.getSiteNodes(1)...)
	c.setState(cluster.NodeOut, c.getSiteNodes(1)...)
	c.waitUntilDeferred(blocks)
}

func (c *testCluster) waitUntilDeferred(blocks []testBlock) {
	c.t.Helper()
	c.waitUntil("two holders defer each block", func() bool {
		var count int64
		for _, node := range c.nodes {
			status := node.GetStatus()
			if node.isRunning && (!status.IsMapAssessed || status.PendingRepairs > 0 || status.UnderReplicatedBlocks != status.DeferredBlocks) {
				return false
			} else if node.isRunning {
				count += status.DeferredBlocks
			}
		}
		return count >= int64(2*len(blocks))
	})
}

// placeBlocks restarts the nodes with count blocks on exactly their targets. A slow
// write would leave a surplus copy, which is never deferred and can return after a crash.
func (c *testCluster) placeBlocks(count int) (blocks []testBlock) {
	const length = 2000
	c.crash(c.nodes...)
	for range count {
		id := object.BlockID{Deadline: c.metadata.GetLogTime().Add(time.Minute), Random: c.random.Uint64()}
		block, directory := testBlock{object.Value{{Block: id, Length: length}}, c.generateBytes(length)}, fmt.Sprintf("%s/%02x", blockDirectory, uint8(id.Random))
		for _, node := range c.getTargets(id) {
			require.NoError(c.t, node.fs.MkdirAll(directory, 0o700))
			c.writeCopy(node, fmt.Sprintf("%s/%v-%d.v1", directory, id, length), block, length)
		}
		blocks = append(blocks, block)
	}
	c.restart(c.nodes...)
	return blocks
}

func TestSiteThatIsOutStartsNoCopy(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks := c.placeBlocks(60)
	c.loseSite(blocks)
	require.False(t, c.isRedundancyFull())

	// Neither does one more node that is expected back, nor the first node of the site to return.
	c.crash(c.nodes[0])
	c.setState(cluster.NodeDown, c.nodes[0])
	c.waitUntil("the map is assessed", func() bool { return c.nodes[6].GetStatus().IsMapAssessed })
	require.Zero(t, c.countRepairs())
	c.restart(c.nodes[0])
	c.restart(c.nodes[3])
	c.waitUntilDeferred(slices.DeleteFunc(slices.Clone(blocks), func(block testBlock) bool { return findBlockFile(c.nodes[3], block.getID()) != "" }))
	c.restart(c.nodes[4:6]...)
	c.waitUntilSettled(blocks)
	require.Zero(t, c.countRepairs())
}

func TestLastCopyIsRepairedWithoutDelayOrBudget(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Blocks.SiteRepairMiBPerSecond = 1 })
	// A third of these bytes would take the budget of 40 s.
	blocks := c.writeBlocks(c.nodes[0], 120, 1<<20)
	c.loseSite(blocks)
	c.wipe(c.nodes[0])
	c.setState(cluster.NodeOut, c.nodes[0])
	c.waitUntil("each block has a copy in both sites", func() bool {
		return !slices.ContainsFunc(blocks, func(block testBlock) bool { return c.countCopies(block.getID())[0] == 0 })
	})
}

func TestWritesAndDrainsKeepI1WhileASiteIsAwaited(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks, draining := c.writeBlocks(c.nodes[0], 30, 2000), c.nodes[0]
	c.loseSite(blocks)
	moved := slices.DeleteFunc(blocks, func(block testBlock) bool { return findBlockFile(draining, block.getID()) == "" })
	c.editMap(func(node *cluster.Node) { node.Draining = true }, draining)
	c.waitUntil("the draining node is empty", func() bool { return draining.GetStatus().BlockCount == 0 })
	for _, block := range append(moved, c.writeBlocks(c.nodes[1], 10, 2000)...) {
		require.Equal(t, [...]int{2, 0, 2}, c.countCopies(block.getID()))
	}
}

func TestSiteBudgetBoundsTheRepairsOfAllItsNodes(t *testing.T) {
	const budgetMiB, blockCount = 16, 48
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Blocks.SiteRepairMiBPerSecond = budgetMiB })
	blocks := c.writeBlocks(c.nodes[0], blockCount, 1<<20)
	c.waitUntilSettled(blocks)
	c.wipe(c.getSiteNodes(1)...)
	start := time.Now()
	c.restart(c.getSiteNodes(1)...)
	c.waitUntilSettled(blocks)
	// Three separate budgets would allow it in a third of the time.
	require.Greater(t, time.Since(start), blockCount*time.Second/budgetMiB*2/3)
}

// The wiped node fetches one block at a time, and takes a second for each.
func TestOtherNodesOfTheSiteRestoreWhatAWipedNodeHasNoRoomFor(t *testing.T) {
	c := startCluster(t, 5, func(config *Config) { config.Tuning.Blocks.MaxPendingRepairBytes = 1 })
	blocks, wiped := c.writeBlocks(c.nodes[0], 200, 2000), c.nodes[4]
	c.waitUntilSettled(blocks)
	c.wipe(wiped)
	resume := make(chan struct{})
	wiped.setDiskHook(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			select {
			case <-resume:
			case <-time.After(time.Second):
			}
		}
		return nil
	})
	var countsBefore []int64
	for _, node := range c.nodes[:4] {
		countsBefore = append(countsBefore, node.GetStatus().BlockCount)
	}
	c.restart(wiped)
	c.waitUntil("only the queued blocks are under-replicated", func() bool {
		exposed := slices.DeleteFunc(slices.Clone(blocks), func(block testBlock) bool { return cluster.IsDurable(c.countCopies(block.getID())) })
		return len(exposed) <= 2
	})
	helperCount := 0
	for index, count := range countsBefore {
		if c.nodes[index].GetStatus().BlockCount > count {
			helperCount++
		}
	}
	require.GreaterOrEqual(t, helperCount, 3)
	require.True(t, wiped.GetStatus().HasRepairBacklog)
	close(resume)
	c.waitUntilSettled(blocks)
}
