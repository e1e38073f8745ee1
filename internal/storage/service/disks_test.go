package service

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	diskCount  = 4
	faultyDisk = "/disk1"
)

func useDisks(config *Config) {
	config.MemoryCacheBytes, config.DiskCacheBytes = 0, 0
	config.Tuning.Blocks.DiskOutAfter = 200 * time.Millisecond
	config.Tuning.Blocks.MinHedgeDelay, config.Tuning.Blocks.MinLateCopyDelay = 0, 0
	for index := range diskCount {
		config.BlockDisks = append(config.BlockDisks, blockstore.Disk{Directory: fmt.Sprint("/disk", index)})
	}
}

// useDisksWithoutEarlyRepairs is for tests that expect no repair. A copy that is late by ReconcileInterval gets one.
func useDisksWithoutEarlyRepairs(config *Config) {
	useDisks(config)
	config.Tuning.Blocks.ReconcileInterval = time.Second
}

func (c *testCluster) createDisk(node *testNode, directory string) {
	require.NoError(c.t, node.fs.MkdirAll(directory, 0o700))
	require.NoError(c.t, diskio.SyncDirectory(node.fs, "/"))
}

// writeReferencedBlocks keeps damaged copies from being discarded as failed uploads.
func (c *testCluster) writeReferencedBlocks(node *testNode, count int) []testBlock {
	blocks := c.writeBlocks(node, count, 3000)
	for _, block := range blocks {
		c.submit(object.Mutation{Kind: object.Put, Key: block.getID().String(), Value: block.value})
	}
	return blocks
}

// startDiskCluster returns a cluster of one node in each site, the first node, and blocks on each of its disks.
func startDiskCluster(t *testing.T, configure func(*Config)) (*testCluster, *testNode, []testBlock) {
	c := startCluster(t, 1, configure)
	blocks := c.writeReferencedBlocks(c.nodes[0], 100)
	c.waitUntil("redundancy is full", c.isRedundancyFull)
	// A repair can race with a late copy of a write, so tests count only the repairs after this.
	c.waitUntil("no repair is pending", func() bool { return c.sumStatus(c.nodes, func(s Status) int64 { return s.PendingRepairs }) == 0 })
	for _, node := range c.nodes {
		node.ConfirmRedundancy(0)
		require.False(t, node.GetStatus().MayHaveLostBlocks)
	}
	return c, c.nodes[0], blocks
}

func getFaultyDisk(node *testNode) blockstore.DiskStatus { return node.GetStatus().Disks[1] }

func (c *testCluster) waitForDiskState(node *testNode, expected blockstore.DiskState) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the disk is ", expected), func() bool { return getFaultyDisk(node).State == expected })
}

// publishDescription does what a node does for the cluster map.
func (c *testCluster) publishDescription(node *testNode) {
	c.editMap(func(entry *cluster.Node) { *entry = node.DescribeNode(*entry, cluster.DefaultWeight) }, node)
}

func (c *testCluster) waitForBlockCount(node *testNode, expected int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d has %d blocks and redundancy is full", node.id, expected), func() bool {
		return node.GetStatus().BlockCount == int64(expected) && c.isRedundancyFull()
	})
}

// failDisk fails those operations on faultyDisk with errno that isSelected accepts, or all if it is nil.
func failDisk(node *testNode, errno syscall.Errno, isSelected func(errorfs.Op) bool) (resume func()) {
	node.setDiskHook(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, faultyDisk) && (isSelected == nil || isSelected(op)) {
			return &fs.PathError{Op: "access", Path: op.Path, Err: errno}
		}
		return nil
	})
	return func() { node.setDiskHook(nil) }
}

func isDiskWrite(op errorfs.Op) bool {
	return op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite
}

// listFilesUnder returns the block files below directory.
func listFilesUnder(node *testNode, directory string) (paths []string) {
	names, _ := node.fs.List(directory)
	for _, name := range names {
		if path := node.fs.PathJoin(directory, name); strings.HasSuffix(name, ".v1") {
			paths = append(paths, path)
		} else {
			paths = append(paths, listFilesUnder(node, path)...)
		}
	}
	return paths
}

