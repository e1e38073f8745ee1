package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/protocol"
)

func TestPacketsCarryVerdictsFromVersion6(t *testing.T) {
	s := newScript(t, 1, 18)
	for index := range s.state.Nodes {
		s.state.Nodes[index].Incarnation = 1
	}
	s.log.density = 1
	for _, version := range []protocol.Version{protocol.V5, protocol.V6} {
		s.state.ClusterVersion = version
		s.tree.planVerdicts()
		require.Equal(t, version == protocol.V6, s.log.carriesVerdicts, "cluster version %d", version)
	}
}
