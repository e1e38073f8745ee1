package faulttest

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/localcluster"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/config"
)

// The later loss leaves five voters only if the spare has become one.
func TestSpareReplacesLostMetadataNode(t *testing.T) {
	s := startScenario(t, localcluster.Options{
		NodesPerSite: 4, MetadataNodesPerSite: 4, Settings: config.Settings{Metadata: metadata.Tuning{ReplaceAfter: 2 * time.Second}},
	})
	lost := s.injectFault(localcluster.ActionWipe, "node:s1n0")
	s.waitForService(lost)
	s.waitForStatus(rebuildTimeout, func(status *admin.ClusterStatus) error {
		if spare, gone := status.FindNode("s1n3"), status.FindNode("s1n0"); !spare.IsVoter || gone.IsVoter || gone.PartitionCount > 0 {
			return fmt.Errorf("the spare is a %s and the lost node a %s, expected the spare to have its roles", spare.GetRole(), gone.GetRole())
		}
		return nil
	})
	s.waitUntilRedundant()
	site, node := s.injectFault(localcluster.ActionWipe, "site:0"), s.injectFault(localcluster.ActionWipe, "node:s1n1")
	s.waitForService(lost, site, node)
	s.auditKeys(lost, site, node)
}

// checkEverySiteLeads returns nil if a node of each site leads a stream.
func checkEverySiteLeads(status *admin.ClusterStatus) error {
	replicaStatus, err := decodeReplicaStatus(*status.FindNode("s2n0"))
	if err != nil {
		return err
	}
	for site := range cluster.SiteCount {
		leader := cluster.NodeID(replicaStatus.Groups[site].Leader)
		if !slices.ContainsFunc(status.Nodes, func(node admin.NodeReport) bool { return node.ID == leader && node.Site == site }) {
			return fmt.Errorf("node %d leads stream %d, expected a node of site %d", leader, site, site)
		}
	}
	return nil
}

// The benchmark measures the survivors' latency. Here they must fail no request.
func TestReturningSiteLeadsAgainAndFailsNoSurvivor(t *testing.T) {
	for _, action := range []string{localcluster.ActionKill, localcluster.ActionWipe} {
		t.Run(action, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			site := s.injectFault(action, "site:1")
			s.waitForService(site)
			s.waitForService(site)
			returnTime := s.getTime()
			s.healFault(site)
			s.waitUntilRedundant()
			s.waitForStatus(recoveryTimeout, checkEverySiteLeads)
			s.waitForService()
			s.reportFailures(returnTime, s.selectSessions(func(pinned *session) bool { return pinned.site != 1 }))
			s.auditKeys()
		})
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	start := s.getTime()
	for _, node := range s.cluster.Nodes {
		s.healFault(s.injectFault(localcluster.ActionStop, "node:"+node.Name))
		s.waitUntilRedundant()
	}
	s.waitForService()
	s.reportFailures(start, append(s.selectSessions((*session).isMount), s.failover...))
	s.auditKeys()
}

// With these settings values move to blocks at once, and reads use the disk cache.
var diskBoundSettings = config.Settings{MemoryCache: new(yamlfile.Size(0)), InlineBudget: 64 << 10}

// corruptFiles damages the files of node whose path starts with directory and ends with suffix.
func (s *scenario) corruptFiles(node, directory, suffix string) {
	s.t.Helper()
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		fileCount, err := s.cluster.CorruptFiles(node, func(path string) bool {
			return strings.HasPrefix(path, directory) && strings.HasSuffix(path, suffix)
		})
		if err == nil && fileCount == 0 {
			return fmt.Errorf("%s has no file that matches %s*%s", node, directory, suffix)
		}
		s.logEvent("corrupted %d files that match %s*%s", fileCount, filepath.Join(node, directory), suffix)
		return err
	})
}

// The loss of a site and a node afterwards shows that the damaged nodes have rebuilt.
func TestCorruptLogAndTablesAreReportedAndRebuilt(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	s.waitUntilLogIsTruncated()
	stopped := s.injectFault(localcluster.ActionKill, "site:0")
	s.corruptFiles("s0n0", "metadata/log", ".log")
	s.corruptFiles("s0n1", "metadata/partition-", ".sst")
	s.healFault(stopped)
	s.waitForService()
	s.waitForLogLine("s0n0", "checksum|corrupt")
	s.waitForLogLine("s0n1", "checksum|corrupt")
	s.waitUntilRedundant()
	site, node := s.injectFault(localcluster.ActionWipe, "site:1"), s.injectFault(localcluster.ActionWipe, "node:s2n2")
	s.waitForService(site, node)
	s.auditKeys(site, node)
}

func TestFilesCorruptedUnderRunningSiteServeNoWrongBytes(t *testing.T) {
	s := startScenario(t, localcluster.Options{Settings: diskBoundSettings})
	s.waitUntilLogIsTruncated()
	for _, node := range []string{"s0n0", "s0n1", "s0n2"} {
		s.corruptFiles(node, "metadata/partition-", ".sst")
		s.corruptFiles(node, "blocks", "")
		s.corruptFiles(node, "cache", "")
	}
	s.waitForService()
	s.auditKeys()
}
