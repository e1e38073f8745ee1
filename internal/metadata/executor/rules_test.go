package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/protocol"
)

func TestSelectRulesLeavesSharedBatchUnchanged(t *testing.T) {
	shared := make([]Ordered, 2)
	selected, err := SelectRules(shared, protocol.Newest)
	require.NoError(t, err)
	for index := range shared {
		require.Equal(t, protocol.Newest, selected[index].ClusterVersion)
		require.Zero(t, shared[index].ClusterVersion)
	}
}
