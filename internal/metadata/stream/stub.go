package stream

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A stub replaces in memory a committed batch whose data is only on the disk. It has the batch's header, a
// zero where a batch has its count of legacy transactions and another for its format version, which no
// executor accepts (H32), then its Location and the length of the batch. No stub is sent or stored,
// and a receiver would refuse one as damaged.
const (
	stubLocationOffset = HeaderSize + 2
	stubSize           = stubLocationOffset + 1 + 4
)

// Location says which log has the data of a stub.
type Location uint8

// The locations.
const (
	// InVoterLog is the write-ahead log of the process's groups.
	InVoterLog Location = iota
	// InSpillLog is the log of the entries that a feed has and the process's group lacks.
	InSpillLog
)

// NewStub returns entry without the memory of its data, which is at location. An entry without
// transactions is copied instead, because its data may be part of a larger buffer.
func NewStub(entry *raftpb.Entry, location Location) *raftpb.Entry {
	data := entry.GetData()
	if HasTransactions(entry) && len(data) > stubSize {
		stub := append(append(make([]byte, 0, stubSize), data[:HeaderSize]...), 0, 0, byte(location))
		return replaceData(entry, binary.LittleEndian.AppendUint32(stub, uint32(len(data))))
	}
	return CloneEntry(entry)
}

// CloneEntry returns entry with its own copy of the data.
func CloneEntry(entry *raftpb.Entry) *raftpb.Entry {
	return replaceData(entry, slices.Clone(entry.GetData()))
}

func replaceData(entry *raftpb.Entry, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: entry.Index, Term: entry.Term, Type: entry.Type, Data: data}
}

// IsStub reports whether the data of a stream's entry must be read from the disk. That holds for the
// placeholders of spilledStorage.Entries too.
func IsStub(entry *raftpb.Entry) bool {
	data := entry.GetData()
	return HasTransactions(entry) && len(data) >= stubSize && data[HeaderSize] == 0 && data[HeaderSize+1] == 0
}

// GetLocation returns where the data of stub is.
func GetLocation(stub *raftpb.Entry) Location { return Location(stub.GetData()[stubLocationOffset]) }

// getDataSize returns the length of entry's data, or of the data that it stands for.
func getDataSize(entry *raftpb.Entry) int {
	data := entry.GetData()
	if len(data) == stubSize && IsStub(entry) {
		return int(binary.LittleEndian.Uint32(data[stubLocationOffset+1:]))
	}
	return len(data)
}
