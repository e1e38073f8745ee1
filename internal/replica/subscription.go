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
	subscriptionWindow = 2 << 20
	// stuckHeartbeatCount is the period at which a feed without progress subscribes.
	stuckHeartbeatCount = 4
)

// manageSubscriptions finds a peer for each feed that the local voter does not
// fill: this process is no voter, is cut off from the leader (H11), or needs
// entries that its own log has dropped.
func (r *Replica) manageSubscriptions() {
	for index, feed := range r.feeds {
		group, s := r.groups[index], &r.streams[index]
		commit := feed.GetCommitted().Index
		if s.stuckCount++; commit != s.checkedCommit || commit >= s.checkedKnown {
			s.stuckCount = 0
		}
		// Each restart of a transfer repeats a window, so restarts are spaced out.
		isStuck := s.stuckCount%stuckHeartbeatCount == stuckHeartbeatCount-1
		s.checkedCommit, s.checkedKnown = commit, feed.GetKnownCommit().Index
		_, hasCommit := group.GetPosition(commit)
		switch {
		case hasCommit && (group.IsLeader() || group.HasLeaderContact(r.now) && s.stuckCount < stuckHeartbeatCount-1):
			s.source = nil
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
		return p != r.self && (p.streams[index].Commit.Index > commit || !isStuck && p.report.Groups[index].IsVoter)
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
	s.subscription++
	s.source, s.subscribedAfter = sources[0], commit
	if isStuck {
		s.source = sources[s.stuckCount/stuckHeartbeatCount%len(sources)]
	}
}

// cutChunks returns the entries that p has subscribed to and has room for.
func (r *Replica) cutChunks(p *peer) (chunks []chunk) {
	for index, feed := range r.feeds {
		transfer := &p.transfers[index]
		// A request for the reported base can arrive after each next truncation.
		transfer.next = max(transfer.next, feed.GetBase().Index+1)
		previous := feed.GetEntry(transfer.next - 1)
		if transfer.subscription == 0 || previous == nil || !r.isLive(p) {
			continue
		}
		var entries []*raftpb.Entry
		for ; transfer.next <= feed.GetLast().Index && feed.GetSize(p.streams[index].LastIndex, transfer.next-1) < subscriptionWindow &&
			feed.GetSize(previous.Index, transfer.next-1) < subscriptionWindow; transfer.next++ {
			entries = append(entries, feed.GetEntry(transfer.next).Raft)
		}
		if len(entries) > 0 {
			commit := feed.GetEntry(min(feed.GetCommitted().Index, transfer.next-1)).Position
			chunks = append(chunks, chunk{Stream: uint8(index), Previous: previous.Position, Commit: commit, Entries: entries})
			if previous == feed.GetBase() {
				chunks[len(chunks)-1].BaseHeader = new(previous.Header)
			}
		}
	}
	return chunks
}

func (r *Replica) handleChunk(received *chunk) {
	if index := int(received.Stream); index < streamCount && r.streams[index].source != nil {
		if feed := r.feeds[index]; received.BaseHeader != nil && received.Previous.Index > feed.GetCommitted().Index && !feed.Contains(received.Previous) {
			r.resetFeed(index, received.Previous, *received.BaseHeader)
		}
		r.feeds[index].Append(received.Previous, received.Entries, r.getReceiver(index))
		r.feeds[index].Commit(received.Commit)
	}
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
