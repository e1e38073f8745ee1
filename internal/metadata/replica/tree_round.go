package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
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
	// isDeferred makes the current event leave the round that has arrived to a later one.
	isDeferred bool
	// mustAnnounce says that the children await the stable timestamp.
	mustAnnounce bool
	// chunkSource is the peer whose entries the current event delivered, or nil.
	chunkSource *peer
}

// startRound starts the work of a round that has arrived, and reports whether one has.
func (t *relayTree) startRound() bool {
	current, d := &t.round, &t.consensus.disk
	arrived := stream.GetArrived(t.log.feeds)
	hasArrived := arrived > current.arrived && !current.isDeferred
	// With a sibling a round comes in two packets, and only the second ends it.
	if hasArrived || current.isForced || current.chunkSource != nil && t.sibling == nil {
		for index, feed := range t.log.feeds {
			t.streams[index].releasedIndex = feed.GetLast().Index
		}
		d.isWriteDue = d.isWriteDue || len(d.queued) > 0
	}
	if source := current.chunkSource; source != nil && (!hasArrived || source != t.parent) {
		source.outbox.isDue = true
	}
	current.isForced, current.chunkSource = false, nil
	if hasArrived {
		current.arrived = arrived
		// One packet carries both receipt and notice, unless the disk is slow:
		// a commit needs five voters' notices but every member's receipt.
		if d.isWriting || d.writeDuration > t.interval/2 {
			current.synced = arrived
		} else {
			t.consensus.runWhenDurable(func() { current.synced = max(current.synced, arrived) })
		}
	}
	return hasArrived
}

// completeRound reports whether a round has become complete in this process and its
// descendants, and if so makes a packet due upstream. Receipts are due through reported.
func (t *relayTree) completeRound(reported object.Timestamp) bool {
	complete := min(t.round.synced, reported)
	for _, p := range t.detector.peers {
		if complete > t.detector.self.status.Round && t.detector.isChild(p) && t.state.IsActive(p.id) && !t.detector.isGated(p) && !p.isSuspected {
			complete = min(complete, p.status.Round)
		}
	}
	if complete <= t.detector.self.status.Round {
		return false
	}
	t.detector.self.status.Round = complete
	for _, p := range t.detector.peers {
		p.outbox.isDue = p.outbox.isDue || t.isUpstream(p)
	}
	return true
}

// announceStable tells the children at once if the stable timestamp has passed a
// transaction. Otherwise they learn it with the next round.
func (t *relayTree) announceStable(previous, stable object.Timestamp) {
	if slices.ContainsFunc(t.detector.peers, t.detector.isChild) &&
		slices.ContainsFunc(t.log.feeds, func(feed *stream.Feed) bool { return feed.HasTransactions(previous, stable) }) {
		t.round.mustAnnounce = true
	}
}

// getNextPacketDeadline returns the time by which the next round will send the parent a packet, or zero.
func (t *relayTree) getNextPacketDeadline() time.Duration {
	// Rounds are certain to go on only in a dense log, and well within the linger time.
	if t.parent == nil || t.log.density < minHoldingDensity || t.getLogTime() >= t.log.demand.GetLogTime()+lingerDuration/2 {
		return 0
	}
	return t.now + 3*t.interval
}
