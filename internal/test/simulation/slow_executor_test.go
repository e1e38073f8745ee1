package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/replica"
)

func TestLaggingGatedMemberRefusesWritesAndStaysInTheRoster(t *testing.T) {
	const stallTime = 3 * control.EvictionLag
	runScenario(t, 2, 5, useGates, func(s scenario) {
		lagging := s.getGatedNodes(1)[:1]
		others, evictionCount := s.getOtherNodes(lagging), s.countEvictions()
		load := s.startWriteLoad(others, 10*time.Millisecond)
		s.stallTrafficClasses(others, lagging, stallTime, replica.ClassLog)
		s.runFor(stallTime - control.EvictionLag/2)
		s.require(!s.canRead(lagging[0]), "%s answers reads without the log", lagging[0].Name)
		refused := s.submitLocalWrite(lagging[0])
		s.runFor(10 * time.Millisecond)
		s.require(refused.lastError != nil, "%s has accepted a write whose outcome it cannot learn", lagging[0].Name)
		s.waitUntil(control.EvictionLag, "the member reads again", func() bool { return s.canRead(lagging[0]) })
		s.require(s.countEvictions() == evictionCount, "%d evictions, expected none", s.countEvictions()-evictionCount)
		s.stopWriteLoad(load)
	})
}

// With a site down, the executors that remain are exactly durable.
func TestStarvedExecutorsAreNotCopied(t *testing.T) {
	const starvationTime = 12 * time.Second
	runScenario(t, 2, 5, useGates, func(s scenario) {
		starved := slices.Concat(s.getGatedNodes(0), s.getGatedNodes(1))
		lost := s.getSiteNodes(2)
		s.crashNodes(lost, untilRemoved)
		s.runFor(2 * time.Second)
		copyCount, evictionCount := s.counts[copyEvent], s.countEvictions()
		load := s.startWriteLoad(s.getOtherNodes(slices.Concat(lost, starved)), 20*time.Millisecond)
		s.starveNodes(starved, 2*time.Second, 450*time.Millisecond)
		s.runFor(2 * time.Second)
		s.starveNodes(starved, starvationTime, 900*time.Millisecond)
		s.runFor(starvationTime)
		load.isStopped = true
		s.require(s.countEvictions() > evictionCount, "no starved node was evicted")
		s.requireNoCopySince(copyCount)
		s.waitUntil(2*time.Second, "the starved nodes read again", func() bool {
			return !slices.ContainsFunc(starved, func(n *node) bool { return !s.canRead(n) })
		})
	})
}
