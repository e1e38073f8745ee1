package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/roster"
	"tierstore.example/tierstore/internal/stream"
	"tierstore.example/tierstore/internal/wal"
)

// streamState is the state of one stream besides its group and its feed.
type streamState struct {
	// stamped is the header of the last batch that this process cut in stampedTerm.
	stamped     stream.Header
	stampedTerm uint64
	// closedAhead is the highest timestamp through which a leader has closed the stream in advance.
	closedAhead object.Timestamp
	// highestReceipt is the highest timestamp whose receipt was ever reported.
	highestReceipt object.Timestamp
	// lagTarget is the committed index that feedLag waits for.
	lagTarget uint64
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

// containsStream reports whether the index of any stream satisfies isMatch.
func containsStream(isMatch func(index int) bool) bool {
	for index := range streamCount {
		if isMatch(index) {
			return true
		}
	}
	return false
}

// decodedBatch is a batch that the executors of this process share.
type decodedBatch struct {
	// source tells a filtered entry from the whole one at the same position.
	source       *raftpb.Entry
	timestamp    object.Timestamp
	transactions []executor.Ordered
}

func (r *Replica) decodeBatch(index int, entry *stream.Entry) []executor.Ordered {
	batches := r.decoded[entry.Position]
	if batches == nil {
		batches = new([streamCount]decodedBatch)
		r.decoded[entry.Position] = batches
	}
	if batches[index].source != entry.Raft {
		batches[index] = decodedBatch{entry.Raft, entry.Timestamp, executor.DecodeBatch(entry, index, len(r.state.Partitions))}
	}
	return batches[index].transactions
}

// getReceiver returns the function that handles each new entry of a feed.
func (r *Replica) getReceiver(index int) func(*stream.Entry) {
	return func(entry *stream.Entry) {
		if entry.IsAhead {
			r.streams[index].closedAhead = max(r.streams[index].closedAhead, entry.Timestamp)
			r.publishRoute()
		} else {
			r.highest = max(r.highest, entry.Timestamp)
			r.advanceLogClock(entry.Timestamp.GetLogTime())
		}
		r.rewindSubscribers(index, entry.Index)
		if entry.IsFiltered {
			r.recordOmission(entry.Timestamp, r.streams[index].slots)
		}
		if !entry.HasTransactions() {
			return
		}
		r.demand = max(r.demand, entry.Timestamp)
		for _, h := range r.hosts {
			if h.executor != nil {
				r.receiveBatch(h.executor, entry.Timestamp, r.decodeBatch(index, entry))
			}
		}
	}
}

// resetFeed skips a feed forward. Executors that needed the skipped entries stop
// serving before any receipt covers those entries.
func (r *Replica) resetFeed(index int, base wal.Position, header stream.Header) {
	r.feeds[index].Reset(base, header)
	r.highest = max(r.highest, header.Timestamp)
	r.advanceLogClock(header.Timestamp.GetLogTime())
	r.detachStaleExecutors()
}

// refillFeed copies the local voter's new entries and commit index to the feed.
func (r *Replica) refillFeed(index int) {
	group, feed := r.groups[index], r.feeds[index]
	if last := group.GetLast(); last.Index > feed.GetCommitted().Index && !feed.Contains(last) &&
		(r.streams[index].source == nil || feed.GetLast().IsBehind(last)) {
		previous, found := group.GetPosition(feed.GetLast().Index)
		if !found || !feed.Contains(previous) {
			previous, found = group.GetPosition(feed.GetCommitted().Index)
		}
		if found {
			feed.Append(previous, group.GetEntries(previous.Index), r.getReceiver(index))
		}
	}
	if committed, found := group.GetPosition(group.GetCommitIndex()); found {
		feed.Commit(committed)
	}
}

func (r *Replica) recordDurable(index int, durable wal.Position) {
	if notice, isValid := r.groups[index].GetNotice(durable); isValid && r.config.CommitMode != CommitOnRaft {
		r.self.status.Streams[index].Notice = notice
		r.countNotices(index)
	}
}

func (r *Replica) countNotices(index int) {
	notices := make([]stream.Notice, 0, 2*stream.VoterCount)
	for _, p := range r.peers {
		if notice := p.status.Streams[index].Notice; notice.Index > r.feeds[index].GetKnownCommit().Index {
			notices = append(notices, notice)
		}
	}
	r.feeds[index].Commit(stream.FindCommitted(notices))
}

// handleStatus records the progress of p's current incarnation.
func (r *Replica) handleStatus(p *peer, received *status) {
	if received.SentAt <= p.status.SentAt {
		return
	}
	previous := p.status
	p.status = *received
	r.gate.Record(p.disk.Incarnation, received.getReceipts())
	for index := range received.Streams {
		progress := &received.Streams[index]
		p.receipts.Record(p.disk.Incarnation, index, progress.Receipt)
		r.feeds[index].Commit(progress.Commit)
		if progress.RelayedIndex != previous.Streams[index].RelayedIndex {
			p.relayedAt[index] = r.now
		}
		if progress.Notice != previous.Streams[index].Notice && progress.Notice.Index > r.feeds[index].GetKnownCommit().Index {
			r.countNotices(index)
		}
	}
	if received.Parent != previous.Parent {
		r.followTreeChange()
	}
}

// updateReceipts sets the receipts to send. It raises the reported watermark
// first, so that reads honor every receipt that a peer can have seen.
func (r *Replica) updateReceipts() {
	reported, limit := object.Timestamp(math.MaxUint64), r.getReceiptLimit()
	for index, feed := range r.feeds {
		receipt, s, progress := feed.GetCommitted(), &r.streams[index], &r.self.status.Streams[index]
		if r.config.CommitMode == CommitOnReceipt {
			receipt = feed.GetLast()
		}
		if receipt = r.gate.LimitReceipt(r.now, index, feed, findReceipt(feed, receipt, progress.Receipt, limit)); receipt != nil {
			s.highestReceipt, progress.Receipt = max(s.highestReceipt, receipt.Timestamp), receipt.Position
		}
		reported, progress.Commit = min(reported, s.highestReceipt), feed.GetCommitted().Position
	}
	r.reported.Advance(reported)
	for index := range r.self.status.Streams {
		r.self.receipts.Record(r.self.disk.Incarnation, index, r.self.status.Streams[index].Receipt)
	}
}

func (r *Replica) computeStable() {
	if r.state.Version > 0 {
		r.raiseStable(roster.GetStable(&r.state.Map, r.feeds, func(id cluster.NodeID) *roster.Receipts { return &r.getPeer(id).receipts }))
	}
}

// advance processes an event and sends the packets that are due.
func (r *Replica) advance() {
	r.processEvent()
	r.sendPackets(nil)
}

// processEvent carries out Raft's work and advances feeds, execution and stability.
func (r *Replica) processEvent() {
	for index := range r.groups {
		r.processGroup(index)
	}
	isTargetReached := true
	for index, feed := range r.feeds {
		r.refillFeed(index)
		r.refillVoter(index)
		isTargetReached = isTargetReached && feed.GetCommitted().Index >= r.streams[index].lagTarget
	}
	if isTargetReached {
		r.feedLag.reach(r.now)
	}
	r.findJoin()
	r.feedExecutors()
	r.updateReceipts()
	r.computeStable()
	r.advanceRound()
	r.renewGateLease()
	if r.isIdle.Load() && (r.needsTicks() || containsStream(r.mustClose)) {
		r.wake()
	}
}

// getLastHeader returns the header that the next batch of a stream must exceed.
func (r *Replica) getLastHeader(index int) stream.Header {
	s, header := &r.streams[index], r.feeds[index].GetLast().Header
	if _, term := r.groups[index].GetLeader(); term == s.stampedTerm && s.stamped.Timestamp > header.Timestamp {
		return s.stamped
	}
	return header
}

// mustClose reports whether this process leads a stream that holds back the
// merge or a member's join (H2).
func (r *Replica) mustClose(index int) bool {
	last := r.getLastHeader(index)
	return r.groups[index].IsLeader() && !r.isClosedAhead(index) && (last.Timestamp < r.highest ||
		slices.ContainsFunc(r.state.Roster, func(member cluster.Member) bool { return member.JoinedAt > last.MapVersion }))
}

// cutBatches proposes the queued transactions of the streams that this process
// leads. All leaders stamp multiples of the interval, so none waits for another.
func (r *Replica) cutBatches() {
	const splitRange = 200 * time.Microsecond
	logTime := r.getLogTime(r.now)
	grid := object.NewTimestamp(logTime - logTime%r.schedule.interval)
	if r.intake.hasDemand.Swap(false) {
		r.demand = max(r.demand, grid)
	}
	r.intake.queueMutex.Lock()
	defer r.intake.queueMutex.Unlock()
	for index := range r.streams {
		group, queue, s := r.groups[index], &r.intake.queues[index], &r.streams[index]
		if !group.IsLeader() {
			*queue = stream.Queue{}
			continue
		}
		if r.isClosedAhead(index) && !queue.IsEmpty() {
			r.redirectQueue(index, queue)
		}
		// Transactions that wait for the window keep the streams active.
		if !queue.IsEmpty() {
			r.demand = max(r.demand, grid)
		}
		next := r.getLastHeader(index).Timestamp.Add(time.Microsecond)
		room := r.getWindowRoom(index)
		cut := func(timestamp object.Timestamp) (ok bool) {
			header := stream.Header{Timestamp: timestamp, MapVersion: r.state.Version}
			if room, ok = queue.Cut(header, room, group.Propose); !ok {
				return false
			}
			_, s.stampedTerm = group.GetLeader()
			s.stamped = header
			return true
		}
		switch {
		case r.isActive() && grid >= next:
			next = max(next, grid.Add(-splitRange))
			for next < grid && room > 0 && queue.IsOverfull() && cut(next) {
				next = next.Add(time.Microsecond)
			}
			cut(grid)
		case !r.isActive() && r.mustClose(index):
			cut(max(r.highest, next))
		}
	}
}
