package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func (s scenario) getVoterID(n *node) uint64 {
	state := s.agreement.states[s.agreement.newestVersion]
	return state.VoterIDs[slices.IndexFunc(state.VoterIDs, func(id uint64) bool { return control.GetNodeID(id) == n.ID })]
}

// A voter helps to remove a minority, forgets that, and then reaches only the minority.
func TestH20RestartedVoterWithholdsGrants(t *testing.T) {
	runScenario(t, 1, 3, nil, func(s scenario) {
		minority, restored := append(s.getSiteNodes(2), s.getNode(6)), s.getNode(5)
		s.isolateNodes(minority, untilRemoved)
		s.runFor(50 * time.Millisecond)
		s.backUpDisks([]*node{restored})
		s.waitUntil(3*time.Second, "the minority is removed", func() bool { return len(s.getNewestMap().Roster) == 5 })
		s.removeOutage()
		s.isolateNodes(append(minority, restored), untilRemoved)
		s.restoreBackups([]*node{restored}, time.Millisecond)
		// After the longest grace period five voters would elect (H21).
		s.requireNoLease(minority, 2*time.Second)
	})
}

// Four intact voters and a restored one are no quorum, however long they wait.
func TestH21RolledBackVoterNeverCounts(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		restored := s.getNode(5)
		s.backUpDisks([]*node{restored})
		s.commitWrite(s.getExecutorNode(0), 0)
		s.runFor(2 * time.Second)
		s.crashNodes(s.nodes[:4], untilRemoved)
		// The peers' memory of the disk must itself be durable.
		s.crashNodes(s.nodes[5:], time.Millisecond)
		s.restoreBackups([]*node{restored}, time.Millisecond)
		before := s.counts["log: elected leader"]
		s.runFor(6 * time.Second)
		s.require(s.counts["log: elected leader"] == before, "four voters and a restored disk elected a leader")
	})
}

func TestH21EmptyVoterNeverCounts(t *testing.T) {
	runScenario(t, 1, 3, nil, func(s scenario) {
		s.crashNodes(s.nodes[:4], untilRemoved)
		s.wipeDisks(s.nodes[4:5], time.Millisecond)
		before := s.counts["log: elected leader"]
		s.runFor(6 * time.Second)
		s.require(s.counts["log: elected leader"] == before, "four voters and an empty disk elected a leader")
	})
}

func TestH22WipedVoterReturnsUnderNewID(t *testing.T) {
	runScenario(t, 1, 3, nil, func(s scenario) {
		wiped := s.getNode(5)
		before := s.getVoterID(wiped)
		s.wipeDisks([]*node{wiped}, time.Millisecond)
		s.runFor(time.Second)
		s.waitUntilHealed()
		s.require(s.getVoterID(wiped) != before, "%s still has the Raft ID %x", wiped.Name, before)
	})
}

// A copy from an abandoned history can have more writes than the peers remember, and fewer entries.
func TestH22VoterThatLostEntriesReturnsUnderNewID(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		restored := s.getExecutorNode(1)
		before := s.getVoterID(restored)
		s.backUpDisks([]*node{restored})
		s.commitWrite(restored, 0)
		s.runFor(2 * time.Second)
		log, recovered, err := wal.Open(restored.backups[0].log, s.config.LogDirectory, s.config.SegmentSize)
		s.require(err == nil, "open the backup: %v", err)
		recovered.Self.Sequence += 1 << 20
		err = log.Write(&wal.Update{Self: recovered.Self})
		s.require(err == nil && log.Close() == nil, "write the backup: %v", err)
		s.restoreBackups([]*node{restored}, time.Millisecond)
		s.runFor(time.Second)
		s.waitUntilHealed()
		s.require(s.getVoterID(restored) != before, "%s still has the Raft ID %x", restored.Name, before)
	})
}
