package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
)

func TestWritesResumeAfterFailure(t *testing.T) {
	const maxStall = 1500 * time.Millisecond
	faults := map[string]func(s scenario, targets []*node){
		"crash":     func(s scenario, targets []*node) { s.crashNodes(targets, untilRemoved) },
		"pause":     func(s scenario, targets []*node) { s.pauseNodes(targets, untilRemoved) },
		"partition": func(s scenario, targets []*node) { s.isolateNodes(targets, untilRemoved) },
		"send only": func(s scenario, targets []*node) {
			s.changeLinks(s.getOtherNodes(targets), targets, untilRemoved, cutLink)
		},
		"receive only": func(s scenario, targets []*node) {
			s.changeLinks(targets, s.getOtherNodes(targets), untilRemoved, cutLink)
		},
	}
	selections := map[string]func(s scenario) []*node{
		"stream leader":  func(s scenario) []*node { return []*node{s.getLeader(1)} },
		"control leader": func(s scenario) []*node { return []*node{s.getLeader(-1)} },
		"site and leader": func(s scenario) []*node {
			site := s.getLeader(-1).Site
			return append(s.getSiteNodes(site), s.getLeader((site+1)%cluster.SiteCount))
		},
	}
	for faultName, inject := range faults {
		for selectionName, selectTargets := range selections {
			t.Run(faultName+" of "+selectionName, func(t *testing.T) {
				runScenario(t, 2, 3, nil, func(s scenario) {
					targets := selectTargets(s)
					load := s.startWriteLoad(s.getOtherNodes(targets), 10*time.Millisecond)
					s.runFor(300 * time.Millisecond)
					start := s.now
					s.logf("fault: %s of %v", faultName, getNodeIDs(targets))
					inject(s, targets)
					s.runFor(3 * time.Second)
					s.requireStallAtMost(load, start, maxStall)
				})
			})
		}
	}
}

// An election takes several syncs in sequence. It must end even when they take
// longer than the initial campaign timeout.
func TestLostSiteIsReplacedOnSlowDisks(t *testing.T) {
	for _, diskDelay := range []time.Duration{600 * time.Millisecond, time.Second} {
		t.Run(diskDelay.String(), func(t *testing.T) {
			runScenario(t, 4, 3, nil, func(s scenario) {
				for _, n := range s.nodes {
					n.diskDelay = diskDelay
				}
				s.crashNodes(s.getSiteNodes(0), untilRemoved)
				survivor := s.getSiteNodes(1)[0]
				s.waitUntil(30*time.Second, "every group has a live leader", func() bool {
					return !slices.ContainsFunc(survivor.process.replica.GetStatus().Groups, func(group replica.GroupStatus) bool {
						return group.Leader == 0 || s.getNode(cluster.NodeID(group.Leader)).Site == 0
					})
				})
				for _, n := range s.nodes {
					n.diskDelay = 0
				}
			})
		})
	}
}

func TestRollingRestartBarelyStallsWrites(t *testing.T) {
	const maxLatency = 200 * time.Millisecond
	runScenario(t, 2, 4, nil, func(s scenario) {
		load := s.startWriteLoad(s.nodes, 10*time.Millisecond)
		for _, n := range s.nodes {
			// A node finishes its own clients' requests before it leaves.
			load.nodes = s.getOtherNodes([]*node{n})
			s.runFor(maxLatency)
			s.logf("fault: planned stop of %s", n.Name)
			s.waitUntil(2*time.Second, n.Name+" has left", n.process.replica.Leave)
			s.logf("%s stops", n.Name)
			s.crashNodes([]*node{n}, s.drawDuration(400*time.Millisecond, time.Second))
			s.waitUntil(5*time.Second, n.Name+" is ready", func() bool { return getUnreadyReason([]*node{n}) == "" })
		}
		s.runFor(time.Second)
		latency := s.stopWriteLoad(load)
		s.t.Logf("latency %v", latency.Round(time.Millisecond))
		s.require(latency < maxLatency, "a write took %v, expected less than %v", latency, maxLatency)
	})
}

