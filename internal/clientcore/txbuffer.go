package clientcore

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// singleRecord is an object.State with one key.
type singleRecord struct{ record *object.Record }

func (singleRecord) OwnsKey(string) bool                  { return true }
func (s singleRecord) GetRecord(string) *object.Record    { return s.record }
func (singleRecord) IsPrefixChanged(string, Version) bool { return false }

// UncommittedVersion is the version of an object that a Tx has mutated.
const UncommittedVersion = ^Version(0)

// committedBlock stands for the committed content in a record whose bytes have not all been read.
var committedBlock = object.BlockID{Deadline: UncommittedVersion}

const (
	// maxBufferedRangeSize bounds the IfBytes conditions for ranges of mutated keys. Further ranges are
	// conditioned on the version, which keeps the transaction within its limits.
	maxBufferedRangeSize = 1 << 20
	// minBufferedRangeSize is the least that one range counts, which bounds the number of conditions.
	minBufferedRangeSize = 256
)

// readBase reads what the buffered mutations at indexes need of the committed object, and returns the
// indexes that apply to it. With isPartial it reads only the range of request, unless an Add parses the content.
func (t *Tx) readBase(ctx context.Context, request *ReadRequest, indexes []int, isPartial bool) (committed Object, _ []int, err error) {
	base := ReadRequest{Key: request.Key, Length: ToEnd}
	for position, index := range slices.Backward(indexes) {
		switch mutation := &t.transaction.Mutations[index].wire; {
		case mutation.Kind == object.Delete || mutation.IgnoresPrevious():
			return Object{}, indexes[position:], nil
		case position == 0 && mutation.Kind == object.Put:
			base.Length, isPartial = 0, false
		case mutation.Kind == object.Add:
			isPartial = false
		}
	}
	_, hasVersionCondition := t.versions[request.Key]
	switch {
	case !isPartial:
		committed, err = t.readCommitted(ctx, &base)
	case hasVersionCondition || t.bufferedRangeSize >= maxBufferedRangeSize:
		committed, err = t.readCommitted(ctx, request)
	default:
		committed, err = t.readCommittedRange(ctx, request)
		if _, hasVersionCondition = t.versions[request.Key]; !hasVersionCondition {
			t.bufferedRangeSize += max(minBufferedRangeSize, int64(len(request.Key)+len(committed.Data)))
		}
	}
	return committed, indexes, err
}

// readBuffered evaluates the buffered mutations at indexes on the committed object.
func (t *Tx) readBuffered(ctx context.Context, request *ReadRequest, indexes []int, isPartial bool) (Object, error) {
	committed, appliedIndexes, err := t.readBase(ctx, request, indexes, isPartial)
	if err != nil {
		return Object{}, err
	}
	var state singleRecord
	if committed.Exists() {
		state.record = &object.Record{Info: committed.Info, Value: object.NewInlineValue(committed.Data)}
		if int64(len(committed.Data)) < committed.Size {
			state.record.Value = object.Value{{Block: committedBlock, Length: committed.Size}}
		}
	}
	for _, index := range appliedIndexes {
		mutation := &t.transaction.Mutations[index].wire
		data, err := t.client.ReadValue(ctx, Value{mutation.Value})
		if conflict.IsConflict(err) {
			t.readConflict = err
		}
		if err != nil {
			return Object{}, err
		}
		state.record, err = evaluateMutation(state, mutation.Resolve(object.NewInlineValue(data)))
		if err != nil {
			return Object{}, fmt.Errorf("buffered mutation %d: %w", index, err)
		}
		if state.record != nil && state.record.FileID == object.DeriveFileID(request.Key, UncommittedVersion) {
			// The commit must give the new object the identity that this read reports.
			mutation.FileID = rand.Uint64() | 1
			state.record.FileID = mutation.FileID
		}
	}
	result := Object{Key: request.Key, ContentState: ContentState{offset: request.Offset}}
	if record := state.record; record != nil {
		isComplete := !slices.ContainsFunc(record.Value, func(extent object.Extent) bool { return extent.IsStored() })
		start := min(request.Offset, record.Size)
		length := min(request.Length, record.Size-start)
		if request.Offset < 0 || request.Length < 0 || length > MaxGetSize || isComplete && record.Size > MaxGetSize {
			return Object{}, fmt.Errorf("read %d bytes at offset %d of the %d buffered for key %q: %w", request.Length, request.Offset, record.Size, request.Key, ErrInvalid)
		}
		read := bufferedRead{mutationCount: len(indexes), baseVersion: committed.Version}
		if isComplete {
			data, _ := record.Value.GetBytes()
			read.content = Bytes(data).segments
		} else {
			read.content = convertExtents(record.Value, CopyOf(request.Key, committed.Info)).segments
		}
		t.recordBufferedRead(request.Key, read)
		// No mutation shifts committed bytes, so the range needs only those that were read.
		known := Concat(Zeros(committed.offset), Bytes(committed.Data))
		data, _ := convertExtents(record.Value.Slice(start, length), known).segments.GetExtents().GetBytes()
		result.Info, result.Data, result.layout = record.Info, slices.Clone(data), read.content
	}
	return result, nil
}

