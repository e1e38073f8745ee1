package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// refillFeed copies the local voter's new entries and commit index to the feed.
func (c *consensus) refillFeed(index int, hasOtherSource bool) {
	group, feed := c.groups[index], c.log.feeds[index]
	if last := group.GetLast(); last.Index > feed.GetCommitted().Index && !feed.Contains(last) &&
		(!hasOtherSource || feed.GetLast().IsBehind(last)) {
		previous, found := group.GetPosition(feed.GetLast().Index)
		if !found || !feed.Contains(previous) {
			previous, found = group.GetPosition(feed.GetCommitted().Index)
		}
		if found {
			c.log.appendEntries(index, previous, group.GetEntries(previous.Index), nil, cluster.AllSlots)
		}
	}
	if committed, found := group.GetPosition(group.GetCommitIndex()); found {
		feed.Commit(committed)
	}
}

func (c *consensus) recordDurable(index int, durable wal.Position) {
	if notice, isValid := c.groups[index].GetNotice(durable); isValid {
		c.detector.self.status.Streams[index].Notice = notice
		c.countNotices(index)
	}
}

func (c *consensus) countNotices(index int) {
	notices := make([]stream.Notice, 0, 2*stream.VoterCount)
	for _, p := range c.detector.peers {
		if notice := p.status.Streams[index].Notice; notice.Index > c.log.feeds[index].GetKnownCommit().Index {
			notices = append(notices, notice)
		}
	}
	c.log.feeds[index].Commit(stream.FindCommitted(notices))
}

// getLastHeader returns the header that the next batch of a stream must exceed.
func (c *consensus) getLastHeader(index int) stream.Header {
	last, header := c.stamps[index], c.log.feeds[index].GetLast().Header
	if _, term := c.groups[index].GetLeader(); term == last.term && last.header.Timestamp > header.Timestamp {
		return last.header
	}
	return header
}

// newHeader returns the header of a stream's next batch. A leader with an old map repeats its predecessor's
// cluster version, because a truncated log keeps only the last header.
func (c *consensus) newHeader(index int, timestamp object.Timestamp) stream.Header {
	version := max(c.state.GetClusterVersion(), c.getLastHeader(index).ClusterVersion)
	return stream.Header{Timestamp: timestamp, MapVersion: c.state.Version, ClusterVersion: version}
}

// mustClose reports whether this process leads a stream that holds back the
// merge, a member's join (H2) or a new epoch's short leases (H35).
func (c *consensus) mustClose(index int) bool {
	last := c.getLastHeader(index)
	return c.groups[index].IsLeader() && !c.log.isClosedAhead(index) && (last.Timestamp < c.log.highest || c.state.Epoch > last.MapVersion ||
		slices.ContainsFunc(c.state.Roster, func(member cluster.Member) bool { return member.JoinedAt > last.MapVersion }))
}

// proposeBatches reports whether a batch of a stream was due at grid. All leaders
// stamp multiples of the interval, so none waits for another.
func (c *consensus) proposeBatches(index int, queue *stream.Queue, grid object.Timestamp) bool {
	const splitRange = 200 * time.Microsecond
	next := c.getLastHeader(index).Timestamp.Add(time.Microsecond)
	cut := func(timestamp object.Timestamp) bool {
		header := c.newHeader(index, timestamp)
		if !queue.Cut(header, c.groups[index].Propose) {
			return false
		}
		c.recordStamp(index, header)
		return true
	}
	switch {
	case c.log.isActive() && grid >= next:
		next = max(next, grid.Add(-splitRange))
		count := c.countDueBatches(index, queue)
		for ; next < grid && count > 1 && cut(next); count-- {
			next = next.Add(time.Microsecond)
		}
		if count == 0 {
			queue = new(stream.Queue)
		}
		cut(grid)
		return true
	case !c.log.isActive() && c.mustClose(index):
		cut(max(c.log.highest, next))
	}
	return false
}

func (c *consensus) recordStamp(index int, header stream.Header) {
	_, term := c.groups[index].GetLeader()
	c.stamps[index] = stamp{header, term}
}

func (c *consensus) leadsStream() bool {
	return slices.ContainsFunc(c.groups[:streamCount], (*stream.Group).IsLeader)
}

// refillVoter passes the local voter the entries that the parent or the sibling has relayed.
func (c *consensus) refillVoter(index int, isFedByTree bool) {
	group, feed, progress := c.groups[index], c.log.feeds[index], &c.detector.self.status.Streams[index]
	progress.RelayedIndex = 0
	if !isFedByTree || !group.IsVoter() || group.IsLeader() {
		return
	}
	last, end := group.GetLast(), feed.GetLast().Position
	if leader, term := group.GetLeader(); leader == 0 || end.Term != term || !feed.Contains(last) || !feed.IsCompleteAfter(last.Index) ||
		feed.GetSpilledIndex() > last.Index || int64(c.disk.queuedSize)+feed.GetSize(last.Index, end.Index) > maxRelayedSize {
		return
	}
	if last.Index < end.Index {
		group.AppendRelayed(feed.GetEntries(last.Index), feed.GetCommitted().Index)
		c.processGroup(index)
	}
	progress.RelayedIndex = group.GetLast().Index
}
