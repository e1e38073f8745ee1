package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func TestVoterOfLostSiteCanBeDrainedButNotRemoved(t *testing.T) {
	clusterMap, reports := buildCluster()
	status := Assess(clusterMap, reports, time.Now())
	voter, err := status.SelectNodes([]string{"s1n0"})
	require.NoError(t, err)
	site, err := status.SelectNodes([]string{"s1n?"})
	require.NoError(t, err)
	for _, node := range site {
		require.ErrorIs(t, status.CheckCanDrain(voter), object.ErrInvalid)
		node.State, node.Status = cluster.NodeDown, nil
	}
	require.NoError(t, status.CheckCanDrain(voter))
	require.ErrorIs(t, status.CheckCanSpare(voter), object.ErrInvalid)
}
