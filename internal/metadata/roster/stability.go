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

// GetStable returns a timestamp that every member of the roster has reached,
// including members that are being removed and members unknown to clusterMap.
// Gates answer for the gated members.
func GetStable(clusterMap *cluster.Map, feeds []*stream.Feed, getReceipts func(cluster.NodeID) *Receipts) object.Timestamp {
	var indexes [object.MaxStreamCount]uint64
	for index, feed := range feeds {
		entry := feed.GetCommitted()
		// H9: a batch cut under a newer map may have added a member.
		if entry.MapVersion > clusterMap.Version {
			entry = feed.FindLast(func(entry *stream.Entry) bool { return entry.MapVersion <= clusterMap.Version })
			if entry.MapVersion > clusterMap.Version {
				return 0
			}
		}
		indexes[index] = entry.Index
	}
	for _, member := range clusterMap.Roster {
		if member.IsGated {
			continue
		}
		receipts := getReceipts(member.Node)
		// H8: another incarnation's receipts say nothing about this one.
		if receipts == nil || receipts.incarnation != member.Incarnation {
			return 0
		}
		for index, feed := range feeds {
			receipts.matched[index] = max(receipts.matched[index], feed.MatchReceipt(receipts.latest[index]))
			indexes[index] = min(indexes[index], receipts.matched[index])
		}
	}
	stable := object.Timestamp(math.MaxUint64)
	for index, feed := range feeds {
		entry := feed.GetEntry(indexes[index])
		if entry == nil {
			return 0
		}
		stable = min(stable, entry.Timestamp)
	}
	return stable
}
