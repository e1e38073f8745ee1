package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// keyState is a historyState whose versions follow logTime.
type keyState struct {
	historyState
	logTime time.Duration
}

func (s *keyState) applyTransaction(transaction object.Transaction, mutation object.Mutation) object.Status {
	s.logTime += time.Millisecond
	transaction.Mutations = []object.Mutation{mutation}
	outcome, writes := object.Evaluate(&transaction, object.NewTimestamp(s.logTime), s)
	if len(writes) > 0 {
		s.record = writes[0].Record
	}
	return outcome.Status
}

func TestReadReservationDefersWritesThatOutdateHints(t *testing.T) {
	holder, other := object.TransactionID{1}, object.TransactionID{2}
	shared, foreign := object.ReadReservation{Holder: holder}, object.ReadReservation{Holder: other}
	exclusive := object.ReadReservation{Holder: holder, IsExclusive: true}
	inlinePut := object.Mutation{Key: "key", Value: object.NewInlineValue([]byte("x"))}
	storedPut := object.Mutation{Key: "key", Value: object.Value{{Length: 1, Block: object.BlockID{Deadline: object.NewTimestamp(time.Hour)}}}}
	var state keyState
	for _, step := range []struct {
		name     string
		id       object.TransactionID
		delay    time.Duration
		mutation object.Mutation
		expected object.Status
	}{
		{"reserve an absent key", other, 0, shared.NewAcquisition("key"), object.StatusApplied},
		{"create", other, 0, storedPut, object.StatusApplied},
		{"reserve", other, 0, shared.NewAcquisition("key"), object.StatusApplied},
		{"stored put", other, 0, storedPut, object.StatusStale},
		{"inline put", other, 0, inlinePut, object.StatusApplied},
		{"reserve for another", other, 0, foreign.NewAcquisition("key"), object.StatusConflict},
		{"release for another", other, 0, foreign.NewRelease("key"), object.StatusApplied},
		{"stored put after those", other, 0, storedPut, object.StatusStale},
		{"release", other, 0, shared.NewRelease("key"), object.StatusApplied},
		{"stored put after the release", other, 0, storedPut, object.StatusApplied},
		{"reserve exclusively", other, 0, exclusive.NewAcquisition("key"), object.StatusApplied},
		{"inline put under that", other, 0, inlinePut, object.StatusStale},
		{"put of the holder", holder, 0, storedPut, object.StatusApplied},
		{"put after that of the holder", other, 0, storedPut, object.StatusApplied},
		{"reserve again", other, 0, shared.NewAcquisition("key"), object.StatusApplied},
		{"put at the deadline", other, object.ReadReservationLifetime - time.Millisecond, storedPut, object.StatusStale},
		{"put after the deadline", other, 0, storedPut, object.StatusApplied},
	} {
		before := state.record.GetVersion()
		state.logTime += step.delay
		require.Equal(t, step.expected, state.applyTransaction(object.Transaction{ID: step.id, ClusterVersion: protocol.V5}, step.mutation), step.name)
		if step.mutation.Kind == object.Relayout {
			require.Equal(t, before, state.record.GetVersion(), step.name)
		}
	}
}

func TestReadReservationNeedsAFinalizedCluster(t *testing.T) {
	transaction := object.Transaction{Mutations: []object.Mutation{object.ReadReservation{}.NewAcquisition("key")}}
	require.ErrorIs(t, transaction.CheckClusterVersion(protocol.First), object.ErrInvalid)
	require.NoError(t, transaction.CheckClusterVersion(protocol.V5))
}

func FuzzReadReservation(f *testing.F) {
	codectest.FuzzMessage(f, object.ReadReservation{Holder: object.TransactionID{1, 2}, IsExclusive: true})
}
