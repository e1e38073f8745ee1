package replica

import (
	"time"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// A restarted voter waits for a grace period because it may have lost entries that it acknowledged (H21). If
// a leader outlived its previous process, that leader's log contains all of those that committed. The
// voters that heard the leader pass its position on. See journal/bug-stall-after-successive-site-losses.md.

// absence is what the leaders reported while a peer's process was silent.
type absence struct {
	// incarnation is the silent process.
	incarnation uint64
	// ends holds the end of each leader's log in its report of reportedAt.
	ends       [groupCount]wal.Position
	reportedAt [groupCount]time.Duration
}

// recordAbsences notes the voters that neither this process nor sender hears, for each group that sender leads.
func (c *consensus) recordAbsences(sender *peer) {
	health := &sender.report.Health
	if len(health.Silences) == 0 || c.state.GetClusterVersion() < protocol.V6 || c.detector.getIsolationTime(sender) > 0 {
		return
	}
	for _, id := range c.state.Voters {
		p := c.detector.getPeer(id)
		// After a shorter silence, sender may have lost its quorum at the same instant and not report that yet.
		if health.GetSilence(id) < timeouts.Eviction || p == c.detector.self || c.now-p.echoedAt < timeouts.Suspicion {
			continue
		}
		if p.absence.incarnation != p.disk.Incarnation {
			p.absence = absence{incarnation: p.disk.Incarnation}
		}
		for index := range sender.report.Groups {
			if group := &sender.report.Groups[index]; group.IsLeader && !group.Last.IsBehind(p.absence.ends[index]) {
				p.absence.ends[index], p.absence.reportedAt[index] = group.Last, c.now
			}
		}
	}
}

// getAbsenceEnds returns a position for each group if p has just replaced a silent process, and otherwise nil.
// A position is zero if no leader has recently reported one.
func (p *peer) getAbsenceEnds(now time.Duration) (ends []wal.Position) {
	if p.absence.incarnation == 0 || p.absence.incarnation != p.previousIncarnation {
		return nil
	}
	for index, end := range p.absence.ends {
		if now-p.absence.reportedAt[index] >= timeouts.Failover {
			continue
		}
		if ends == nil {
			ends = make([]wal.Position, groupCount)
		}
		ends[index] = end
	}
	return ends
}

// handleAbsenceEnds takes a peer's result of getAbsenceEnds.
func (c *consensus) handleAbsenceEnds(ends []wal.Position) {
	for index, end := range ends[:min(len(ends), groupCount)] {
		c.groups[index].RecordAbsenceEnd(end)
	}
}
