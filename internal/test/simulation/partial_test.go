package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// rosterMoveTimeout covers an eviction on the wrong side, the handover of the control
// group, the planner's wait for steady links, and the removal of the old members.
const rosterMoveTimeout = 4 * time.Second

func (s scenario) getNodes(ids ...cluster.NodeID) (nodes []*node) {
	for _, id := range ids {
		nodes = append(nodes, s.getNode(id))
	}
	return nodes
}

// requireSteadyService requires that nodes serve from now on, with no change of the roster or a leader.
func (s scenario) requireSteadyService(nodes []*node) {
	s.t.Helper()
	s.waitUntilSteady(func() string { return getUnreadyReason(nodes) })
	s.checkCommits(nodes)
	s.runFor(time.Second)
	expected, elections := s.getNewestMap().Roster, s.counts["log: elected leader"]
	load := s.startWriteLoad(nodes, 50*time.Millisecond)
	s.runFor(4 * time.Second)
	s.stopWriteLoad(load)
	s.require(slices.Equal(s.getNewestMap().Roster, expected) && s.counts["log: elected leader"] == elections,
		"the roster is %+v after %d more elections, expected %+v and none", s.getNewestMap().Roster, s.counts["log: elected leader"]-elections, expected)
}

// Both sides of each cut reach a quorum through the bridges. The control leader starts
// in site 0, which is the side that must refuse.
func TestH11ConnectedSitesServeDespiteBridge(t *testing.T) {
	for name, test := range map[string]struct {
		nodesPerSite     int
		minority, bridge []cluster.NodeID
	}{
		"site and node, one bridge":     {3, []cluster.NodeID{1, 2, 3, 7}, []cluster.NodeID{4}},
		"site, a bridge in each other":  {3, []cluster.NodeID{1, 2, 3}, []cluster.NodeID{4, 7}},
		"site, two bridges in one site": {3, []cluster.NodeID{1, 2, 3}, []cluster.NodeID{4, 5}},
		"site, three bridges":           {3, []cluster.NodeID{1, 2, 3}, []cluster.NodeID{4, 5, 7}},
		"gated members":                 {4, []cluster.NodeID{1, 2, 3, 4, 9}, []cluster.NodeID{5, 8}},
	} {
		for _, direction := range []string{"both ways", "send only", "receive only"} {
			t.Run(name+", "+direction, func(t *testing.T) {
				runScenario(t, 1, test.nodesPerSite, func(config *replica.Config) { config.UsesGates = true }, func(s scenario) {
					minority := s.getNodes(test.minority...)
					s.require(s.getLeader(-1).Site == 0, "%s leads the control group, expected a node of site 0", s.getLeader(-1).Name)
					majority, far := s.getOtherNodes(minority), s.getOtherNodes(append(s.getNodes(test.bridge...), minority...))
					load, start := s.startWriteLoad(far, 20*time.Millisecond), s.now
					if direction != "send only" {
						s.changeLinks(minority, far, untilRemoved, cutLink)
					}
					if direction != "receive only" {
						s.changeLinks(far, minority, untilRemoved, cutLink)
					}
					s.runFor(rosterMoveTimeout)
					load.isStopped = true
					s.t.Logf("stall %v", load.getLongestStall(start, s.now).Round(time.Millisecond))
					s.require(getUnreadyReason(majority) == "", "%s after %v", getUnreadyReason(majority), rosterMoveTimeout)
					s.requireSteadyService(majority)
					s.requireNoLease(minority, 100*time.Millisecond)
				})
			})
		}
	}
}

// The bridge leads the control group and sees both sides, so its first eviction is the last.
func TestH11BridgeEvictsMinorityFirst(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		bridge := s.getLeader(-1)
		// Of equal sides the planner would evict the site before its own.
		minority := append(s.getSiteNodes((bridge.Site+1)%cluster.SiteCount), s.getSiteNodes((bridge.Site + 2) % cluster.SiteCount)[0])
		before := s.getNewestMap()
		s.isolateExcept(minority, []*node{bridge}, untilRemoved)
		s.runFor(2 * time.Second)
		for _, n := range s.getOtherNodes(minority) {
			actual := s.getNewestMap().GetMember(n.ID)
			s.require(actual != nil && *actual == *before.GetMember(n.ID), "%s is the member %+v, expected no eviction", n.Name, actual)
		}
	})
}

// The planner hears the executors beyond the bridge, but the members do not, and so
// cannot count them when they truncate.
func TestH7ExecutorsBeyondBridgeAreCopied(t *testing.T) {
	runScenario(t, 1, 3, useSmallLog, func(s scenario) {
		bridge := s.getLeader(-1)
		minority := append(s.getSiteNodes((bridge.Site+2)%cluster.SiteCount), s.getSiteNodes((bridge.Site + 1) % cluster.SiteCount)[0])
		s.isolateExcept(minority, []*node{bridge}, untilRemoved)
		s.runFor(2 * time.Second)
		load := s.startWriteLoad(s.getOtherNodes(minority), 3*time.Millisecond)
		s.runFor(5 * time.Second)
		s.stopWriteLoad(load)
	})
}

// The cut ends and returns faster than the roster can follow it.
func TestFlappingBridgeDoesNotFlapRoster(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		const duration = 15 * time.Second
		minority, joins := s.getNodes(1, 2, 3, 7), make(map[uint64]bool)
		s.repeatUntil(s.now+duration, func() time.Duration {
			s.isolateExcept(minority, s.getNodes(4), 2500*time.Millisecond)
			return 3 * time.Second
		})
		for end := s.now + duration; s.now < end; s.runFor(100 * time.Millisecond) {
			if member := s.getNewestMap().GetMember(9); member != nil {
				joins[member.JoinedAt] = true
			}
			s.requireNoFailure()
		}
		s.require(len(joins) <= 2 && s.getNewestMap().IsActive(9), "node9 had %d memberships and the roster is %+v, expected at most 2 and a current one", len(joins), s.getNewestMap().Roster)
	})
}

