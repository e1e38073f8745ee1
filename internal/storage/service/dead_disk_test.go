package service

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

func TestBlocksOfDeadOnlyDiskAreRebuilt(t *testing.T) {
	c := startCluster(t, 2, nil)
	node, neighbor := c.nodes[0], c.nodes[1]
	blocks := c.writeReferencedBlocks(neighbor, 40)
	c.waitUntilSettled(blocks)
	require.Positive(t, node.GetStatus().BlockCount)
	node.setDiskHook(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, blockDirectory) {
			return syscall.EIO
		}
		return nil
	})
	c.waitUntil("the other node of the site has every block", func() bool {
		node.ProbeDisk(t.Context())
		if entry := c.sharedMap.Load().GetNode(node.id); node.DescribeNode(*entry, cluster.DefaultWeight).StorageEpoch != entry.StorageEpoch {
			c.publishDescription(node)
		}
		return neighbor.GetStatus().BlockCount == int64(len(blocks))
	})
}
