package object

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// State is one partition's objects immediately before a transaction. A State whose
// trees have stored pages is also a PageLoader.
type State interface {
	// OwnsKey reports whether key belongs to the partition.
	OwnsKey(key string) bool
	// GetRecord returns the record of an owned key, or nil.
	GetRecord(key string) *Record
	// IsPrefixChanged reports whether an owned key under prefix changed after since.
	IsPrefixChanged(prefix string, since Timestamp) bool
}

// ReadErrorHandler is a State that learns when a page could not be read, which makes the result of Evaluate meaningless.
type ReadErrorHandler interface {
	HandleReadError(err error)
}

// MaxCounterSize is the largest object that can hold a counter.
const MaxCounterSize = 32

// UnmodifiedAttribute is an extended attribute that the next change of the content removes.
const UnmodifiedAttribute = "tierstore.unmodified"

// evaluation is the working state of one call of Evaluate.
type evaluation struct {
	transaction *Transaction
	version     Timestamp
	state       State
	outcome     Outcome
	writes      []KeyedRecord
	// writeIndexes is nil for a transaction with few mutations, whose writes are searched.
	writeIndexes map[string]int
	hints        map[string]*keyHints
	reader       TreeReader
	meter        CostMeter
}

// Evaluate runs the operations of a valid transaction that belong to state, at
// log position version. The outcome covers every way in which they can fail, so
// the writes can be installed unchecked once all partitions agree. A write with
// a nil record is a deletion. CreateParents supplies the remaining writes.
func Evaluate(transaction *Transaction, version Timestamp, state State) (Outcome, []KeyedRecord) {
	e := evaluation{transaction: transaction, version: version, state: state, outcome: Outcome{Version: version}}
	e.hints = indexHints(transaction.Hints)
	e.reader.Loader, _ = state.(PageLoader)
	e.meter, _ = state.(CostMeter)
	defer func() {
		if handler, ok := state.(ReadErrorHandler); ok && e.reader.Err != nil {
			handler.HandleReadError(e.reader.Err)
		}
	}()
	for index := range transaction.Conditions {
		e.spendCost(transaction.Conditions[index].getCost())
		status := e.checkCondition(&transaction.Conditions[index])
		if status != StatusApplied {
			return Outcome{Version: version, Status: status, Index: index}, nil
		}
	}
	const maxSearchedCount = 8
	if len(transaction.Mutations) > maxSearchedCount {
		e.writeIndexes = make(map[string]int, len(transaction.Mutations))
	}
	for index := range transaction.Mutations {
		status := e.applyMutation(index)
		if status != StatusApplied {
			return Outcome{Version: version, Status: status, Index: len(transaction.Conditions) + index}, nil
		}
	}
	return e.outcome, e.writes
}

func (e *evaluation) parseCounter(record *Record) (int64, Status) {
	if record == nil {
		return 0, StatusApplied
	}
	if record.Size > MaxCounterSize {
		return 0, StatusNotCounter
	}
	data, isAvailable := e.reader.GetValue(record).GetBytes()
	if !isAvailable {
		return 0, StatusStale
	}
	count, isCounter := ParseCounter(data)
	return count, requireTrue(isCounter, StatusNotCounter)
}

// ParseCounter returns the value of the counter with the content data.
func ParseCounter(data []byte) (count int64, isCounter bool) {
	text := bytes.TrimSpace(data)
	count, err := strconv.ParseInt(string(text), 10, 64)
	if len(data) > MaxCounterSize || err != nil && len(text) > 0 {
		return 0, false
	}
	return count, true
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
		prefix := condition.Key
		if condition.Number == CoversOnlyEntries {
			prefix = GetEntryChangeKey(prefix)
		}
		return requireTrue(isRetained && !e.state.IsPrefixChanged(prefix, condition.Version), StatusConflict)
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
	case IfUnreserved:
		isSameFile := record != nil && record.FileID == uint64(condition.Number)
		return requireTrue(isSameFile && !record.IsReserved(e.version), StatusConflict)
	case IfAccess:
		if record == nil || record.FileID != uint64(condition.Number) {
			return StatusConflict
		}
		access := record.EncodeAccess()
		return requireTrue(bytes.Equal(access[:], condition.Data), StatusConflict)
	case IfSize:
		return requireTrue(record != nil && record.Size == condition.Number, StatusConflict)
	case IfGeneration:
		return requireTrue(record != nil && record.Generation == condition.Version, StatusConflict)
	case IfCounterAtLeast:
		count, status := e.parseCounter(e.getHintedRecord(condition.Key, record))
		if status != StatusApplied {
			return status
		}
		return requireTrue(count >= condition.Number, StatusConflict)
	case IfBytes:
		length := int64(len(condition.Data))
		if record == nil || condition.Number+length > record.Size {
			return StatusConflict
		}
		return e.compareBytes(e.getHintedRecord(condition.Key, record), condition.Number, condition.Data)
	default:
		return requireTrue(record != nil, StatusConflict)
	}
}

