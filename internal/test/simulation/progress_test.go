package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// maxHungDiskStall bounds the stall of writes that a hung disk causes.
const maxHungDiskStall = timeouts.DiskProbe + timeouts.DiskFailure + 2*timeouts.Failover

func TestStreamLeaderWithHungDiskIsReplaced(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		hung := s.getLeader(1)
		load, start := s.startWriteLoad(s.getOtherNodes([]*node{hung}), 20*time.Millisecond), s.now
		s.hangDisks([]*node{hung}, untilRemoved)
		s.waitUntil(timeouts.DiskStall+timeouts.LeaderHandover, "the hung node leads no group", func() bool { return !hung.isLeader() })
		s.waitUntil(timeouts.DiskFailure, "the hung node stops", func() bool { return hung.process == nil })
		s.runFor(2 * time.Second)
		s.requireStallAtMost(load, start, timeouts.Failover)
	})
}

func TestControlLeaderWithHungDiskDoesNotBlockEviction(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		hung := s.getLeader(-1)
		crashed := chooseOne(s.simulator, s.getOtherNodes(s.getSiteNodes(hung.Site))...)
		load, start := s.startWriteLoad(s.getOtherNodes([]*node{hung, crashed}), 20*time.Millisecond), s.now
		s.hangDisks([]*node{hung}, untilRemoved)
		s.crashNodes([]*node{crashed}, untilRemoved)
		s.runFor(maxHungDiskStall + time.Second)
		s.requireStallAtMost(load, start, maxHungDiskStall)
	})
}

func TestExecutorsOnHungDiskAreCopiedAfterSiteLoss(t *testing.T) {
	runScenario(t, 2, 3, func(config *replica.Config) { config.LogRetention = 64 << 10 }, func(s scenario) {
		hung := s.getOtherNodes(append(s.getSiteNodes(2), s.getLeader(0), s.getLeader(1), s.getLeader(-1)))[:1]
		survivors := s.getOtherNodes(slices.Concat(hung, s.getSiteNodes(2)))
		load := s.startWriteLoad(survivors, 10*time.Millisecond)
		s.crashNodes(s.getSiteNodes(2), untilRemoved)
		s.hangDisks(hung, untilRemoved)
		s.runFor(12 * time.Second)
		load.isStopped = true
		s.checkOutage(survivors)
	})
}

func TestIdleNodeNoticesHungDisk(t *testing.T) {
	runScenario(t, 1, 3, nil, func(s scenario) {
		s.runFor(3 * time.Second)
		hung := s.nodes[4]
		s.hangDisks([]*node{hung}, untilRemoved)
		s.waitUntil(timeouts.DiskFailure, "the hung node is not ready", func() bool { return !hung.process.replica.GetStatus().IsReady })
	})
}

func TestCommonOrBriefDiskStallsChangeNoRole(t *testing.T) {
	for name, inject := range map[string]func(scenario){
		"all disks hang and resume within 1.5 s of each other": func(s scenario) {
			for _, n := range s.nodes {
				s.hangDisks([]*node{n}, s.drawDuration(8*time.Second, 9500*time.Millisecond))
			}
		},
		"five disks hang":               func(s scenario) { s.hangDisks(s.nodes[:5], 8*time.Second) },
		"a leader's disk hangs for 2 s": func(s scenario) { s.hangDisks([]*node{s.getLeader(0)}, 2*time.Second) },
		"a leader's disk is slow": func(s scenario) {
			slow := s.getLeader(0)
			slow.diskDelay = 2 * time.Second
			s.schedule(9*time.Second, func() { slow.diskDelay = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3, nil, func(s scenario) {
				mapVersion, electionCount := s.getNewestMap().Version, s.counts["log: "+electionMessage]
				load := s.startWriteLoad(s.nodes, 50*time.Millisecond)
				load.isStopped = s.seed%2 == 0
				s.runFor(2 * time.Second)
				inject(s)
				s.runFor(13 * time.Second)
				load.isStopped = true
				s.require(s.getNewestMap().Version == mapVersion, "the map changed from version %d to %d", mapVersion, s.getNewestMap().Version)
				s.require(s.counts["log: "+electionMessage] == electionCount, "a group elected a leader")
			})
		})
	}
}

func TestSiteThatDropsLargeMessagesLeadsNoStream(t *testing.T) {
	runScenario(t, 3, 3, nil, func(s scenario) {
		site := int(s.seed % 3)
		impaired := s.getSiteNodes(site)
		impairedLoad := s.startWriteLoad(impaired, 50*time.Millisecond)
		load, start := s.startWriteLoad(s.getOtherNodes(impaired), 20*time.Millisecond), s.now
		s.dropLargeMessages(impaired, untilRemoved)
		s.runFor(10 * time.Second)
		s.require(load.getLongestStall(start, s.now) < 2*(timeouts.SendStall+timeouts.Failover), "writes did not resume")
		start = s.now
		s.runFor(5 * time.Second)
		s.requireStallAtMost(load, start, timeouts.Failover)
		impairedLoad.isStopped = true
		s.removeOutage()
		s.waitUntil(5*time.Second, "the repaired site leads its stream", func() bool {
			return slices.ContainsFunc(impaired, func(n *node) bool { return n.leadsGroup(site) })
		})
	})
}

func TestImpairedLeaderDelaysCommitsBriefly(t *testing.T) {
	for name, inject := range map[string]func(*simulator, []*node, time.Duration){
		"hung disk": (*simulator).hangDisks, "large packets of the leader": (*simulator).dropLargeMessages,
		"large packets of its site": func(s *simulator, leader []*node, duration time.Duration) {
			s.dropLargeMessages(s.getSiteNodes(leader[0].Site), duration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, useBusyInterval, func(s scenario) {
				leader := s.getLeader(int(s.seed % 3))
				// Each round has a batch above the path's MTU.
				siteLoad := s.startWriteLoad(s.getSiteNodes(leader.Site), time.Millisecond)
				load := s.startWriteLoad(s.getOtherNodes(s.getSiteNodes(leader.Site)), 10*time.Millisecond)
				s.runFor(600 * time.Millisecond)
				start := s.now
				inject(s.simulator, []*node{leader}, untilRemoved)
				s.runFor(400 * time.Millisecond)
				siteLoad.isStopped = true
				s.runFor(timeouts.DiskFailure + timeouts.Failover)
				s.requireStallAtMost(load, start, 500*time.Millisecond)
			})
		})
	}
}
