package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/admin"
)

const relayLogLine = "relaying through the third site"

// waitForRelayedLink returns when every node serves, and the status reports that sites 0 and 1 relay.
func (s *scenario) waitForRelayedLink() {
	s.t.Helper()
	s.waitForStatus(recoveryTimeout, func(status *admin.ClusterStatus) error {
		for _, node := range status.Nodes {
			if !node.IsServing() || !node.IsInRoster {
				return fmt.Errorf("%s is %s, expected it to serve", node.Name, node.Condition)
			}
		}
		for _, expected := range []string{"site 1 only through site 2: s0n0, s0n1, s0n2", "site 0 only through site 2: s1n0, s1n1, s1n2"} {
			if !slices.ContainsFunc(status.Risks, func(risk string) bool { return strings.Contains(risk, expected) }) {
				return fmt.Errorf("status has the risks %q, expected %q", status.Risks, expected)
			}
		}
		return nil
	})
	s.logEvent("every node serves through the relay")
}

func TestRelayKeepsAllSitesServing(t *testing.T) {
	for _, action := range []string{localcluster.ActionPartition, localcluster.ActionPartitionOneWay} {
		t.Run(action, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			link := s.injectFault(action, "link:0-1")
			s.waitForRelayedLink()
			s.waitForService()
			start := s.getTime()
			s.waitForService()
			s.healFault(link)
			s.waitUntilRedundant()
			s.waitForService()
			s.reportFailures(start, slices.Concat(s.pinned, s.failover))
			assert.Equal(t, 1, strings.Count(s.readLog("s0n0"), relayLogLine))
			s.auditKeys()
		})
	}
}

// Each node of sites 0 and 1 still reaches one node of the other, so none relays, and one end must be evicted.
func TestCutThatIsNotRelayedKeepsMajorityServing(t *testing.T) {
	for _, action := range []string{localcluster.ActionPartition, localcluster.ActionPartitionOneWay} {
		t.Run(action, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{NodesPerSite: 3, MetadataNodesPerSite: 3})
			var links []localcluster.Fault
			for _, pair := range []string{"s0n0-s1n1", "s0n0-s1n2", "s0n1-s1n0", "s0n1-s1n2", "s0n2-s1n0", "s0n2-s1n1"} {
				links = append(links, s.injectFault(action, "link:"+pair))
			}
			thirdSite := s.selectSessions(func(pinned *session) bool { return pinned.site == 2 })
			for range 3 {
				s.waitForProgress(slices.Concat(thirdSite, s.failover)...)
			}
			var logs strings.Builder
			for _, node := range s.cluster.Nodes {
				logs.WriteString(s.readLog(node.Name))
			}
			assert.Positive(t, strings.Count(logs.String(), "evicting a roster member"))
			assert.Zero(t, strings.Count(logs.String(), relayLogLine))
			for _, link := range links {
				s.healFault(link)
			}
			s.waitForService()
			s.auditKeys()
		})
	}
}
