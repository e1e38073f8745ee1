package simulation

import (
	"slices"
	"testing"
	"time"
)

// drainInitialMembers moves every role from the nine founders to spares, and returns the founders.
func (s scenario) drainInitialMembers() []*node {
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
	return founders
}

// All nine founders get empty disks while spares vote, and start first after a full stop.
func TestClusterIsFoundedOnce(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		founders := s.drainInitialMembers()
		s.wipeDisks(founders, time.Second)
		s.runFor(3 * time.Second)
		s.crashNodes(s.getOtherNodes(founders), untilRemoved)
		s.crashNodes(founders, time.Second)
		s.runFor(4 * time.Second)
		bootstrapCount := s.counts["log: founding the cluster"]
		s.require(bootstrapCount == 1, "the cluster was founded %d times", bootstrapCount)
	})
}

// The founders have never reached the cluster on their new disks, and only their configuration names its other nodes.
func TestBootstrapWaitsForEveryListedMetadataNode(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		founders := s.drainInitialMembers()
		s.crashNodes(s.getOtherNodes(founders), untilRemoved)
		s.wipeDisks(founders, time.Second)
		s.runFor(4 * time.Second)
		bootstrapCount := s.counts["log: founding the cluster"]
		s.require(bootstrapCount == 1, "the cluster was founded %d times", bootstrapCount)
	})
}

// The founders' member list precedes the spares, so they have no address at which to answer them.
func TestUnlistedNodeOfExistingClusterPreventsBootstrap(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		founders := s.drainInitialMembers()
		s.config.Witnesses = getNodeIDs(founders)
		s.changeLinks(founders, s.getOtherNodes(founders), untilRemoved, cutLink)
		s.wipeDisks(founders, time.Second)
		s.runFor(4 * time.Second)
		bootstrapCount := s.counts["log: founding the cluster"]
		s.require(bootstrapCount == 1, "the cluster was founded %d times", bootstrapCount)
	})
}