// compareBytes checks a range that lies inside record. It is stale if any part of it is stored.
func (e *evaluation) compareBytes(record *Record, offset int64, expected []byte) Status {
	isEqual, filter := true, extentFilter{start: offset, end: offset + int64(len(expected))}
	for position, extent := range e.reader.iterateExtents(record, filter) {
		extent = extent.clip(filter.start-position, filter.end-position)
		part := expected[max(position-offset, 0):][:extent.Length]
		switch {
		case extent.IsStored():
			return StatusStale
		case extent.IsInline():
			isEqual = isEqual && bytes.Equal(extent.Data, part)
		default:
			isEqual = isEqual && bytes.Count(part, []byte{0}) == len(part)
		}
	}
	return requireTrue(isEqual, StatusConflict)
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

// DeriveFileID returns the FileID of an object that is created at version without one.
func DeriveFileID(key string, version Timestamp) uint64 {
	return xxh3.HashStringSeed(key, uint64(version)) | 1
}

// newRecord returns an empty object that the transaction creates at version.
func newRecord(transaction *Transaction, version Timestamp, key string, uid, gid uint32) Record {
	now := transaction.WallTime
	return Record{Revision: version, Info: Info{
		Version: version, Generation: version, FileID: DeriveFileID(key, version),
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
	// Every partition has the whole set, so all of them give this verdict.
	if mutation.ChangesPolicy() && !e.getPolicies().hasRoomFor(mutation) {
		return StatusTooLarge
	}
	if !e.state.OwnsKey(mutation.Key) {
		return StatusApplied
	}
	e.spendCost(mutation.GetCost())
	for _, extent := range mutation.Value {
		if extent.IsStored() && !mutation.ReusesBlocks && extent.Block.Deadline < e.version {
			return StatusUploadExpired
		}
	}
	previous := e.getRecord(mutation.Key)
	source, status, isDone := e.findRestoreSource(mutation, previous)
	if isDone {
		return status
	}
	var record Record
	reserved := e.getReservedRecord(mutation, previous)
	switch {
	case mutation.Kind == Delete:
		if previous == nil {
			return StatusApplied
		}
		isDeleted, status := e.checkDeletion(mutation, previous)
		if isDeleted {
			e.setRecord(mutation.Key, nil)
		}
		return status
	case mutation.Kind == Relayout:
		if requested, isFound := findReadReservation(mutation.Fields); isFound {
			return e.changeReadReservation(mutation.Key, requested, previous)
		}
		e.applyRelayout(mutation, previous)
		return StatusApplied
	case previous != nil && !e.transaction.IsLegacy && mutation.isDeferredBy(previous, e.version), e.isDeferredByReader(mutation, reserved):
		return StatusStale
	case previous == nil && !mutation.Kind.IsCreating():
		return StatusNotFound
	case previous == nil || mutation.Kind == Put && mutation.Overwrite != KeepAttributes:
		record = newRecord(e.transaction, e.version, mutation.Key, mutation.Attributes.UID, mutation.Attributes.GID)
		record.Mode = mutation.Attributes.Mode
		if mutation.FileID != 0 {
			record.FileID = mutation.FileID
		}
		if previous != nil {
			keepAccess(&record.Info, &previous.Info, mutation)
		}
	default:
		record = Record{Info: previous.Info, Revision: e.version}
		e.setHintedContent(&record, previous, mutation)
		record.Version, record.ChangeTime = e.version, e.transaction.WallTime
	}
	status = e.changeContent(index, &record)
	if status != StatusApplied {
		return status
	}
	if source != nil {
		restoreRecord(&record, previous, source)
	}
	e.updateContentHistory(&record, previous, mutation)
	e.updateCommitSecond(&record, previous)
	e.keepReadReservation(&record, reserved)
	record.Merge(&mutation.Attributes, mutation.Mask)
	e.updateExpiry(&record, mutation)
	e.applyNextVersionRule(mutation.Key, &record)
	if e.isTooLarge(&record, previous, mutation.Mask) {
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
	record := *previous
	record.Revision = e.version
	isSwapped := e.swapRange(&record, mutation.Number, mutation.Digest, mutation.Value, MaxRelayoutExtentCount)
	if isSwapped && !e.isTooLarge(&record, previous, 0) {
		e.setRecord(mutation.Key, allocateRecord(record))
	}
}

// isTooLarge reports whether record, the successor of previous, exceeds a limit.
func (e *evaluation) isTooLarge(record, previous *Record, mask AttributeMask) bool {
	if record.Size > MaxObjectSize || record.GetExtendedSize() > MaxAttributesSize {
		return true
	}
	if e.transaction.IsLegacy {
		return record.GetExtentCount() > legacyMaxExtentCount
	}
	// A legacy entry may have left more attributes, and their object stays writable.
	maxAttributeCount := MaxAttributeCount
	if previous != nil {
		maxAttributeCount = max(maxAttributeCount, len(previous.Extended))
	}
	return record.GetExtentCount() > MaxExtentCount || len(record.Extended) > maxAttributeCount && mask&IgnoreAttributeCount == 0
}

// The number of extents decides outcomes, so the next three methods give a legacy entry
// exactly the extents that it gave before (H32), in time linear in their number.

func (e *evaluation) putContent(record *Record, value Value) {
	if !e.transaction.IsLegacy {
		value = value.splitLongExtents()
	}
	record.SetContent(value)
}

func (e *evaluation) spliceContent(record *Record, offset int64, value Value) {
	if e.transaction.IsLegacy {
		record.SetContent(e.reader.GetValue(record).Splice(offset, value))
	} else if len(value) > 0 {
		e.reader.replaceRange(record, offset, offset+value.GetSize(), value)
	}
}

func (e *evaluation) resizeContent(record *Record, size int64) {
	if e.transaction.IsLegacy {
		record.SetContent(e.reader.GetValue(record).Resize(size))
	} else {
		e.reader.replaceRange(record, size, MaxObjectSize, nil)
	}
}

func (e *evaluation) changeContent(index int, record *Record) Status {
	mutation := &e.transaction.Mutations[index]
	switch mutation.Kind {
	case Put:
		e.putContent(record, mutation.Value)
		record.Generation = cmp.Or(mutation.Generation, e.version)
	case Patch:
		e.spliceContent(record, mutation.Number, mutation.Value)
	case Truncate:
		e.resizeContent(record, mutation.Number)
	case Append:
		e.outcome.Results = append(e.outcome.Results, Result{MutationIndex: index, Number: record.Size})
		e.spliceContent(record, record.Size, mutation.Value)
	case Add:
		count, status := e.parseCounter(record)
		if status != StatusApplied {
			return status
		}
		sum := count + mutation.Number
		if (sum > count) != (mutation.Number > 0) {
			return StatusNotCounter
		}
		e.outcome.Results = append(e.outcome.Results, Result{MutationIndex: index, Number: sum})
		record.SetContent(NewInlineValue(strconv.AppendInt(nil, sum, 10)))
		record.Generation = e.version
	default:
		return StatusApplied
	}
	record.ModifyTime = e.transaction.WallTime
	if _, isMarked := record.GetExtended(UnmodifiedAttribute); isMarked && !e.transaction.IsLegacy {
		record.mergeExtended([]ExtendedAttribute{{Name: UnmodifiedAttribute, Remove: true}})
	}
	return StatusApplied
}
