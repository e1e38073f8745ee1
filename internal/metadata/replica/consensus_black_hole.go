package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// checkReplication waits seconds for a probe, which may queue behind other messages. A small probe just before it on the same
// connection measures that queue. If a quorum answers the small one alone, the path drops large packets. See journal/short-leases.md.

// blackHoleTest is the state of the last such pair of probes.
type blackHoleTest struct {
	// sentAt is the time of the probes, and answeredAt that of a quorum's answers to the small one, or zero.
	sentAt, answeredAt time.Duration
	answerCount        int
	// commitIndexes holds each stream's commit index since advancedAt, or since it last had nothing to commit.
	commitIndexes [streamCount]uint64
	advancedAt    [streamCount]time.Duration
}

func (t *blackHoleTest) recordSmallAnswer(now, sentAt time.Duration) {
	if sentAt != t.sentAt {
		return
	}
	t.answerCount++
	if t.answerCount == stream.Quorum {
		t.answeredAt = now
	}
}

// checkBlackHole reports whether this process has handed over a stream because its large packets are dropped. slack is added to the timeouts.
func (c *consensus) checkBlackHole(slack time.Duration) (hasSteppedDown bool) {
	test, timeout := &c.replication.blackHole, timeouts.BlackHole+slack
	for index, feed := range c.log.feeds {
		commit := feed.GetCommitted().Index
		if !c.groups[index].IsLeader() || commit != test.commitIndexes[index] || commit == feed.GetLast().Index || c.detector.hasDoubts {
			test.commitIndexes[index], test.advancedAt[index] = commit, c.now
		}
		switch {
		case c.now-test.advancedAt[index] < timeout:
		case c.now-test.sentAt >= timeouts.LinkProbe:
			test.sentAt, test.answeredAt, test.answerCount = c.now, 0, 0
			c.sendProbeToVoters(&linkProbe{Incarnation: c.detector.self.disk.Incarnation, SentAt: c.now, Padding: []byte{0}, IsSmall: true})
			c.sendLinkProbes()
		case test.sentAt > max(test.advancedAt[index], c.replication.confirmedAt) && test.answeredAt != 0 && c.now-test.answeredAt >= timeout:
			hasSteppedDown = c.leaveStreamToOtherSite(index) || hasSteppedDown
		}
	}
	return hasSteppedDown
}

// leaveStreamToOtherSite steps down, and orders the voter of another site with the best log to campaign.
func (c *consensus) leaveStreamToOtherSite(index int) (hasSteppedDown bool) {
	candidates := c.detector.findNearest(func(p *peer) bool {
		return c.getSite(p.id) != c.getSite(c.config.Self) && c.getPenalty(index, p) < penaltyInactive && p.report.Groups[index].IsCaughtUp
	})
	if len(candidates) == 0 || !c.canElect(index) {
		return false
	}
	slices.SortStableFunc(candidates, func(a, b *peer) int { return c.getPenalty(index, a) - c.getPenalty(index, b) })
	best := candidates[0]
	for _, p := range candidates {
		if best.report.Groups[index].Last.IsBehind(p.report.Groups[index].Last) {
			best = p
		}
	}
	c.config.Logger.Warn("stepping down because large messages reach no quorum; check the path MTU", "group", index, "successor", best.id)
	c.replication.isSendStalled = true
	c.groups[index].StepDownFor(best.disk.ID)
	return true
}
