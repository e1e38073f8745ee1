package roster

import (
	"math"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// Receipts is what one process has reported about the streams. A receipt
// promises that the process answers no read from before that entry's writes.
type Receipts struct {
	incarnation uint64
	latest      [object.MaxStreamCount]wal.Position
	// matched holds the highest committed index that any receipt has covered.
	matched [object.MaxStreamCount]uint64
}

// Record notes incarnation's receipt for a stream.
func (r *Receipts) Record(incarnation uint64, stream int, receipt wal.Position) {
	if r.incarnation != incarnation {
		*r = Receipts{incarnation: incarnation}
	}
	r.latest[stream] = receipt
}

// GetCovered returns the timestamp through which the receipts match the committed entries of all feeds.
func (r *Receipts) GetCovered(feeds []*stream.Feed) object.Timestamp {
	covered := object.Timestamp(math.MaxUint64)
	for index, feed := range feeds {
		r.matched[index] = max(r.matched[index], feed.MatchReceipt(r.latest[index]))
		entry := feed.GetEntry(r.matched[index])
		if entry == nil {
			return 0
		}
		covered = min(covered, entry.Timestamp)
	}
	return covered
}

// GetClosed returns the timestamp through which all feeds are committed, and have
// no batch that was cut under a newer map than mapVersion.
func GetClosed(mapVersion uint64, feeds []*stream.Feed) object.Timestamp {
	closed := object.Timestamp(math.MaxUint64)
	for _, feed := range feeds {
		entry := feed.GetCommitted()
		if entry.MapVersion > mapVersion {
			entry = feed.FindLast(func(entry *stream.Entry) bool { return entry.MapVersion <= mapVersion })
			if entry.MapVersion > mapVersion {
				return 0
			}
		}
		closed = min(closed, entry.Timestamp)
	}
	return closed
}

// GetStable returns a timestamp that every member of the roster has reached, or must reach before
// it answers. That includes members that are being removed and members unknown to clusterMap.
// Gates answer for the gated members. No two bypasses of one node may come from the same voter.
func GetStable(
	clusterMap *cluster.Map, feeds []*stream.Feed, getReceipts func(cluster.NodeID) *Receipts, epoch uint64, bypasses []Bypass,
) object.Timestamp {
	// H9: a batch cut under a newer map may have added a member.
	stable := GetClosed(clusterMap.Version, feeds)
	for _, member := range clusterMap.Roster {
		if member.IsGated {
			continue
		}
		var reached object.Timestamp
		// H8: another incarnation's receipts say nothing about this one.
		if receipts := getReceipts(member.Node); receipts != nil && receipts.incarnation == member.Incarnation {
			reached = receipts.GetCovered(feeds)
		}
		if len(bypasses) > 0 {
			reached = max(reached, getBypassedThrough(bypasses, member.Node, Tenure{member.JoinedAt, epoch}))
		}
		stable = min(stable, reached)
	}
	return stable
}
