package object

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// State is one partition's objects immediately before a transaction.
type State interface {
	// OwnsKey reports whether key belongs to the partition.
	OwnsKey(key string) bool
	// GetRecord returns the record of an owned key, or nil.
	GetRecord(key string) *Record
	// IsPrefixChanged reports whether an owned key under prefix changed after since.
	IsPrefixChanged(prefix string, since Timestamp) bool
}

// MaxCounterSize is the largest object that can hold a counter.
const MaxCounterSize = 32

// evaluation is the working state of one call of Evaluate.
type evaluation struct {
	transaction *Transaction
	version     Timestamp
	state       State
	outcome     Outcome
	writes      []KeyedRecord
	// writeIndexes is nil for a transaction with few mutations, whose writes are searched.
	writeIndexes map[string]int
}

// Evaluate runs the operations of a valid transaction that belong to state, at
// log position version. The outcome covers every way in which they can fail, so
// the writes can be installed unchecked once all partitions agree. A write with
// a nil record is a deletion. CreateParents supplies the remaining writes.
func Evaluate(transaction *Transaction, version Timestamp, state State) (Outcome, []KeyedRecord) {
	e := evaluation{transaction: transaction, version: version, state: state, outcome: Outcome{Version: version}}
	for index := range transaction.Conditions {
		if status := e.checkCondition(&transaction.Conditions[index]); status != StatusApplied {
			return Outcome{Version: version, Status: status, Index: index}, nil
		}
	}
	const maxSearchedCount = 8
	if len(transaction.Mutations) > maxSearchedCount {
		e.writeIndexes = make(map[string]int, len(transaction.Mutations))
	}
	for index := range transaction.Mutations {
		if status := e.applyMutation(index); status != StatusApplied {
			return Outcome{Version: version, Status: status, Index: len(transaction.Conditions) + index}, nil
		}
	}
	return e.outcome, e.writes
}

// getHintedValue returns the value of key with the valid hints made inline.
func (e *evaluation) getHintedValue(key string, record *Record) Value {
	if record == nil {
		return nil
	}
	value := record.Value
	for _, hint := range e.transaction.Hints {
		if hint.Key == key {
			value, _ = swapRange(value, hint.Offset, hint.Digest, NewInlineValue(hint.Data))
		}
	}
	return value
}

// swapRange substitutes replacement at offset if that range of value has digest.
func swapRange(value Value, offset int64, digest []byte, replacement Value) (Value, bool) {
	size := replacement.GetSize()
	current := value.Slice(offset, size)
	if size == 0 || current.GetSize() != size || !bytes.Equal(current.GetDigest(), digest) {
		return value, false
	}
	return value.Splice(offset, replacement), true
}

func parseCounter(value Value) (int64, Status) {
	if value.GetSize() > MaxCounterSize {
		return 0, StatusNotCounter
	}
	data, isAvailable := value.GetBytes()
	if !isAvailable {
		return 0, StatusStale
	}
	if data = bytes.TrimSpace(data); len(data) == 0 {
		return 0, StatusApplied
	}
	count, err := strconv.ParseInt(string(data), 10, 64)
	if err != nil {
		return 0, StatusNotCounter
	}
	return count, StatusApplied
}

func requireTrue(holds bool, failure Status) Status {
	if holds {
		return StatusApplied
	}
	return failure
}

func (e *evaluation) checkCondition(condition *Condition) Status {
	if condition.Kind == IfPrefixUnchanged {
		isRetained := condition.Version >= e.version.Add(-MaxTransactionLifetime)
		return requireTrue(isRetained && !e.state.IsPrefixChanged(condition.Key, condition.Version), StatusConflict)
	}
	if !e.state.OwnsKey(condition.Key) {
		return StatusApplied
	}
	record := e.state.GetRecord(condition.Key)
	switch condition.Kind {
	case IfVersion:
		return requireTrue(record.GetVersion() == condition.Version, StatusConflict)
	case IfRevision:
		return requireTrue(record.GetRevision() == condition.Version, StatusStale)
	case IfFileID:
		return requireTrue(record != nil && record.FileID == uint64(condition.Number), StatusConflict)
	case IfSize:
		return requireTrue(record != nil && record.Size == condition.Number, StatusConflict)
	case IfGeneration:
		return requireTrue(record != nil && record.Generation == condition.Version, StatusConflict)
	case IfCounterAtLeast:
		count, status := parseCounter(e.getHintedValue(condition.Key, record))
		if status != StatusApplied {
			return status
		}
		return requireTrue(count >= condition.Number, StatusConflict)
	case IfBytes:
		length := int64(len(condition.Data))
		if record == nil || condition.Number+length > record.Size {
			return StatusConflict
		}
		data, isAvailable := e.getHintedValue(condition.Key, record).Slice(condition.Number, length).GetBytes()
		if !isAvailable {
			return StatusStale
		}
		return requireTrue(bytes.Equal(data, condition.Data), StatusConflict)
	default:
		return requireTrue(record != nil, StatusConflict)
	}
}

