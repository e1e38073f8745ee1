package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// A voter is replaced while its successor and a neighbor receive no entries. After the loss of
// a site plus a node both votes are needed, and neither knows that the successor has one.
func TestH21VoterThatMissedItsAdditionCounts(t *testing.T) {
	runScenario(t, 2, 4, nil, func(s scenario) {
		unaware := s.getSiteNodes(1)
		drained := s.getNode(7)
		s.drainNodes([]*node{drained}, 10*time.Second)
		s.waitUntil(time.Second, "the map drains the node", func() bool { return s.getNewestMap().GetNode(drained.ID).Draining })
		s.stallTrafficClasses(s.getOtherNodes(unaware), unaware, 3*time.Second, replica.ClassLog)
		s.runFor(2900 * time.Millisecond)
		s.require(slices.Contains(s.getNewestMap().Voters, 8) && !s.getNode(8).process.replica.GetStatus().Groups[0].IsVoter,
			"the voters are %v, expected node8 without its knowing in group 0", s.getNewestMap().Voters)
		s.crashNodes(append(s.getSiteNodes(0), s.getNode(6), drained), untilRemoved)
		s.crashNodes(s.nodes, 500*time.Millisecond)
		s.runFor(500 * time.Millisecond)
		survivors := append(s.getSiteNodes(2), s.getNodes(5, 8)...)
		s.waitUntilSteady(func() string { return getUnreadyReason(survivors) })
	})
}

// The site returns before it is missed, so its revocation and its new Raft IDs share a map.
func TestRemovalDoesNotWaitForChangeOfVoters(t *testing.T) {
	const maxStall = 850 * time.Millisecond
	runScenario(t, 2, 3, nil, func(s scenario) {
		wiped := s.getSiteNodes((s.getLeader(-1).Site + 1) % 3)
		load := s.startWriteLoad(s.getOtherNodes(wiped), 10*time.Millisecond)
		s.runFor(300 * time.Millisecond)
		start := s.now
		s.wipeDisks(wiped, untilRemoved)
		s.schedule(350*time.Millisecond, s.removeOutage)
		s.runFor(2 * time.Second)
		s.requireStallAtMost(load, start, maxStall)
	})
}

// No request reads the store, because its records are cached and no checkpoint is due.
func TestDamagedStoreIsReplacedWithoutRequest(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		damaged := s.getExecutorNode(1)
		s.commitWrite(damaged, 0)
		s.runFor(s.config.History + s.config.FlushInterval + 2*time.Second)
		damaged.disk.stores[0].isCorrupt = true
		s.waitUntilHealed()
		s.require(s.counts["log: executor failed"] == 1, "%d executors failed while the cluster was ready for %v, expected 1", s.counts["log: executor failed"], healedDuration)
		s.checkCommits(s.nodes)
	})
}

// A leader ticks at the batch interval, so its heartbeats run late by up to that.
func TestTimeoutsRecoverAtLongBatchInterval(t *testing.T) {
	const maxStall = 2 * time.Second
	runScenario(t, 2, 3, func(config *replica.Config) {
		config.BatchInterval = 16 * time.Millisecond
	}, func(s scenario) {
		lost := s.getNodes(1, 4, 5, 6)
		load := s.startWriteLoad(s.getOtherNodes(lost), 10*time.Millisecond)
		s.pauseNodes(s.getOtherNodes(s.getNodes(1, 4)), 2*time.Second)
		s.runFor(2 * time.Second)
		start := s.now
		s.isolateNodes(lost, untilRemoved)
		s.runFor(4 * time.Second)
		s.requireStallAtMost(load, start, maxStall)
	})
}

// A site stops hearing while its timeouts are stretched, and so never learns that the
// starvation is over. It reports its silences late, first that of the node that it heard
// last the longest ago.
func TestH11DeafSiteIsEvictedBeforeNodeThatItMisses(t *testing.T) {
	runScenario(t, 2, 4, nil, func(s scenario) {
		deaf := s.getSiteNodes((s.getLeader(-1).Site + 1) % 3)
		missed := s.getSiteNodes((s.getLeader(-1).Site + 2) % 3)[3:]
		expected := *s.getNewestMap().GetMember(missed[0].ID)
		s.pauseNodes(s.nodes, time.Second)
		s.runFor(1150 * time.Millisecond)
		s.changeLinks(missed, deaf, untilRemoved, cutLink)
		s.runFor(450 * time.Millisecond)
		s.changeLinks(s.getOtherNodes(deaf), deaf, untilRemoved, cutLink)
		s.runFor(3 * time.Second)
		actual := s.getNewestMap().GetMember(missed[0].ID)
		s.require(actual != nil && *actual == expected, "%s is the member %+v, expected %+v", missed[0].Name, actual, expected)
	})
}
