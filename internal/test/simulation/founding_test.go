package simulation

import (
	"slices"
	"testing"
	"time"
)

// All nine founders get empty disks while spares vote, and start first after a full stop.
func TestClusterIsFoundedOnce(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		s.checkCommits(s.nodes)
		var founders []*node
		for _, id := range s.getNewestMap().Voters {
			founders = append(founders, s.getNode(id))
		}
		s.drainNodes(founders, untilRemoved)
		s.waitUntil(healTimeout, "the founders have no role", func() bool {
			current := s.getNewestMap()
			roles := slices.Concat(current.Voters, current.OutgoingVoters, slices.Concat(current.Partitions...))
			return !slices.ContainsFunc(founders, func(n *node) bool { return slices.Contains(roles, n.ID) })
		})
		s.wipeDisks(founders, time.Second)
		s.runFor(3 * time.Second)
		s.crashNodes(s.getOtherNodes(founders), untilRemoved)
		s.crashNodes(founders, time.Second)
		s.runFor(4 * time.Second)
		foundingCount := s.counts["log: founding the cluster"]
		s.require(foundingCount == 1, "the cluster was founded %d times", foundingCount)
	})
}
