package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// streamState is how one stream reaches this process and its subscribers.
type streamState struct {
	// source is the peer that fills the feed, or nil if the local voter does.
	source       *peer
	subscription uint64
	// slots is what the subscription asks for.
	slots cluster.SlotSet
	// isSuspect makes the subscription start at the committed entry instead of the last.
	isSuspect bool
	// hasRestarted says that a gap restarted the subscription since the last heartbeat.
	hasRestarted bool
	// releasedIndex is the last entry that subscribers are due.
	releasedIndex uint64
	// responded is the last successful append response that was sent at once.
	responded wal.Position
	// checkedCommit and checkedKnown are the feed's indexes at the last heartbeat.
	checkedCommit, checkedKnown uint64
	// stuckCount counts the heartbeats since the feed last kept up or advanced.
	stuckCount int
}

const (
	// subscriptionWindow bounds the unacknowledged bytes of one subscription.
	subscriptionWindow = 4 << 20
	// gatedWindow replaces it for a gated member, whose gate is in its site. The grants of its leases queue
	// behind these bytes, and a member that changes its gate asks for its whole backlog.
	gatedWindow = 1 << 20
	// Both windows count the bytes before filtering, and a held receipt delays the acknowledgement. So that they do not limit
	// a log that its leaders pace, up to maxWindowSize bytes of it may be unacknowledged while they span less than windowDuration.
	windowDuration, maxWindowSize = 100 * time.Millisecond, 32 << 20
	// maxChunkSize bounds the bytes of one subscription in a packet, and with it
	// the time for which the receiver holds its lock.
	maxChunkSize = 512 << 10
	// stuckHeartbeatCount is the period at which a feed without progress subscribes.
	stuckHeartbeatCount = 4
)

// subscriber is a peer's subscription to one feed.
type subscriber struct {
	subscription
	// next is the index of the first entry that was not sent.
	next uint64
}

// hasRoom reports whether the entry at next, which feed has, may be sent under a window of that many bytes.
func (s *subscriber) hasRoom(feed *stream.Feed, window int64, isPaced bool) bool {
	size, acknowledged := feed.GetSize(s.LastIndex, s.next-1), feed.GetEntry(s.LastIndex)
	return size < window ||
		isPaced && size < maxWindowSize && acknowledged != nil && feed.GetEntry(s.next).Timestamp < acknowledged.Timestamp.Add(windowDuration)
}

func (p *peer) updateSubscribers(subscriptions *[streamCount]subscription) {
	for index, received := range subscriptions {
		s := &p.subscribers[index]
		if received.Number != s.Number {
			s.next = received.After + 1
		}
		s.subscription = received
	}
}

// rewindSubscribers makes subscribers get the entry at entryIndex, which may
// have replaced one that they were sent.
func (t *relayTree) rewindSubscribers(index int, entryIndex uint64) {
	for _, p := range t.detector.peers {
		p.subscribers[index].next = min(p.subscribers[index].next, entryIndex)
	}
}

// setSource starts a new subscription to a feed of source. It asks again for the
// uncommitted entries only if isSuspect says that they may be of a dead branch.
func (t *relayTree) setSource(index int, source *peer, isSuspect bool) {
	s := &t.streams[index]
	s.source, s.slots, s.isSuspect = source, t.getNeededSlots(), isSuspect
	s.subscription++
	source.outbox.isDue = true
}

// getSubscription returns the subscription to a feed for a packet to p.
func (t *relayTree) getSubscription(index int, p *peer) subscription {
	s, feed := &t.streams[index], t.log.feeds[index]
	if s.source != p {
		return subscription{}
	}
	current := subscription{Number: s.subscription, After: feed.GetLast().Index, LastIndex: feed.GetLast().Index, Slots: s.slots}
	if s.isSuspect {
		current.After = feed.GetCommitted().Index
	}
	if t.mustAwaitSpill(feed) {
		current.LastIndex = feed.GetSpilledIndex()
	}
	return current
}

// mustAwaitSpill reports whether a restarted process that does not vote acknowledges only the entries of feed
// that have left its memory. Its source may send the whole log faster than this disk takes it.
func (t *relayTree) mustAwaitSpill(feed *stream.Feed) bool {
	return !t.log.feedLag.hasReachedTarget && !t.consensus.isVoter() &&
		t.log.getResidentSize() > t.config.GetLogLimit() && feed.GetSpilledIndex() < feed.GetCommitted().Index
}

// followParent makes the parent or the sibling the source of a feed, and reports whether either can be.
func (t *relayTree) followParent(index int) bool {
	s, source := &t.streams[index], t.parent
	canSupply := func(p *peer) bool {
		return p != nil && p.report != nil && p.report.Groups[index].IsComplete && p.report.Groups[index].Base.Index <= t.log.feeds[index].GetCommitted().Index
	}
	if t.isSiblingSource(index) && canSupply(t.sibling) {
		source = t.sibling
	}
	if s.stuckCount >= stuckHeartbeatCount-1 || !canSupply(source) {
		return false
	}
	if s.source != source {
		t.setSource(index, source, false)
	}
	return true
}

