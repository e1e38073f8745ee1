package faulttest

import (
	"fmt"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/admin"
)

// waitForPacks returns when the nodes that answer have stored more packs than at the call.
func (s *scenario) waitForPacks() {
	s.t.Helper()
	const minPackCount = 20
	firstCounts := make(map[string]int64)
	s.waitForStatus(recoveryTimeout, func(status *admin.ClusterStatus) error {
		var packCount int64
		for _, node := range status.Nodes {
			metadata, err := decodeReplicaStatus(node)
			if err != nil {
				continue
			}
			if _, found := firstCounts[node.Name]; !found {
				firstCounts[node.Name] = metadata.Packing.PackCount
			}
			packCount += metadata.Packing.PackCount - firstCounts[node.Name]
		}
		if packCount < minPackCount {
			return fmt.Errorf("the nodes stored %d more packs, expected %d", packCount, minPackCount)
		}
		return nil
	})
}

// Every put's value is packed, so the log has no copy of it. The first three nodes of a
// site write packs, and the fourth only holds them.
func TestPackedValuesSurviveFaults(t *testing.T) {
	options := localcluster.Options{NodesPerSite: 4}
	options.Settings.Metadata.MaxLogRate = 1
	s := startScenario(t, options)
	s.waitForPacks()
	for _, name := range []string{"s1n3", "s2n1"} {
		// The pauses end before and after a copy counts as late, and after timeouts.PackWrite.
		for _, milliseconds := range []time.Duration{50, 300, 800} {
			pauseProcess(s.getPID(name), milliseconds*time.Millisecond)
			time.Sleep(probeInterval / 2)
		}
		fault := s.injectFault(localcluster.ActionKill, "node:"+name)
		s.waitForService(fault)
		s.healFault(fault)
	}
	s.waitUntilRedundant()
	s.waitForPacks()
	site := s.injectFault(localcluster.ActionWipe, "site:0")
	node := s.injectFault(localcluster.ActionWipe, "node:s1n0")
	s.waitForService(site, node)
	s.waitForPacks()
	s.auditKeys(site, node)
}
