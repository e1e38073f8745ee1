package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// An undisturbed commit takes up to 50 ms here, and one that waits for an election 63 ms or more.
func TestHandoverDelaysNoWrite(t *testing.T) {
	runScenario(t, 2, 3, func(config *replica.Config) { config.BatchInterval = 4 * time.Millisecond }, func(s scenario) {
		lost := s.getSiteNodes(1)
		load := s.startWriteLoad(s.getOtherNodes(lost), 5*time.Millisecond)
		s.crashNodes(lost, 3*time.Second)
		s.runFor(2500 * time.Millisecond)
		load.transactions = nil
		s.waitUntil(5*time.Second, "site 1 leads its stream", func() bool { return lost[0].leadsGroup(1) || lost[1].leadsGroup(1) || lost[2].leadsGroup(1) })
		s.runFor(time.Second)
		latency := s.stopWriteLoad(load)
		s.require(latency < 60*time.Millisecond, "a write took %v, expected less than 60ms", latency)
	})
}
