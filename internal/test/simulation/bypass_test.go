package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
)

var silencingFaults = map[string]func(*simulator, []*node, time.Duration){
	"crash": (*simulator).crashNodes, "pause": (*simulator).pauseNodes, "partition": (*simulator).isolateNodes,
}

func useBusyInterval(config *replica.Config) { config.BatchInterval = 8 * time.Millisecond }

// getFollower returns a voter of site that leads no stream.
func (s scenario) getFollower(site int) *node {
	voters := s.getSiteNodes(site)[:3]
	return voters[slices.IndexFunc(voters, func(n *node) bool { return n != s.getLeader(site) })]
}

// measureSlowestCommit injects a fault under writes at all other nodes.
func (s scenario) measureSlowestCommit(targets []*node, inject func(*simulator, []*node, time.Duration)) time.Duration {
	load := s.startWriteLoad(s.getOtherNodes(targets), 4*time.Millisecond)
	// The grants of the idle cluster end first.
	s.runFor(700 * time.Millisecond)
	load.transactions = nil
	s.runFor(100 * time.Millisecond)
	s.logf("fault: %v fall silent", getNodeIDs(targets))
	inject(s.simulator, targets, untilRemoved)
	s.runFor(900 * time.Millisecond)
	latency := s.stopWriteLoad(load)
	s.t.Logf("slowest commit %v", latency.Round(time.Millisecond))
	return latency
}

func TestSilentVoterDelaysCommitsBriefly(t *testing.T) {
	for name, inject := range silencingFaults {
		for site := range cluster.SiteCount {
			for role, selectTarget := range map[string]func(scenario, int) *node{"leader": scenario.getLeader, "follower": scenario.getFollower} {
				t.Run(fmt.Sprint(name, " of ", role, " in site ", site), func(t *testing.T) {
					runScenario(t, 1, 3, useBusyInterval, func(s scenario) {
						latency := s.measureSlowestCommit([]*node{selectTarget(s, site)}, inject)
						maxLatency := 200 * time.Millisecond
						if name == "partition" && role == "leader" {
							// The entries in flight are lost, so the leader's siblings have longer logs than its successor.
							maxLatency = 240 * time.Millisecond
						}
						s.require(latency <= maxLatency, "a commit took %v, expected at most %v", latency, maxLatency)
					})
				})
			}
		}
	}
}

func TestSilentSiteStallsWritesForOneShortLease(t *testing.T) {
	for name, inject := range silencingFaults {
		for site := range cluster.SiteCount {
			t.Run(fmt.Sprint(name, " of site ", site), func(t *testing.T) {
				runScenario(t, 1, 3, useBusyInterval, func(s scenario) {
					lost := s.getSiteNodes(site)
					load := s.startWriteLoad(s.getOtherNodes(lost), 4*time.Millisecond)
					s.runFor(800 * time.Millisecond)
					start := s.now
					inject(s.simulator, lost, untilRemoved)
					s.requireNoLapse(load.nodes, 800*time.Millisecond)
					s.requireStallAtMost(load, start, 250*time.Millisecond)
				})
			})
		}
	}
}

// requireNoLapse runs for duration, and requires that each of nodes can read throughout.
func (s scenario) requireNoLapse(nodes []*node, duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
		for _, n := range nodes {
			s.require(s.canRead(n), "%s has no lease", n.Name)
		}
	}
}

func TestReadsOutliveEachSilentVoter(t *testing.T) {
	for _, oneWayDelay := range []time.Duration{200 * time.Microsecond, 1500 * time.Microsecond} {
		t.Run(fmt.Sprint(2*oneWayDelay, " inside a site"), func(t *testing.T) {
			runScenario(t, 1, 3, useBusyInterval, func(s scenario) {
				for site := range cluster.SiteCount {
					s.network.latencies[site][site] = oneWayDelay
				}
				load, version := s.startWriteLoad(s.nodes, 20*time.Millisecond), s.getNewestMap().Version
				for _, n := range s.nodes {
					s.requireNoLapse(s.nodes, 700*time.Millisecond)
					s.pauseNodes([]*node{n}, 250*time.Millisecond)
					s.requireNoLapse(s.getOtherNodes([]*node{n}), 320*time.Millisecond)
				}
				s.stopWriteLoad(load)
				s.require(s.getNewestMap().Version == version, "the roster changed to %+v", s.getNewestMap().Roster)
			})
		})
	}
}

// The grants reach the resumed voter, and the entries that it was bypassed for do not.
func TestH33BypassedVoterReadsOnlyOnceItsReceiptsCoverTheBypass(t *testing.T) {
	runScenario(t, 2, 3, useBusyInterval, func(s scenario) {
		bypassed := []*node{s.getFollower(1)}
		load := s.startWriteLoad(s.getOtherNodes(bypassed), 4*time.Millisecond)
		s.runFor(800 * time.Millisecond)
		s.stallTrafficClasses(s.nodes, bypassed, 400*time.Millisecond, replica.ClassLog)
		s.pauseNodes(bypassed, 200*time.Millisecond)
		s.runFor(200 * time.Millisecond)
		s.require(s.getLeader(0).process.replica.GetStable() > bypassed[0].process.replica.GetStable().Add(100*time.Millisecond), "the voter was not bypassed")
		s.runFor(190 * time.Millisecond)
		s.require(bypassed[0].process.replica.IsServing() && !s.canRead(bypassed[0]), "expected a roster lease and no short lease")
		s.runFor(60 * time.Millisecond)
		s.require(s.canRead(bypassed[0]), "the voter has no lease 50ms after its entries arrived")
		s.stopWriteLoad(load)
	})
}

