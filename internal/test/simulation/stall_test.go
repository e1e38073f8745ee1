package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// The processes keep their roster leases while no executor runs.
func TestStallIsReportedWhilePartitionsMakeNoProgress(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) { config.PartitionCount = 1 }, func(s scenario) {
		isStalled := func(n *node) bool { return n.process.replica.GetStall() != "" }
		s.commitWrite(s.getExecutorNode(0), 0)
		s.runFor(5 * time.Second)
		s.require(!slices.ContainsFunc(s.nodes, isStalled), "an idle cluster reports a stall")
		s.commitWrite(s.getExecutorNode(0), 0)
		s.failStores(s.nodes, untilRemoved)
		for _, n := range s.nodes {
			s.waitUntil(20*time.Second, n.Name+" reports a stall", func() bool {
				return isStalled(n) && n.process.replica.IsServing()
			})
		}
		s.removeOutage()
		s.waitUntil(10*time.Second, "the stall ends", func() bool { return !slices.ContainsFunc(s.nodes, isStalled) })
	})
}

func TestStallIsReportedWhileTheLogMakesNoProgress(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) { config.PartitionCount = 1 }, func(s scenario) {
		writer := s.getExecutorNode(0).process
		s.hangDisks(s.nodes, untilRemoved)
		s.submitTransaction(writer, s.newTransaction(writer, []int{0}, nil))
		s.waitUntil(4*time.Second, "the writer reports a stall", func() bool {
			return strings.HasPrefix(writer.replica.GetStall(), "transactions are waiting")
		})
		s.removeOutage()
		s.runFor(10 * time.Second)
	})
}
