package service

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// setPartitionCount divides the keys among partitions that every voter executes.
func (c *testCluster) setPartitionCount(count int) {
	m := *c.sharedMap.Load()
	m.Version, m.Partitions = m.Version+1, slices.Repeat([][]cluster.NodeID{m.Voters}, count)
	c.sharedMap.Store(&m)
}

// putBlocks commits count objects of one block each and returns their contents by key.
func (c *testCluster) putBlocks(count int) map[string][]byte {
	contents := make(map[string][]byte)
	for index, block := range c.writeBlocks(c.nodes[0], count, 2000) {
		key := fmt.Sprint("block", index)
		contents[key] = block.data
		c.submit(object.Mutation{Kind: object.Put, Key: key, Value: block.value})
	}
	return contents
}

func TestPacksThatPartitionsShareAreCompactedAndCollected(t *testing.T) {
	c := startCluster(t, 4, nil)
	contents := c.putObjects("key", 2000, 2000)
	c.destageAll()
	// A copy that arrives after the sweep of its block would need a third collection.
	c.waitUntil("the packs have 3 copies", func() bool { return c.check(CheckRequest{}).DiskBytes == 3*2000*2000 })
	c.deleteObjects(contents, 4)
	c.setPartitionCount(5)
	c.collectAfterDeadlines()
	if result := c.collectAfterDeadlines(); !result.IsHealthy() || result.LiveBytes != 500*2000 || result.UnreferencedBlocks != 0 {
		t.Errorf("after two collections the check found %+v, expected exactly the 500 live objects", result.CheckReport)
	}
	// A slow site makes a write store a fourth copy, which the reconciler drops. No further collection runs.
	c.waitUntil("the disks have 3 copies of exactly the 500 live objects", func() bool { return c.check(CheckRequest{}).DiskBytes == 3*500*2000 })
	c.checkObjects(c.nodes[5], contents)
}

// The owner gets the lists of copies and no reference, so all its blocks look like garbage.
func TestOwnerThatMissedReferencesDeletesNothing(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	contents := c.putBlocks(100)
	abandoned := c.writeBlocks(c.nodes[0], 50, 2000)
	marker, owner := c.nodes[1], c.nodes[4]
	c.network.Faults.SetCut(marker.id, owner.id, true)
	c.metadata.AdvanceLogTime(2 * time.Minute)
	report, err := c.nodes[0].maintenance.Collect(t.Context())
	if !errors.Is(err, object.ErrUnavailable) || report.DeletedBlocks == 0 || report.DeletedBlocks >= int64(len(abandoned)) {
		t.Errorf("Collect = %+v, %v; expected ErrUnavailable, and the other owners' share of %d blocks deleted", report, err, len(abandoned))
	}
	c.network.Faults.SetCut(marker.id, owner.id, false)
	c.waitUntilConnected()
	c.checkObjects(c.nodes[5], contents)
}

func TestOwnerThatRestartsDuringARoundDeletesNothing(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	contents := c.putBlocks(100)
	c.writeBlocks(c.nodes[0], 10, 2000)
	var restartOwner aroundHook = func(run func()) error {
		c.metadata.aroundScan.Store(nil)
		run()
		c.crash(c.nodes[4])
		c.restart(c.nodes[4])
		return nil
	}
	c.metadata.aroundScan.Store(&restartOwner)
	c.metadata.AdvanceLogTime(2 * time.Minute)
	if _, err := c.nodes[0].maintenance.Collect(t.Context()); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("Collect = %v, expected ErrUnavailable", err)
	}
	if result := c.collectAfterDeadlines(); !result.IsHealthy() || result.UnreferencedBlocks != 0 {
		t.Errorf("after the next collection the check found %+v, expected no problem and no garbage", result.CheckReport)
	}
	c.checkObjects(c.nodes[5], contents)
}

func TestCollectionAndCheckRunWithoutASite(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	contents := c.putBlocks(30)
	c.writeBlocks(c.nodes[0], 30, 2000)
	c.crash(c.getSiteNodes(1)...)
	c.setState(cluster.NodeDown, c.getSiteNodes(1)...)
	result := c.collectAfterDeadlines()
	if result.Collection.DeletedBlocks != 30 || result.UnderReplicatedBlocks != 30 || len(result.UnreachableNodes) != 3 {
		t.Errorf("Check = %+v, %+v; expected 30 deleted and 30 under-replicated blocks, and 3 unreachable nodes", result.Collection, result.CheckReport)
	}
	c.checkObjects(c.nodes[0], contents)
}

func TestCheckCountsMoreBlocksThanAMarkerBuffers(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	const keyCount, extentCount = 700, 100
	deadline, random := c.metadata.GetLogTime().Add(time.Minute), newRandom(6)
	for index := range keyCount {
		value := make(object.Value, extentCount)
		for position := range value {
			value[position] = object.Extent{Block: object.BlockID{Deadline: deadline, Random: random.Uint64()}, Length: 1}
		}
		c.submit(object.Mutation{Kind: object.Put, Key: fmt.Sprint("key", index), Value: value})
	}
	if result := c.check(CheckRequest{}); result.MissingBlocks != keyCount*extentCount || len(result.Problems) != 100 {
		t.Errorf("Check found %d missing blocks and named %d, expected %d and 100", result.MissingBlocks, len(result.Problems), keyCount*extentCount)
	}
}

func TestOnlyUnreferencedBlocksWithoutAnIntactCopyAreDiscarded(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Maintenance.CollectInterval = time.Minute })
	damageLastCopy := func(block testBlock) {
		holders := c.findHolders(block.getID())
		for _, holder := range holders {
			_ = holder.Close()
		}
		c.flipByte(holders[0], findBlockFile(holders[0], block.getID()), 0)
		for _, holder := range holders[1:] {
			_ = holder.fs.Remove(findBlockFile(holder, block.getID()))
		}
		c.restart(holders...)
	}
	blocks := c.writeBlocks(c.nodes[0], 4, 5000)
	c.waitUntilSettled(blocks)
	failedUpload := blocks[0]
	damageLastCopy(failedUpload)
	c.waitUntil("the failed upload is deleted", func() bool { return len(c.findHolders(failedUpload.getID())) == 0 })
	c.waitUntilSettled(blocks[1:])

	referenced, failedUpload := blocks[1], blocks[2]
	c.submit(object.Mutation{Kind: object.Put, Key: "key", Value: referenced.value})
	damageLastCopy(referenced)
	c.check(CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}})
	damageLastCopy(failedUpload)
	c.waitUntil("the second failed upload is deleted", func() bool { return len(c.findHolders(failedUpload.getID())) == 0 })
	c.waitUntil("the referenced block counts against redundancy", func() bool { return !c.isRedundancyFull() })
	if holders := c.findHolders(referenced.getID()); len(holders) != 1 {
		t.Errorf("the referenced block has %d copies, expected its damaged one", len(holders))
	}
}

func TestOneCollectionCompactsMoreExtentsThanABatch(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.Tuning.Maintenance.CompactionBatchLength = 70 })
	contents := c.putObjects("key", 2000, 2000)
	c.destageAll()
	c.deleteObjects(contents, 4)
	if compactedBytes := c.collectAfterDeadlines().Collection.CompactedBytes; compactedBytes != 500*2000 {
		t.Errorf("the collection moved %d bytes, expected all %d live ones", compactedBytes, 500*2000)
	}
	c.collectAfterDeadlines()
	c.checkObjects(c.nodes[5], contents)
}
