package admin

import (
	"fmt"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// UpgradeStatus is the progress of a rolling upgrade.
type UpgradeStatus struct {
	// ClusterVersion selects the formats and execution rules. It is zero if the reporting node has no map.
	ClusterVersion protocol.Version `json:"cluster_version"`
	// TargetVersion is the newest version of any node that answers, and at least ClusterVersion.
	TargetVersion protocol.Version `json:"target_version"`
	// UpgradedNodeCount counts the nodes that answer and support TargetVersion.
	UpgradedNodeCount int `json:"upgraded_node_count"`
}

func (r *NodeReport) supportsVersion(version protocol.Version) bool {
	return r.Status != nil && r.Status.Versions.Contains(version)
}

func (s *ClusterStatus) assessUpgrade(clusterVersion protocol.Version) {
	s.Upgrade = UpgradeStatus{ClusterVersion: clusterVersion, TargetVersion: clusterVersion}
	for _, report := range s.Nodes {
		if report.Status != nil {
			s.Upgrade.TargetVersion = max(s.Upgrade.TargetVersion, report.Status.Versions.Newest)
		}
	}
	for _, report := range s.Nodes {
		if report.supportsVersion(s.Upgrade.TargetVersion) {
			s.Upgrade.UpgradedNodeCount++
		}
	}
}

// DescribeUpgrade summarizes the cluster version and the upgrade in progress, if any.
func (s *ClusterStatus) DescribeUpgrade() string {
	upgrade := s.Upgrade
	switch {
	case upgrade.ClusterVersion == 0:
		return "unknown"
	case upgrade.TargetVersion == upgrade.ClusterVersion:
		return fmt.Sprint(upgrade.ClusterVersion)
	case upgrade.UpgradedNodeCount == len(s.Nodes):
		return fmt.Sprintf("%d; all nodes support %d, which `tierstore cluster finalize` turns on",
			upgrade.ClusterVersion, upgrade.TargetVersion)
	}
	return fmt.Sprintf("%d; %d of %d nodes support %d",
		upgrade.ClusterVersion, upgrade.UpgradedNodeCount, len(s.Nodes), upgrade.TargetVersion)
}

// CheckCanFinalize returns an error unless every node has answered that it supports the target version.
func (s *ClusterStatus) CheckCanFinalize() error {
	target := s.Upgrade.TargetVersion
	var findings []string
	s.addFinding(&findings, "do not answer", func(r *NodeReport) bool { return r.Status == nil })
	s.addFinding(&findings, "run an older release", func(r *NodeReport) bool {
		return r.Status != nil && !r.supportsVersion(target)
	})
	if len(findings) > 0 {
		return fmt.Errorf("cannot finalize version %d: %s: %w", target, strings.Join(findings, "; "), object.ErrConflict)
	}
	return nil
}
