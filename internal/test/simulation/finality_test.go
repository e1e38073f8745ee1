package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestFinalityIsWithinDocumentedTime(t *testing.T) {
	// A second covers the drift and the offsets of the clocks.
	if total := clientwire.TransactionLifetime + timeouts.Finality + time.Second; total > timeouts.UnknownOutcome {
		t.Errorf("an unknown outcome is final after %v, expected at most %v", total, timeouts.UnknownOutcome)
	}
}

// requireFinalReads submits a write at writer during a fault that lasts for faultDuration. It requires that all
// reads from timeouts.Finality after its deadline agree, before and after the end of the fault.
func (s scenario) requireFinalReads(writer *node, faultDuration time.Duration) {
	s.t.Helper()
	key, end := 0, s.now+faultDuration+4*time.Second
	for !s.runsKey(writer, key) {
		key++
	}
	s.submitTransaction(writer.process, s.newTransaction(writer.process, []int{key}, nil))
	s.runFor(transactionLifetime + timeouts.Finality)
	readCounts := make(map[object.Timestamp]int)
	for ; s.err == nil && (s.now < end || len(readCounts) == 0 && s.now < end+healTimeout); s.runFor(10 * time.Millisecond) {
		for _, n := range s.nodes {
			s.startLookup(n.process, key, func(record *object.Record) { readCounts[record.GetVersion()]++ })
		}
	}
	s.require(len(readCounts) == 1, "reads after the deadline returned the versions %v, expected one", readCounts)
}

func TestReadIsFinalAfterThreeWayPartition(t *testing.T) {
	runScenario(t, 3, 3, nil, func(s scenario) {
		const duration = 9 * time.Second
		writer := s.getLeader(0)
		for site := range cluster.SiteCount {
			s.isolateNodes(s.getSiteNodes(site), duration)
		}
		s.requireFinalReads(writer, duration)
	})
}

func TestReadIsFinalWhileStreamIsStalled(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		const duration = 9 * time.Second
		// The write is in the stalled stream, or in one that the merge holds back.
		writer := s.getLeader(int(s.seed % 2))
		s.stallTrafficClasses([]*node{s.getLeader(1)}, s.nodes, duration, replica.ClassLog)
		s.requireFinalReads(writer, duration)
	})
}

func TestIdleClusterServesReadsWithoutNewBatches(t *testing.T) {
	runScenario(t, 1, 4, nil, func(s scenario) {
		s.checkCommits(s.nodes)
		s.runFor(2 * time.Second)
		stable := s.nodes[0].process.replica.GetStatus().Stable
		for end := s.now + 3*timeouts.Finality; s.now < end; s.runFor(50 * time.Millisecond) {
			for _, n := range s.nodes {
				s.require(s.canRead(n), "%s refuses reads", n.Name)
			}
		}
		s.require(s.nodes[0].process.replica.GetStatus().Stable == stable, "the idle streams appended batches")
	})
}
