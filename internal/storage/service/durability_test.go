package service

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

func failWrites(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileWrite {
		return syscall.ENOSPC
	}
	return nil
}

func TestAcknowledgedBlocksSurvivePowerLossAndASitePlusANode(t *testing.T) {
	for site := range cluster.SiteCount {
		c := startCluster(t, 3, disableReconciliation)
		blocks := c.writeBlocks(c.nodes[0], 20, 3000)
		for _, length := range []int{1, 1023, 1024, 1025, MaxBlockSize} {
			blocks = append(blocks, c.writeBlock(c.nodes[4], length))
		}
		c.crash(c.nodes...)
		c.restart(c.nodes...)
		survivors := c.getSiteNodes((site + 1) % cluster.SiteCount)
		c.wipe(c.getSiteNodes(site)...)
		c.wipe(survivors[0])
		c.checkReads(survivors[1], blocks)
	}
}

func TestWriteKeepsI1UnderFaults(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"dead site": func(c *testCluster) { c.crash(c.getSiteNodes(1)...) },
		"site marked down": func(c *testCluster) {
			c.crash(c.getSiteNodes(1)...)
			c.setState(cluster.NodeDown, c.getSiteNodes(1)...)
		},
		"cut-off site":        func(c *testCluster) { c.network.SetSiteCut(2, true) },
		"dead site plus node": func(c *testCluster) { c.crash(c.getSiteNodes(1)...); c.crash(c.nodes[8]) },
		"paused node":         func(c *testCluster) { c.pauseNode(c.nodes[4]) },
		"paused delegate":     func(c *testCluster) { c.pauseNode(c.nodes[1]) },
		"dead delegates":      func(c *testCluster) { c.crash(c.nodes[1], c.nodes[2]) },
		"full disk":           func(c *testCluster) { c.nodes[4].setDiskHook(failWrites) },
		"outdated map":        func(c *testCluster) { c.setState(cluster.NodeDown, c.nodes[1:]...) },
		"stuck disk": func(c *testCluster) {
			c.nodes[4].setDiskHook(func(errorfs.Op) error { <-c.t.Context().Done(); return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, useDefaultDelays)
			injectFault(c)
			blocks := c.writeBlocks(c.nodes[0], 12, 5000)
			for range 12 {
				blocks = append(blocks, c.writeBlockWith(c.nodes[0].WritePack, 5000))
			}
			for _, block := range blocks {
				if copyCounts := c.countCopies(block.getID()); !cluster.IsDurable(copyCounts) {
					t.Errorf("block %v has copies per site %v, expected 1+1+1 or 2+2", block.getID(), copyCounts)
				}
			}
			c.checkReads(c.nodes[0], blocks)
		})
	}
}

func TestWriteFailsWithoutEnoughNodes(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	// 3+1 is what remains, and it does not survive the loss of site 0.
	c.crash(c.nodes[4:]...)
	if _, err := c.nodes[0].WriteBlock(t.Context(), []byte("x"), 1); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("WriteBlock with nodes 3+1+0 = %v, expected ErrUnavailable", err)
	}
}

func TestWriteRejectsInvalidBlocks(t *testing.T) {
	c := startCluster(t, 3, nil)
	for _, testCase := range []struct {
		length   int
		deadline object.Timestamp
	}{{0, 1}, {MaxBlockSize + 1, 1}, {1, 0}} {
		if _, err := c.nodes[0].WriteBlock(t.Context(), make([]byte, testCase.length), testCase.deadline); !errors.Is(err, object.ErrInvalid) {
			t.Errorf("WriteBlock(%+v) = %v, expected ErrInvalid", testCase, err)
		}
	}
}

