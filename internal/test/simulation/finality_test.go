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

// The restarted sites resume log time from their last batch, and so would take the write's deadline for the future.
func TestReadIsFinalAfterTwoSitesRestart(t *testing.T) {
	// The delayed write reaches a leader in about a quarter of the seeds.
	runScenario(t, 8, 3, useOnePartition, func(s scenario) {
		const downtime, delay = transactionLifetime + timeouts.Finality, transactionLifetime - 500*time.Millisecond
		survivors := s.getSiteNodes(2)
		restarted := s.getOtherNodes(survivors)
		// Without a stream of its own, the surviving site forwards its writes to another.
		s.pauseNodes(survivors, 1500*time.Millisecond)
		s.runFor(1500 * time.Millisecond)
		writer := s.getExecutorNode(2)
		s.waitUntil(healTimeout, "site 2 serves", writer.process.replica.IsServing)
		s.require(s.getLeader(2).Site != 2, "site 2 leads its stream")
		s.stallTrafficClasses(survivors, restarted, downtime+delay+time.Second, replica.ClassControl, replica.ClassBulk)
		s.stallTrafficClasses(survivors, restarted, downtime+delay, replica.ClassLog)
		s.submitTransaction(writer.process, s.newTransaction(writer.process, []int{0}, nil))
		s.runFor(30 * time.Millisecond)
		s.crashNodes(restarted, downtime)
		s.runFor(downtime)
		readCounts := make(map[object.Timestamp]int)
		for end := s.now + delay + 3*time.Second; s.err == nil && s.now < end; s.runFor(50 * time.Millisecond) {
			for _, n := range restarted {
				s.startLookup(n.process, 0, func(record *object.Record) { readCounts[record.GetVersion()]++ })
			}
		}
		s.require(len(readCounts) == 1, "reads after the deadline returned the versions %v, expected one", readCounts)
	})
}

// Each site overestimates the clock of the one before it in the cycle 0, 1, 2.
func TestAsymmetricDelaysDoNotSpeedUpLogTime(t *testing.T) {
	runScenario(t, 1, 3, nil, func(s scenario) {
		const duration = 20 * time.Second
		for site := range cluster.SiteCount {
			next := (site + 1) % cluster.SiteCount
			s.network.latencies[site][next], s.network.latencies[next][site] = 5*time.Millisecond, 35*time.Millisecond
		}
		load, start := s.startWriteLoad(s.nodes, 200*time.Millisecond), s.nodes[0].process.replica.GetLogTime()
		s.runFor(duration)
		elapsed := s.nodes[0].process.replica.GetLogTime().GetLogTime() - start.GetLogTime()
		s.require(elapsed < duration*103/100, "log time advanced by %v in %v", elapsed, duration)
		s.stopWriteLoad(load)
	})
}
