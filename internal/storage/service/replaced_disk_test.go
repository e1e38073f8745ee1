package service

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

// Without reconciliation only a probe checks the disks.
func TestProbeNoticesReplacedDisk(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) {
		useDisks(config)
		disableReconciliation(config)
	})
	node := c.nodes[0]
	c.writeReferencedBlocks(node, 20)
	node.ProbeDisk(t.Context())
	require.NotEqual(t, blockstore.DiskOut, getFaultyDisk(node).State)

	failDisk(node, syscall.ENOENT, nil)
	node.ProbeDisk(t.Context())
	c.waitForDiskState(node, blockstore.DiskOut)
	require.False(t, node.GetStatus().IsMapAssessed)
}