func TestFullDisksRefuseWritesAndStillServeReads(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks := c.writeBlocks(c.nodes[0], 5, 5000)
	for _, node := range c.nodes {
		node.setDiskHook(failWrites)
	}
	if _, err := c.nodes[0].WriteBlock(t.Context(), []byte("x"), 1); !errors.Is(err, object.ErrNoSpace) || !strings.Contains(err.Error(), "no space") {
		t.Errorf("WriteBlock on full disks = %v, expected ErrNoSpace that names the cause", err)
	}
	for _, node := range c.nodes {
		c.checkReads(node, blocks)
		if names := listBlockFiles(node); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".tmp") }) {
			t.Errorf("node %d kept a temporary file: %v", node.id, names)
		}
	}
	for _, node := range c.nodes {
		node.setDiskHook(nil)
	}
	c.checkRead(c.nodes[0], c.writeBlock(c.nodes[0], 5000))
}

func TestRepairRestoresRedundancy(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"lost disk":           func(c *testCluster) { c.wipe(c.nodes[4]); c.restart(c.nodes[4]) },
		"lost node":           func(c *testCluster) { c.wipe(c.nodes[4]); c.setState(cluster.NodeOut, c.nodes[4]) },
		"lost site":           func(c *testCluster) { c.wipe(c.nodes[3:6]...); c.setState(cluster.NodeOut, c.nodes[3:6]...) },
		"lost site plus node": func(c *testCluster) { c.wipe(c.nodes[3:7]...); c.setState(cluster.NodeOut, c.nodes[3:7]...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, func(config *Config) { config.Tuning.Blocks.SiteRestoreAfter = 100 * time.Millisecond })
			blocks := c.writeBlocks(c.nodes[0], 40, 20000)
			c.waitUntilSettled(blocks)
			injectFault(c)
			c.waitUntilSettled(blocks)
			c.wipe(c.getSiteNodes(0)...)
			c.checkReads(c.nodes[8], blocks)
		})
	}
}

func TestRepairOfDrainedSiteDoesNotWaitForSiteRestoreAfter(t *testing.T) {
	for name, lostCount := range map[string]int{"lost site": 3, "lost site plus node": 4} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, nil)
			blocks, lostNodes := c.writeBlocks(c.nodes[0], 40, 20000), c.nodes[3:3+lostCount]
			c.waitUntilSettled(blocks)
			c.wipe(lostNodes...)
			c.editMap(func(node *cluster.Node) { node.State, node.Draining = cluster.NodeOut, true }, lostNodes...)
			c.waitUntilSettled(blocks)
			c.wipe(c.getSiteNodes(0)...)
			c.checkReads(c.nodes[8], blocks)
		})
	}
}

func TestStatusReportsReducedRedundancyUntilASiteReturns(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks := c.writeBlocks(c.nodes[0], 20, 2000)
	c.waitUntilSettled(blocks)
	c.crash(c.getSiteNodes(1)...)
	c.setState(cluster.NodeDown, c.getSiteNodes(1)...)
	if c.isRedundancyFull() {
		t.Error("IsRedundancyFull is true with a site down")
	}
	c.waitUntil("site 0 reports every block", func() bool {
		return c.sumStatus(c.getSiteNodes(0), func(s Status) int64 { return s.UnderReplicatedBlocks }) == 20
	})
	// These are stored 2+2, and must end as 1+1+1.
	blocks = append(blocks, c.writeBlocks(c.nodes[0], 20, 2000)...)
	c.restart(c.getSiteNodes(1)...)
	c.checkReads(c.nodes[3], blocks)
	c.waitUntilSettled(blocks)
}

func TestDrainingAndAddingANodeMoveOnlyItsShare(t *testing.T) {
	c := startCluster(t, 4, nil)
	blocks := c.writeBlocks(c.nodes[0], 100, 2000)
	c.waitUntilSettled(blocks)
	moving := c.nodes[3]
	share := moving.GetStatus().BlockCount
	getRepairedCount := func() int64 { return c.sumStatus(c.nodes, func(s Status) int64 { return s.RepairedBlocks }) }
	for _, isDraining := range []bool{true, false} {
		before := getRepairedCount()
		c.editMap(func(node *cluster.Node) { node.Draining = isDraining }, moving)
		for range 3 {
			c.clearCaches()
			c.checkReads(c.nodes[1], blocks)
		}
		c.waitUntilSettled(blocks)
		if moved := getRepairedCount() - before; moved != share {
			t.Errorf("draining=%t moved %d blocks, expected the node's share of %d", isDraining, moved, share)
		}
		if count := moving.GetStatus().BlockCount; (count == 0) != isDraining {
			t.Errorf("draining=%t leaves %d blocks on the node", isDraining, count)
		}
	}
}

