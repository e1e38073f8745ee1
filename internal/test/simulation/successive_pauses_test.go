package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
)

// The router of a voter in probation passes its commits to a sibling, and leaves that one early only if it is suspected.
func TestVoterInProbationSuspectsItsPausedSibling(t *testing.T) {
	runScenario(t, 3, 3, useBusyInterval, func(s scenario) {
		site := s.getSiteNodes(0)
		evicted, sibling := site[0], site[1]
		load := s.startWriteLoad(s.getOtherNodes(site), 10*time.Millisecond)
		getSuspects := evicted.process.replica.GetSuspects
		s.pauseNodes(site[:1], time.Second)
		s.runFor(1200 * time.Millisecond)
		for range 20 {
			s.runFor(10 * time.Millisecond)
			s.require(!slices.Contains(getSuspects(), sibling.ID), "%s suspects the running %s", evicted.Name, sibling.Name)
		}
		s.pauseNodes(site[1:2], time.Second)
		s.waitUntil(timeouts.Suspicion+timeouts.Heartbeat, "the paused sibling is suspected", func() bool { return slices.Contains(getSuspects(), sibling.ID) })
		s.require(!s.getNewestMap().IsActive(evicted.ID), "%s has joined before the end of the test", evicted.Name)
		s.waitUntil(2*time.Second, "the suspicion ends", func() bool { return !slices.Contains(getSuspects(), sibling.ID) })
		load.isStopped = true
	})
}
