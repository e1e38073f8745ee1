package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
)

// limitLogBandwidth limits each link from the targets to other nodes until removeOutage.
func (s scenario) limitLogBandwidth(targets []*node, bytesPerSecond int) {
	s.changeLinks(targets, s.getOtherNodes(targets), untilRemoved, func(l *link, sign int) {
		l.logQueue = sendQueue{bytesPerSecond: max(0, sign*bytesPerSecond)}
		l.arrivals = [trafficClassCount]time.Duration{}
	})
}

func TestSiteWithSlowLinkGivesUpItsStream(t *testing.T) {
	runScenario(t, 3, 3, nil, func(s scenario) {
		site := int(s.seed % 3)
		impaired := s.getSiteNodes(site)
		healthy := s.getOtherNodes(impaired)
		s.limitLogBandwidth(impaired, 200<<10)
		load, start, impairedLoad := s.startWriteLoad(healthy, 20*time.Millisecond), s.now, new(writeLoad)
		s.repeatUntil(s.now+20*time.Second, func() time.Duration {
			s.submitBurst(s.getExecutorNode(site), 64<<10, impairedLoad)
			return 100 * time.Millisecond
		})
		for s.now < start+20*time.Second {
			s.runFor(100 * time.Millisecond)
			s.require(slices.ContainsFunc(healthy, s.canRead), "the healthy sites refuse reads")
		}
		load.isStopped = true
		s.runFor(timeouts.Finality)
		fastCount := 0
		for _, t := range load.transactions {
			if t.outcome != nil && t.operation.Return-t.operation.Call < time.Second {
				fastCount++
			}
		}
		s.t.Logf("%d of %d writes took under a second", fastCount, len(load.transactions))
		s.require(2*fastCount > len(load.transactions), "%d of %d writes in the healthy sites took under a second, expected most", fastCount, len(load.transactions))
		s.removeOutage()
		s.waitUntil(2*healTimeout, "the repaired site leads its stream", func() bool {
			return slices.ContainsFunc(impaired, func(n *node) bool { return n.leadsGroup(site) })
		})
	})
}

// One large entry is late without a backlog behind it.
func TestLargeEntryOnSlowLinkDeposesNoLeader(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		electionCount, load := s.counts["log: elected leader"], new(writeLoad)
		s.limitLogBandwidth(s.getSiteNodes(0), 400<<10)
		s.submitBurst(s.getExecutorNode(0), 768<<10, load)
		s.runFor(8 * time.Second)
		s.require(s.counts["log: elected leader"] == electionCount, "the entry caused an election")
	})
}
