package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// A catch-up that a stall has freed of its pace fills the leaders' links, and so keeps the commits stalled until its end.
func TestBriefStallDoesNotUnpaceAReturningSite(t *testing.T) {
	const logSize, egressBytesPerSecond, stall, maxLatency = 48 << 20, 40 << 20, 350 * time.Millisecond, time.Second
	runScenario(t, 1, 3, func(config *replica.Config) { config.PartitionCount = 1 }, func(s scenario) {
		lost := s.getSiteNodes(1)
		survivors := s.getOtherNodes(lost)
		s.crashNodes(lost, untilRemoved)
		s.runFor(2 * time.Second)
		bookings := s.startBookingLoad([]int{0, 2}, 300, 30)
		s.waitUntil(15*time.Second, "the log is long", func() bool { return getLogSize(survivors[0]) >= logSize })
		bookings.isStopped = true
		load := s.startWriteLoad(survivors, 20*time.Millisecond)
		s.runFor(2 * time.Second)
		for _, n := range survivors {
			n.egress = sendQueue{bytesPerSecond: egressBytesPerSecond}
		}
		s.removeOutage()
		s.runFor(time.Second)
		s.stallTrafficClasses(s.getSiteNodes(0), s.getSiteNodes(2), stall, replica.ClassLog)
		s.waitUntil(30*time.Second, "the site has caught up", func() bool { return getUnreadyReason(s.nodes) == "" })
		latency := s.stopWriteLoad(load)
		s.t.Logf("latency %v", latency.Round(time.Millisecond))
		s.require(latency < maxLatency, "a write took %v, expected less than %v", latency, maxLatency)
	})
}
