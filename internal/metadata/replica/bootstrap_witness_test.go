package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestBootstrapWaitsForSilentWitness(t *testing.T) {
	s := newScript(t, 1, 4)
	s.state.Version = 0
	for _, node := range s.state.Nodes {
		s.config.Witnesses = append(s.config.Witnesses, node.ID)
	}
	require.NoError(t, s.consensus.checkBootstrap())
	// A node that has not answered may still report an existing cluster.
	s.getPeer(slices.Max(s.config.Witnesses)).report = nil
	require.ErrorIs(t, s.consensus.checkBootstrap(), object.ErrUnavailable)
}
