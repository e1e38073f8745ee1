package replica

import (
	"slices"

	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

// round times the work of one batch interval. A timestamp can become stable only
// when all streams have reached it, so nothing is gained by relaying, syncing or
// acknowledging a batch before the last stream's batch of that interval arrives.
//
// Invariant: status.Round <= synced <= arrived.
type round struct {
	// arrived is the timestamp that all feeds have reached, and synced the one
	// whose write has finished or is no longer awaited.
	arrived, synced object.Timestamp
	// isForced makes the current event end a round although a stream is behind.
	isForced bool
	// mustAnnounce says that the children await the stable timestamp.
	mustAnnounce bool
	// chunkSource is the peer whose entries the current event delivered, or nil.
	chunkSource *peer
}

// advanceRound starts the work of a round that has arrived, and reports one that
// is complete in this process and its descendants.
func (r *Replica) advanceRound() {
	current, d := &r.round, &r.disk
	arrived := stream.GetArrived(r.feeds)
	hasArrived := arrived > current.arrived
	// With a sibling a round comes in two packets, and only the second ends it.
	if hasArrived || current.isForced || current.chunkSource != nil && r.sibling == nil {
		for index, feed := range r.feeds {
			r.streams[index].releasedIndex = feed.GetLast().Index
		}
		d.isWriteDue = d.isWriteDue || len(d.queued) > 0
	}
	if source := current.chunkSource; source != nil && (!hasArrived || source != r.parent) {
		source.outbox.isDue = true
	}
	current.isForced, current.chunkSource = false, nil
	if hasArrived {
		current.arrived = arrived
		// One packet carries both receipt and notice, unless the disk is slow:
		// a commit needs five voters' notices but every member's receipt.
		if d.isWriting || d.writeDuration > r.schedule.interval/2 {
			current.synced = arrived
		} else {
			r.runWhenDurable(func() { current.synced = max(current.synced, arrived) })
		}
		r.pullVerdicts()
	}
	r.startWrite()

	complete := min(current.synced, r.reported.Get())
	for _, p := range r.peers {
		if complete > r.self.status.Round && r.isChild(p) && r.state.IsActive(p.id) && !r.isGated(p) {
			complete = min(complete, p.status.Round)
		}
	}
	if complete > r.self.status.Round {
		r.self.status.Round = complete
		r.planForwards()
		for _, p := range r.peers {
			p.outbox.isDue = p.outbox.isDue || r.isUpstream(p)
		}
	}
}

// announceStable tells the children at once if the stable timestamp has passed a
// transaction. Otherwise they learn it with the next round.
func (r *Replica) announceStable(previous, stable object.Timestamp) {
	if slices.ContainsFunc(r.peers, r.isChild) &&
		slices.ContainsFunc(r.feeds, func(feed *stream.Feed) bool { return feed.HasTransactions(previous, stable) }) {
		r.round.mustAnnounce = true
	}
}
