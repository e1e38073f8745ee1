package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestClusterVersionNeitherFallsNorExceedsBinary(t *testing.T) {
	state := &State{Format: formatVersion, Map: cluster.Map{Version: 1, ClusterVersion: protocol.Newest}}
	for _, version := range []protocol.Version{protocol.Newest - 1, protocol.Newest + 1} {
		command := Command{Kind: RaiseClusterVersion, ClusterVersion: version}
		command.apply(state)
		require.Equal(t, protocol.Newest, state.ClusterVersion)
	}
	state.ClusterVersion++
	_, err := DecodeState(state.Encode())
	require.ErrorContains(t, err, "an upgrade has been finalized")
}