func TestReadFindsCopiesThatAnEarlierMapPlaced(t *testing.T) {
	c := startCluster(t, 8, disableReconciliation)
	var added []*testNode
	for site := range cluster.SiteCount {
		added = append(added, c.getSiteNodes(site)[1:]...)
	}
	c.setState(cluster.NodeOut, added...)
	blocks := c.writeBlocks(c.nodes[0], 30, 2000)
	c.setState(cluster.NodeUp, added...)
	c.checkReads(c.nodes[5], blocks)
}

// Under one map the block belongs on node A and under the next on node B. Each
// believes that the other is the target, and neither may drop its copy for that.
func TestNodesWithDifferentMapsKeepTheirCopies(t *testing.T) {
	c := startCluster(t, 3, nil)
	block := c.writeBlock(c.nodes[0], 2000)
	c.waitUntilSettled([]testBlock{block})
	first := c.getTargets(block.getID())[0]
	oldMap := c.sharedMap.Load()
	first.frozenMap.Store(oldMap)
	c.editMap(func(node *cluster.Node) { node.Draining = true }, first)
	second := c.getTargets(block.getID())[0]
	c.waitUntil("the new target has a copy", func() bool { return findBlockFile(second, block.getID()) != "" })
	second.frozenMap.Store(oldMap)
	first.frozenMap.Store(nil)
	c.waitUntil("both nodes consider their copies misplaced", func() bool {
		return first.GetStatus().MisplacedBlocks == 1 && second.GetStatus().MisplacedBlocks == 1
	})
	time.Sleep(10 * c.config.Tuning.Blocks.ReconcileInterval)
	if copyCounts := c.countCopies(block.getID()); copyCounts != [...]int{2, 1, 1} {
		t.Errorf("copies per site = %v while the maps differ, expected [2 1 1]", copyCounts)
	}
	second.frozenMap.Store(nil)
	c.waitUntilSettled([]testBlock{block})
}

func TestSurplusCopyIsKeptWhileATargetIsSilentlyCorrupt(t *testing.T) {
	c := startCluster(t, 3, nil)
	block := c.writeBlock(c.nodes[0], 2000)
	c.waitUntilSettled([]testBlock{block})
	holders := c.findHolders(block.getID())
	holders[1].setDiskHook(failWrites)
	c.flipByte(holders[1], findBlockFile(holders[1], block.getID()), 10)
	c.editMap(func(node *cluster.Node) { node.Draining = true }, holders[0])
	c.waitUntil("the damage is found", func() bool { return holders[1].GetStatus().DamagedBlocks == 1 })
	if findBlockFile(holders[0], block.getID()) == "" {
		t.Error("the draining node dropped its copy although a target's copy is corrupt")
	}
	holders[1].setDiskHook(nil)
	c.waitUntilSettled([]testBlock{block})
}