// The voter is suspected by its siblings, and holds grants of the other sites.
func TestH33VoterWithLiveGrantsIsNotBypassed(t *testing.T) {
	runScenario(t, 2, 3, useBusyInterval, func(s scenario) {
		suspect := []*node{s.getFollower(1)}
		load := s.startWriteLoad(s.getOtherNodes(suspect), 4*time.Millisecond)
		s.runFor(800 * time.Millisecond)
		s.stallTrafficClasses(s.nodes, suspect, 300*time.Millisecond, replica.ClassLog)
		s.changeBothWays(suspect, s.getSiteNodes(1), 300*time.Millisecond, cutLink)
		s.runFor(290 * time.Millisecond)
		s.require(s.canRead(suspect[0]), "the voter has no lease from the other sites")
		s.checkSnapshots()
		load.isStopped = true
	})
}

func TestLeaderThatOnlyOneSiteMissesKeepsItsStream(t *testing.T) {
	for name, selectPeers := range map[string]func(scenario) []*node{
		"one sibling":  func(s scenario) []*node { return []*node{s.getFollower(1)} },
		"another site": func(s scenario) []*node { return s.getSiteNodes(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 2, 3, useBusyInterval, func(s scenario) {
				load := s.startWriteLoad(s.nodes, 10*time.Millisecond)
				s.runFor(800 * time.Millisecond)
				electionCount := s.counts["log: "+electionMessage]
				s.changeBothWays([]*node{s.getLeader(1)}, selectPeers(s), 220*time.Millisecond, cutLink)
				s.runFor(500 * time.Millisecond)
				s.stopWriteLoad(load)
				s.require(s.counts["log: "+electionMessage] == electionCount, "a group elected a leader")
			})
		})
	}
}

// Each pause exceeds the shortest timeouts, which must adapt.
func TestRepeatedShortPausesCauseFewElections(t *testing.T) {
	runScenario(t, 2, 3, useBusyInterval, func(s scenario) {
		load := s.startWriteLoad(s.nodes, 20*time.Millisecond)
		s.runFor(time.Second)
		electionCount := s.counts["log: "+electionMessage]
		s.starveNodes(s.nodes, 10*time.Second, 90*time.Millisecond)
		s.runFor(10 * time.Second)
		s.stopWriteLoad(load)
		electionCount = s.counts["log: "+electionMessage] - electionCount
		s.require(electionCount <= 2 && s.countEvictions() == 0, "%d elections and %d evictions, expected at most 2 and none", electionCount, s.countEvictions())
	})
}

// Without gates a replaced voter keeps its membership, and needs five grants instead of four.
func TestReplacedVoterKeepsItsShortLease(t *testing.T) {
	runScenario(t, 2, 4, func(config *replica.Config) { config.UsesGates = false }, func(s scenario) {
		replaced := s.getFollower(1)
		s.startWriteLoad(s.getSiteNodes(0), 20*time.Millisecond)
		s.drainNodes([]*node{replaced}, 200*time.Millisecond)
		s.waitUntil(2*time.Second, "the voter is replaced", func() bool { return !slices.Contains(s.getNewestMap().Voters, replaced.ID) })
		s.waitUntilHealed()
		s.requireNoLapse(s.nodes, time.Second)
	})
}

func TestVoterThatHearsNobodyRefusesBeforeItsRosterLeaseEnds(t *testing.T) {
	runScenario(t, 2, 3, useBusyInterval, func(s scenario) {
		isolated := s.getFollower(1)
		load := s.startWriteLoad(s.getSiteNodes(0), 10*time.Millisecond)
		s.runFor(800 * time.Millisecond)
		s.isolateNodes([]*node{isolated}, 250*time.Millisecond)
		write := s.submitLocalWrite(isolated)
		s.runFor(120 * time.Millisecond)
		s.require(errors.Is(write.lastError, object.ErrUnknownOutcome), "the write has the error %v, expected an unknown outcome", write.lastError)
		s.runFor(250 * time.Millisecond)
		s.require(s.canRead(isolated) && !isolated.process.replica.IsCutOff(), "the voter does not serve 120ms after the cut")
		load.isStopped = true
	})
}

func TestVoterThatHearsOnlyOtherSitesRefusesNothing(t *testing.T) {
	runScenario(t, 2, 3, useBusyInterval, func(s scenario) {
		remaining := s.getFollower(int(s.seed % 3))
		siblings := slices.DeleteFunc(s.getSiteNodes(remaining.Site), func(n *node) bool { return n == remaining })
		load := s.startWriteLoad(s.getOtherNodes(siblings), 10*time.Millisecond)
		s.runFor(800 * time.Millisecond)
		s.pauseNodes(siblings, 400*time.Millisecond)
		for end := s.now + 400*time.Millisecond; s.now < end; s.runFor(time.Millisecond) {
			s.require(!remaining.process.replica.IsCutOff(), "%s refuses requests", remaining.Name)
		}
		s.stopWriteLoad(load)
	})
}
