package replica

import (
	"math"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// getReceiptLimit returns the highest timestamp whose receipt may be reported now (H17).
func (l *readLease) getReceiptLimit() object.Timestamp {
	limit, releaseAt := l.reads.bindings.directory.GetReceiptLimit(l.now, stream.GetArrived(l.log.feeds))
	if releaseAt != 0 {
		l.requestTickAt(releaseAt)
	}
	return limit
}

// findReceipt returns the last entry through candidate that is within limit, or
// nil if the receipt must stay at previous.
func findReceipt(feed *stream.Feed, candidate *stream.Entry, previous wal.Position, limit object.Timestamp) *stream.Entry {
	for candidate != nil && candidate.Timestamp > limit {
		if candidate.Position == previous || candidate.Index == 0 {
			return nil
		}
		candidate = feed.GetEntry(candidate.Index - 1)
	}
	return candidate
}

// updateReceipts sets the receipts to send, through marked at most (H13). It raises the reported
// watermark first, so that reads honor every receipt that a peer can have seen.
func (l *readLease) updateReceipts(marked object.Timestamp) {
	reported, limit := object.Timestamp(math.MaxUint64), min(marked, l.getReceiptLimit())
	for index, feed := range l.log.feeds {
		progress := &l.detector.self.status.Streams[index]
		receipt := l.gate.LimitReceipt(l.now, index, feed, findReceipt(feed, l.tree.getReceiptCandidate(index), progress.Receipt, limit))
		if receipt != nil {
			l.highestReceipts[index], progress.Receipt = max(l.highestReceipts[index], receipt.Timestamp), receipt.Position
		}
		reported, progress.Commit = min(reported, l.highestReceipts[index]), feed.GetCommitted().Position
	}
	l.reads.reported.Advance(reported)
	for index := range l.detector.self.status.Streams {
		l.detector.self.receipts.Record(l.detector.self.disk.Incarnation, index, l.detector.self.status.Streams[index].Receipt)
	}
}

func (l *readLease) computeStable() {
	if l.state.Version > 0 {
		getReceipts := func(id cluster.NodeID) *roster.Receipts { return &l.detector.getPeer(id).receipts }
		l.raiseStable(roster.GetStable(&l.state.Map, l.log.feeds, getReceipts, l.state.Epoch, l.collectBypasses()))
	}
}

func (l *readLease) raiseStable(timestamp object.Timestamp) {
	if timestamp > l.log.knownStable {
		l.tree.announceStable(l.log.knownStable, timestamp)
		l.log.knownStable = timestamp
		l.deferred = append(l.deferred, func() { l.reads.stable.Advance(timestamp) })
	}
}