func (e *evaluation) findWrite(key string) (index int, found bool) {
	if e.writeIndexes != nil {
		index, found = e.writeIndexes[key]
		return index, found
	}
	index = slices.IndexFunc(e.writes, func(write KeyedRecord) bool { return write.Key == key })
	return index, index >= 0
}

func (e *evaluation) getRecord(key string) *Record {
	if index, found := e.findWrite(key); found {
		return e.writes[index].Record
	}
	return e.state.GetRecord(key)
}

func (e *evaluation) setRecord(key string, record *Record) {
	if index, found := e.findWrite(key); found {
		e.writes[index].Record = record
		return
	}
	if e.writeIndexes != nil {
		e.writeIndexes[key] = len(e.writes)
	}
	e.writes = append(e.writes, KeyedRecord{Key: key, Record: record})
}

// newRecord returns an empty object that the transaction creates at version.
func newRecord(transaction *Transaction, version Timestamp, key string, uid, gid uint32) Record {
	now := transaction.WallTime
	return Record{Revision: version, Info: Info{
		Version: version, Generation: version, FileID: xxh3.HashStringSeed(key, uint64(version)) | 1,
		Attributes: Attributes{UID: uid, GID: gid, AccessTime: now, ModifyTime: now, ChangeTime: now},
	}}
}

func allocateRecord(source Record) *Record {
	if len(source.Value) != 1 {
		return new(source)
	}
	record := NewSingleExtentRecord()
	extents := record.Value
	extents = append(extents, source.Value[0])
	*record = source
	record.Value = extents
	return record
}

func (e *evaluation) applyMutation(index int) Status {
	mutation := &e.transaction.Mutations[index]
	if !e.state.OwnsKey(mutation.Key) {
		return StatusApplied
	}
	for _, extent := range mutation.Value {
		if extent.IsStored() && !mutation.ReusesBlocks && extent.Block.Deadline < e.version {
			return StatusUploadExpired
		}
	}
	previous := e.getRecord(mutation.Key)
	var record Record
	switch {
	case mutation.Kind == Delete:
		if previous != nil {
			e.setRecord(mutation.Key, nil)
		}
		return StatusApplied
	case mutation.Kind == Relayout:
		e.applyRelayout(mutation, previous)
		return StatusApplied
	case previous == nil && !mutation.Kind.IsCreating():
		return StatusNotFound
	case previous == nil || mutation.Kind == Put && !mutation.KeepIdentity:
		record = newRecord(e.transaction, e.version, mutation.Key, mutation.Attributes.UID, mutation.Attributes.GID)
		record.Mode = mutation.Attributes.Mode
		if mutation.FileID != 0 {
			record.FileID = mutation.FileID
		}
	default:
		record = Record{Info: previous.Info, Revision: e.version, Value: e.getHintedValue(mutation.Key, previous)}
		record.Version, record.ChangeTime = e.version, e.transaction.WallTime
	}
	if status := e.changeContent(index, &record); status != StatusApplied {
		return status
	}
	record.Merge(&mutation.Attributes, mutation.Mask)
	record.Size = record.Value.GetSize()
	if record.Size > MaxObjectSize || len(record.Value) > MaxExtentCount || record.GetExtendedSize() > MaxAttributesSize {
		return StatusTooLarge
	}
	if size := record.GetInlineSize(); size > MaxRecordInlineSize && size > previous.GetInlineSize() {
		return StatusBusy
	}
	e.setRecord(mutation.Key, allocateRecord(record))
	return StatusApplied
}

func (e *evaluation) applyRelayout(mutation *Mutation, previous *Record) {
	if previous == nil {
		return
	}
	value, isSwapped := swapRange(previous.Value, mutation.Number, mutation.Digest, mutation.Value)
	if isSwapped && len(value) <= MaxExtentCount {
		e.setRecord(mutation.Key, allocateRecord(Record{Info: previous.Info, Revision: e.version, Value: value}))
	}
}

func (e *evaluation) changeContent(index int, record *Record) Status {
	mutation := &e.transaction.Mutations[index]
	switch mutation.Kind {
	case Put:
		record.Value, record.Generation = mutation.Value, cmp.Or(mutation.Generation, e.version)
	case Patch:
		record.Value = record.Value.Splice(mutation.Number, mutation.Value)
	case Truncate:
		record.Value = record.Value.Resize(mutation.Number)
	case Append:
		e.outcome.Results = append(e.outcome.Results, Result{MutationIndex: index, Number: record.Size})
		record.Value = record.Value.Splice(record.Size, mutation.Value)
	case Add:
		count, status := parseCounter(record.Value)
		if status != StatusApplied {
			return status
		}
		sum := count + mutation.Number
		if (sum > count) != (mutation.Number > 0) {
			return StatusNotCounter
		}
		e.outcome.Results = append(e.outcome.Results, Result{MutationIndex: index, Number: sum})
		record.Value, record.Generation = NewInlineValue(strconv.AppendInt(nil, sum, 10)), e.version
	default:
		return StatusApplied
	}
	record.ModifyTime = e.transaction.WallTime
	return StatusApplied
}
