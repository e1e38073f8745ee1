package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

const (
	// subscriptionWindow bounds the unacknowledged bytes of one subscription.
	subscriptionWindow = 4 << 20
	// maxChunkSize bounds the bytes that one event filters and encodes for one
	// subscription, and with it the time for which the lock is held.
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
func (r *Replica) rewindSubscribers(index int, entryIndex uint64) {
	for _, p := range r.peers {
		p.subscribers[index].next = min(p.subscribers[index].next, entryIndex)
	}
}

// setSource starts a new subscription to a feed of source. It asks again for the
// uncommitted entries only if isSuspect says that they may be of a dead branch.
func (r *Replica) setSource(index int, source *peer, isSuspect bool) {
	s := &r.streams[index]
	s.source, s.slots, s.isSuspect = source, r.getNeededSlots(), isSuspect
	s.subscription++
	source.outbox.isDue = true
}

// getSubscription returns the subscription to a feed for a packet to p.
func (r *Replica) getSubscription(index int, p *peer) subscription {
	s, feed := &r.streams[index], r.feeds[index]
	if s.source != p {
		return subscription{}
	}
	current := subscription{Number: s.subscription, After: feed.GetLast().Index, LastIndex: feed.GetLast().Index, Slots: s.slots}
	if s.isSuspect {
		current.After = feed.GetCommitted().Index
	}
	return current
}

// followParent makes the parent or the sibling the source of a feed, and reports whether either can be.
func (r *Replica) followParent(index int) bool {
	s, source := &r.streams[index], r.parent
	canSupply := func(p *peer) bool {
		return p != nil && p.report != nil && p.report.Groups[index].IsComplete && p.report.Groups[index].Base.Index <= r.feeds[index].GetCommitted().Index
	}
	if r.isSiblingSource(index) && canSupply(r.sibling) {
		source = r.sibling
	}
	if s.stuckCount >= stuckHeartbeatCount-1 || !canSupply(source) {
		return false
	}
	if s.source != source {
		r.setSource(index, source, false)
	}
	return true
}

// manageSubscriptions chooses what fills each feed: the parent, the local voter,
// or else any peer, because this process is no voter, is cut off from the leader
// (H11), or needs entries that its own log has dropped.
func (r *Replica) manageSubscriptions() {
	r.sibling = r.findSibling()
	for index, feed := range r.feeds {
		group, s := r.groups[index], &r.streams[index]
		commit := feed.GetCommitted().Index
		if s.stuckCount++; commit != s.checkedCommit || commit >= s.checkedKnown {
			s.stuckCount = 0
		}
		// Each restart of a transfer repeats a window, so restarts are spaced out.
		isStuck := s.stuckCount%stuckHeartbeatCount == stuckHeartbeatCount-1
		s.checkedCommit, s.checkedKnown, s.hasRestarted = commit, feed.GetKnownCommit().Index, false
		if feed.Complete(group); s.source != nil && s.slots != r.getNeededSlots() {
			r.setSource(index, s.source, false)
		}
		_, hasCommit := group.GetPosition(commit)
		switch {
		case r.followParent(index):
		case hasCommit && (group.IsLeader() || group.HasLeaderContact(r.now) && s.stuckCount < stuckHeartbeatCount-1):
			s.source = nil
		case s.source == nil && group.GetBase().Index > commit, s.source != nil && r.isLive(s.source) && s.source.report.Groups[index].Base.Index > commit:
			// What fills the feed has dropped the next entry, so waiting cannot help.
			r.subscribe(index, true)
		case isStuck || s.source == nil && !group.IsVoter() || s.source != nil && !r.isLive(s.source):
			r.subscribe(index, isStuck)
		}
	}
	if r.feedLag.setAt == 0 && r.state.Version > 0 && len(r.findNearest(func(p *peer) bool { return p != r.self })) > 0 {
		r.feedLag.setAt = r.now
		for index, feed := range r.feeds {
			r.streams[index].lagTarget = feed.GetKnownCommit().Index
		}
	}
}

func (r *Replica) subscribe(index int, isStuck bool) {
	feed, s := r.feeds[index], &r.streams[index]
	commit := feed.GetCommitted().Index
	sources := r.findNearest(func(p *peer) bool {
		return p != r.self && p.report.Groups[index].IsComplete && (p.status.Streams[index].Commit.Index > commit || !isStuck && p.report.Groups[index].IsVoter)
	})
	if s.source = nil; len(sources) == 0 {
		return
	}
	oldest := slices.MinFunc(sources, func(a, b *peer) int {
		return int(int64(a.report.Groups[index].Base.Index - b.report.Groups[index].Base.Index))
	}).report.Groups[index]
	if oldest.Base.Index > commit {
		r.resetFeed(index, oldest.Base, oldest.Header)
		commit = oldest.Base.Index
	}
	sources = slices.DeleteFunc(sources, func(p *peer) bool { return p.report.Groups[index].Base.Index > commit })
	if isStuck {
		sources = sources[s.stuckCount/stuckHeartbeatCount%len(sources):]
	}
	r.setSource(index, sources[0], true)
}

// cutChunks returns the entries that p has subscribed to and has room for, once
// some of them are released. They are valid until the next call.
func (r *Replica) cutChunks(p *peer) (chunks []chunk) {
	r.filterBuffer = r.filterBuffer[:0]
	for index, feed := range r.feeds {
		s := &p.subscribers[index]
		if s.Number == 0 {
			continue
		}
		// A request for the reported base can arrive after each next truncation.
		s.next = max(s.next, feed.GetBase().Index+1)
		previous := feed.GetEntry(s.next - 1)
		// The sibling needs the entries to complete its own round.
		if s.next > r.streams[index].releasedIndex && p != r.sibling || previous == nil || !r.isLive(p) || !feed.IsCompleteAfter(previous.Index) {
			continue
		}
		var entries []*raftpb.Entry
		var sizes []int
		for ; s.next <= feed.GetLast().Index && feed.GetSize(s.LastIndex, s.next-1) < subscriptionWindow &&
			feed.GetSize(previous.Index, s.next-1) < maxChunkSize && r.admitEntries(p, index, s.next-1, s.next); s.next++ {
			entry := feed.GetEntry(s.next)
			if entries = append(entries, r.filterEntry(index, entry, s.Slots)); s.Slots != cluster.AllSlots {
				sizes = append(sizes, len(entry.Raft.GetData()))
			}
		}
		if len(entries) > 0 {
			commit := feed.GetEntry(min(feed.GetCommitted().Index, s.next-1)).Position
			chunks = append(chunks, chunk{Stream: uint8(index), Subscription: s.Number, Previous: previous.Position, Commit: commit, Entries: entries, Sizes: sizes})
			if previous == feed.GetBase() {
				chunks[len(chunks)-1].BaseHeader = new(previous.Header)
			}
		}
	}
	return chunks
}

func (r *Replica) handleChunk(p *peer, received *chunk) {
	index := int(received.Stream)
	if index >= streamCount || r.streams[index].source != p || r.streams[index].subscription != received.Subscription {
		return
	}
	feed, s := r.feeds[index], &r.streams[index]
	// An executor that was added since the subscription must miss no transaction.
	if !s.slots.Covers(r.getHostedSlots()) {
		r.setSource(index, p, false)
		return
	}
	if received.BaseHeader != nil && received.Previous.Index > feed.GetCommitted().Index && !feed.Contains(received.Previous) {
		r.resetFeed(index, received.Previous, *received.BaseHeader)
	}
	if !feed.AppendFiltered(received.Previous, received.Entries, received.Sizes, r.getReceiver(index)) && !s.hasRestarted {
		s.hasRestarted = true
		r.setSource(index, p, true)
	}
	feed.Commit(received.Commit)
	r.round.chunkSource = p
}

func (r *Replica) getLogSize() (size int64) {
	for _, feed := range r.feeds {
		size += feed.GetSize(0, feed.GetLast().Index)
	}
	return size
}

// getLogBase returns the timestamp after which the feeds have every batch.
func (r *Replica) getLogBase() (base object.Timestamp) {
	for _, feed := range r.feeds {
		base = max(base, feed.GetBase().Timestamp)
	}
	return base
}

// getProtected returns the timestamp through which live executors of partition
// hold its state durably on a set that satisfies I1, and the lowest timestamp
// after which one of its executors still needs the log.
func (r *Replica) getProtected(partition cluster.Partition) (protected, needed object.Timestamp) {
	type replica struct {
		site    int
		durable object.Timestamp
	}
	var replicas []replica
	needed = r.highest
	for _, id := range r.state.GetExecutors(partition) {
		var health *control.ExecutorHealth
		p := r.getPeer(id)
		if p.report != nil {
			health = p.report.Health.GetExecutor(partition)
		}
		if health != nil && r.isLive(p) && p.mapVersion == r.state.Version {
			replicas = append(replicas, replica{r.getSite(id), health.Durable})
		}
		switch {
		case r.state.GetNode(id).State == cluster.NodeOut: // H7
		case health == nil:
			needed = 0
		default:
			needed = min(needed, health.Needed)
		}
	}
	slices.SortFunc(replicas, func(a, b replica) int { return int(int64(b.durable - a.durable)) })
	var counts [cluster.SiteCount]int
	for _, candidate := range replicas {
		if counts[candidate.site]++; cluster.IsDurable(counts) {
			return candidate.durable, needed
		}
	}
	return 0, needed
}

// truncateLogs drops the entries that executors protect. It keeps them for
// lagging executors until the log exceeds its retention.
func (r *Replica) truncateLogs() {
	through := r.stable.Get()
	for partition := range r.state.IteratePartitions() {
		protected, needed := r.getProtected(partition)
		// Until a split is complete, the current partitions protect the state.
		if partition.Count == len(r.state.Partitions) {
			through = min(through, protected)
		}
		if r.getLogSize() < r.config.LogRetention {
			through = min(through, needed)
		}
	}
	var output stream.Output
	for index, feed := range r.feeds {
		feed.Truncate(through)
		// A feed that skipped forward does so over entries that a peer truncated under I1.
		r.groups[index].Truncate(feed.GetBase().Index, &output)
	}
	r.queueUpdates(output.Updates)
	r.detachStaleExecutors()
}