func TestDrainedLeaderHandsOverBeforeItsRemoval(t *testing.T) {
	const maxLatency = 250 * time.Millisecond
	runScenario(t, 2, 4, nil, func(s scenario) {
		drained := s.getLeader(1)
		load := s.startWriteLoad(s.getSiteNodes(0), 10*time.Millisecond)
		s.drainNodes([]*node{drained}, 3*time.Second)
		s.runFor(1500 * time.Millisecond)
		s.require(!drained.isLeader(), "%s still leads", drained.Name)
		stall := load.getLongestStall(load.transactions[0].operation.Call, s.now)
		load.isStopped = true
		s.t.Logf("stall %v", stall.Round(time.Millisecond))
		s.require(stall < maxLatency, "writes stalled for %v, expected less than %v", stall, maxLatency)
	})
}

func TestReturningSiteBarelyDelaysSurvivors(t *testing.T) {
	const maxLatency = 100 * time.Millisecond
	for name, inject := range map[string]func(*simulator, []*node, time.Duration){
		"crash": (*simulator).crashNodes, "pause": (*simulator).pauseNodes, "partition": (*simulator).isolateNodes, "wipe": (*simulator).wipeDisks,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, 3, func(config *replica.Config) { config.BatchInterval = 4 * time.Millisecond }, func(s scenario) {
				lost := s.getSiteNodes(s.random.IntN(cluster.SiteCount))
				load := s.startWriteLoad(s.getOtherNodes(lost), 5*time.Millisecond)
				s.logf("fault: %s of %v", name, getNodeIDs(lost))
				inject(s.simulator, lost, 3*time.Second)
				s.runFor(2500 * time.Millisecond)
				load.transactions = nil
				s.runFor(time.Second)
				s.waitUntilHealed()
				s.waitUntil(time.Second, "the site leads its stream", func() bool { return s.getLeader(lost[0].Site).Site == lost[0].Site })
				latency := s.stopWriteLoad(load)
				s.t.Logf("latency %v", latency.Round(time.Millisecond))
				slow := slices.DeleteFunc(slices.Clone(load.transactions), func(t *transaction) bool { return t.operation.Return-t.operation.Call < maxLatency })
				// The objective is a 99th percentile, and a second has 200 writes.
				s.require(len(slow) <= 2 && latency < 2*maxLatency, "%d writes took %v or more, the slowest %v; expected at most 2", len(slow), maxLatency, latency)
			})
		})
	}
}

// Every process is descheduled again and again. Evicting any of them cannot help.
func TestStarvationDoesNotChurnRoster(t *testing.T) {
	const settlingTime, duration, evictionTime = 5 * time.Second, 20 * time.Second, 15 * time.Second
	for _, maxPause := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		t.Run(maxPause.String(), func(t *testing.T) {
			runScenario(t, 2, 3, nil, func(s scenario) {
				s.starveNodes(s.nodes, settlingTime+duration+evictionTime, maxPause)
				s.runFor(settlingTime)
				load, before := s.startWriteLoad(s.nodes, 20*time.Millisecond), maps.Clone(s.counts)
				s.runFor(duration)
				load.isStopped = true
				getCount := func(name string) int { return s.counts[name] - before[name] }
				s.require(getCount("log: roster member is revoked") == 0 && len(s.getNewestMap().Roster) == len(s.nodes),
					"the roster is %+v after %d reports of a revocation, expected none", s.getNewestMap().Roster, getCount("log: roster member is revoked"))
				s.require(getCount("log: elected leader") <= 2, "%d elections, expected at most 2", getCount("log: elected leader"))
				s.require(5*getCount("commit") > 4*len(load.transactions), "%d of %d writes committed, expected over 80%%", getCount("commit"), len(load.transactions))
				s.crashNodes(s.nodes[:1], untilRemoved)
				s.waitUntil(evictionTime, "a dead node is still removed", func() bool { return s.getNewestMap().GetMember(1) == nil })
			})
		})
	}
}

