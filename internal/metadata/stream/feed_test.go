package stream

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func newPosition(index, term uint64) wal.Position { return wal.Position{Index: index, Term: term} }

func newStamp(microseconds int) object.Timestamp {
	return object.NewTimestamp(time.Duration(microseconds) * time.Microsecond)
}

func encodeBatch(stamp int) []byte {
	return codec.Append(nil, &Batch{Header: Header{Timestamp: newStamp(stamp)}, LegacyTransactions: [][]byte{{1}}})
}

// appendBatches appends one batch of term for each of stamps.
func appendBatches(feed *Feed, previous wal.Position, term uint64, stamps ...int) bool {
	var entries []*raftpb.Entry
	for offset, stamp := range stamps {
		entries = append(entries, &raftpb.Entry{Index: new(previous.Index + 1 + uint64(offset)), Term: &term, Data: encodeBatch(stamp)})
	}
	return feed.Append(previous, entries, func(*Entry) {})
}

func newFeed(term uint64, stamps ...int) *Feed {
	feed := new(Feed)
	feed.Reset(wal.Position{}, Header{})
	appendBatches(feed, wal.Position{}, term, stamps...)
	return feed
}

func TestClusterVersionSwitchesAtFirstStampOfAnyStream(t *testing.T) {
	var feeds []*Feed
	// The leader of the second stream learns first, and that of the third never does.
	for _, versions := range [][]protocol.Version{{4, 4, 4, 5}, {4, 5, 5, 5}, {4, 4, 4, 4}} {
		feed := newFeed(1)
		for index, version := range versions {
			batch := Batch{Header: Header{Timestamp: newStamp(100 * (index + 1)), ClusterVersion: version}}
			entry := &raftpb.Entry{Index: new(uint64(index + 1)), Term: new(uint64(1)), Data: codec.Append(nil, &batch)}
			feed.Append(feed.GetLast().Position, []*raftpb.Entry{entry}, func(*Entry) {})
		}
		feed.Commit(feed.GetLast().Position)
		feeds = append(feeds, feed)
	}
	requireEqual(t, "version before the first stamp", GetClusterVersion(feeds, newStamp(199)), 4)
	requireEqual(t, "version at the first stamp", GetClusterVersion(feeds, newStamp(200)), 5)
	for _, feed := range feeds {
		base := feed.FindThrough(newStamp(300))
		feed.Reset(base.Position, ReadHeader(base.GetBatch()))
	}
	requireEqual(t, "version after a restart from the summaries", GetClusterVersion(feeds, newStamp(300)), 5)
}

func TestH2EffectiveTimestampsIncrease(t *testing.T) {
	feed := newFeed(1, 100, 95, 500)
	requireEqual(t, "timestamp of the batch stamped 95", feed.GetEntry(2).Timestamp, newStamp(101))
	appendBatches(feed, newPosition(2, 1), 2, 95)
	requireEqual(t, "timestamp after replacing the suffix", feed.GetEntry(3).Timestamp, newStamp(102))
	feed.Commit(newPosition(3, 2))
	feed.Truncate(newStamp(102))
	appendBatches(feed, newPosition(3, 2), 2, 95)
	requireEqual(t, "timestamp after truncation", feed.GetEntry(4).Timestamp, newStamp(103))
}

func TestH3CommitRequiresMatchingTerm(t *testing.T) {
	feed := newFeed(2, 10, 20)
	feed.Commit(newPosition(2, 3))
	requireEqual(t, "commit index with entries of term 2", feed.GetCommitted().Index, 0)
	appendBatches(feed, newPosition(1, 2), 3, 30)
	requireEqual(t, "committed entry after the replacement", feed.GetCommitted().Position, newPosition(2, 3))
	requireEqual(t, "Append of a divergent log", appendBatches(feed, wal.Position{}, 2, 10, 20, 25), false)
	requireEqual(t, "Append after a gap", appendBatches(feed, newPosition(3, 3), 3, 40), false)
	requireEqual(t, "last entry", feed.GetLast().Position, newPosition(2, 3))
}

func TestH3QuorumSharesTermAndConfiguration(t *testing.T) {
	newNotices := func(term, configurationIndex uint64, indexes ...uint64) (notices []Notice) {
		for _, index := range indexes {
			notices = append(notices, Notice{newPosition(index, term), configurationIndex})
		}
		return notices
	}
	requireEqual(t, "commit by four notices", FindCommitted(newNotices(2, 0, 9, 9, 9, 9)), wal.Position{})
	requireEqual(t, "commit by six notices", FindCommitted(newNotices(2, 0, 4, 9, 5, 8, 7, 6)), newPosition(5, 2))
	requireEqual(t, "commit across terms", FindCommitted(slices.Concat(newNotices(2, 0, 9, 9, 9, 9), newNotices(3, 0, 9))), wal.Position{})
	requireEqual(t, "commit across configurations", FindCommitted(slices.Concat(newNotices(2, 0, 9, 9, 9, 9), newNotices(2, 1, 9))), wal.Position{})
}

func TestH12ReceiptCountsOnlyInCommittedLog(t *testing.T) {
	feed := newFeed(1, 10)
	appendBatches(feed, newPosition(1, 1), 2, 20, 30)
	feed.Commit(newPosition(2, 2))
	requireEqual(t, "match of a replaced entry", feed.MatchReceipt(newPosition(2, 1)), 0)
	requireEqual(t, "match of a committed entry", feed.MatchReceipt(newPosition(1, 1)), 1)
	requireEqual(t, "match beyond the commit index", feed.MatchReceipt(newPosition(3, 2)), 2)
}

func TestMergeOrdersByTimestampThenStream(t *testing.T) {
	feeds := []*Feed{newFeed(1, 10, 20, 40), newFeed(1, 10, 30, 35)}
	feeds[0].Commit(newPosition(3, 1))
	feeds[1].Commit(newPosition(2, 1))
	var visited string
	merge := func(after object.Timestamp, continues bool) object.Timestamp {
		return Merge(feeds, after, GetArrived(feeds), func(stream int, entry *Entry) bool {
			visited += fmt.Sprintf("%d:%d ", stream, entry.Index)
			return continues
		})
	}
	requireEqual(t, "end of a stopped merge", merge(0, false), newStamp(10))
	requireEqual(t, "end of the resumed merge", merge(newStamp(10), true), newStamp(30))
	requireEqual(t, "visited entries", visited, "0:1 1:1 0:2 1:2 ")
}

func FuzzBatch(f *testing.F) {
	codectest.FuzzMessage(f, Batch{Header: Header{1, 2, 3}, LegacyTransactions: [][]byte{{3}}})
}

func FuzzMessage(f *testing.F) {
	codectest.FuzzMessage(f, Message{Group: 1, Raft: &raftpb.Message{
		Entries: []*raftpb.Entry{{Data: []byte{1}}}, Snapshot: newSnapshot(&wal.Base{Voters: []uint64{1}}),
	}})
}
