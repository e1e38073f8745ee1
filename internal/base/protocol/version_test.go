package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterVersionOutsideRangeNamesRemedy(t *testing.T) {
	supported := Range{Oldest: 5, Newest: 6}
	require.ErrorContains(t, supported.CheckClusterVersion(4), "only 5-6: first upgrade to the release with version 5")
	require.NoError(t, supported.CheckClusterVersion(5))
	require.NoError(t, supported.CheckClusterVersion(6))
	require.ErrorContains(t, supported.CheckClusterVersion(7), "install the newer release")
}
