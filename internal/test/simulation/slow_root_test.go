package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

func TestRootWithSlowSyncsHandsItsStreamsToASibling(t *testing.T) {
	const writesPerSecond, sizeFactor, diskDelay = 400, 0.1, 40 * time.Millisecond
	runScenario(t, 1, 9, func(config *replica.Config) {
		useGates(config)
		config.PartitionCount, config.BatchInterval = 3, 16*time.Millisecond
	}, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(2 * time.Second)
		load := s.startBookingLoad([]int{0, 2}, writesPerSecond, sizeFactor)
		// The root of site 2 has no faster sibling.
		slow, equal := s.getLeader(0), s.getLeader(2)
		slowNodes := append([]*node{slow}, s.getSiteNodes(2)...)
		for _, n := range slowNodes {
			n.diskDelay = diskDelay
		}
		s.waitUntil(15*time.Second, "the slow root leads no stream", func() bool {
			return !slow.leadsGroup(0) && !slow.leadsGroup(1)
		})
		s.runFor(time.Second)
		s.require(s.getLeader(0).Site == 0 && s.getLeader(0) != slow, "%s leads stream 0, expected a sibling of %s", s.getLeader(0).Name, slow.Name)
		s.require(s.getLeader(2) == equal, "%s leads stream 2, expected %s", s.getLeader(2).Name, equal.Name)
		slowest := slices.Max(load.latencies)
		s.require(load.rejectedCount == 0 && slowest < 300*time.Millisecond,
			"%d rejections, and a commit of %v, expected none, and under 300ms", load.rejectedCount, slowest)
		load.isStopped = true
		for _, n := range slowNodes {
			n.diskDelay = 0
		}
	})
}
