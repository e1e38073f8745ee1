package service

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

// The test has the default delays. It ignores each read that a pause of the process has made late.
func TestReadIsNotHedgedBeforeItsDelay(t *testing.T) {
	const hedgeDelay, diskDelay, readCount = 20 * time.Millisecond, 5 * time.Millisecond, 10
	c := startCluster(t, 3, useDefaultDelays)
	block := c.writeBlock(c.nodes[0], 5000)
	blockRange, err := blockstore.NewRange(&block.value[0])
	require.NoError(t, err)
	for _, node := range c.nodes {
		node.setDiskHook(func(op errorfs.Op) error {
			if isBlockRead(op) {
				time.Sleep(diskDelay)
			}
			return nil
		})
	}
	reader, timelyCount := c.nodes[0], 0
	c.waitUntil("enough reads end before the hedge delay", func() bool {
		hedgedCount, start := reader.GetStatus().HedgedReads, time.Now()
		_, _, err := reader.blocks.Read(t.Context(), blockRange, blockstore.ReadOptions{Priority: blockstore.PriorityClient})
		elapsed := time.Since(start)
		require.NoError(t, err)
		if elapsed < hedgeDelay {
			timelyCount++
			require.Equal(t, hedgedCount, reader.GetStatus().HedgedReads, "HedgedReads after a read of %v", elapsed)
		}
		return timelyCount >= readCount
	})
}