// The leases lapse again and again at every node, so a refused read has nowhere to go. Only a
// lapse that is longer than the grace, which is rare, counts as being cut off.
func TestStarvedNodesDelayReadsInsteadOfRefusing(t *testing.T) {
	const settlingTime, duration = 5 * time.Second, 5 * time.Second
	runScenario(t, 2, 3, nil, func(s scenario) {
		s.starveNodes(s.nodes, settlingTime+duration, 300*time.Millisecond)
		s.runFor(settlingTime)
		pendingCount, lapsedCount := 0, 0
		for end := s.now + duration; s.now < end; s.runFor(20 * time.Millisecond) {
			for _, n := range s.nodes {
				pendingCount++
				if !s.canRead(n) {
					lapsedCount++
				}
				s.startLookup(n.process, s.chooseLocalKey(n), func(*object.Record) { pendingCount-- })
			}
			s.requireNoFailure()
		}
		s.runFor(time.Second)
		s.require(50*pendingCount < lapsedCount, "%d reads have no result, expected under 2%% of the %d that met a lapsed lease", pendingCount, lapsedCount)
	})
}

func TestTimeoutsRecoverAfterStarvation(t *testing.T) {
	const maxStall = 2 * time.Second
	runScenario(t, 2, 3, nil, func(s scenario) {
		s.starveNodes(s.nodes, 5*time.Second, time.Second)
		s.runFor(5 * time.Second)
		s.waitUntil(5*time.Second, "all nodes are ready", func() bool { return getUnreadyReason(s.nodes) == "" })
		lost, start := s.getSiteNodes(0), s.now
		load := s.startWriteLoad(s.getOtherNodes(lost), 10*time.Millisecond)
		s.crashNodes(lost, untilRemoved)
		s.runFor(3 * time.Second)
		s.requireStallAtMost(load, start, maxStall)
	})
}

// A node that fails every two seconds stalls writes each time that it is a member.
func TestFlappingNodeStaysOutOfRoster(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		flapping, joins := s.getLeader(1), make(map[uint64]bool)
		s.repeatUntil(s.now+30*time.Second, func() time.Duration {
			s.isolateNodes([]*node{flapping}, 800*time.Millisecond)
			return 2400 * time.Millisecond
		})
		for end := s.now + 30*time.Second; s.now < end; s.runFor(100 * time.Millisecond) {
			if member := s.getNewestMap().GetMember(flapping.ID); member != nil {
				joins[member.JoinedAt] = true
			}
			s.requireNoFailure()
		}
		s.require(len(joins) <= 2, "%s had %d memberships, expected at most 2", flapping.Name, len(joins))
	})
}

// A resumed process answers every heartbeat of its pause at once. Each answer
// must not cost the leader another copy of the log.
func TestResumedSiteGetsLogOnce(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) { config.BatchInterval = 4 * time.Millisecond }, func(s scenario) {
		paused := s.getSiteNodes(1)
		load := s.startWriteLoad(s.getOtherNodes(paused), 5*time.Millisecond)
		s.runFor(time.Second)
		s.pauseNodes(paused, 7*time.Second)
		s.runFor(7*time.Second - time.Millisecond)
		logSize := getLogSize(s.getNode(1))
		s.network.countedFrom, s.network.byteCount = s.now, 0
		s.runFor(900 * time.Millisecond)
		load.isStopped = true
		s.t.Logf("%d bytes sent for a log of %d", s.network.byteCount, logSize)
		s.require(int64(s.network.byteCount) < 4*logSize*int64(len(paused)), "%d bytes were sent for a log of %d bytes and %d nodes", s.network.byteCount, logSize, len(paused))
	})
}
