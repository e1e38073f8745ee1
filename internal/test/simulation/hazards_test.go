package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
)

func useOnePartition(config *replica.Config) { config.PartitionCount = 1 }

// getExecutorNode returns a node of site that runs partition 0 and leads nothing.
func (s scenario) getExecutorNode(site int) *node {
	s.t.Helper()
	nodes := s.getSiteNodes(site)
	index := slices.IndexFunc(nodes, func(n *node) bool { return slices.Contains(s.getNewestMap().Partitions[0], n.ID) && !n.isLeader() })
	s.require(index >= 0, "site %d has no executor of partition 0 on a follower", site)
	return nodes[index]
}

// startReading reads every key at n, alone and in snapshots, for duration.
func (s scenario) startReading(n *node, duration time.Duration) {
	s.repeatUntil(s.now+duration, func() time.Duration {
		for key := 0; key < keyCount && n.process != nil; key++ {
			s.startLookup(n.process, key, nil)
			s.startSnapshotRead(n.process, []int{key}, nil)
		}
		return 10 * time.Millisecond
	})
}

// The write is in the log when its coordinator is cut off, so a refusal would be a lie.
func TestH1CutOffCoordinatorReportsUnknownOutcome(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		coordinator := s.getExecutorNode(0)
		first := s.newTransaction(coordinator.process, []int{0}, nil)
		s.submitTransaction(coordinator.process, first)
		s.runFor(time.Millisecond)
		s.isolateNodes([]*node{coordinator}, untilRemoved)
		s.waitUntil(2*time.Second, "the coordinator answers", func() bool { return first.lastError != nil })
		s.require(errors.Is(first.lastError, object.ErrUnknownOutcome), "the error is %v, expected an unknown outcome", first.lastError)
		second := s.commitWrite(s.getExecutorNode(1), 0)
		s.submitTransaction(s.getExecutorNode(2).process, first)
		s.waitUntil(time.Second, "the retry is answered", func() bool { return first.outcome != nil })
		s.require(first.outcome.Version < second.outcome.Version, "the retry has version %d, expected the first submission's, before %d", first.outcome.Version, second.outcome.Version)
	})
}

// The write commits in its own stream, and nothing else asks for a batch when the
// other stream's new leader is elected.
func TestH2NewLeaderClosesIdleStream(t *testing.T) {
	runScenario(t, 2, 3, useOnePartition, func(s scenario) {
		writer, reader := s.getExecutorNode(0), s.getExecutorNode(2)
		s.crashNodes([]*node{s.getLeader(1)}, untilRemoved)
		write := s.newTransaction(writer.process, []int{0}, nil)
		s.submitTransaction(writer.process, write)
		s.runFor(100 * time.Millisecond)
		s.crashNodes([]*node{writer}, untilRemoved)
		s.pauseNodes(s.nodes, 1200*time.Millisecond)
		isVisible := false
		s.waitUntil(8*time.Second, "the write is visible", func() bool {
			s.startLookup(reader.process, 0, func(record *object.Record) { isVisible = record != nil })
			return isVisible
		})
	})
}

func TestH6VerdictsArePulledFromAnotherSite(t *testing.T) {
	runScenario(t, 1, 4, func(config *replica.Config) { config.PartitionCount = 2 }, func(s scenario) {
		writer := s.getExecutorNode(0)
		keys := []int{s.chooseLocalKey(writer), 0}
		for s.runsKey(writer, keys[1]) {
			keys[1]++
		}
		var sources []*node
		for _, n := range s.getSiteNodes(0) {
			if s.runsKey(n, keys[1]) {
				sources = append(sources, n)
			}
		}
		s.failStores(sources, 5*time.Second)
		write := s.newTransaction(writer.process, keys, nil)
		s.submitTransaction(writer.process, write)
		s.waitUntil(time.Second, "the write commits", func() bool { return write.outcome != nil })
	})
}

// The process restarts too soon to be missed, and without the entries that it had reported.
func TestH8RestartedProcessJoinsAsNewMember(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		n := s.getExecutorNode(1)
		before := *s.getNewestMap().GetMember(n.ID)
		s.crashNodes([]*node{n}, time.Millisecond)
		s.runFor(10 * time.Millisecond)
		s.waitUntil(3*time.Second, "the process serves", n.process.replica.IsServing)
		after := *s.getNewestMap().GetMember(n.ID)
		s.require(after.JoinedAt > before.JoinedAt && after.Incarnation != before.Incarnation, "%s serves as %+v, and was %+v", n.Name, after, before)
	})
}

