package simulation

import (
	"fmt"
	"testing"
	"time"
)

func (s scenario) countEvictions() int { return s.counts["log: evicting a roster member"] }

// With a site down, every quorum includes a starved voter although most voters are not starved.
func TestStarvedSurvivorsOfSiteLossCommit(t *testing.T) {
	const lossTime, settlingTime = 3 * time.Second, 12 * time.Second
	const duration, drainTime = 15 * time.Second, 3 * time.Second
	for starvedCount, minLeasedPercent := range map[int]int{2: 70, 4: 25} {
		t.Run(fmt.Sprint(starvedCount, " starved"), func(t *testing.T) {
			runScenario(t, 2, 3, nil, func(s scenario) {
				lost := s.getSiteNodes(1)
				survivors := s.getOtherNodes(lost)
				for _, index := range s.random.Perm(len(survivors))[:starvedCount] {
					s.starveNodes(survivors[index:index+1], lossTime+settlingTime+duration, 800*time.Millisecond)
				}
				s.runFor(lossTime)
				s.crashNodes(lost, untilRemoved)
				s.runFor(settlingTime)
				load, earlierCount := s.startWriteLoad(survivors, 50*time.Millisecond), s.countEvictions()
				const sampleCount = 600
				leasedCount := 0
				for index := range sampleCount {
					s.runFor(duration / sampleCount)
					if s.canRead(survivors[index%len(survivors)]) {
						leasedCount++
					}
				}
				s.require(100*leasedCount >= minLeasedPercent*sampleCount,
					"%d of %d samples had a lease, expected %d%%", leasedCount, sampleCount, minLeasedPercent)
				load.isStopped = true
				evictionCount := s.countEvictions() - earlierCount
				s.runFor(drainTime)
				commitCount, writeCount := s.counts["commit"], len(load.transactions)
				s.t.Logf("%d evictions, %d of %d writes committed", evictionCount, commitCount, writeCount)
				s.require(evictionCount <= 1, "%d evictions, expected at most 1", evictionCount)
				s.require(3*commitCount > 2*writeCount,
					"%d of %d writes committed, expected two thirds", commitCount, writeCount)
			})
		})
	}
}

// Afterwards each member's last report says that it hears no quorum.
func TestBriefLossOfQuorumEvictsNobody(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		s.crashNodes(s.getSiteNodes(1), untilRemoved)
		s.runFor(3 * time.Second)
		earlierCount := s.countEvictions()
		for range 10 {
			s.isolateNodes(s.getSiteNodes(0), s.drawDuration(500*time.Millisecond, 900*time.Millisecond))
			s.runFor(s.drawDuration(2*time.Second, 2500*time.Millisecond))
		}
		evictionCount := s.countEvictions() - earlierCount
		s.require(evictionCount == 0, "%d evictions, expected none", evictionCount)
	})
}
