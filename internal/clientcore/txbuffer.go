package clientcore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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

// readBuffered evaluates the buffered mutations at indexes on the committed object.
func (t *Tx) readBuffered(ctx context.Context, request *ReadRequest, indexes []int) (Object, error) {
	var state singleRecord
	first, committedLength := len(indexes)-1, int64(ToEnd)
	for ; first >= 0; first-- {
		mutation := &t.transaction.Mutations[indexes[first]].wire
		if mutation.Kind == object.Delete || mutation.IgnoresPrevious() {
			break
		}
		if first == 0 && mutation.Kind == object.Put {
			committedLength = 0
		}
	}
	if first < 0 {
		committed, err := t.readCommitted(ctx, &ReadRequest{Key: request.Key, Length: committedLength})
		if err != nil {
			return Object{}, err
		}
		if committed.Exists() {
			state.record = &object.Record{Info: committed.Info, Value: object.NewInlineValue(committed.Data)}
		}
	}
	for _, index := range indexes[max(first, 0):] {
		mutation := &t.transaction.Mutations[index].wire
		data, err := t.client.ReadValue(ctx, Value{mutation.Value})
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
		if request.Offset < 0 || request.Length < 0 || record.Size > MaxGetSize {
			return Object{}, fmt.Errorf("read %d bytes at offset %d of the %d buffered for key %q: %w", request.Length, request.Offset, record.Size, request.Key, ErrInvalid)
		}
		data, _ := record.Value.GetBytes()
		start := min(request.Offset, record.Size)
		result.Info, result.layout = record.Info, Bytes(data).segments
		t.recordBufferedRead(request.Key, bufferedRead{content: result.layout, mutationCount: len(indexes)})
		result.Data = slices.Clone(data[start : start+min(request.Length, record.Size-start)])
	}
	return result, nil
}

// bufferedRead is what CopyOf means for an Info with UncommittedVersion.
type bufferedRead struct {
	content clientwire.Value
	// mutationCount is the number of the key's mutations before the read.
	mutationCount int
	// isAmbiguous is set if an earlier read returned other content under the same version.
	isAmbiguous bool
}

func (t *Tx) recordBufferedRead(key string, read bufferedRead) {
	if t.bufferedReads == nil {
		t.bufferedReads = make(map[string]bufferedRead)
	}
	earlier, wasRead := t.bufferedReads[key]
	read.isAmbiguous = earlier.isAmbiguous || wasRead && earlier.mutationCount != read.mutationCount
	t.bufferedReads[key] = read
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
	transaction := object.Transaction{WallTime: time.Now().UnixNano(), Mutations: []object.Mutation{mutation}}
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
