package simulation

import (
	"testing"
	"time"
)

// A leader that sent the entries of an outage at once would encode megabytes under its lock.
func TestReturningSiteGetsOldEntriesGradually(t *testing.T) {
	const window, maxWindowBytes, maxLatency = 10 * time.Millisecond, 2 << 20, 150 * time.Millisecond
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
		// A process that joined the roster before it had those entries would stall all writes.
		latency := s.stopWriteLoad(load)
		s.t.Logf("latency %v", latency.Round(time.Millisecond))
		s.require(latency < maxLatency, "a write took %v, expected less than %v", latency, maxLatency)
	})
}
