package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

var unknownField = codec.Fields("").With(200, "later")

func TestRelayPreservesUnknownFields(t *testing.T) {
	value := object.Value{{Length: 5, Block: object.BlockID{Deadline: 1}, Fields: unknownField}}
	attributes := object.Attributes{Mode: 0o644, Fields: unknownField}
	record := object.Record{Info: object.Info{Size: 5, Fields: unknownField, Attributes: attributes}, Value: value}
	var relayedRecord object.Record
	require.NoError(t, codec.Decode(codec.Append(nil, &record), &relayedRecord))
	require.Equal(t, record, relayedRecord)

	mutation := object.Mutation{Key: "key", Value: value, Attributes: attributes, Fields: unknownField}
	var relayedMutation object.Mutation
	require.NoError(t, codec.Decode(codec.Append(nil, &mutation), &relayedMutation))
	require.Equal(t, mutation, relayedMutation)
}

func TestChecksumCoversFields(t *testing.T) {
	record := object.Record{Value: object.Value{{Length: 5, Block: object.BlockID{Deadline: 1}}}}
	for index, fields := range []*codec.Fields{&record.Fields, &record.Attributes.Fields, &record.Value[0].Fields} {
		previous := record.ComputeChecksum()
		*fields = unknownField
		require.NotEqual(t, previous, record.ComputeChecksum(), "list %d", index)
	}
}

func TestAdmissionRefusesFieldsThatClusterLacks(t *testing.T) {
	for _, mutation := range []object.Mutation{
		{Fields: unknownField}, {Attributes: object.Attributes{Fields: unknownField}}, {Value: object.Value{{Length: 1, Fields: unknownField}}},
	} {
		transaction := object.Transaction{Mutations: []object.Mutation{mutation}}
		require.ErrorContains(t, transaction.CheckClusterVersion(protocol.Newest), "unknown tag 200")
	}
	transaction := object.Transaction{Mutations: make([]object.Mutation, 1)}
	transaction.Mutations[0].KeepContentHistory(&object.Info{Version: 1})
	require.NoError(t, transaction.CheckClusterVersion(protocol.V5))
	require.ErrorContains(t, transaction.CheckClusterVersion(protocol.First), "cluster finalize")
}
