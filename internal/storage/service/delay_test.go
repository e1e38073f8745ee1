package service

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

func TestQueueDelayFollowsOneLinkAndIgnoresALostSite(t *testing.T) {
	const baseRoundTrip, queueDelay = 100 * time.Millisecond, 150 * time.Millisecond
	c := startCluster(t, 3, disableReconciliation)
	waitForDelay := func(description string, minimum, maximum time.Duration) {
		c.waitUntil(description, func() bool {
			delay, isMeasured := c.nodes[0].MeasureQueueDelay(t.Context())
			return isMeasured && delay >= minimum && delay <= maximum
		})
	}
	c.network.Faults.SetRoundTrip(0, 2, baseRoundTrip)
	waitForDelay("the distance does not count", 0, baseRoundTrip/2)
	c.network.Faults.SetRoundTrip(0, 2, baseRoundTrip+queueDelay)
	waitForDelay("the queue counts", queueDelay/2, time.Hour)
	c.network.SetSiteCut(2, true)
	waitForDelay("the lost site does not count", 0, baseRoundTrip/2)
}

func TestWriteSendsNoExtraCopiesWhenAllAreLate(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) {
		useDefaultDelays(config)
		// A write must send extra copies if it suspects a peer, as it does after a pause of this process during a ping.
		config.Tuning.Blocks.SuspectAfter = blockstore.MaxSuspicionDelay
	})
	for _, node := range c.nodes {
		node.setDiskHook(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "blocks") {
				// SuspectAfter exceeds the disk's delay, so it would hide a ping that waits for the disk.
				results := make(chan error, 1)
				c.network.GetNetwork(c.nodes[0].id).Go(node.id, transport.ClassRequest, transport.MethodBlockPing, nil, waitTimeout,
					func(_ []byte, err error) { results <- err })
				if err := <-results; err != nil {
					t.Errorf("ping of node %d during its block write = %v, expected a reply", node.id, err)
				}
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		})
	}
	c.writeBlock(c.nodes[0], 1000)
	require.Zero(t, c.nodes[0].GetStatus().FallbackWrites)
}
