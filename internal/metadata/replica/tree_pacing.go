package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// A process that returns needs all the entries of its absence. They are encoded
// under the lock of a process that serves clients, so old entries are sent at a
// limited rate. See journal/catch-up.md.
const (
	// catchUpAge is the age from which an entry is paced.
	catchUpAge = 250 * time.Millisecond
	// One peer gets a stream's old entries at minCatchUpRate bytes per second plus
	// catchUpFactor times the stream's growth, so it catches up under any load.
	minCatchUpRate = 4 << 20
	catchUpFactor  = 2
	// catchUpBurst is the unused time that a pacer may make up for.
	catchUpBurst = 16 * time.Millisecond
)

// catchUp is the paced transfer of one stream to one peer.
type catchUp struct {
	// dueAt is the time from which more old entries may be sent.
	dueAt time.Duration
	// appends holds the leader's unsent appends in order of index. Raft's flow control bounds them.
	appends []*raftpb.Message
}

// trackSiteRecovery sets isSiteRecovering at each heartbeat. The stable timestamp advances without the processes that do
// not vote, so it does not show that this site's requests wait for an executor, as they do after a crash of all its nodes.
// The recovery lasts until all have caught up, or the first of a partition would get the lookups of all.
func (t *relayTree) trackSiteRecovery() {
	// An executor that had stored the whole log is ready at once, but serves only when its process has that log.
	executed := t.detector.findExecutedSlots(func(p *peer) bool { return t.isInSite(p) && !p.report.Health.IsLagUnknown })
	t.isSiteRecovering = t.isSiteRecovering && slices.ContainsFunc(t.detector.peers, t.isRecovering)
	for index := range t.state.Partitions {
		t.isSiteRecovering = t.isSiteRecovering || !executed.Covers(t.state.GetPartition(index).GetSlots())
	}
}

func (t *relayTree) isInSite(p *peer) bool { return t.getSite(p.id) == t.getSite(t.config.Self) }

// isRecovering reports whether p is a process of this site with an executor that does not serve yet.
func (t *relayTree) isRecovering(p *peer) bool {
	return t.isInSite(p) && t.detector.isLive(p) && slices.ContainsFunc(p.report.Health.Executors, func(health control.ExecutorHealth) bool {
		return !health.IsReady || p.report.Health.IsLagUnknown
	})
}

// mayStallCommits reports whether commits of a stream can wait for p: as a member of the roster, or as one of the five voters
// with the most entries. Any other transfer stays paced during a stall, which it may have caused and would prolong.
func (t *relayTree) mayStallCommits(p *peer, index int) bool {
	if p.report == nil || t.state.IsActive(p.id) {
		return true
	}
	quorumIndex, hasQuorum := t.consensus.getQuorumIndex(index)
	return !hasQuorum || p.report.Groups[index].Last.Index >= quorumIndex
}

// admitEntries reports whether p may now be sent a stream's entries after index
// after through index through. If so it charges them, and otherwise it requests a tick.
func (t *relayTree) admitEntries(p *peer, index int, after, through uint64) bool {
	feed, c := t.log.feeds[index], &p.catchUps[index]
	horizon := t.log.highest.Add(-catchUpAge)
	if entry := feed.GetEntry(through); entry == nil || entry.Timestamp >= horizon || t.isSiteRecovering && t.isRecovering(p) ||
		t.log.knownStable < horizon && t.mayStallCommits(p, index) {
		return true
	}
	if t.now < c.dueAt {
		t.requestTickAt(c.dueAt + catchUpBurst/2)
		return false
	}
	newest := feed.GetLast()
	growth := feed.GetSize(feed.FindThrough(newest.Timestamp.Add(-time.Second)).Index, newest.Index)
	c.dueAt = max(c.dueAt, t.now-catchUpBurst) + time.Second*time.Duration(feed.GetSize(after, through))/time.Duration(minCatchUpRate+catchUpFactor*growth)
	return true
}

// queueAppend holds an append or a snapshot of a stream for p. It drops those
// that m repeats or replaces, as a probe does at each heartbeat response.
func (p *peer) queueAppend(index int, m *raftpb.Message) {
	c := &p.catchUps[index]
	c.appends = append(slices.DeleteFunc(c.appends, func(old *raftpb.Message) bool {
		return old.GetTerm() != m.GetTerm() || old.GetType() == m.GetType() && old.GetIndex() >= m.GetIndex() || m.GetType() == raftpb.MsgSnap
	}), m)
}

// releaseAppends moves the appends that may be sent now to p's outbox.
func (t *relayTree) releaseAppends(p *peer) {
	for index := range p.catchUps {
		c, count := &p.catchUps[index], 0
		for ; count < len(c.appends); count++ {
			m := c.appends[count]
			entries := m.GetEntries()
			if m.GetIndex() < t.consensus.groups[index].GetBase().Index && slices.ContainsFunc(entries, stream.IsStub) {
				// Raft takes the message for lost, and continues with a snapshot.
				continue
			}
			if len(entries) > 0 && (t.consensus.spiller.loadEntries(index, entries) < len(entries) ||
				!t.admitEntries(p, index, m.GetIndex(), m.GetIndex()+uint64(len(entries)))) {
				break
			}
			p.outbox.addAppend(stream.Message{Group: index, Raft: m})
		}
		c.appends = slices.Delete(c.appends, 0, count)
	}
}
