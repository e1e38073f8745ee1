package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	descriptionInterval = 250 * time.Millisecond
	descriptionTimeout  = 5 * time.Second
)

// getOwner returns the name by which the data directory and the disks belong to this node.
func (n *Node) getOwner() string { return fmt.Sprintf("%s-node%d", n.members.ClusterID, n.self.ID) }

// openDisk returns the disk of directory. The reserve applies only to the data directory's.
func (n *Node) openDisk(directory string) blockstore.Disk {
	if directory == n.config.DataDirectory {
		return blockstore.Disk{Directory: n.config.DataDirectory, FS: n.fs}
	}
	disk := blockstore.Disk{Directory: directory, FS: vfs.Default}
	if n.environment.WrapFS != nil {
		disk.FS = n.environment.WrapFS(disk.FS, n.self.ID, directory)
	}
	disk.FS = n.diskLatencies.addDisk(directory, disk.FS)
	return disk
}

func (n *Node) openDisks() (blockDisks []blockstore.Disk, cacheDisk *blockstore.Disk) {
	for _, directory := range n.config.BlockDirectories {
		blockDisks = append(blockDisks, n.openDisk(directory))
	}
	if n.config.CacheDirectory != "" {
		cacheDisk = new(n.openDisk(n.config.CacheDirectory))
	}
	return blockDisks, cacheDisk
}

// checkDisksPermitted returns an error if the cluster, which has version or zero if that is unknown, could
// go back to a release that would not find the blocks, and whose map cannot report a lost disk.
func (n *Node) checkDisksPermitted(version protocol.Version) error {
	if len(n.config.BlockDirectories) == 0 || version == 0 || version >= protocol.V6 {
		return nil
	}
	return fmt.Errorf("block_directories needs cluster version %d, and the cluster has %d; start the node without it, run `tierstore cluster finalize`, and set it then: %w",
		protocol.V6, version, object.ErrInvalid)
}

// publishDescription keeps the node's rack, weight and storage epoch current in the cluster map.
func (n *Node) publishDescription(ctx context.Context) {
	for clock.Sleep(ctx, descriptionInterval) == nil {
		m := n.router.GetMap()
		current := m.GetNode(n.self.ID)
		if current == nil || m.GetClusterVersion() < protocol.V6 || !n.router.IsServing() {
			continue
		}
		expected := n.store.DescribeNode(*current, n.config.GetWeight())
		if expected.Rack = n.config.Rack; expected == *current {
			continue
		}
		attemptCtx, cancel := context.WithTimeout(ctx, descriptionTimeout)
		if err := n.router.DescribeNode(attemptCtx, expected); err != nil && ctx.Err() == nil {
			n.logger.Warn("updating the node's entry in the cluster map failed and will be retried", "error", err)
		}
		cancel()
	}
}