func TestLostDiskCostsOnlyItsOwnBlocks(t *testing.T) {
	for name, inject := range map[string]func(*testCluster, *testNode) (resume func()){
		"failed":    func(_ *testCluster, node *testNode) func() { return failDisk(node, syscall.EIO, nil) },
		"unmounted": func(_ *testCluster, node *testNode) func() { return failDisk(node, syscall.ENOENT, nil) },
		"hung":      func(c *testCluster, node *testNode) func() { return c.hangDirectory(node, faultyDisk) },
		"dead below cached names": func(_ *testCluster, node *testNode) func() {
			return failDisk(node, syscall.EIO, func(op errorfs.Op) bool { return isDiskWrite(op) || op.Kind == errorfs.OpFileReadAt })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, node, blocks := startDiskCluster(t, useDisks)
			lostCount, repairedCount := getFaultyDisk(node).BlockCount, c.countRepairs()
			require.Positive(t, lostCount)
			// Only a read reveals some of the faults, and with a probability of 0.3% faultyDisk has none of 20 given blocks.
			paths := strings.Join(listFilesUnder(node, faultyDisk), " ")
			index := slices.IndexFunc(blocks, func(block testBlock) bool { return strings.Contains(paths, block.getID().String()) })
			require.NotEqual(t, -1, index, "%s has no file of the test's blocks", faultyDisk)
			blocks[0], blocks[index] = blocks[index], blocks[0]
			resume := inject(c, node)
			c.readConcurrently(c.nodes[:1], blocks[:20])
			c.waitForDiskState(node, blockstore.DiskOut)
			status := node.GetStatus()
			require.False(t, status.IsRedundancyFull, "the other nodes do not know of the loss")
			require.True(t, status.MayHaveLostBlocks)
			require.False(t, status.IsDiskStalled)
			c.publishDescription(node)
			c.waitForBlockCount(node, len(blocks))
			require.Equal(t, lostCount, c.countRepairs()-repairedCount)
			node.ConfirmRedundancy(0)
			require.True(t, node.GetStatus().MayHaveLostBlocks, "a confirmation from before the loss has counted")
			node.ConfirmRedundancy(status.StorageEpoch)
			require.False(t, node.GetStatus().MayHaveLostBlocks)

			blocks = append(blocks, c.writeBlocks(node, 20, 3000)...)
			resume()
			c.waitForDiskState(node, blockstore.DiskOK)
			c.waitUntil("the returned disk has no duplicates", func() bool { return len(listFilesUnder(node, "/")) == len(blocks) })
			c.crash(c.nodes[1:]...)
			c.checkReads(node, blocks)
		})
	}
}

func TestHungDiskDelaysNoOtherWork(t *testing.T) {
	t.Parallel()
	c, node, blocks := startDiskCluster(t, func(config *Config) {
		useDisksWithoutEarlyRepairs(config)
		config.Tuning.Blocks.DiskOutAfter, config.Tuning.Blocks.MaxRunningReads = time.Hour, 3
	})
	hungCount := getFaultyDisk(node).BlockCount
	resume := c.hangDirectory(node, faultyDisk)
	infos := make([]blockstore.BlockInfo, len(blocks))
	var readers sync.WaitGroup
	for index, block := range blocks {
		infos[index] = blockstore.BlockInfo{ID: block.getID(), Length: uint32(len(block.data))}
		readers.Go(func() { c.checkRead(node, block) })
	}
	isHeld, err := c.nodes[1].blocks.CheckBlocks(t.Context(), node.id, infos, blockstore.CheckOptions{Verify: true})
	require.NoError(t, err)
	require.Len(t, slices.DeleteFunc(isHeld, func(isHeld bool) bool { return isHeld }), int(hungCount))
	readers.Wait()
	status := node.GetStatus()
	require.Equal(t, blockstore.DiskStalled, status.Disks[1].State)
	require.False(t, status.IsRedundancyFull || status.IsDiskStalled)
	c.writeBlocks(node, 20, 3000)
	result := c.check(CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}})
	require.Empty(t, result.UnreachableNodes)
	resume()
	c.waitForBlockCount(node, len(blocks)+20)
	require.Zero(t, node.GetStatus().RepairedBlocks+int64(node.GetStatus().StorageEpoch))
}

