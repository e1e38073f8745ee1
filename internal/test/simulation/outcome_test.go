package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// The coordinator loses its lease because it is leaving, while its write waits for an election.
func TestEvictedCoordinatorStillReportsOutcome(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		coordinator := s.getOtherNodes([]*node{s.getLeader(0), s.getLeader(-1)})[0]
		s.commitWrite(coordinator, s.chooseLocalKey(coordinator))
		s.stallTrafficClasses([]*node{s.getLeader(1)}, s.nodes, 1500*time.Millisecond, replica.ClassLog)
		s.runFor(100 * time.Millisecond)
		write := s.submitLocalWrite(coordinator)
		coordinator.process.replica.Leave()
		s.waitUntil(1300*time.Millisecond, "the coordinator has no lease", func() bool { return !coordinator.process.replica.IsServing() })
		s.require(write.outcome == nil, "the write finished before the lease ended")
		s.waitUntil(requestTimeout, "the write has an outcome", func() bool { return write.outcome != nil })
		s.crashNodes([]*node{coordinator}, 100*time.Millisecond)
	})
}

func TestGateLeaseHoldsWhileWritesFlow(t *testing.T) {
	runScenario(t, 2, 4, func(config *replica.Config) {
		config.UsesGates, config.BatchInterval = true, 4*time.Millisecond
	}, func(s scenario) {
		gated := slices.Concat(s.getGatedNodes(0), s.getGatedNodes(1), s.getGatedNodes(2))
		load := s.startWriteLoad(s.nodes, 5*time.Millisecond)
		for range 3000 {
			s.runFor(time.Millisecond)
			for _, n := range gated {
				s.require(s.canRead(n), "%s has no lease", n.Name)
			}
		}
		s.stopWriteLoad(load)
	})
}
