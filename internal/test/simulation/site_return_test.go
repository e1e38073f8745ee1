package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

// measureRejoin removes the faults, and returns the time until all of nodes can read.
func (s scenario) measureRejoin(nodes []*node) time.Duration {
	s.t.Helper()
	s.removeOutage()
	start := s.now
	s.waitUntil(10*time.Second, "the site reads again", func() bool { return getUnreadyReason(nodes) == "" })
	return s.now - start
}

func TestReturningSiteRejoinsQuicklyOnlyOnce(t *testing.T) {
	for _, name := range []string{"pause", "partition"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3, useBusyInterval, func(s scenario) {
				lost := s.getSiteNodes(int(s.seed % 3))
				s.startWriteLoad(s.getOtherNodes(lost), 20*time.Millisecond)
				var delays [2]time.Duration
				for index := range delays {
					s.runFor(time.Second)
					silencingFaults[name](s.simulator, lost, untilRemoved)
					s.runFor(1500 * time.Millisecond)
					delays[index] = s.measureRejoin(lost)
				}
				s.t.Logf("rejoined after %v", delays)
				s.require(delays[0] < 900*time.Millisecond && delays[1] >= 2*time.Second,
					"the site rejoined after %v, expected under 900ms and then at least 2s", delays)
			})
		})
	}
}

// Its first reports have the lag from before the outage, and a member without the entries would stall all writes.
func TestReturningSiteJoinsOnlyOnceItHasTheLog(t *testing.T) {
	for _, name := range []string{"pause", "partition"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3, useBusyInterval, func(s scenario) {
				lost := s.getSiteNodes(int(s.seed % 3))
				others := s.getOtherNodes(lost)
				load := s.startWriteLoad(others, 20*time.Millisecond)
				s.runFor(time.Second)
				silencingFaults[name](s.simulator, lost, untilRemoved)
				s.runFor(time.Second)
				s.stallTrafficClasses(others, lost, 2*time.Second, replica.ClassLog)
				s.runFor(500 * time.Millisecond)
				load.transactions = nil
				s.measureRejoin(lost)
				latency := s.stopWriteLoad(load)
				s.require(latency < 150*time.Millisecond, "a write took %v, expected under 150ms", latency)
			})
		})
	}
}

// TestSiteLossDuringRestartOfOtherSiteStallsWritesBriefly has the first 150 ms after a restart.
func TestSiteLossAfterReturnOfOtherSiteStallsWritesBriefly(t *testing.T) {
	for name, delay := range map[string]time.Duration{"pause": 0, "partition": 0, "crash": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3, useBusyInterval, func(s scenario) {
				load := s.startWriteLoad(s.getSiteNodes(2), 10*time.Millisecond)
				s.runFor(time.Second)
				silencingFaults[name](s.simulator, s.getSiteNodes(1), untilRemoved)
				s.runFor(time.Second)
				s.removeOutage()
				s.runFor(delay)
				start := s.now
				s.crashNodes(s.getSiteNodes(0), untilRemoved)
				s.runFor(time.Second)
				s.requireStallAtMost(load, start, 500*time.Millisecond)
			})
		})
	}
}
