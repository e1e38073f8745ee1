package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// A partition keeps the node from reading the revocations, whereas after a pause that read races
// with the request. See journal/bug-revoked-credential-after-pause.md.
func TestRevocationAppliesOnTimeDuringShortOutage(t *testing.T) {
	const maxRevocationDelay, revocationValidity = 2500 * time.Millisecond, 6 * time.Second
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
	kill := localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:"+nodeName)
	restartTime := time.Now()
	require.NoError(t, c.HealFault(t.Context(), kill))
	waitUntil(t, "the node admits clients", clearCaches)
	localclustertest.InjectFault(t, c, localcluster.ActionPartition, "node:"+nodeName)
	revoker, err := admin.Connect(t.Context(), c.GetAdminConfigPath(), nodeName)
	require.NoError(t, err)
	defer revoker.Close()
	_, err = admin.Revoke.Call(t.Context(), revoker, []string{identity.GetCredential().Serial})
	require.NoError(t, err)
	time.Sleep(maxRevocationDelay)
	err = clearCaches()
	uptime := time.Since(restartTime)
	t.Logf("ClearCaches = %v, %v after the restart", err, uptime)
	expectedfailure.Run(t, "A revoked credential works for up to 6 s", func(t require.TestingT) {
		require.Error(t, err)
		// The node's list is no older than uptime. On a slow machine it may have expired, and that refusal is no fix.
		require.Less(t, uptime, revocationValidity)
	})
}