// convertExtents returns extents with the ranges of committed in place of committedBlock.
func convertExtents(extents object.Value, committed Value) Value {
	values := make([]Value, len(extents))
	for index, extent := range extents {
		switch {
		case extent.IsStored():
			values[index] = committed.Slice(extent.Offset, extent.Length)
		case extent.IsInline():
			values[index] = Bytes(extent.Data)
		default:
			values[index] = Zeros(extent.Length)
		}
	}
	return Concat(values...)
}

// bufferedRead is what CopyOf means for an Info with UncommittedVersion.
type bufferedRead struct {
	content clientwire.Value
	// mutationCount is the number of the key's mutations before the read.
	mutationCount int
	// baseVersion is that of the committed object under the mutations, or zero. A read of a range has no condition on it.
	baseVersion Version
	// isAmbiguous is set if an earlier read returned other content under the same version.
	isAmbiguous bool
}

func (t *Tx) recordBufferedRead(key string, read bufferedRead) {
	if t.bufferedReads == nil {
		t.bufferedReads = make(map[string]bufferedRead)
	}
	earlier, wasRead := t.bufferedReads[key]
	read.isAmbiguous = earlier.isAmbiguous || wasRead && earlier.mutationCount != read.mutationCount
	// A condition on the first version covers every later read.
	read.baseVersion = cmp.Or(earlier.baseVersion, read.baseVersion)
	t.bufferedReads[key] = read
}

// requireBaseVersion conditions the transaction on the committed object under the reads of key's uncommitted state.
func (t *Tx) requireBaseVersion(key string) {
	if version := t.bufferedReads[key].baseVersion; version != 0 {
		_ = t.recordVersion(key, version) // Commit returns the conflict.
	}
}

// resolveUncommitted replaces what mutation has taken from an Info with UncommittedVersion.
func (t *Tx) resolveUncommitted(mutation *clientwire.Mutation) error {
	if mutation.Generation == UncommittedVersion {
		mutation.Generation = 0
	}
	isUncommitted := func(segment clientwire.Segment) bool {
		return segment.Source != nil && segment.Source.Version == UncommittedVersion
	}
	if !slices.ContainsFunc(mutation.Value, isUncommitted) {
		return nil
	}
	var value clientwire.Value
	for _, segment := range mutation.Value {
		if !isUncommitted(segment) {
			value = append(value, segment)
			continue
		}
		read, wasRead := t.bufferedReads[segment.Source.Key]
		if !wasRead || read.isAmbiguous {
			return fmt.Errorf("a copy of key %q needs a Tx that has read exactly one uncommitted state of it: %w", segment.Source.Key, ErrInvalid)
		}
		t.requireBaseVersion(segment.Source.Key)
		value = append(value, read.content.Slice(segment.Offset, segment.Length)...)
	}
	mutation.Value = value
	return nil
}

// evaluateMutation returns the record after a mutation whose content is inline.
func evaluateMutation(state singleRecord, mutation object.Mutation) (*object.Record, error) {
	// Evaluate bounds inline bytes, which means nothing here, so it gets the
	// content as holes unless it needs to parse a counter.
	content, before := mutation.Value, state.record
	mutation.Value = object.Value(nil).Resize(content.GetSize())
	if before != nil && mutation.Kind != object.Add {
		state.record = &object.Record{Info: before.Info, Value: object.Value(nil).Resize(before.Size)}
	}
	transaction := object.Transaction{WallTime: time.Now().UnixNano(), Mutations: []object.Mutation{mutation}, IsProvisional: true}
	if err := transaction.Validate(); err != nil {
		return nil, err
	}
	outcome, writes := object.Evaluate(&transaction, UncommittedVersion, state)
	if err := outcome.GetError(&transaction); err != nil || len(writes) == 0 || writes[0].Record == nil {
		return nil, err
	}
	after := writes[0].Record
	var previous object.Value
	if before != nil {
		previous = before.Value
	}
	switch mutation.Kind {
	case object.Put:
		after.Value = content
	case object.Patch:
		after.Value = previous.Splice(mutation.Number, content)
	case object.Append:
		after.Value = previous.Splice(previous.GetSize(), content)
	case object.Truncate, object.SetAttributes:
		after.Value = previous.Resize(after.Size)
	}
	return after, nil
}
