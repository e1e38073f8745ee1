package simulation

import (
	"testing"
	"time"
)

// A leader that sent the entries of an outage at once would encode megabytes under its lock.
func TestReturningSiteGetsOldEntriesGradually(t *testing.T) {
	const window, maxWindowBytes = 10 * time.Millisecond, 2 << 20
	runScenario(t, 1, 3, nil, func(s scenario) {
		lost := s.getSiteNodes(1)
		s.crashNodes(lost, untilRemoved)
		s.runFor(2 * time.Second)
		load := s.startWriteLoad(s.getOtherNodes(lost), time.Millisecond)
		s.runFor(4 * time.Second)
		s.removeOutage()
		peakBytes := 0
		for end := s.now + 5*time.Second; getUnreadyReason(s.nodes) != ""; {
			s.require(s.now < end, "the site has not caught up under load: %s", getUnreadyReason(s.nodes))
			s.network.countedFrom, s.network.byteCount = s.now, 0
			s.runFor(window)
			peakBytes = max(peakBytes, s.network.byteCount)
		}
		s.require(peakBytes <= maxWindowBytes, "%d bytes were sent in %v, expected at most %d", peakBytes, window, maxWindowBytes)
		s.stopWriteLoad(load)
	})
}
