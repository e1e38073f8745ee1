package service

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestCheckReportsAMissingBlockExactlyIfItIsStillReferenced(t *testing.T) {
	c := startCluster(t, 1, disableReconciliation)
	random := newRandom(7)
	newMissingValue := func() object.Value {
		return object.Value{{Block: object.BlockID{Deadline: c.metadata.GetLogTime().Add(time.Minute), Random: random.Uint64()}, Length: 1}}
	}
	renamed := newMissingValue()
	c.submit(object.Mutation{Kind: object.Put, Key: "old", Value: renamed}, object.Mutation{Kind: object.Put, Key: "deleted", Value: newMissingValue()})
	var changeKeys aroundHook = func(run func()) error {
		c.metadata.aroundScan.Store(nil)
		run()
		c.submit(object.Mutation{Kind: object.Put, Key: "new", Value: renamed},
			object.Mutation{Kind: object.Delete, Key: "old"}, object.Mutation{Kind: object.Delete, Key: "deleted"})
		return nil
	}
	c.metadata.aroundScan.Store(&changeKeys)
	result := c.check(CheckRequest{})
	require.EqualValues(t, 1, result.MissingBlocks)
	require.Equal(t, "new", result.Problems[0].Key)
}

func TestRoundsWhoseEndWasLostAreFreed(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	for _, coordinator := range c.nodes[2:6] {
		var disconnect aroundHook = func(func()) error {
			c.metadata.aroundScan.Store(nil)
			c.network.GetNetwork(coordinator.id).Close()
			return object.ErrUnavailable
		}
		c.metadata.aroundScan.Store(&disconnect)
		_, err := coordinator.Check(t.Context(), CheckRequest{})
		require.Error(t, err)
		// The map keeps the incarnation, as if only the messages had been lost.
		c.crash(coordinator)
		c.network.Restart(coordinator.id)
		c.openStore(coordinator)
		c.waitUntilConnected()
	}
	c.waitUntil("every node takes part in a check", func() bool {
		result, err := c.nodes[0].Check(t.Context(), CheckRequest{})
		return err == nil && len(result.UnreachableNodes) == 0
	})
}

func TestStatusNoticesWidespreadDamageThatNoClientHasRead(t *testing.T) {
	c := startCluster(t, 1, nil)
	blocks := c.writeBlocks(c.nodes[0], 50, 3000)
	c.waitUntilSettled(blocks)
	for _, block := range blocks {
		c.flipByte(c.nodes[0], findBlockFile(c.nodes[0], block.getID()), 0)
	}
	c.nodes[0].ProbeDisk(t.Context())
	c.checkSoleCopies(blocks)
}

// As on a local disk, damage is known once the bytes have been read.
func TestOneDamagedCopyIsFoundByAVerifyingCheckAndByTheScrubber(t *testing.T) {
	for _, finder := range []string{"check", "scrubber"} {
		t.Run(finder, func(t *testing.T) {
			c := startCluster(t, 1, func(config *Config) {
				if finder == "scrubber" {
					config.Tuning.Blocks.ScrubInterval = time.Second
				}
			})
			block, node := c.putBlock(0), c.nodes[0]
			c.waitUntilSettled(append(c.writeBlocks(node, 400, 100), block))
			node.setDiskHook(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate {
					return syscall.ENOSPC
				}
				return nil
			})
			c.flipByte(node, findBlockFile(node, block.getID()), 0)
			if finder == "check" {
				require.EqualValues(t, 1, c.check(verifyRequest).DamagedCopies)
			}
			c.waitUntil("the status reports the damage", func() bool {
				status := node.GetStatus()
				return status.DamagedBlocks == 1 && !status.IsRedundancyFull
			})
		})
	}
}
