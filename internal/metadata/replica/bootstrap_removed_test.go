package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// newScriptWithRemovedVoter returns the first voter of empty disks, whose member list says that the last initial voter has been removed.
func newScriptWithRemovedVoter(t *testing.T) *script {
	s := newScript(t, 1, 4)
	s.state.Version = 0
	removed := s.state.Voters[len(s.state.Voters)-1]
	for _, node := range s.state.Nodes {
		if node.ID != removed {
			s.config.Witnesses = append(s.config.Witnesses, node.ID)
		}
	}
	s.getPeer(removed).report = nil
	return s
}

func TestBootstrapDoesNotWaitForRemovedVoter(t *testing.T) {
	s := newScriptWithRemovedVoter(t)
	require.ErrorIs(t, s.consensus.checkBootstrap(), object.ErrInvalid)
	// A node that has not answered may still report an existing cluster.
	s.getPeer(slices.Max(s.config.Witnesses)).report = nil
	require.ErrorIs(t, s.consensus.checkBootstrap(), object.ErrUnavailable)
}

func TestBootstrapUsesSuccessorOfRemovedVoter(t *testing.T) {
	s := newScriptWithRemovedVoter(t)
	expectedfailure.Run(t, "cluster bootstrap refuses the files of a lost cluster", func(t require.TestingT) {
		require.NoError(t, s.consensus.checkBootstrap())
	})
}
