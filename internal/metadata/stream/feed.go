package stream

import (
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// Entry is a log entry in a feed.
type Entry struct {
	wal.Position
	// Header is the effective header, computed from the entries before it (H2).
	// An entry without a batch repeats the previous header.
	Header
	// Raft is the entry as the group stores it. It is nil in a feed's base, and may be a stub.
	Raft *raftpb.Entry
	// IsFiltered says that Raft lacks transactions that this process does not need.
	IsFiltered bool
	// IsAhead says that Timestamp comes from NewAheadBatch.
	IsAhead bool
	// endOffset is the running total of bytes through this entry, before filtering.
	endOffset int64
}

// GetBatch returns the encoded batch, or nil if the entry holds none.
func (e *Entry) GetBatch() []byte {
	if !IsBatch(e.Raft) {
		return nil
	}
	return trimChecksum(e.Raft.GetData())
}

// IsBatch reports whether a stream's entry holds a batch.
func IsBatch(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) >= HeaderSize
}

// HasTransactions reports whether the entry is a non-empty batch.
func (e *Entry) HasTransactions() bool { return HasTransactions(e.Raft) }

// HasTransactions reports whether a stream's entry is a non-empty batch.
func HasTransactions(entry *raftpb.Entry) bool {
	return IsBatch(entry) && len(trimChecksum(entry.GetData())) > HeaderSize+1
}

// Feed is a process's in-memory copy of one stream. It is filled from the local
// voter or from any peer (H11), and its uncommitted suffix may be replaced.
//
// Invariant: base index <= commit index <= last index.
type Feed struct {
	// entries[0] is the base: the last truncated entry.
	entries     []Entry
	commitIndex uint64
	// knownCommit is the highest entry known to be committed, here or not.
	knownCommit wal.Position
	// filteredIndex is the highest index of a filtered entry.
	filteredIndex uint64
	// spilledIndex is the highest index of an entry that may be a stub.
	spilledIndex uint64
	// replacedThrough is the highest timestamp of any entry that was discarded
	// before it was known to be committed.
	replacedThrough object.Timestamp
}

// Reset empties the feed and restarts it after a committed entry.
func (f *Feed) Reset(base wal.Position, header Header) {
	if len(f.entries) > 0 {
		f.replacedThrough = max(f.replacedThrough, f.GetLast().Timestamp)
	}
	f.entries, f.commitIndex, f.filteredIndex = []Entry{{Position: base, Header: header}}, base.Index, 0
	f.spilledIndex = 0
	f.Commit(base)
}

// GetReplacedThrough returns the highest timestamp of any discarded entry.
func (f *Feed) GetReplacedThrough() object.Timestamp { return f.replacedThrough }

// IsCompleteAfter reports whether no entry after index is filtered. Only such
// entries may be passed on.
func (f *Feed) IsCompleteAfter(index uint64) bool { return f.filteredIndex <= index }

// Complete replaces the filtered entries by those of a voter's log, as far as it has them.
func (f *Feed) Complete(group *Group) {
	for f.filteredIndex = min(f.filteredIndex, f.GetLast().Index); f.filteredIndex > f.GetBase().Index; f.filteredIndex-- {
		entry := f.GetEntry(f.filteredIndex)
		if !entry.IsFiltered {
			continue
		}
		source := group.GetEntry(entry.Index)
		if source.GetTerm() != entry.Term {
			return
		}
		entry.Raft, entry.IsFiltered = source, false
		if IsStub(source) {
			f.spilledIndex = max(f.spilledIndex, entry.Index)
		}
	}
}

// GetBase returns the last truncated entry.
func (f *Feed) GetBase() *Entry { return &f.entries[0] }

// GetLast returns the last entry.
func (f *Feed) GetLast() *Entry { return &f.entries[len(f.entries)-1] }

// GetCommitted returns the last committed entry.
func (f *Feed) GetCommitted() *Entry { return f.GetEntry(f.commitIndex) }

// GetKnownCommit returns the highest entry that is committed anywhere.
func (f *Feed) GetKnownCommit() wal.Position { return f.knownCommit }

