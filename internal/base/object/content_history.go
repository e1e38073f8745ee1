package object

import (
	"encoding/binary"
	"math"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// ContentHistory says how an object's content last changed. A writer that knows an earlier version
// learns from it what others have done since, without comparing bytes. A move keeps it,
// unless the object is empty.
//
// Invariant: Generation <= OverwriteVersion <= ChangeVersion <= Version.
type ContentHistory struct {
	// ChangeVersion is the version of the last change of the content.
	ChangeVersion Timestamp
	// OverwriteVersion is the version of the last such change that was not an Append.
	OverwriteVersion Timestamp
	// SizeBeforeAppends is the size after that change. All later bytes were appended.
	SizeBeforeAppends int64
	// UnknownThrough, unless it is zero, is a version through which the changes were not recorded.
	// The other fields then describe that version as one that overwrote the content in place.
	UnknownThrough Timestamp
}

// Code implements codec.Message.
func (h *ContentHistory) Code(c *codec.Coder) {
	codec.Uint(c, &h.ChangeVersion)
	appendDuration := h.ChangeVersion - h.OverwriteVersion
	codec.Uint(c, &appendDuration)
	if c.IsDecoding() {
		h.OverwriteVersion = h.ChangeVersion - appendDuration
	}
	codec.Int(c, &h.SizeBeforeAppends)
	codec.Uint(c, &h.UnknownThrough)
}

func (h ContentHistory) storeIn(fields codec.Fields) codec.Fields {
	return fields.With(tagContentHistory, string(codec.Append(make([]byte, 0, 32), &h)))
}

func findContentHistory(fields codec.Fields) (history ContentHistory, isFound bool) {
	encoded := fields.Get(tagContentHistory)
	return history, encoded != "" && codec.Decode([]byte(encoded), &history) == nil
}

func newOverwriteHistory(info *Info) ContentHistory {
	return ContentHistory{ChangeVersion: info.Version, OverwriteVersion: info.Version, SizeBeforeAppends: info.Size}
}

// GetContentHistory returns false, with UnknownThrough set, for a version that a change in place or a move
// made before cluster version 5. The Info must be as a node returned it.
func (i *Info) GetContentHistory() (ContentHistory, bool) {
	if i.Fields != "" {
		if history, isFound := findContentHistory(i.Fields); isFound {
			return history, true
		}
	}
	// An object that was only put needs no field.
	history := newOverwriteHistory(i)
	if i.Version != i.Generation {
		history.UnknownThrough = i.Version
	}
	return history, history.UnknownThrough == 0
}

// IsPutVersion reports whether version may be that of the Put which began the generation. That is above the Generation
// if the Put has given a provisional one, as a batch of write-behind does.
func (i *Info) IsPutVersion(version Timestamp) bool {
	history, isRecorded := i.GetContentHistory()
	return version == i.Generation || isRecorded && version != 0 && version == history.UnknownThrough
}

// KeepContentHistory makes m, the Put of a move, give its object the history of source.
func (m *Mutation) KeepContentHistory(source *Info) {
	history, _ := source.GetContentHistory()
	m.Fields = history.storeIn(m.Fields)
}

// DropContentHistory undoes KeepContentHistory.
func (m *Mutation) DropContentHistory() {
	if m.Fields != "" {
		m.Fields = m.Fields.With(tagContentHistory, "")
	}
}

// WriteTime says when the writer of a mutation wrote its last byte.
type WriteTime struct {
	// Age is a lower bound for the time from that write until the mutation was sent.
	Age time.Duration
	// ClockID, unless it is zero, names the monotonic clock that read ClockTime during that write. They need protocol.V6.
	ClockID   uint64
	ClockTime time.Duration
}

// maxWriteTimeLength bounds an encoded WriteTime, and maxWriteAgeLength one from before protocol.V6.
const maxWriteTimeLength, maxWriteAgeLength = 2*binary.MaxVarintLen64 + 8, binary.MaxVarintLen64

// MarkUnconditional says that the writer would have made m whatever content its key has. It needs protocol.V5.
func (m *Mutation) MarkUnconditional(written WriteTime) {
	encoded := binary.AppendUvarint(make([]byte, 0, maxWriteTimeLength), uint64(max(written.Age.Microseconds(), 0)))
	if written.ClockID != 0 {
		encoded = binary.AppendUvarint(binary.LittleEndian.AppendUint64(encoded, written.ClockID), uint64(written.ClockTime))
	}
	m.Fields = m.Fields.With(tagUnconditional, string(encoded))
}

// DropWriteClock keeps only the Age of the WriteTime of m, if it has one. Before protocol.V6 executors ignore a longer one.
func (m *Mutation) DropWriteClock() {
	encoded := m.Fields.Get(tagUnconditional)
	if _, length := binary.Uvarint([]byte(encoded)); length > 0 && length < len(encoded) {
		m.Fields = m.Fields.With(tagUnconditional, encoded[:length])
	}
}

// GetIndependentWrite returns the last version at which a mutation with MarkUnconditional set every byte of
// the content, or zero, and the WriteTime of that mutation.
func (i *Info) GetIndependentWrite() (_ Timestamp, written WriteTime) {
	encoded := []byte(i.Fields.Get(tagIndependentWrite))
	takeNumber := func() uint64 {
		number, length := binary.Uvarint(encoded)
		encoded = encoded[max(length, 0):]
		return number
	}
	version := Timestamp(takeNumber())
	written.Age = time.Duration(min(takeNumber(), math.MaxUint32)) * time.Microsecond
	if len(encoded) > 8 {
		written.ClockID, encoded = binary.LittleEndian.Uint64(encoded), encoded[8:]
		written.ClockTime = time.Duration(takeNumber())
	}
	return version, written
}

// updateIndependentWrite follows a mutation of record. It must not use the transaction's conditions,
// of which a replica may have only a part (I2).
func (e *evaluation) updateIndependentWrite(record *Record, mutation *Mutation) {
	writeTime, maxLength := mutation.Fields.Get(tagUnconditional), maxWriteTimeLength
	if e.transaction.ClusterVersion < protocol.V6 {
		maxLength = maxWriteAgeLength
	}
	setsEveryByte := mutation.Kind == Put || mutation.Kind == Patch && mutation.Number == 0 && mutation.Value.GetSize() == record.Size
	if writeTime != "" && len(writeTime) <= maxLength && setsEveryByte {
		record.Fields = record.Fields.With(tagIndependentWrite, string(binary.AppendUvarint(nil, uint64(e.version)))+writeTime)
	}
}

// updateContentHistory sets the history of record, which mutation has made from previous.
func (e *evaluation) updateContentHistory(record, previous *Record, mutation *Mutation) {
	if e.transaction.ClusterVersion < protocol.V5 {
		return
	}
	e.updateIndependentWrite(record, mutation)
	history := newOverwriteHistory(&record.Info)
	switch {
	case mutation.Kind == Put && mutation.Generation != 0:
		moved, isFound := findContentHistory(mutation.Fields)
		if isFound {
			history = moved
		} else {
			history.UnknownThrough = e.version
		}
	case mutation.Kind == Append && previous == nil:
		history.SizeBeforeAppends = 0
	case mutation.Kind == Append:
		history, _ = previous.GetContentHistory()
		history.ChangeVersion = e.version
	case mutation.Kind == SetAttributes:
		history, _ = previous.GetContentHistory()
	default:
	}
	if record.Generation != e.version || history != newOverwriteHistory(&record.Info) {
		record.Fields = history.storeIn(record.Fields)
	} else if record.Fields.Get(tagContentHistory) != "" {
		record.Fields = record.Fields.With(tagContentHistory, "")
	}
}

// MarkProvisional says that the versions in i, apart from its Generation, are below those that its commit will give it.
func (i *Info) MarkProvisional() { i.Fields = i.Fields.With(tagProvisional, "\x01") }

// IsProvisional reports whether MarkProvisional has been called.
func (i *Info) IsProvisional() bool { return i.Fields.Get(tagProvisional) != "" }