func TestDamagedCopyIsAMissAndIsRepaired(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster, node *testNode, path string){
		"flipped byte": func(c *testCluster, node *testNode, path string) { c.flipByte(node, path, 1500) },
		"deleted file": func(_ *testCluster, node *testNode, path string) { _ = node.fs.Remove(path) },
		"empty file": func(_ *testCluster, node *testNode, path string) {
			file, _ := node.fs.Create(path, vfs.WriteCategoryUnspecified)
			_ = file.Close()
		},
	} {
		for _, finder := range []string{"read", "scrub"} {
			t.Run(name+" found by "+finder, func(t *testing.T) {
				c := startCluster(t, 3, func(config *Config) {
					if finder == "scrub" {
						config.Tuning.Blocks.ScrubInterval = 50 * time.Millisecond
					}
				})
				block := c.writeBlock(c.nodes[0], 5000)
				c.waitUntilSettled([]testBlock{block})
				holders := c.getTargets(block.getID())
				for _, holder := range holders {
					c.waitUntil("the copy is durable", func() bool { return holder.GetStatus().BlockCount == 1 })
				}
				// A repair can race with a late copy of the write. The restart ends both, resets RepairedBlocks,
				// and closes the descriptor through which the source of that repair could read a replaced file.
				c.crash(c.nodes...)
				c.restart(c.nodes...)
				c.waitUntilSettled([]testBlock{block})
				damage(c, holders[0], findBlockFile(holders[0], block.getID()))
				if finder == "read" {
					c.checkRead(c.nodes[0], block)
				}
				c.waitUntil("the copy is repaired", func() bool { return holders[0].GetStatus().RepairedBlocks == 1 })
				c.wipe(holders[1:]...)
				c.clearCaches()
				c.checkRead(c.nodes[0], block)
			})
		}
	}
}

func TestRepairCombinesTheIntactChunksOfDamagedCopies(t *testing.T) {
	c := startCluster(t, 3, nil)
	block := c.writeBlock(c.nodes[0], 30000)
	c.submit(object.Mutation{Kind: object.Put, Key: "key", Value: block.value})
	c.waitUntilSettled([]testBlock{block})
	for index, holder := range c.findHolders(block.getID()) {
		c.flipByte(holder, findBlockFile(holder, block.getID()), int64(index)*10000)
	}
	c.waitUntil("every copy is repaired", func() bool {
		result := c.check(CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}})
		return result.IsHealthy()
	})
	c.checkRead(c.nodes[0], block)
}

func TestReadErrors(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	corrupt, intact := c.writeBlock(c.nodes[0], 5000), c.writeBlock(c.nodes[0], 5000)
	for _, holder := range c.findHolders(corrupt.getID()) {
		c.flipByte(holder, findBlockFile(holder, corrupt.getID()), 0)
	}
	absent := object.Value{{Length: 10, Block: object.BlockID{Deadline: 1, Random: 2}}}
	expectError := func(name string, node *testNode, value object.Value, offset int64, expected error) {
		t.Helper()
		_, _, err := node.Read(t.Context(), "", value, offset, object.MaxObjectSize)
		for _, sentinel := range object.SentinelErrors {
			if errors.Is(err, sentinel) != errors.Is(expected, sentinel) {
				t.Errorf("%s: Read = %v, expected only %v", name, err, expected)
			}
		}
	}
	expectError("all copies corrupt", c.nodes[0], corrupt.value, 0, object.ErrCorrupt)
	expectError("collected block", c.nodes[0], absent, 0, object.ErrExpired)
	expectError("negative offset", c.nodes[0], intact.value, -1, object.ErrInvalid)
	expectError("extent beyond any block", c.nodes[0], object.Value{{Length: 1, Offset: MaxBlockSize, Block: intact.getID()}}, 0, object.ErrInvalid)
	expectError("extent beyond its block", c.nodes[0], object.Value{{Length: 1, Offset: 5000, Block: intact.getID()}}, 0, object.ErrInvalid)
	expectError("long read", c.nodes[0], object.Value{{Length: MaxReadLength + 1}}, 0, object.ErrTooLarge)
	c.crash(c.findHolders(intact.getID())...)
	reader := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.isRunning })]
	expectError("all holders down", reader, intact.value, 0, object.ErrUnavailable)
}