// Writes become stable without the joiner until its join. It gets its lease at
// once, and those writes only later.
func TestH9JoinerAnswersOnlyAfterItsJoinIsApplied(t *testing.T) {
	for name, getSources := range map[string]func(s scenario) []*node{
		"no stream arrives":    func(s scenario) []*node { return s.nodes },
		"other streams arrive": func(s scenario) []*node { return []*node{s.getLeader(0)} },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 4, 3, useOnePartition, func(s scenario) {
				joiner := s.getExecutorNode(1)
				// The site returns without a leader, so each stream reaches its voters straight from another site.
				s.isolateNodes(s.getSiteNodes(1), 1500*time.Millisecond)
				s.runFor(1500 * time.Millisecond)
				s.require(s.getNewestMap().GetMember(joiner.ID) == nil, "%s is still a member", joiner.Name)
				load, sources := s.startWriteLoad(s.getSiteNodes(0), 5*time.Millisecond), getSources(s)
				s.startReading(joiner, 3*time.Second)
				// Each stall is shorter than the lag that would prevent the join.
				for deadline, nextStallAt := s.now+5*time.Second, s.now; s.getNewestMap().GetMember(joiner.ID) == nil; s.runFor(time.Millisecond) {
					s.require(s.now < deadline, "%s has not joined", joiner.Name)
					if s.now >= nextStallAt {
						s.stallTrafficClasses(sources, []*node{joiner}, 170*time.Millisecond, replica.ClassLog)
						nextStallAt = s.now + 171*time.Millisecond
					}
				}
				s.stallTrafficClasses(sources, []*node{joiner}, 600*time.Millisecond, replica.ClassLog)
				s.runFor(time.Second)
				load.isStopped = true
			})
		})
	}
}

// Four voters and a former voter are cut off together, and must not add up to a lease.
func TestH10FormerVoterGrantsNothing(t *testing.T) {
	runScenario(t, 1, 4, nil, func(s scenario) {
		former := s.getNode(s.getNewestMap().Voters[0])
		s.drainNodes([]*node{former}, 3*time.Second)
		s.runFor(3 * time.Second)
		s.waitUntilHealed()
		voters := s.getNewestMap().Voters
		s.require(!slices.Contains(voters, former.ID), "%s still votes", former.Name)
		minority := append(s.getSiteNodes(0), s.getNode(voters[3]))
		s.isolateNodes(minority, untilRemoved)
		s.runFor(time.Second)
		s.requireNoLease(minority, time.Second)
	})
}

func (s scenario) requireNoLease(nodes []*node, duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.runFor(20 * time.Millisecond) {
		for _, n := range nodes {
			s.require(n.process == nil || !n.process.replica.IsServing(), "%s holds a lease", n.Name)
		}
	}
}

// The heartbeats still flow, so no eviction can end the stall.
func TestH11EntriesAreFetchedFromAnyVoter(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		n := s.getExecutorNode(1)
		expected := *s.getNewestMap().GetMember(n.ID)
		s.stallTrafficClasses([]*node{s.getLeader(0), s.getLeader(1), s.getLeader(2)}, []*node{n}, 5*time.Second,
			replica.ClassLog)
		load := s.startWriteLoad([]*node{s.getExecutorNode(0)}, 20*time.Millisecond)
		s.runFor(3 * time.Second)
		s.stopWriteLoad(load)
		actual := s.getNewestMap().GetMember(n.ID)
		s.require(actual != nil && *actual == expected, "%s is the member %+v, expected %+v", n.Name, actual, expected)
	})
}

// The reader reports each batch on receipt, and learns of its commit much later than the writer.
func TestH13AcknowledgedWriteIsVisibleBeforeItIsApplied(t *testing.T) {
	runScenario(t, 2, 3, useOnePartition, func(s scenario) {
		reader := s.getExecutorNode(2)
		reader.diskDelay = 50 * time.Millisecond
		load := s.startWriteLoad(s.getSiteNodes(0), 10*time.Millisecond)
		s.startReading(reader, 2*time.Second)
		s.runFor(2 * time.Second)
		s.stopWriteLoad(load)
	})
}

