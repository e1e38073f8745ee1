package simulation

import (
	"slices"
	"testing"
	"time"
)

// drainInitialMembers moves every role from the nine initial members to spares, and returns the initial members.
func (s scenario) drainInitialMembers() []*node {
	s.checkCommits(s.nodes)
	var initialMembers []*node
	for _, id := range s.getNewestMap().Voters {
		initialMembers = append(initialMembers, s.getNode(id))
	}
	s.drainNodes(initialMembers, untilRemoved)
	s.waitUntil(healTimeout, "the initial members have no role", func() bool {
		current := s.getNewestMap()
		roles := slices.Concat(current.Voters, current.OutgoingVoters, slices.Concat(current.Partitions...))
		return !slices.ContainsFunc(initialMembers, func(n *node) bool { return slices.Contains(roles, n.ID) })
	})
	return initialMembers
}

// All nine initial members get empty disks while spares vote, and start first after a full stop.
func TestClusterIsBootstrappedOnce(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		initialMembers := s.drainInitialMembers()
		s.repeatsBootstrap = true
		s.wipeDisks(initialMembers, time.Second)
		s.runFor(3 * time.Second)
		s.crashNodes(s.getOtherNodes(initialMembers), untilRemoved)
		s.crashNodes(initialMembers, time.Second)
		s.runFor(4 * time.Second)
		bootstrapCount := s.counts[bootstrapLogLine]
		s.require(bootstrapCount == 1, "the cluster was bootstrapped %d times", bootstrapCount)
	})
}

// The initial members have never reached the cluster on their new disks, and only their configuration names its other nodes.
func TestBootstrapWaitsForEveryListedMetadataNode(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		initialMembers := s.drainInitialMembers()
		s.repeatsBootstrap = true
		s.crashNodes(s.getOtherNodes(initialMembers), untilRemoved)
		s.wipeDisks(initialMembers, time.Second)
		s.runFor(4 * time.Second)
		bootstrapCount := s.counts[bootstrapLogLine]
		s.require(bootstrapCount == 1, "the cluster was bootstrapped %d times", bootstrapCount)
	})
}

// The initial members' member list precedes the spares, so they have no address at which to answer them.
func TestUnlistedNodeOfExistingClusterPreventsBootstrap(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		initialMembers := s.drainInitialMembers()
		s.repeatsBootstrap = true
		s.config.Witnesses = getNodeIDs(initialMembers)
		s.changeLinks(initialMembers, s.getOtherNodes(initialMembers), untilRemoved, cutLink)
		s.wipeDisks(initialMembers, time.Second)
		s.runFor(4 * time.Second)
		bootstrapCount := s.counts[bootstrapLogLine]
		s.require(bootstrapCount == 1, "the cluster was bootstrapped %d times", bootstrapCount)
	})
}

// The initial members have exactly the state of a new installation: empty disks, and a member list that precedes the spares.
func TestInitialMembersWithOldMemberListCreateNoSecondCluster(t *testing.T) {
	runScenario(t, 1, 6, nil, func(s scenario) {
		initialMembers := s.drainInitialMembers()
		s.config.Witnesses = getNodeIDs(initialMembers)
		s.crashNodes(s.getOtherNodes(initialMembers), untilRemoved)
		s.wipeDisks(initialMembers, time.Second)
		s.runFor(4 * time.Second)
		s.require(s.counts[bootstrapLogLine] == 1, "the cluster was bootstrapped %d times", s.counts[bootstrapLogLine])
	})
}