// A power loss before any file operation of a write leaves either no copy or an
// intact one, and an acknowledged copy is always there.
func TestPowerLossAtEachStepOfAWrite(t *testing.T) {
	c := startCluster(t, 1, disableReconciliation)
	node := c.nodes[0]
	var images []*vfs.MemFS
	var stepCount atomic.Int64
	node.setDiskHook(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			images = append(images, node.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: newRandom(uint64(stepCount.Add(1)))}))
		}
		return nil
	})
	block := c.writeBlock(node, 50000)
	node.setDiskHook(nil)
	c.crash(node)
	images = append(images, node.fs)
	for index, image := range images {
		node.fs = image
		c.restart(node)
		isIntact := maps.Collect(node.blocks.IterateCopies(blockstore.Shard{}, true))
		listed := slices.Collect(maps.Keys(isIntact))
		names := listBlockFiles(node)
		if slices.Contains(slices.Collect(maps.Values(isIntact)), false) || len(names) != len(listed) {
			t.Errorf("image %d: files %v, intact %v; expected only intact blocks", index, names, isIntact)
		}
		if index == len(images)-1 && (len(listed) != 1 || listed[0].ID != block.getID()) {
			t.Errorf("after the acknowledgement the blocks are %v, expected %v", listed, block.getID())
		}
		c.crash(node)
	}
}

func TestOpenRefusesAnUnknownBlockFormatAndNegativeSettings(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	path := findBlockFile(node, c.writeBlock(node, 10).getID())
	c.crash(node)
	if err := node.fs.Rename(path, strings.TrimSuffix(path, "1")+"2"); err != nil {
		t.Fatal(err)
	}
	config := c.config
	config.FS = node.fs
	if _, err := Open(config); !errors.Is(err, object.ErrInvalid) || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("Open with a version 2 block = %v, expected ErrInvalid that names the format", err)
	}
	config.Tuning.Maintenance.CollectGrace = -time.Second
	if _, err := Open(config); !errors.Is(err, object.ErrInvalid) || !strings.Contains(err.Error(), "collect_grace") {
		t.Errorf("Open with a negative grace = %v, expected ErrInvalid that names the setting", err)
	}
}

func TestDamageOnADiskGetsAllItsBlocksVerified(t *testing.T) {
	signals := make(chan struct{}, 1)
	for name, revealDamage := range map[string]func(*testCluster, *testNode, testBlock){
		"restart":  func(c *testCluster, node *testNode, _ testBlock) { c.restartKeepingUnsyncedFiles(node) },
		"one read": func(c *testCluster, node *testNode, block testBlock) { c.checkRead(node, block) },
		"other files": func(c *testCluster, node *testNode, _ testBlock) {
			signals <- struct{}{}
			c.waitUntil("a block is scrubbed", func() bool { return node.GetStatus().ScrubbedBlocks > 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			node := c.nodes[0]
			c.config.DiskDamage = signals
			c.restartKeepingUnsyncedFiles(node)
			blocks := c.writeBlocks(node, 100, 3000)
			c.waitUntilSettled(blocks)
			for _, block := range blocks {
				c.flipByte(node, findBlockFile(node, block.getID()), 0)
			}
			revealDamage(c, node, blocks[0])
			c.waitUntil("redundancy is full", c.isRedundancyFull)
			c.wipe(c.nodes[1:]...)
			c.clearCaches()
			c.checkReads(node, blocks)
		})
	}
}

func TestVerificationOfADamagedDiskContinuesAfterARestart(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.Tuning.Blocks.RepairMiBPerSecond = 4 })
	node := c.nodes[0]
	blocks := c.writeBlocks(node, 100, 100000)
	c.waitUntilSettled(blocks)
	// A copy of the setup that was late by ReconcileInterval has been repaired too.
	repairedCount := node.GetStatus().RepairedBlocks
	c.flipByte(node, findBlockFile(node, blocks[0].getID()), 0)
	c.checkRead(node, blocks[0])
	c.waitUntil("the copy is repaired", func() bool {
		return node.GetStatus().RepairedBlocks > repairedCount && node.GetStatus().ScrubbedBlocks > 0
	})
	c.crash(node)
	c.restart(node)
	c.waitUntil("redundancy is full", c.isRedundancyFull)
	if count := node.GetStatus().ScrubbedBlocks; count < int64(len(blocks)) {
		t.Errorf("redundancy is full after %d blocks were verified, expected all %d", count, len(blocks))
	}
}
