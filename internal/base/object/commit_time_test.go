package object_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestCommitSecondNeverPrecedesItsCommitOrTheReplacedVersion(t *testing.T) {
	var state keyState
	for _, step := range []struct {
		name                              string
		kind                              object.MutationKind
		version                           protocol.Version
		wallSecond, batchSecond, expected int64
	}{
		{"delayed before version 5", object.Put, protocol.First, 90, 100, 90},
		{"on time", object.Put, protocol.V5, 100, 100, 100},
		{"delayed put", object.Put, protocol.V5, 95, 105, 105},
		{"delayed append", object.Append, protocol.V5, 96, 106, 106},
		{"append on time", object.Append, protocol.V5, 107, 107, 107},
		{"leader with a slow clock", object.Put, protocol.V5, 104, 105, 107},
		{"writer with a wrong clock", object.Put, protocol.V5, 9000, 108, 9000},
		{"after that writer", object.Put, protocol.V5, 109, 109, 109},
	} {
		transaction := object.Transaction{
			ClusterVersion: step.version, WallTime: step.wallSecond * int64(time.Second), BatchTime: (step.batchSecond+1)*int64(time.Second) - 1,
		}
		require.Equal(t, object.StatusApplied, state.applyTransaction(transaction, object.Mutation{Kind: step.kind, Key: "key"}), step.name)
		require.Equal(t, step.expected, state.record.GetCommitSecond(), step.name)
		require.Equal(t, transaction.WallTime, state.record.ChangeTime, step.name)
	}
}