func TestDiskThatHangsAtTheStartDoesNotPreventIt(t *testing.T) {
	t.Parallel()
	c, node, blocks := startDiskCluster(t, useDisks)
	c.crash(node)
	resume := c.hangDirectory(node, faultyDisk)
	c.restart(node)
	require.True(t, node.GetStatus().MayHaveLostBlocks)
	c.waitForBlockCount(node, len(blocks))
	resume()
	c.waitForDiskState(node, blockstore.DiskOK)
}

func TestDiskThatTakesNoWritesKeepsServing(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EROFS} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			c, node, blocks := startDiskCluster(t, useDisksWithoutEarlyRepairs)
			keptCount := getFaultyDisk(node).BlockCount
			failDisk(node, errno, isDiskWrite)
			blocks = append(blocks, c.writeBlocks(node, 60, 3000)...)
			c.waitForDiskState(node, blockstore.DiskUnwritable)
			c.waitForBlockCount(node, len(blocks))
			require.Equal(t, keptCount, getFaultyDisk(node).BlockCount)
			require.Zero(t, node.GetStatus().RepairedBlocks)
			node.setDiskHook(nil)
			c.waitForDiskState(node, blockstore.DiskOK)
		})
	}
}

func TestBlockOnUnmountedDisksIsUnavailableAndNotExpired(t *testing.T) {
	t.Parallel()
	c, _, blocks := startDiskCluster(t, useDisks)
	for _, node := range c.nodes {
		node.setDiskHook(func(errorfs.Op) error { return fs.ErrNotExist })
		c.waitUntil("the node has no block", func() bool { return node.GetStatus().BlockCount == 0 })
	}
	_, _, err := c.nodes[0].Read(t.Context(), "", blocks[0].value, 0, 1)
	require.ErrorIs(t, err, object.ErrUnavailable)
	for _, node := range c.nodes {
		node.setDiskHook(nil)
		c.publishDescription(node)
	}
	c.waitForBlockCount(c.nodes[0], len(blocks))
	c.checkReads(c.nodes[0], blocks)
}

func TestIntactDuplicateReplacesDamagedCopy(t *testing.T) {
	t.Parallel()
	c, node, blocks := startDiskCluster(t, useDisks)
	failDisk(node, syscall.ENOENT, nil)
	c.waitForDiskState(node, blockstore.DiskOut)
	c.publishDescription(node)
	c.waitForBlockCount(node, len(blocks))
	c.crash(c.nodes[1:]...)
	for _, original := range listFilesUnder(node, faultyDisk) {
		for _, path := range listFilesUnder(node, "/") {
			if path != original && node.fs.PathBase(path) == node.fs.PathBase(original) {
				c.flipByte(node, path, 10)
			}
		}
	}
	node.setDiskHook(nil)
	c.waitUntil("each block has one file", func() bool { return len(listFilesUnder(node, "/")) == len(blocks) })
	c.checkReads(node, blocks)
}

func TestBlocksLeaveTheDataDirectoryAcrossPowerLosses(t *testing.T) {
	t.Parallel()
	c, node, blocks := startDiskCluster(t, func(config *Config) { config.MemoryCacheBytes, config.DiskCacheBytes = 0, 0 })
	c.crash(c.nodes...)
	useDisks(&c.config)
	for _, disk := range c.config.BlockDisks {
		c.createDisk(node, disk.Directory)
	}
	for _, remainingCount := range []int{80, 50, 20, 0} {
		c.restart(node)
		c.waitUntil("more blocks have moved", func() bool { return len(listFilesUnder(node, blockDirectory)) <= remainingCount })
		c.checkReads(node, blocks)
		c.crash(node)
	}
	c.restart(node)
	c.waitUntil("each block has one file", func() bool { return len(listFilesUnder(node, "/")) == len(blocks) })
	c.waitUntil("the status omits the data directory", func() bool { return len(node.GetStatus().Disks) == diskCount })
	c.checkReads(node, blocks)
}

