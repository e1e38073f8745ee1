package stream

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// maxTermStartCount bounds wal.Base.TermStarts.
const maxTermStartCount = 64

// recordTermStarts adds to the base the first entry of each term through index, which the log must contain.
func (g *Group) recordTermStarts(index uint64) {
	base := &g.storage.base
	for start := base.Position; ; {
		offset := sort.Search(int(index-start.Index), func(offset int) bool {
			position, _ := g.GetPosition(start.Index + 1 + uint64(offset))
			return position.Term > start.Term
		})
		if start.Index+uint64(offset) == index {
			return
		}
		start, _ = g.GetPosition(start.Index + 1 + uint64(offset))
		// A queued write of the base shares the previous array.
		base.TermStarts = append(slices.Clone(base.TermStarts[max(0, len(base.TermStarts)+1-maxTermStartCount):]), start)
	}
}

// FindDivergence returns an entry that the sender of message has committed, if it cannot be in one log with this
// voter's committed entries. A quorum that included old copies of disks has then replaced those entries.
func (g *Group) FindDivergence(message *raftpb.Message) (other wal.Position, found bool) {
	if message.GetTo() != g.config.ID || message.GetType() != raftpb.MsgApp && message.GetType() != raftpb.MsgSnap {
		return other, false
	}
	committed, _ := g.GetPosition(g.hardState.Commit)
	isDivergent := func(other wal.Position) bool {
		if other.Index > committed.Index {
			return other.Term < committed.Term
		}
		own, found := g.GetPosition(other.Index)
		return other.Term > committed.Term || found && own != other
	}
	if message.GetType() == raftpb.MsgSnap {
		var base wal.Base
		mustSucceed(codec.Decode(message.GetSnapshot().GetData(), (*snapshotData)(&base)))
		for _, other = range append(base.TermStarts, base.Position) {
			if isDivergent(other) {
				return other, true
			}
		}
		return other, false
	}
	other = wal.Position{Index: message.GetIndex(), Term: message.GetLogTerm()}
	for entries := message.GetEntries(); other.Index <= message.GetCommit(); entries = entries[1:] {
		if isDivergent(other) {
			return other, true
		}
		if len(entries) == 0 || other.Index >= committed.Index {
			break
		}
		other = wal.Position{Index: entries[0].GetIndex(), Term: entries[0].GetTerm()}
	}
	return other, false
}

// findReplacedByBase returns the entries that a log with base certainly lacks.
func (g *Group) findReplacedByBase(base *wal.Base) []*raftpb.Entry {
	entries := g.GetEntries(g.storage.base.Index)
	first := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() > base.Index || slices.ContainsFunc(base.TermStarts, func(start wal.Position) bool {
			// The entry lies in a later term of that log, or precedes the start of its own.
			return start.Index <= entry.GetIndex() && start.Term > entry.GetTerm() || start.Index > entry.GetIndex() && start.Term <= entry.GetTerm()
		})
	})
	if first < 0 {
		return nil
	}
	return entries[first:]
}
