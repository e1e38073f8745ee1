package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// Leaders cut empty batches so that a transaction of another site need not wait for them. But nothing waits
// for their commit until such a transaction has arrived. So in a sparse log a root defers a round without
// one: it relays, syncs and acknowledges it with the next round. See journal/write-path-cost.md.
const (
	// A round that passes a multiple of maxDeferral is not deferred. All roots then choose the same rounds,
	// which commit, and which renew the leases inside a site.
	maxDeferral = 32 * time.Millisecond
	// densityWindow is the log time over which mergedLog.density is measured.
	densityWindow = 250 * time.Millisecond
	// Rounds are deferred below maxDeferringDensity. A process holds transactions for the next round
	// only from minHoldingDensity, so that it does not wait for a deferred one.
	maxDeferringDensity, minHoldingDensity = 0.6, 0.8
)

// measureDensity runs at each heartbeat.
func (l *mergedLog) measureDensity() {
	batchCount := 0
	for _, feed := range l.feeds {
		// A feed that lags must not look sparse, or its verdicts and transactions would each take a packet on links that are full.
		start := min(l.highest, feed.GetLast().Timestamp).Add(-densityWindow)
		for entry := feed.GetLast(); entry != nil && entry.Timestamp > start; entry = feed.GetEntry(entry.Index - 1) {
			if entry.IsFiltered || entry.HasTransactions() {
				batchCount++
			}
		}
	}
	l.density = float64(batchCount) * float64(l.interval) / float64(densityWindow)
}

// planRound decides whether the current event defers the round that has arrived.
func (t *relayTree) planRound() {
	current, arrived := &t.round, stream.GetArrived(t.log.feeds)
	current.isDeferred = arrived > current.arrived && t.parent == nil && t.log.density < maxDeferringDensity &&
		!current.isForced && current.chunkSource == nil && !t.detector.hasDoubts && t.log.isActive() &&
		arrived.GetLogTime()/maxDeferral == current.arrived.GetLogTime()/maxDeferral &&
		!slices.ContainsFunc(t.log.feeds, func(feed *stream.Feed) bool { return isAwaited(feed, current.arrived, arrived) })
}

// isAwaited reports whether feed has, after timestamp after, a transaction through timestamp through, or
// any entry that changes the term, the configuration or the map.
func isAwaited(feed *stream.Feed, after, through object.Timestamp) bool {
	for entry := feed.GetLast(); entry.Timestamp > after; {
		previous := feed.GetEntry(entry.Index - 1)
		if previous == nil || !stream.IsBatch(entry.Raft) || entry.Term != previous.Term || entry.MapVersion != previous.MapVersion ||
			entry.Timestamp <= through && entry.HasTransactions() {
			return true
		}
		entry = previous
	}
	return false
}

// getReceiptCandidate returns the last entry of a stream whose receipt is due, or nil. Snapshots are taken at
// the receipts, and one in a deferred round would wait for its commit.
func (t *relayTree) getReceiptCandidate(index int) *stream.Entry {
	feed, released := t.log.feeds[index], t.streams[index].releasedIndex
	switch {
	case !t.round.isDeferred:
		return feed.GetLast()
	case t.detector.self.status.Streams[index].Receipt.Index >= released:
		return nil
	}
	return feed.GetEntry(released)
}
