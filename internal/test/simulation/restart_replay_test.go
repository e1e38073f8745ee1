package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

const replayedLogSize = 32 << 20

// useLogRetention returns a configuration with dedicated voters, in which memory holds four times size bytes of the log.
func useLogRetention(size int64) func(*replica.Config) {
	return func(config *replica.Config) {
		useGates(config)
		config.PartitionCount, config.LogRetention, config.MaxLogLength = 3, size, 1<<20
	}
}

// restartSiteWithLongLog loses an executor, for which the others keep replayedLogSize bytes of log, and then
// restarts site 0. It returns that site's processes that do not vote, which keep no log and must fetch all of it.
func (s scenario) restartSiteWithLongLog() (executors []*node) {
	site := s.getSiteNodes(0)
	executors = s.getGatedNodes(0)
	s.crashNodes(s.getGatedNodes(1)[:1], untilRemoved)
	s.runFor(time.Second)
	load := s.startBookingLoad([]int{0, 2}, 300, 30)
	s.waitUntil(15*time.Second, "the log is long", func() bool { return getLogSize(site[0]) >= replayedLogSize })
	load.isStopped = true
	// The pace of a catch-up follows the growth of the last second of the log.
	s.runFor(2 * time.Second)
	s.crashNodes(site, 100*time.Millisecond)
	s.runFor(150 * time.Millisecond)
	return executors
}

// At the pace for a returning node the replay takes 5 s. After a crash of all sites nothing is served meanwhile.
func TestSiteWithoutReadyExecutorGetsTheLogUnpaced(t *testing.T) {
	const maxDuration = 2500 * time.Millisecond
	runScenario(t, 1, 9, useLogRetention(8<<20), func(s scenario) {
		executors, startedAt := s.restartSiteWithLongLog(), s.now
		s.waitUntil(maxDuration, "the executors of the site are ready", func() bool { return getUnreadyReason(executors) == "" })
		s.t.Logf("duration %v", (s.now - startedAt).Round(time.Millisecond))
	})
}

func TestReplayAfterRestartWaitsForASlowDisk(t *testing.T) {
	const maxResidentSize = replayedLogSize / 2
	runScenario(t, 1, 9, useLogRetention(1<<20), func(s scenario) {
		executors := s.restartSiteWithLongLog()
		slow := executors[0]
		slow.diskDelay = 300 * time.Millisecond
		s.waitUntil(20*time.Second, "the executors of the site are ready", func() bool {
			size := slow.process.replica.GetStatus().ResidentLogBytes
			s.require(size <= maxResidentSize, "%s has %d bytes of log in memory, expected at most %d", slow.Name, size, maxResidentSize)
			return getUnreadyReason(executors) == ""
		})
		slow.diskDelay = 0
	})
}