// GetEntry returns the entry at index, or nil. It is valid until the feed changes.
func (f *Feed) GetEntry(index uint64) *Entry {
	if index < f.GetBase().Index || index > f.GetLast().Index {
		return nil
	}
	return &f.entries[index-f.GetBase().Index]
}

// GetEntries returns the entries after index, which the feed must contain.
func (f *Feed) GetEntries(index uint64) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, f.GetLast().Index-index)
	for offset := range entries {
		entries[offset] = f.GetEntry(index + 1 + uint64(offset)).Raft
	}
	return entries
}

// HasTransactions reports whether a committed batch after timestamp after and
// through timestamp through is not empty.
func (f *Feed) HasTransactions(after, through object.Timestamp) bool {
	for entry := f.FindThrough(through); entry != nil && entry.Timestamp > after; entry = f.GetEntry(entry.Index - 1) {
		if entry.HasTransactions() {
			return true
		}
	}
	return false
}

// GetSize returns the bytes of the entries after index after through index through.
func (f *Feed) GetSize(after, through uint64) int64 {
	clamp := func(index uint64) *Entry { return f.GetEntry(min(max(index, f.GetBase().Index), f.GetLast().Index)) }
	return clamp(through).endOffset - clamp(after).endOffset
}

// Contains reports whether the feed has the entry at position.
func (f *Feed) Contains(position wal.Position) bool {
	entry := f.GetEntry(position.Index)
	return entry != nil && entry.Term == position.Term
}

// EntryOverhead approximates the memory of an entry apart from its data.
const EntryOverhead = 256

// Append adds the entries that follow previous in some replica's log, and calls
// receive for each one that is new. It returns false if previous is missing.
func (f *Feed) Append(previous wal.Position, entries []*raftpb.Entry, receive func(*Entry)) bool {
	return f.AppendFiltered(previous, entries, nil, receive)
}

// AppendFiltered is Append for entries whose data had the lengths in sizes before
// it was filtered. Every process thereby computes the same size of the log.
func (f *Feed) AppendFiltered(previous wal.Position, entries []*raftpb.Entry, sizes []int, receive func(*Entry)) bool {
	if previous.Index > f.commitIndex && !f.Contains(previous) {
		return false
	}
	for offset, source := range entries {
		position := wal.Position{Index: source.GetIndex(), Term: source.GetTerm()}
		// A source that disagrees with a committed entry holds a dead branch.
		if previous.Index == f.commitIndex && !f.Contains(previous) || position.Index != previous.Index+1 {
			return false
		}
		previous = position
		if position.Index <= f.commitIndex || f.Contains(position) {
			continue
		}
		if position.Index <= f.GetLast().Index {
			f.replacedThrough = max(f.replacedThrough, f.GetLast().Timestamp)
		}
		f.entries, f.spilledIndex = f.entries[:position.Index-f.GetBase().Index], min(f.spilledIndex, position.Index-1)
		last, size := f.GetLast(), getDataSize(source)
		if IsStub(source) {
			f.spilledIndex = position.Index
		}
		isFiltered := offset < len(sizes) && sizes[offset] > size
		if isFiltered {
			size, f.filteredIndex = sizes[offset], position.Index
		}
		entry := Entry{position, last.Header, source, isFiltered, last.IsAhead, last.endOffset + int64(size+EntryOverhead)}
		if batch := entry.GetBatch(); batch != nil {
			header := ReadHeader(batch)
			entry.Timestamp, entry.IsAhead = max(header.Timestamp, last.Timestamp.Add(time.Microsecond)), isAhead(batch)
			entry.MapVersion = max(header.MapVersion, last.MapVersion)
			entry.ClusterVersion = max(header.ClusterVersion, last.ClusterVersion)
		}
		f.entries = append(f.entries, entry)
		receive(f.GetLast())
	}
	f.Commit(f.knownCommit)
	return true
}

// findShared returns the highest index up to limit at which the feed certainly
// equals a log that contains position, or zero. Two logs with entries of one
// term both follow that term's leader up to the lower of those entries.
func (f *Feed) findShared(position wal.Position, limit uint64) uint64 {
	position.Index = min(position.Index, limit)
	if !f.Contains(position) {
		return 0
	}
	return position.Index
}