// deleteRecord removes the record of key from a store without a trace, and reports whether it was there.
func (d *disk) deleteRecord(key string) bool {
	storeKey := []byte("r" + key)
	for _, altered := range d.stores {
		if value, _ := altered.Reopen().Get(storeKey); value != nil {
			return altered.Write([]executor.Pair{{Key: storeKey}}) == nil && altered.Flush() == nil
		}
	}
	return false
}

func TestDivergedExecutorIsRebuilt(t *testing.T) {
	runScenario(t, 2, 3, useOnePartition, func(s scenario) {
		altered, writer := s.getExecutorNode(1), s.getExecutorNode(0)
		first := s.commitWrite(writer, 0)
		s.runFor(s.config.History + s.config.FlushInterval + 2*time.Second)
		s.crashNodes([]*node{altered}, 500*time.Millisecond)
		altered.mayDiverge = true
		s.require(altered.disk.deleteRecord(formatKey(0)), "%s has no stored record of key 0", altered.Name)
		s.runFor(time.Second)
		s.waitUntilHealed()

		// The other executors apply this write, and the altered one does not.
		second := s.newTransaction(writer.process, []int{0}, nil)
		second.Conditions = []object.Condition{{Key: formatKey(0), Version: first.outcome.Version}}
		second.operation.Accesses = slices.Insert(second.operation.Accesses, 0, history.Access{Value: first.value})
		s.submitTransaction(writer.process, second)
		s.runFor(time.Second)
		s.commitWrite(writer, 1)
		s.waitUntil(time.Second, "the executor has failed", func() bool { return s.counts["log: executor failed"] > 0 })
		s.waitUntilHealed()
		altered.mayDiverge = false
		s.require(s.counts["log: executor failed"] == 1, "%d executors failed, expected only the altered one", s.counts["log: executor failed"])
	})
}

// The vote counts until the slowest group has reconfigured.
func TestDrainEndsAfterGroupsHaveReconfigured(t *testing.T) {
	runScenario(t, 1, 4, nil, func(s scenario) {
		leader := s.getLeader(1)
		drained := s.getNode(s.getNewestMap().Voters[8])
		s.stallTrafficClasses([]*node{leader}, s.nodes, 900*time.Millisecond, replica.ClassLog)
		s.drainNodes([]*node{drained}, 5*time.Second)
		s.waitUntil(4*time.Second, "the map has no vote for the node", func() bool {
			return !slices.Contains(slices.Concat(s.getNewestMap().Voters, s.getNewestMap().OutgoingVoters), drained.ID)
		})
		successor := s.getNode(s.getNewestMap().Voters[8])
		for index, group := range successor.process.replica.GetStatus().Groups {
			s.require(group.IsVoter && group.IsCaughtUp, "the successor %s has the status %+v in group %d", successor.Name, group, index)
		}
	})
}
func TestH11EvictedSiteGivesUpLeadership(t *testing.T) {
	runScenario(t, 1, 3, nil, func(s scenario) {
		s.changeBothWays(s.getSiteNodes(0), s.getSiteNodes(1), untilRemoved, cutLink)
		s.runFor(3 * time.Second)
		expected, elections := s.getNewestMap(), s.counts["log: elected leader"]
		s.require(len(expected.Roster) == 6, "the roster is %+v, expected two sites", expected.Roster)
		var members []*node
		for _, member := range expected.Roster {
			members = append(members, s.getNode(member.Node))
		}
		for stream := range cluster.SiteCount {
			s.require(slices.Contains(members, s.getLeader(stream)), "stream %d is led by the evicted %s", stream, s.getLeader(stream).Name)
		}
		s.checkCommits(members)
		s.runFor(10 * time.Second)
		s.require(slices.Equal(s.getNewestMap().Roster, expected.Roster) && s.counts["log: elected leader"] == elections,
			"the roster is %+v after %d more elections, expected no change", s.getNewestMap().Roster, s.counts["log: elected leader"]-elections)
		s.removeOutage()
		s.waitUntilHealed()
		for site := range cluster.SiteCount {
			s.require(s.getLeader(site).Site == site, "stream %d is led by %s, expected a node of its site", site, s.getLeader(site).Name)
		}
	})
}