// manageSubscriptions chooses what fills each feed: the parent, the local voter,
// or else any peer, because this process is no voter, is cut off from the leader
// (H11), or needs entries that its own log has dropped.
func (t *relayTree) manageSubscriptions() {
	t.sibling = t.findSibling()
	for index, feed := range t.log.feeds {
		group, s := t.consensus.groups[index], &t.streams[index]
		commit := feed.GetCommitted().Index
		s.stuckCount++
		if commit != s.checkedCommit || commit >= s.checkedKnown {
			s.stuckCount = 0
		}
		// Each restart of a transfer repeats a window, so restarts are spaced out.
		isStuck := s.stuckCount%stuckHeartbeatCount == stuckHeartbeatCount-1
		s.checkedCommit, s.checkedKnown, s.hasRestarted = commit, feed.GetKnownCommit().Index, false
		feed.Complete(group)
		if s.source != nil && s.slots != t.getNeededSlots() {
			t.setSource(index, s.source, false)
		}
		_, hasCommit := group.GetPosition(commit)
		switch {
		case t.followParent(index):
		case hasCommit && (group.IsLeader() || group.HasLeaderContact(t.now) && s.stuckCount < stuckHeartbeatCount-1):
			s.source = nil
		case s.source == nil && group.GetBase().Index > commit, s.source != nil && t.detector.isLive(s.source) && s.source.report.Groups[index].Base.Index > commit:
			// What fills the feed has dropped the next entry, so waiting cannot help.
			t.subscribe(index, true)
		case isStuck || s.source == nil && !group.IsVoter() || s.source != nil && !t.detector.isLive(s.source):
			t.subscribe(index, isStuck)
		}
	}
	isOther := func(p *peer) bool { return p != t.detector.self && t.detector.isConnected(p) }
	if t.log.feedLag.setAt == 0 && t.state.Version > 0 && slices.ContainsFunc(t.detector.peers, isOther) {
		t.log.startLagSample()
	}
}

func (t *relayTree) subscribe(index int, isStuck bool) {
	feed, s := t.log.feeds[index], &t.streams[index]
	commit := feed.GetCommitted().Index
	sources := t.detector.findNearest(func(p *peer) bool {
		return p != t.detector.self && p.report.Groups[index].IsComplete && (p.status.Streams[index].Commit.Index > commit || !isStuck && p.report.Groups[index].IsVoter)
	})
	s.source = nil
	if len(sources) == 0 {
		return
	}
	oldest := slices.MinFunc(sources, func(a, b *peer) int {
		return int(int64(a.report.Groups[index].Base.Index - b.report.Groups[index].Base.Index))
	}).report.Groups[index]
	if oldest.Base.Index > commit {
		t.log.resetFeed(index, oldest.Base, oldest.Header)
		commit = oldest.Base.Index
	}
	sources = slices.DeleteFunc(sources, func(p *peer) bool { return p.report.Groups[index].Base.Index > commit })
	if isStuck {
		sources = sources[s.stuckCount/stuckHeartbeatCount%len(sources):]
	}
	t.setSource(index, sources[0], true)
}

// cutChunks returns the entries that p has subscribed to and has room for, once
// some of them are released.
func (t *relayTree) cutChunks(p *peer) (chunks []chunk) {
	window := int64(subscriptionWindow)
	if t.detector.isGated(p) && t.detector.isChild(p) {
		window = gatedWindow
	}
	for index, feed := range t.log.feeds {
		s := &p.subscribers[index]
		if s.Number == 0 {
			continue
		}
		// A request for the reported base can arrive after each next truncation.
		s.next = max(s.next, feed.GetBase().Index+1)
		previous := feed.GetEntry(s.next - 1)
		// The sibling needs the entries to complete its own round.
		if s.next > t.streams[index].releasedIndex && p != t.sibling || previous == nil || !t.detector.isLive(p) || !feed.IsCompleteAfter(previous.Index) {
			continue
		}
		var entries []*raftpb.Entry
		for ; s.next <= feed.GetLast().Index && s.hasRoom(feed, window, t.log.pacedRate > 0) &&
			feed.GetSize(previous.Index, s.next-1) < maxChunkSize; s.next++ {
			entry := t.consensus.spiller.loadEntry(index, feed.GetEntry(s.next).Raft)
			if entry == nil || !t.admitEntries(p, index, s.next-1, s.next) {
				break
			}
			entries = append(entries, entry)
		}
		if len(entries) > 0 {
			commit := feed.GetEntry(min(feed.GetCommitted().Index, s.next-1)).Position
			chunks = append(chunks, chunk{Stream: uint8(index), Subscription: s.Number, Previous: previous.Position, Commit: commit, Entries: entries, slots: s.Slots})
			if previous == feed.GetBase() {
				chunks[len(chunks)-1].BaseHeader = new(previous.Header)
			}
		}
	}
	return chunks
}

func (t *relayTree) handleChunk(p *peer, received *chunk) {
	index := int(received.Stream)
	if index >= streamCount || t.streams[index].source != p || t.streams[index].subscription != received.Subscription {
		return
	}
	feed, s := t.log.feeds[index], &t.streams[index]
	// An executor that was added since the subscription must miss no transaction.
	if !s.slots.Covers(t.partitions.getHostedSlots()) {
		t.setSource(index, p, false)
		return
	}
	if received.BaseHeader != nil && received.Previous.Index > feed.GetCommitted().Index && !feed.Contains(received.Previous) {
		t.log.resetFeed(index, received.Previous, *received.BaseHeader)
	}
	if !t.log.appendEntries(index, received.Previous, received.Entries, received.Sizes, s.slots) && !s.hasRestarted {
		s.hasRestarted = true
		t.setSource(index, p, true)
	}
	feed.Commit(received.Commit)
	t.round.chunkSource = p
}

func (t *relayTree) dropProtectedEntries() {
	t.consensus.truncateLogs(t.partitions.getTruncationPoint())
	t.partitions.detachStaleExecutors()
	t.consensus.spiller.spillOldEntries(t.detector.self.disk)
}
