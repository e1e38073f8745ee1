package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// historyState holds one key, whose versions count from 1.
type historyState struct {
	record  *object.Record
	version object.Timestamp
}

func (*historyState) OwnsKey(string) bool                           { return true }
func (s *historyState) GetRecord(string) *object.Record             { return s.record }
func (*historyState) IsPrefixChanged(string, object.Timestamp) bool { return false }

func (s *historyState) applyMutation(t *testing.T, clusterVersion protocol.Version, mutation object.Mutation) {
	t.Helper()
	s.version++
	mutation.Key = "key"
	outcome, writes := object.Evaluate(&object.Transaction{ClusterVersion: clusterVersion, Mutations: []object.Mutation{mutation}}, s.version, s)
	require.Equal(t, object.StatusApplied, outcome.Status)
	s.record = writes[0].Record
}

func (s *historyState) requireHistory(t *testing.T, expected object.ContentHistory) {
	t.Helper()
	actual, isRecorded := s.record.GetContentHistory()
	require.True(t, isRecorded)
	require.Equal(t, expected, actual)
}

var twoBytes = object.NewInlineValue([]byte("ab"))

func TestContentHistoryFollowsEachKindOfChange(t *testing.T) {
	var state historyState
	for _, step := range []struct {
		mutation             object.Mutation
		changed, overwritten object.Timestamp
		sizeBeforeAppends    int64
	}{
		{object.Mutation{Kind: object.Append, Value: twoBytes}, 1, 1, 0},
		{object.Mutation{Kind: object.Put, Value: twoBytes}, 2, 2, 2},
		{object.Mutation{Kind: object.SetAttributes}, 2, 2, 2},
		{object.Mutation{Kind: object.Append, Value: twoBytes}, 4, 2, 2},
		{object.Mutation{Kind: object.Append, Value: twoBytes}, 5, 2, 2},
		{object.Mutation{Kind: object.Patch, Number: 6, Value: twoBytes}, 6, 6, 8},
		{object.Mutation{Kind: object.Truncate}, 7, 7, 0},
		{object.Mutation{Kind: object.Add, Number: 100}, 8, 8, 3},
		{object.Mutation{Kind: object.Append, Value: twoBytes}, 9, 8, 3},
		{object.Mutation{Kind: object.Put, Overwrite: object.KeepAttributes, Value: twoBytes}, 10, 10, 2},
	} {
		state.applyMutation(t, protocol.V5, step.mutation)
		state.requireHistory(t, object.ContentHistory{
			ChangeVersion: step.changed, OverwriteVersion: step.overwritten, SizeBeforeAppends: step.sizeBeforeAppends,
		})
	}
	require.Empty(t, state.record.Fields, "a put needs no field")
}

func TestContentHistoryMarksChangesBeforeFinalization(t *testing.T) {
	var state historyState
	state.applyMutation(t, protocol.First, object.Mutation{Kind: object.Put, Value: twoBytes})
	state.applyMutation(t, protocol.First, object.Mutation{Kind: object.Append, Value: twoBytes})
	require.Empty(t, state.record.Fields)
	_, isRecorded := state.record.GetContentHistory()
	require.False(t, isRecorded)
	state.applyMutation(t, protocol.V5, object.Mutation{Kind: object.Append, Value: twoBytes})
	state.requireHistory(t, object.ContentHistory{ChangeVersion: 3, OverwriteVersion: 2, SizeBeforeAppends: 4, UnknownThrough: 2})
}

func TestMoveKeepsContentHistoryOrMarksItUnknown(t *testing.T) {
	var state historyState
	state.applyMutation(t, protocol.V5, object.Mutation{Kind: object.Put, Value: twoBytes})
	state.applyMutation(t, protocol.V5, object.Mutation{Kind: object.Append, Value: twoBytes})
	move := object.Mutation{Kind: object.Put, Value: state.record.Value, Generation: state.record.Generation}
	move.KeepContentHistory(&state.record.Info)
	state.applyMutation(t, protocol.V5, move)
	state.requireHistory(t, object.ContentHistory{ChangeVersion: 2, OverwriteVersion: 1, SizeBeforeAppends: 2})
	move.DropContentHistory()
	state.applyMutation(t, protocol.V5, move)
	state.requireHistory(t, object.ContentHistory{ChangeVersion: 4, OverwriteVersion: 4, SizeBeforeAppends: 4, UnknownThrough: 4})
}

func FuzzContentHistory(f *testing.F) {
	codectest.FuzzMessage(f, object.ContentHistory{ChangeVersion: 9, OverwriteVersion: 7, SizeBeforeAppends: 3})
}

func TestIndependentVersionIsLastUnconditionalWriteOfEveryByte(t *testing.T) {
	var state historyState
	for index, step := range []struct {
		mutation object.Mutation
		isMarked bool
		expected object.Timestamp
	}{
		{object.Mutation{Kind: object.Put}, false, 0},
		{object.Mutation{Kind: object.Put}, true, 2},
		{object.Mutation{Kind: object.Patch, Value: twoBytes}, true, 3},
		{object.Mutation{Kind: object.Patch, Value: twoBytes}, false, 3},
		{object.Mutation{Kind: object.Patch, Value: twoBytes.Slice(0, 1)}, true, 3},
		{object.Mutation{Kind: object.Append, Value: twoBytes}, true, 3},
		{object.Mutation{Kind: object.Put, Overwrite: object.KeepAttributes}, false, 3},
	} {
		if step.isMarked {
			step.mutation.MarkUnconditional(newWriteTime(object.Timestamp(index + 1)))
		}
		state.applyMutation(t, protocol.V6, step.mutation)
		version, written := state.record.GetIndependentWrite()
		require.Equal(t, step.expected, version, "step %d", index)
		require.Equal(t, newWriteTime(version), written, "step %d", index)
	}
}

func TestVersion5RecordsOnlyWriteTimeWithoutClock(t *testing.T) {
	var state historyState
	put, sent := object.Mutation{Kind: object.Put}, newWriteTime(1)
	put.MarkUnconditional(sent)
	state.applyMutation(t, protocol.V5, put)
	version, _ := state.record.GetIndependentWrite()
	require.Zero(t, version, "an executor of version 5 ignores a WriteTime with a clock")

	put.DropWriteClock()
	state.applyMutation(t, protocol.V5, put)
	version, written := state.record.GetIndependentWrite()
	require.Equal(t, state.version, version)
	require.Equal(t, object.WriteTime{Age: sent.Age}, written)
}

// newWriteTime returns a value that is distinct for each version, and has no clock for an even one.
func newWriteTime(version object.Timestamp) object.WriteTime {
	written := object.WriteTime{Age: time.Duration(version) * time.Millisecond}
	if version%2 == 1 {
		written.ClockID, written.ClockTime = ^uint64(version), time.Duration(version)*time.Hour
	}
	return written
}

func FuzzIndependentWrite(f *testing.F) {
	f.Add([]byte("\x01\x0212345678\x03"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var info object.Info
		info.Fields = info.Fields.With(2, string(encoded))
		_, written := info.GetIndependentWrite()
		require.GreaterOrEqual(t, written.Age, time.Duration(0))
	})
}