// FindShared returns the highest index through which the feed equals a log that
// contains position, or zero if that is unknown.
func (f *Feed) FindShared(position wal.Position) uint64 {
	return f.findShared(position, f.GetLast().Index)
}

// Commit records that the entry at position is committed. It affects the feed
// only where the terms agree (H3).
func (f *Feed) Commit(position wal.Position) {
	if position.Index > f.knownCommit.Index {
		f.knownCommit = position
	}
	f.commitIndex = max(f.commitIndex, f.FindShared(position))
}

// MatchReceipt returns the highest committed index that a process has received
// if its log contained receipt, or zero if that is unknown (H12).
func (f *Feed) MatchReceipt(receipt wal.Position) uint64 { return f.findShared(receipt, f.commitIndex) }

// FindLast returns the last committed entry that satisfies isCovered, or the
// base. isCovered must hold for a prefix of the feed.
func (f *Feed) FindLast(isCovered func(*Entry) bool) *Entry {
	count := int(f.commitIndex - f.GetBase().Index)
	return &f.entries[sort.Search(count, func(index int) bool { return !isCovered(&f.entries[index+1]) })]
}

// FindThrough returns the last committed entry at or before timestamp, or the base.
func (f *Feed) FindThrough(timestamp object.Timestamp) *Entry {
	return f.FindLast(func(entry *Entry) bool { return entry.Timestamp <= timestamp })
}

// Truncate drops the committed entries at or before timestamp.
func (f *Feed) Truncate(timestamp object.Timestamp) {
	count := f.FindThrough(timestamp).Index - f.GetBase().Index
	clear(f.entries[:count])
	f.entries = f.entries[count:]
	f.GetBase().Raft = nil
}

// GetClosed returns the timestamp through which all feeds are committed.
func GetClosed(feeds []*Feed) object.Timestamp {
	closed := feeds[0].GetCommitted().Timestamp
	for _, feed := range feeds[1:] {
		closed = min(closed, feed.GetCommitted().Timestamp)
	}
	return closed
}

// GetArrived returns the timestamp through which all feeds have entries, committed or not.
func GetArrived(feeds []*Feed) object.Timestamp {
	arrived := feeds[0].GetLast().Timestamp
	for _, feed := range feeds[1:] {
		arrived = min(arrived, feed.GetLast().Timestamp)
	}
	return arrived
}

// GetClusterVersion returns the version under whose rules the batches at timestamp execute: the highest
// that any stream has stamped through timestamp. All streams thereby switch together, and replay needs
// only the log (H32). Every feed must be committed through timestamp, and not truncated beyond it.
func GetClusterVersion(feeds []*Feed, timestamp object.Timestamp) (version protocol.Version) {
	for _, feed := range feeds {
		version = max(version, feed.FindThrough(timestamp).ClusterVersion)
	}
	return version
}

// Merge visits the committed batches in (after, limit], in (timestamp,
// stream) order, and returns the timestamp through which it visited them all.
// It stops at the end of the first timestamp in which visit returned false.
// No feed may be truncated beyond after.
func Merge(feeds []*Feed, after, limit object.Timestamp, visit func(stream int, entry *Entry) bool) object.Timestamp {
	through := min(GetClosed(feeds), limit)
	if through <= after {
		return after
	}
	var cursors [object.MaxStreamCount]uint64
	for stream, feed := range feeds {
		cursors[stream] = feed.FindThrough(after).Index + 1
	}
	for {
		var next *Entry
		nextStream := 0
		for stream, feed := range feeds {
			if cursors[stream] > feed.commitIndex {
				continue
			}
			if entry := feed.GetEntry(cursors[stream]); next == nil || entry.Timestamp < next.Timestamp {
				next, nextStream = entry, stream
			}
		}
		if next == nil || next.Timestamp > through {
			return through
		}
		cursors[nextStream]++
		if next.HasTransactions() && !visit(nextStream, next) {
			through = next.Timestamp
		}
	}
}
