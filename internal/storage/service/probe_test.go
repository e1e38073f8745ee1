package service

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestPauseOfTheDiskDoesNotSuspendLaterProbes(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	c.waitUntilSettled(c.writeBlocks(node, 10, 100))
	// Twenty times this pause exceeds waitTimeout.
	pause := sync.OnceFunc(func() { time.Sleep(1800 * time.Millisecond) })
	node.setDiskHook(func(errorfs.Op) error { pause(); return nil })
	node.ProbeDisk(t.Context())
	node.ProbeDisk(t.Context())
	require.NoError(t, node.fs.RemoveAll(blockDirectory))
	c.waitUntil("a probe finds the deleted files", func() bool {
		node.ProbeDisk(t.Context())
		return node.GetStatus().RepairedBlocks > 0
	})
}
