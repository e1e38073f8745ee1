package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// The removed voters include the node that made the first bootstrap.
func TestBootstrapUsesSuccessorOfRemovedVoter(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
	localclustertest.AddMetadataNodes(t, c, 4)
	runCommand(t, "cluster", "drain", "s?n0", "--dir", c.Directory)
	runCommand(t, "cluster", "remove", "s?n0", "--dir", c.Directory)
	localclustertest.InjectFault(t, c, localcluster.ActionWipe, "all")

	c, err := localcluster.Open(c.Directory)
	require.NoError(t, err)
	require.NoError(t, c.Reconfigure(localclustertest.GetBinary(t), c.Options))
	require.NoError(t, c.Heal(t.Context()))
	waitUntilRedundant(t, c)
	status, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Nodes, 9)
	writeObjects(t, openClient(t, c.GetClientConfigPath(0)), "after/", objectCount)
	checkObjects(t, openClient(t, c.GetClientConfigPath(1)), "after/", objectCount)
}
