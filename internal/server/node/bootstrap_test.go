package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// Each site has one storage node from the first bootstrap, and one that was added later.
func TestRunningStorageNodesJoinNewBootstrap(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{NodesPerSite: 4})
	require.NoError(t, c.Reconfigure(localclustertest.GetBinary(t), localcluster.Options{NodesPerSite: 5}))
	require.NoError(t, c.Up(t.Context()))
	waitUntilRedundant(t, c)
	for _, node := range c.Nodes {
		if node.Metadata {
			localclustertest.InjectFault(t, c, localcluster.ActionWipe, "node:"+node.Name)
		}
	}
	require.NoError(t, c.Heal(t.Context()))
	waitUntilRedundant(t, c)
	status, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Nodes, len(c.Nodes))
}
