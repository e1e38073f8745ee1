package stream

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// spilledStorage is a raft.MemoryStorage behind a prefix of stubs.
type spilledStorage struct {
	*raft.MemoryStorage
	// stubs holds the results of NewStub for the entries after baseTerm's. MemoryStorage is compacted through the last.
	stubs    []*raftpb.Entry
	baseTerm uint64
	// zeros is the data of all placeholders.
	zeros []byte
}

// getSpilledIndex returns the index after which the entries are in memory.
func (s *spilledStorage) getSpilledIndex() uint64 {
	first, _ := s.MemoryStorage.FirstIndex()
	return first - 1
}

func (s *spilledStorage) getBaseIndex() uint64 { return s.getSpilledIndex() - uint64(len(s.stubs)) }

// FirstIndex implements raft.Storage.
func (s *spilledStorage) FirstIndex() (uint64, error) { return s.getBaseIndex() + 1, nil }

// Term implements raft.Storage.
func (s *spilledStorage) Term(index uint64) (uint64, error) {
	if len(s.stubs) == 0 {
		return s.MemoryStorage.Term(index)
	}
	switch baseIndex := s.getBaseIndex(); {
	case index < baseIndex || index >= s.getSpilledIndex():
		return s.MemoryStorage.Term(index)
	case index == baseIndex:
		return s.baseTerm, nil
	default:
		return s.stubs[index-baseIndex-1].GetTerm(), nil
	}
}

// Entries implements raft.Storage. For a stub it returns a placeholder of the batch's length, by which Raft
// limits its messages and the bytes in flight. The sender of a message replaces those, and may do so in place.
func (s *spilledStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if len(s.stubs) == 0 || low <= s.getBaseIndex() || low > s.getSpilledIndex() {
		return s.MemoryStorage.Entries(low, high, maxSize)
	}
	var entries []*raftpb.Entry
	size := uint64(0)
	for _, entry := range s.getStubs(low, high) {
		dataSize := getDataSize(entry)
		size += uint64(dataSize + EntryOverhead)
		if size > maxSize && len(entries) > 0 {
			break
		}
		if IsStub(entry) {
			if len(s.zeros) < dataSize {
				s.zeros = make([]byte, dataSize)
			}
			entry = replaceData(entry, s.zeros[:dataSize])
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// getStubs returns those from index low, which is after the base, to before index high.
func (s *spilledStorage) getStubs(low, high uint64) []*raftpb.Entry {
	first, end := s.getBaseIndex()+1, s.getSpilledIndex()+1
	return s.stubs[min(low, end)-first : min(high, end)-first]
}

// getEntries returns the entries and stubs from index low to before index high, which the log must contain.
func (s *spilledStorage) getEntries(low, high uint64) []*raftpb.Entry {
	var stubs, entries []*raftpb.Entry
	if len(s.stubs) > 0 {
		stubs = s.getStubs(low, high)
	}
	if low += uint64(len(stubs)); low < high {
		var err error
		entries, err = s.MemoryStorage.Entries(low, high, math.MaxUint64)
		mustSucceed(err)
	}
	if len(stubs) == 0 {
		return entries
	}
	return slices.Concat(stubs, entries)
}

// spillEntries replaces the entries through index, which are committed and durable, by stubs.
func (s *spilledStorage) spillEntries(index uint64) {
	spilledIndex := s.getSpilledIndex()
	if index <= spilledIndex {
		return
	}
	if len(s.stubs) == 0 {
		s.baseTerm, _ = s.MemoryStorage.Term(spilledIndex)
	}
	entries := s.getEntries(spilledIndex+1, index+1)
	mustSucceed(s.MemoryStorage.Compact(index))
	for _, entry := range entries {
		s.stubs = append(s.stubs, NewStub(entry, InVoterLog))
	}
}

// Compact drops the entries through index.
func (s *spilledStorage) Compact(index uint64) error {
	if index > s.getSpilledIndex() {
		s.stubs, s.zeros = nil, nil
		return s.MemoryStorage.Compact(index)
	}
	count := index - s.getBaseIndex()
	s.baseTerm = s.stubs[count-1].GetTerm()
	clear(s.stubs[:count])
	s.stubs = s.stubs[count:]
	return nil
}

// ApplySnapshot drops all entries.
func (s *spilledStorage) ApplySnapshot(snapshot *raftpb.Snapshot) error {
	s.stubs = nil
	return s.MemoryStorage.ApplySnapshot(snapshot)
}

// adoptStubs spills a recovered log through its last stub.
func (g *Group) adoptStubs(recovered []*raftpb.Entry) {
	for _, entry := range slices.Backward(recovered) {
		if g.config.SummarySize > 0 && IsStub(entry) {
			g.storage.spillEntries(entry.GetIndex())
			return
		}
	}
}

// SpillEntries frees the data of the applied entries through index. Raft applies only what is durable.
func (g *Group) SpillEntries(index uint64) { g.storage.spillEntries(min(index, g.appliedIndex)) }

// GetSpilledEntry returns the result of NewStub for the entry at index, or nil if the log lacks it or has it in memory.
func (g *Group) GetSpilledEntry(index uint64) *raftpb.Entry {
	if index > g.storage.getSpilledIndex() {
		return nil
	}
	return g.GetEntry(index)
}

// GetSpilledIndex returns the index after which the feed has the data of every entry in memory.
func (f *Feed) GetSpilledIndex() uint64 { return max(f.spilledIndex, f.GetBase().Index) }

// SpillEntry replaces the first entry in memory, which is committed, by stub. It ignores any other stub.
func (f *Feed) SpillEntry(stub *raftpb.Entry) {
	if index := stub.GetIndex(); index == f.GetSpilledIndex()+1 {
		f.GetEntry(index).Raft, f.spilledIndex = stub, index
	}
}
