package faulttest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/diskio/disktest"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

// cutPower kills the nodes of target and drops what their disks have not synced. The nodes stay down.
func (s *scenario) cutPower(disks map[string]disktest.VolatileDisk, target string) localcluster.Fault {
	s.t.Helper()
	fault := s.injectFault(localcluster.ActionKill, target)
	for _, name := range fault.Nodes {
		unsyncedPath := filepath.Join(s.cluster.GetDataDirectory(name), "unsynced")
		require.NoError(s.t, os.WriteFile(unsyncedPath, []byte(name), 0o600))
		disks[name].CutPower(s.t)
	}
	lostCount := 0
	for _, name := range fault.Nodes {
		disks[name].RestorePower(s.t)
		unsyncedPath := filepath.Join(s.cluster.GetDataDirectory(name), "unsynced")
		if data, _ := os.ReadFile(unsyncedPath); len(data) == 0 {
			lostCount++
		}
		require.NoError(s.t, os.RemoveAll(unsyncedPath))
	}
	// Another program's sync(2) can save a file in the microseconds before the cut, but hardly all of them.
	require.Positive(s.t, lostCount, "disks of %s that lost an unsynced file", target)
	return fault
}

// The load includes a mount in each site. TestDeployedCluster is the version for separate machines.
func TestPowerLossLosesNothing(t *testing.T) {
	disks := make(map[string]disktest.VolatileDisk)
	s := startScenario(t, localcluster.Options{}, func(c *localcluster.Cluster) {
		for _, node := range c.Nodes {
			require.NoError(t, os.MkdirAll(c.GetDataDirectory(node.Name), 0o700))
			disks[node.Name] = disktest.MountVolatileDisk(t, c.GetDataDirectory(node.Name))
		}
	})
	s.healFault(s.cutPower(disks, "all"))
	s.waitForService()
	// The first writes are then only in the executors' stores and the block store.
	s.waitUntilLogIsTruncated()
	site := s.cutPower(disks, "site:1")
	s.waitForService(site)
	s.healFault(s.cutPower(disks, "all"))
	s.waitForService(site)
	s.healFault(site)
	s.waitForService()
	s.auditKeys()
	for _, node := range s.cluster.Nodes {
		require.NotRegexp(t, "discarding the metadata log|log is a copy|store is corrupt", s.readLog(node.Name))
	}
}
