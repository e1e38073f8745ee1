package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/replica"
)

func useDefaultInterval(config *replica.Config) { config.BatchInterval = 4 * time.Millisecond }

func TestSiteLossStallsWritesBriefly(t *testing.T) {
	for name, inject := range map[string]func(*simulator, []*node, time.Duration){
		"crash": (*simulator).crashNodes, "pause": (*simulator).pauseNodes, "partition": (*simulator).isolateNodes,
	} {
		for site := range cluster.SiteCount {
			t.Run(fmt.Sprint(name, " of site ", site), func(t *testing.T) {
				runScenario(t, 2, 3, useDefaultInterval, func(s scenario) {
					lost := s.getSiteNodes(site)
					load := s.startWriteLoad(s.getOtherNodes(lost), 2*time.Millisecond)
					s.runFor(time.Second)
					start, maxStall := s.now, 500*time.Millisecond
					if s.getLeader(-1).Site == site {
						// The control group's election precedes the revocation.
						maxStall = 530 * time.Millisecond
					}
					s.logf("fault: %s of site %d", name, site)
					inject(s.simulator, lost, untilRemoved)
					s.runFor(1500 * time.Millisecond)
					s.requireStallAtMost(load, start, maxStall)
				})
			})
		}
	}
}

// Each node pauses twice a second as in measureTail. With -seeds the test runs for ten minutes.
func TestIndependentPausesAreNoSiteLoss(t *testing.T) {
	duration := 10 * time.Second
	if *seedsFlag != "" {
		duration = 10 * time.Minute
	}
	runScenario(t, 2, 3, nil, func(s scenario) {
		load, end, longPauseCount := s.startWriteLoad(s.nodes, 200*time.Millisecond), s.now+duration, 0
		for _, n := range s.nodes {
			random := rand.New(rand.NewPCG(s.seed, uint64(n.ID)))
			s.repeatUntil(end, func() time.Duration {
				pause := time.Duration(min(math.Pow(1-random.Float64(), -1/1.5), 500) * float64(time.Millisecond))
				if pause > 380*time.Millisecond {
					longPauseCount++
				}
				s.pauseNodes([]*node{n}, pause)
				return time.Duration(random.ExpFloat64() * float64(500*time.Millisecond))
			})
		}
		const step = 5 * time.Millisecond
		var lapsedDuration time.Duration
		for ; s.now < end; s.runFor(step) {
			for _, n := range s.nodes {
				if n.process.pauseCount == 0 && !s.canRead(n) {
					lapsedDuration += step
				}
			}
			s.requireNoFailure()
		}
		load.isStopped = true
		evictionCount := s.countEvictions()
		s.t.Logf("%d evictions, %d ms of running without a lease", evictionCount, lapsedDuration.Milliseconds())
		s.require(evictionCount <= longPauseCount, "%d evictions, expected at most %d", evictionCount, longPauseCount)
	})
}

func TestPauseOfTwoVotersIsNoSiteLoss(t *testing.T) {
	runScenario(t, 4, 3, useDefaultInterval, func(s scenario) {
		paused := s.getSiteNodes(1)[:2]
		load := s.startWriteLoad(s.getOtherNodes(paused), 10*time.Millisecond)
		s.runFor(time.Second)
		version := s.getNewestMap().Version
		s.pauseNodes(paused, 370*time.Millisecond)
		s.runFor(time.Second)
		s.stopWriteLoad(load)
		s.require(s.getNewestMap().Version == version, "the roster changed to %+v", s.getNewestMap().Roster)
	})
}

// See journal/bug-stall-after-successive-site-losses.md.
func TestSiteLossDuringRestartOfOtherSiteStallsWritesBriefly(t *testing.T) {
	for _, delay := range []time.Duration{0, 150 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			seedCount, duration := 2, 2*time.Second
			if delay == 0 {
				seedCount, duration = 4, 6*time.Second
			}
			runScenario(t, seedCount, 3, useDefaultInterval, func(s scenario) {
				load := s.startWriteLoad(s.getSiteNodes(2), 10*time.Millisecond)
				s.runFor(time.Second)
				s.crashNodes(s.getSiteNodes(0), untilRemoved)
				s.runFor(3 * time.Second)
				s.removeOutage()
				s.runFor(delay)
				start := s.now
				s.crashNodes(s.getSiteNodes(1), untilRemoved)
				s.runFor(duration)
				s.requireStallAtMost(load, start, 750*time.Millisecond)
			})
		})
	}
}

// Site 0 is silent, returns, commits writes with site 1 alone, and restarts. What the leaders
// reported during its silence must not end the grace period, within which site 1 answers.
func TestH21AbsenceOfProcessThatReturnedEndsNoGracePeriod(t *testing.T) {
	runScenario(t, 2, 3, useOnePartition, func(s scenario) {
		restarted, intact, lagging := s.getSiteNodes(0), s.getSiteNodes(1), s.getSiteNodes(2)
		s.startWriteLoad(intact, 10*time.Millisecond)
		s.isolateNodes(restarted, 700*time.Millisecond)
		s.runFor(700 * time.Millisecond)
		s.changeBothWays(intact, lagging, 1100*time.Millisecond, cutLink)
		s.runFor(250 * time.Millisecond)
		s.pauseNodes(intact, 850*time.Millisecond)
		s.crashNodes(restarted, time.Millisecond)
		electionCount := s.counts["log: "+electionMessage]
		s.runFor(850 * time.Millisecond)
		s.require(s.counts["log: "+electionMessage] == electionCount, "restarted voters elected a leader within the grace period")
		s.clients.isStopped = true
	})
}