func TestDisksOutliveTheDataDirectoryAndItNoticesAMissingOne(t *testing.T) {
	t.Parallel()
	c, node, blocks := startDiskCluster(t, useDisks)
	c.crash(c.nodes...)
	c.restart(node)
	require.False(t, node.GetStatus().MayHaveLostBlocks)
	c.crash(node)
	all := c.config.BlockDisks
	c.config.BlockDisks = all[1:]
	c.restart(node)
	require.True(t, node.GetStatus().MayHaveLostBlocks, "a disk was taken out of the configuration")
	c.crash(node)
	require.NoError(t, node.fs.RemoveAll(dataDirectory))
	c.config.BlockDisks = slices.Clone(all)
	slices.Reverse(c.config.BlockDisks)
	c.restart(node)
	c.checkReads(node, blocks)
}

func TestWeightFallsOnlyAfterADelayAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	c, node, _ := startDiskCluster(t, useDisks)
	getWeight := func(current cluster.Weight) cluster.Weight {
		return node.DescribeNode(cluster.Node{Weight: current}, 200).Weight
	}
	require.EqualValues(t, 200, getWeight(0))
	failDisk(node, syscall.EIO, nil)
	c.waitForDiskState(node, blockstore.DiskOut)
	require.EqualValues(t, 200, getWeight(200))
	c.crash(node)
	c.restart(node)
	require.EqualValues(t, 150, getWeight(150))
	c.crash(node)
	c.config.Tuning.Blocks.ReweightAfter = time.Nanosecond
	c.restart(node)
	require.EqualValues(t, 150, getWeight(200))
	node.setDiskHook(nil)
	c.waitForDiskState(node, blockstore.DiskOK)
	require.EqualValues(t, 200, getWeight(150))
}

func TestBlocksFollowWeightsAndRacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, nil)
	blocks := c.writeBlocks(c.nodes[0], 60, 100)
	c.waitUntilSettled(blocks)
	c.editMap(func(node *cluster.Node) { node.Weight = cluster.MaxWeight }, c.nodes[0])
	c.waitUntilSettled(blocks)
	require.Greater(t, c.nodes[0].GetStatus().BlockCount, int64(50))

	c.editMap(func(node *cluster.Node) { node.Weight, node.Rack = 0, fmt.Sprint(node.ID%2) }, c.nodes...)
	c.crash(c.getSiteNodes(2)...)
	c.setState(cluster.NodeOut, c.getSiteNodes(2)...)
	for _, block := range c.writeBlocks(c.nodes[0], 30, 100) {
		var copyCounts [2][2]int
		for _, holder := range c.findHolders(block.getID()) {
			copyCounts[holder.site][holder.id%2]++
		}
		require.NotContains(t, append(copyCounts[0][:], copyCounts[1][:]...), 0, "copies by site and rack")
		for _, target := range c.getTargets(block.getID()) {
			require.NotEmpty(t, findBlockFile(target, block.getID()), "the write has chosen another node than repair would")
		}
	}
}

// Disks of all sites come and go while copies move between nodes. None loses its files, so no block may be lost.
func TestDisksThatComeAndGoLoseNoBlock(t *testing.T) {
	t.Parallel()
	c, random := startCluster(t, 2, useDisks), newRandom(1)
	blocks := c.writeReferencedBlocks(c.nodes[0], 40)
	for range 40 {
		node, directory := c.nodes[random.IntN(len(c.nodes))], fmt.Sprint("/disk", random.IntN(diskCount))
		node.setDiskHook(func(op errorfs.Op) error {
			if strings.HasPrefix(op.Path, directory) {
				return &fs.PathError{Op: "access", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})
		blocks = append(blocks, c.writeReferencedBlocks(node, 2)...)
		c.waitUntil("only the failed disk is out", func() bool {
			return !slices.ContainsFunc(node.GetStatus().Disks, func(disk blockstore.DiskStatus) bool {
				return (disk.State == blockstore.DiskOut) != (disk.Directory == directory)
			})
		})
		weight := cluster.Weight(1 + random.IntN(300))
		c.editMap(func(entry *cluster.Node) { *entry = node.DescribeNode(*entry, weight) }, node)
	}
	for _, node := range c.nodes {
		node.setDiskHook(nil)
		c.publishDescription(node)
	}
	c.waitUntil("each block has three files", func() bool {
		fileCount := 0
		for _, node := range c.nodes {
			fileCount += len(listFilesUnder(node, "/"))
		}
		return fileCount == cluster.SiteCount*len(blocks) && c.isRedundancyFull()
	})
	c.crash(c.nodes[2:]...)
	c.checkReads(c.nodes[0], blocks)
}
