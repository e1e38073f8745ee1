package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/replica"
)

// measureBusiestLink returns the bytes that the busiest link
// carries in a second, as a share of the log's growth.
func (s scenario) measureBusiestLink() float64 {
	observer := s.getLeader(0).process.replica
	before, logSize := slices.Clone(s.network.links), observer.GetStatus().LogBytes
	s.runFor(time.Second)
	busiest := 0
	for index := range before {
		busiest = max(busiest, s.network.links[index].byteCount-before[index].byteCount)
	}
	return float64(busiest) / float64(observer.GetStatus().LogBytes-logSize)
}

func TestDedicatedVotersShareTheRelayOfTheLog(t *testing.T) {
	configure := func(config *replica.Config) {
		useGates(config)
		// The log is not truncated, so that its size measures its growth.
		config.FlushInterval = time.Hour
	}
	runScenario(t, 1, 9, configure, func(s scenario) {
		lost := s.getSiteNodes(1)
		load := s.startWriteLoad(s.nodes, 300*time.Microsecond)
		s.runFor(500 * time.Millisecond)
		share := s.measureBusiestLink()
		s.require(share < 0.75, "a link carries %.2f of the log, expected about two thirds", share)
		load.nodes = s.getOtherNodes(lost)
		s.crashNodes(lost, untilRemoved)
		s.runFor(2500 * time.Millisecond)
		share = s.measureBusiestLink()
		s.require(share < 0.6, "with a site down a link carries %.2f of the log, expected about half", share)
		load.isStopped = true
	})
}
