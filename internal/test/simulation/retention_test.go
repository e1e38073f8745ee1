package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// useSmallLog gives the executors their real timers, and a log that fills long before they fire.
func useSmallLog(config *replica.Config) {
	config.History, config.FlushInterval, config.LogRetention = 5*time.Second, 5*time.Second, 256<<10
}

func getLogSize(n *node) int64 { return n.process.replica.GetStatus().LogBytes }

func TestBurstDoesNotFillLog(t *testing.T) {
	runScenario(t, 1, 3, useSmallLog, func(s scenario) {
		load := s.startWriteLoad(s.nodes, 3*time.Millisecond)
		s.runFor(5 * time.Second)
		s.stopWriteLoad(load)
	})
}

func TestSurplusLogFilesAreDeleted(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) { config.LogRetention, config.SegmentSize = 1<<20, 64<<10 }, func(s scenario) {
		countFiles := func() int {
			names, err := s.nodes[0].disk.log.List(s.config.LogDirectory)
			require.NoError(t, err)
			return len(names)
		}
		// Nothing can be truncated while no store accepts a checkpoint.
		s.failStores(s.nodes[3:], 5*time.Second)
		burst := s.startWriteLoad(s.nodes[:3], 2*time.Millisecond)
		s.waitUntil(5*time.Second, "the log has 20 files", func() bool { return countFiles() >= 20 })
		s.stopWriteLoad(burst)
		lightLoad := s.startWriteLoad(s.nodes[:1], 500*time.Millisecond)
		s.waitUntil(30*time.Second, "the log has at most 10 files", func() bool { return countFiles() <= 10 })
		s.stopWriteLoad(lightLoad)
	})
}

// Each case has the faults of a seed in which a ready cluster refused a write.
func TestFullLogDrainsBeforeClusterIsReady(t *testing.T) {
	for name, inject := range map[string]func(s scenario, lost []*node){
		"172032 crash": func(s scenario, lost []*node) { s.crashNodes(lost, untilRemoved) },
		"232042 wipe and link cut": func(s scenario, lost []*node) {
			s.wipeDisks(lost, 300*time.Millisecond)
			s.changeBothWays(lost[len(lost)-1:], lost[:1], untilRemoved, cutLink)
		},
		"310004 wipe and partition": func(s scenario, lost []*node) {
			s.wipeDisks(lost, 300*time.Millisecond)
			s.isolateNodes(lost, untilRemoved)
		},
		"313019 rollback and partition": func(s scenario, lost []*node) {
			s.restoreBackups(lost, 100*time.Millisecond)
			s.isolateNodes(lost, untilRemoved)
		},
		"338014 rollback and link cut": func(s scenario, lost []*node) {
			s.restoreBackups(lost[1:], 100*time.Millisecond)
			s.changeBothWays(lost[len(lost)-1:], lost[:len(lost)-1], untilRemoved, cutLink)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3, useSmallLog, func(s scenario) {
				lost := append(s.getSiteNodes(1), s.getNode(9))
				survivors := s.getOtherNodes(lost)
				s.backUpDisks(lost)
				// Nothing can be truncated while no store accepts a checkpoint.
				s.failStores(lost, 3*time.Second)
				s.failStores(s.getSiteNodes(2)[1:], 3*time.Second)
				s.startWriteLoad(survivors[:3], 2*time.Millisecond)
				s.waitUntil(3*time.Second, "the log is full", func() bool { return getLogSize(survivors[0]) > s.config.GetLogLimit() })
				inject(s, lost)
				s.waitUntilSteady(func() string { return getUnreadyReason(survivors) })
				s.checkCommits(survivors)
				s.clients.isStopped = true
			})
		})
	}
}

// Only 2+1 executors hold the writes. A site plus a node would take all three, so the log must stay.
func TestI1LogOutlivesTwoPlusOneExecutors(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) { config.PartitionCount, config.LogRetention = 1, 256<<10 }, func(s scenario) {
		holders := append(s.getSiteNodes(0), s.getNode(4))
		s.failStores(s.getOtherNodes(holders), 5*time.Second)
		load := s.startWriteLoad(holders[:2], 5*time.Millisecond)
		s.runFor(2500 * time.Millisecond)
		s.stopWriteLoad(load)
		s.runFor(time.Second)
		s.require(getLogSize(s.getNode(7)) > s.config.LogRetention, "the log has %d bytes, expected more than its retention", getLogSize(s.getNode(7)))
		s.wipeDisks(holders, time.Second)
	})
}

