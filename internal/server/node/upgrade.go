package node

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/server/admin"
)

const (
	// clusterVersionFileFormat names an empty file in the data directory. It lets a binary
	// refuse before it opens the log or a store, even if no peer is running.
	clusterVersionFileFormat    = "cluster-version-%d"
	clusterVersionCheckInterval = time.Second
)

// loadClusterVersion sets recordedVersion from the file names in the data directory.
func (n *Node) loadClusterVersion(names []string) error {
	for _, name := range names {
		var version protocol.Version
		_, err := fmt.Sscanf(name, clusterVersionFileFormat, &version)
		if err == nil {
			n.recordedVersion = max(n.recordedVersion, version)
		}
	}
	if n.recordedVersion == 0 {
		return nil
	}
	return protocol.GetSupported().CheckClusterVersion(n.recordedVersion)
}

func (n *Node) recordClusterVersion(version protocol.Version) error {
	path := filepath.Join(n.config.DataDirectory, fmt.Sprintf(clusterVersionFileFormat, version))
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	if err := diskio.SyncDirectory(n.fs, n.config.DataDirectory); err != nil {
		return err
	}
	n.recordedVersion = version
	n.logger.Info("recorded the cluster version", "cluster_version", version)
	return nil
}

// watchClusterVersion records each new cluster version, and fails the node at one that it does not support.
func (n *Node) watchClusterVersion(ctx context.Context) {
	for clock.Sleep(ctx, clusterVersionCheckInterval) == nil {
		version := n.network.GetClusterVersion()
		if version <= n.recordedVersion {
			continue
		}
		if err := cmp.Or(protocol.GetSupported().CheckClusterVersion(version), n.checkDisksPermitted(version)); err != nil {
			n.failures <- fmt.Errorf("node %s: %w", n.self.Name, err)
			return
		}
		if err := n.recordClusterVersion(version); err != nil {
			n.logger.Warn("recording the cluster version failed", "cluster_version", version, "error", err)
		}
	}
}

// GetFailures returns a channel that receives an error if the node must exit.
func (n *Node) GetFailures() <-chan error { return n.failures }

// finalizeUpgrade needs no lock against a concurrent downgrade of a node, which would then refuse to run.
func (n *Node) finalizeUpgrade(ctx context.Context, _ admin.None) (admin.UpgradeStatus, error) {
	status, err := n.getClusterStatus(ctx, admin.StatusRequest{})
	if err == nil {
		err = status.CheckCanFinalize()
	}
	if err != nil {
		return admin.UpgradeStatus{}, err
	}
	return status.Upgrade, n.router.RaiseClusterVersion(ctx, status.Upgrade.TargetVersion)
}
