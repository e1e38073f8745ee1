package service

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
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
	c := startCluster(t, 3, disableReconciliation)
	for _, node := range c.nodes {
		node.setDiskHook(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "blocks") {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		})
	}
	c.writeBlock(c.nodes[0], 1000)
	require.Zero(t, c.nodes[0].GetStatus().FallbackWrites)
}