// Only the leader's site has its last entries, and after the restart that site reaches only the bridge.
func TestH21BridgeIgnoresBetterLogThatCannotWin(t *testing.T) {
	runScenario(t, 2, 3, useOnePartition, func(s scenario) {
		minority := s.getSiteNodes(0)
		s.isolateNodes(minority, 200*time.Millisecond)
		s.submitLocalWrite(s.getExecutorNode(0))
		s.runFor(150 * time.Millisecond)
		s.crashNodes(s.nodes, 400*time.Millisecond)
		s.crashNodes(s.getNodes(7), untilRemoved)
		s.isolateExcept(minority, s.getNodes(4), untilRemoved)
		s.runFor(400 * time.Millisecond)
		s.requireSteadyService(s.getNodes(4, 5, 6, 8, 9))
	})
}

// The map has replaced voter 1 and stream 0 has not. So the cut-off side, which has the best
// log, has a quorum of that stream through the bridge, and none of the map's voters.
func TestH22SideWithOnlyOldVotersElectsNoLeader(t *testing.T) {
	runScenario(t, 2, 4, nil, func(s scenario) {
		minority, bridge := s.getNodes(1, 2, 3, 5), s.getNodes(9)
		s.stallTrafficClasses(minority, s.getOtherNodes(minority), time.Second, replica.ClassLog)
		s.startWriteLoad(minority, 50*time.Millisecond)
		s.drainNodes(minority[:1], 20*time.Second)
		s.waitUntil(500*time.Millisecond, "the map replaces node1", func() bool { return !slices.Contains(s.getNewestMap().Voters, 1) })
		// A later write makes the commit of that map durable.
		s.runFor(300 * time.Millisecond)
		s.crashNodes(s.nodes, 400*time.Millisecond)
		s.isolateExcept(minority, bridge, untilRemoved)
		for end := s.now + leaderlessTimeout; s.now < end; s.runFor(50 * time.Millisecond) {
			s.require(!slices.ContainsFunc(minority, func(n *node) bool { return n.leadsGroup(0) }), "the cut-off side leads stream 0")
		}
		s.require(s.getLeaderlessReason(s.getOtherNodes(minority)) == "", "%s", s.getLeaderlessReason(s.getOtherNodes(minority)))
		s.requireSteadyService(s.getNodes(6, 7, 8, 9, 10, 11, 12))
	})
}

// After a restart the cut-off side elects a leader of its stream through the bridge, and the
// map replaces the bridge's vote before that leader has committed anything.
func TestH21LeaderWithOnlyOldVotersLetsBridgeCatchUp(t *testing.T) {
	runScenario(t, 2, 4, nil, func(s scenario) {
		minority, bridge := s.getNodes(5, 6, 7, 8, 11), s.getNodes(3)
		s.isolateNodes(minority, 200*time.Millisecond)
		s.startWriteLoad(minority[:4], 20*time.Millisecond)
		// A change of the map gives the other side the best log of the control group.
		s.drainNodes(s.getNodes(12), time.Second)
		s.runFor(190 * time.Millisecond)
		s.crashNodes(s.nodes, 400*time.Millisecond)
		s.isolateExcept(minority, bridge, untilRemoved)
		s.runFor(400 * time.Millisecond)
		s.stallTrafficClasses(minority, bridge, 4*time.Second, replica.ClassLog)
		s.waitUntil(4*time.Second, "the cut-off side leads stream 1", func() bool {
			return slices.ContainsFunc(minority, func(n *node) bool { return n.leadsGroup(1) })
		})
		s.drainNodes(bridge, 20*time.Second)
		s.waitUntil(3*time.Second, "the other side leads stream 1", func() bool {
			return slices.ContainsFunc(s.getOtherNodes(minority), func(n *node) bool { return n.leadsGroup(1) })
		})
	})
}

// Each link between a site plus a node and the others is cut at random, in one direction or
// both. The others are a majority of sites, and the roster may find an even better one.
func TestH11RandomCutsKeepTwoSitesServing(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			runScenario(t, 8, 3, nil, func(s scenario) {
				s.startWriteLoad(s.nodes, 100*time.Millisecond)
				s.cutRandomLinks()
				if restarts {
					s.runFor(s.drawDuration(0, time.Second))
					s.crashCluster(nil, time.Second)
					s.runFor(leaderlessTimeout)
				}
				s.runFor(2 * rosterMoveTimeout)
				var members []*node
				var counts [cluster.SiteCount]int
				for _, member := range s.getNewestMap().Roster {
					members = append(members, s.getNode(member.Node))
					counts[s.getNode(member.Node).Site]++
				}
				slices.Sort(counts[:])
				s.require(counts[1] >= 2 && len(members) >= 5, "the roster is %v, expected five voters with a majority in two sites", getNodeIDs(members))
				s.requireSteadyService(members)
			})
		})
	}
}

func (s *simulator) cutRandomLinks() {
	site := s.getSiteNodes(s.random.IntN(cluster.SiteCount))
	targets, probability := append(slices.Clip(site), chooseOne(s, s.getOtherNodes(site)...)), chooseOne(s, 0.3, 0.6, 0.8)
	for _, target := range targets {
		for _, other := range s.getOtherNodes(targets) {
			if s.drawBool(probability) {
				s.logf("fault: cut between %s and %s", target.Name, other.Name)
				chooseOne(s, s.changeOneWay, s.changeBothWays)([]*node{target}, []*node{other}, untilRemoved, cutLink)
			}
		}
	}
}
