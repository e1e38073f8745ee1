package service

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// checkSoleCopies waits for full redundancy, and then reads blocks from the first node's disk alone.
func (c *testCluster) checkSoleCopies(blocks []testBlock) {
	c.t.Helper()
	c.waitUntil("redundancy is full", c.isRedundancyFull)
	c.wipe(c.nodes[1:]...)
	c.clearCaches()
	c.checkReads(c.nodes[0], blocks)
}

func TestCopyWithADamagedInodeIsReplaced(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EBADMSG, syscall.EACCES} {
		t.Run(errno.Error(), func(t *testing.T) {
			c := startCluster(t, 1, nil)
			node := c.nodes[0]
			blocks := c.writeBlocks(node, 1, 3000)
			c.waitUntilSettled(blocks)
			path := findBlockFile(node, blocks[0].getID())
			renameCount := 0
			node.setDiskHook(func(op errorfs.Op) error {
				// The hook sees only the source of a rename. The first one has path as its target.
				if op.Kind == errorfs.OpRename && strings.HasPrefix(op.Path, path) {
					if renameCount++; renameCount == 1 {
						return errno
					}
				}
				if op.Path == path {
					return errno
				}
				return nil
			})
			c.check(CheckRequest{CheckOptions: blockstore.CheckOptions{Verify: true}})
			c.waitUntil("the copy is repaired", func() bool { return node.GetStatus().RepairedBlocks > 0 })
			c.crash(node)
			c.restart(node)
			c.checkSoleCopies(blocks)
		})
	}
}

func TestKnownDamageSurvivesARestart(t *testing.T) {
	for name, isRefused := range map[string]func(errorfs.OpKind) bool{
		"full disk":      func(kind errorfs.OpKind) bool { return kind == errorfs.OpCreate },
		"read-only disk": func(kind errorfs.OpKind) bool { return kind == errorfs.OpCreate || kind == errorfs.OpRemove },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			node := c.nodes[0]
			blocks := c.writeBlocks(node, 400, 100)
			c.waitUntilSettled(blocks)
			c.flipByte(node, findBlockFile(node, blocks[0].getID()), 0)
			node.setDiskHook(func(op errorfs.Op) error {
				if isRefused(op.Kind) {
					return syscall.ENOSPC
				}
				return nil
			})
			c.checkRead(node, blocks[0])
			c.waitUntil("the damage is verified and reported to the other holders", func() bool {
				status := node.GetStatus()
				return status.ScrubbedBlocks >= 399 && status.UnderReplicatedBlocks == 1
			})
			c.editMap(func(other *cluster.Node) { other.Incarnation++ }, c.nodes[1])
			c.waitUntil("another pass has run", func() bool { return node.GetStatus().IsMapAssessed })
			c.restartKeepingUnsyncedFiles(node)
			node.setDiskHook(nil)
			c.checkSoleCopies(blocks)
		})
	}
}

func TestSuspicionLastsUntilEveryCopyIsVerified(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.Tuning.Blocks.RepairMiBPerSecond = 4 })
	node := c.nodes[0]
	blocks := c.writeBlocks(node, 1500, 4096)
	c.waitUntil("redundancy is full", c.isRedundancyFull)
	c.flipByte(node, findBlockFile(node, blocks[0].getID()), 0)
	c.checkRead(node, blocks[0])
	c.waitUntil("the copy is repaired", func() bool { return node.GetStatus().RepairedBlocks > 0 })
	c.waitUntil("redundancy is full", c.isRedundancyFull)
	require.GreaterOrEqual(t, node.GetStatus().ScrubbedBlocks, int64(len(blocks)-1))
}

func TestDeletedBlockDirectoryIsNoticedAndRebuilt(t *testing.T) {
	for name, inspect := range map[string]func(*testCluster){
		"status": func(c *testCluster) { c.nodes[0].ProbeDisk(c.t.Context()) },
		"fsck":   func(c *testCluster) { c.check(CheckRequest{}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, nil)
			blocks := c.writeBlocks(c.nodes[0], 10, 3000)
			c.submit(object.Mutation{Kind: object.Put, Key: "key", Value: blocks[0].value})
			c.waitUntilSettled(blocks)
			require.NoError(t, c.nodes[0].fs.RemoveAll(blockDirectory))
			inspect(c)
			c.checkSoleCopies(blocks)
		})
	}
}