// An executor that has moved is deleted only once its successors protect its state.
func TestI1UnassignedStoreOutlivesTwoPlusOneExecutors(t *testing.T) {
	runScenario(t, 1, 4, func(config *replica.Config) {
		config.PartitionCount, config.History, config.FlushInterval = 1, 4*time.Second, 100*time.Millisecond
	}, func(s scenario) {
		s.runFor(10 * time.Second)
		old := s.getNode(s.getNewestMap().Partitions[0][0])
		s.commitWrite(old, s.chooseLocalKey(old))
		expected := len(old.disk.stores)
		s.drainNodes([]*node{old}, 8*time.Second)
		s.waitUntil(2*time.Second, "the executor has moved", func() bool { return !runsSlots(old, cluster.AllSlots) })
		s.runFor(300 * time.Millisecond)
		s.require(len(old.disk.stores) == expected, "%s deleted its store before any successor had a checkpoint of its writes", old.Name)
	})
}

func TestH7WritesContinueWithSiteAndNodeDown(t *testing.T) {
	for name, disable := range map[string]func(*simulator, []*node, time.Duration){
		"crash": (*simulator).crashNodes, "store failure": (*simulator).failStores,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3, useSmallLog, func(s scenario) {
				site, extra := s.getSiteNodes(1), []*node{s.getNode(8)}
				survivors := s.getOtherNodes(append(site, extra...))
				s.crashNodes(site, untilRemoved)
				disable(s.simulator, extra, untilRemoved)
				// Reads find the failure of a store.
				s.startReading(extra[0], time.Second)
				s.runFor(2 * time.Second)
				s.waitUntilSteady(func() string { return getUnreadyReason(survivors) })
				load := s.startWriteLoad(survivors, 3*time.Millisecond)
				s.runFor(5 * time.Second)
				s.stopWriteLoad(load)
			})
		})
	}
}

func TestH7RemovedExecutorsDoNotPinLog(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) { config.ReplaceAfter = 3 * time.Second }, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		load := s.startWriteLoad(s.getSiteNodes(0), 10*time.Millisecond)
		s.runFor(2 * time.Second)
		load.isStopped = true
		pinned := getLogSize(s.getNode(1))
		s.waitUntil(6*time.Second, "the log is truncated", func() bool { return getLogSize(s.getNode(1)) < pinned/10 })
	})
}

func TestSparesReplaceLostVotersAndExecutors(t *testing.T) {
	runScenario(t, 1, 5, func(config *replica.Config) { config.ReplaceAfter = 3 * time.Second }, func(s scenario) {
		clusterMap := s.getNewestMap()
		lost := []*node{s.getLeader(0), s.getLeader(1), s.getNode(clusterMap.Partitions[0][5])}
		survivors := s.getOtherNodes(lost)
		s.commitWrite(lost[2], s.chooseLocalKey(lost[2]))
		s.wipeDisks(lost, untilRemoved)
		s.waitUntil(8*time.Second, "the lost nodes have no role", func() bool {
			clusterMap = s.getNewestMap()
			holders := slices.Concat(clusterMap.Voters, clusterMap.OutgoingVoters, slices.Concat(clusterMap.Partitions...))
			return !slices.ContainsFunc(lost, func(n *node) bool { return slices.Contains(holders, n.ID) })
		})
		// The cluster again survives a site plus a node.
		for site := range cluster.SiteCount {
			s.require(s.getLeader(site).Site == site, "stream %d is led by %s, expected a node of its site", site, s.getLeader(site).Name)
		}
		second := append(s.getSiteNodes(2), s.getLeader(0))
		s.crashNodes(second, untilRemoved)
		survivors = s.getOtherNodes(append(second, lost...))
		s.runFor(time.Second)
		s.waitUntilSteady(func() string { return getUnreadyReason(survivors) })
		s.checkCommits(survivors)
	})
}
