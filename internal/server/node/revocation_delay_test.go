package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
)

// A partition keeps the node from reading the revocations, whereas after a pause that read races
// with the request.
func TestRevocationAppliesOnTimeDuringShortOutage(t *testing.T) {
	const maxRevocationDelay = 2 * time.Second
	const nodeName = "s2n3"
	c := localclustertest.Start(t, localcluster.Options{NodesPerSite: 4})
	configPath := runCommand(t, "credential", "create", "former", "--admin", "--dir", c.Directory)
	identity, err := security.LoadIdentity(getBundlePath(configPath))
	require.NoError(t, err)
	target := c.Nodes[len(c.Nodes)-1]
	require.Equal(t, nodeName, target.Name)
	// ClearCaches passes the same admission as a write, and needs no other node.
	clearCaches := func() error {
		client := admin.NewClient(identity, target.Address)
		defer client.Close()
		_, err := admin.ClearCaches.Call(t.Context(), client, admin.None{})
		return err
	}
	waitUntil(t, "the node admits clients", clearCaches)
	localclustertest.InjectFault(t, c, localcluster.ActionPartition, "node:"+nodeName)
	revoker, err := admin.Connect(t.Context(), c.GetAdminConfigPath(), nodeName)
	require.NoError(t, err)
	defer revoker.Close()
	_, err = admin.Revoke.Call(t.Context(), revoker, []string{identity.GetCredential().Serial})
	require.NoError(t, err)
	time.Sleep(maxRevocationDelay)
	require.ErrorIs(t, clearCaches(), object.ErrUnavailable)
}
