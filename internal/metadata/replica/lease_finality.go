package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// A transaction's deadline bounds the timestamp of its batch, but that batch can commit any
// time later. So a process answers reads only while they cover every batch older than
// timeouts.Finality that can still commit.

// renewFinality sets lease.finalityExpiry.
func (l *readLease) renewFinality() {
	if !l.lease.isLive(l.now) {
		return
	}
	var age time.Duration
	for index := range streamCount {
		age = max(age, l.getLogTime()-l.getFinalThrough(index))
	}
	if age > timeouts.Finality/2 {
		// New batches are the only evidence for a process that does not hear an idle stream's leader.
		l.log.demand, l.mustWake = max(l.log.demand, object.NewTimestamp(l.getLogTime())), true
	}
	if expiry := l.now + timeouts.Finality - age; expiry > max(l.now, l.lease.finalityExpiry) {
		l.mustResumeReads = l.mustResumeReads || l.now >= l.lease.finalityExpiry
		l.lease.finalityExpiry, l.isLeaseStale = expiry, true
	}
}

// getFinalThrough returns the log time through which reads here wait for every batch of a stream that can commit.
func (l *readLease) getFinalThrough(index int) time.Duration {
	feed, reported := l.log.feeds[index], l.reads.reported.Get()
	committed, last := feed.GetCommitted(), feed.GetLast()
	committedThrough := min(committed.Timestamp, reported).GetLogTime()
	// Until a leader has committed an entry, an earlier leader's unseen entries can still replace its own.
	if committed.Term != last.Term {
		return committedThrough
	}
	receivedThrough := min(last.Timestamp, reported).GetLogTime()
	coversLast := last.Timestamp <= reported || last.Index == committed.Index && !feed.HasTransactions(reported, last.Timestamp)
	reportTimes := make([]time.Duration, 0, stream.VoterCount)
	for _, p := range l.detector.peers {
		if p.report == nil || p.report.Groups[index].Term != last.Term {
			continue
		}
		if group := &p.report.Groups[index]; group.IsLeader && group.Last == last.Position && coversLast {
			receivedThrough = max(receivedThrough, p.reportLogTime)
		}
		if slices.Contains(l.state.VoterIDs, p.disk.ID) {
			reportTimes = append(reportTimes, p.reportLogTime)
		}
	}
	if len(reportTimes) < stream.Quorum {
		return committedThrough
	}
	// A later leader stamps nothing before the time at which a quorum was still in this term.
	slices.Sort(reportTimes)
	return max(committedThrough, min(receivedThrough, reportTimes[len(reportTimes)-stream.Quorum]))
}
