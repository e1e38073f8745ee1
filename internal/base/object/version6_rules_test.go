package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestCommitSecondIgnoresFastClockOfWriter(t *testing.T) {
	var state keyState
	for _, step := range []struct {
		name                              string
		kind                              object.MutationKind
		wallSecond, batchSecond, expected int64
	}{
		{"writer 20 s ahead", object.Put, 120, 100, 100},
		{"after that writer", object.Append, 103, 103, 103},
		{"writer 5 minutes ahead", object.Append, 404, 104, 104},
		{"delayed append", object.Append, 100, 107, 107},
		{"leader 100 s behind", object.Put, 110, 10, 110},
		{"after that leader", object.Put, 113, 113, 113},
	} {
		transaction := object.Transaction{
			ClusterVersion: protocol.V6, WallTime: step.wallSecond * int64(time.Second), BatchTime: step.batchSecond * int64(time.Second),
		}
		require.Equal(t, object.StatusApplied, state.applyTransaction(transaction, object.Mutation{Kind: step.kind, Key: "key"}), step.name)
		require.Equal(t, step.expected, state.record.GetCommitSecond(), step.name)
	}
}

func TestReadReservationDefersDeleteWithPut(t *testing.T) {
	var state keyState
	put, deletion := object.Mutation{Key: "key"}, object.Mutation{Kind: object.Delete, Key: "key"}
	state.applyTransaction(object.Transaction{}, put)
	state.applyTransaction(object.Transaction{}, object.ReadReservation{Holder: object.TransactionID{1}, IsExclusive: true}.NewAcquisition("key"))
	for _, testCase := range []struct {
		version   protocol.Version
		mutations []object.Mutation
		expected  object.Status
	}{
		{protocol.V5, []object.Mutation{deletion, put}, object.StatusApplied},
		{protocol.V6, []object.Mutation{deletion, put}, object.StatusStale},
		{protocol.V6, []object.Mutation{deletion}, object.StatusApplied},
	} {
		transaction := object.Transaction{ClusterVersion: testCase.version, Mutations: testCase.mutations}
		outcome, _ := object.Evaluate(&transaction, object.NewTimestamp(time.Second), &state)
		require.Equal(t, testCase.expected, outcome.Status, "%+v", testCase)
	}
}

func TestWindowLetsNoChangeUseUpAFullDisk(t *testing.T) {
	window := object.PolicyRecord{Policy: object.Policy{Kind: object.PolicyWindow, Duration: time.Hour}, Version: 1}
	policies, now := object.NewPolicySet([]object.PolicyRecord{window}), object.NewTimestamp(time.Second)
	const lockKey = object.ReservedPrefix + "locks/1"
	for _, testCase := range []struct {
		mutation object.Mutation
		expected object.SpaceUse
	}{
		{object.Mutation{Kind: object.SetAttributes, Key: "key"}, object.MovesData},
		{object.Mutation{Kind: object.Delete, Key: "key"}, object.AddsNothing},
		{object.Mutation{Kind: object.Put, Key: lockKey}, object.AddsNothing},
	} {
		transaction := object.Transaction{Mutations: []object.Mutation{testCase.mutation}}
		require.Equal(t, testCase.expected, transaction.GetSpaceUseUnder(policies, now), "%+v", testCase)
		require.Equal(t, object.AddsNothing, transaction.GetSpaceUseUnder(nil, now), "%+v", testCase)
	}
	require.False(t, policies.RetainsVersion(lockKey, 2, now))
	require.True(t, policies.RetainsVersion(object.RootKey, 2, now))
}
