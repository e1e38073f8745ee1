package node_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/server/admin"
)

func TestFirstNodeOfReturningSiteIsNotReadyWithoutItsBlocks(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
	writer := openClient(t, c.GetClientConfigPath(1))
	// The wiped node is the target of a third of the blocks.
	for index := range 60 {
		_, err := writer.PutBytes(t.Context(), fmt.Sprint("data/", index), buildValue(0))
		require.NoError(t, err)
	}
	waitUntilRedundant(t, c)
	waitForStatus := func(description string, isReached func(*admin.ClusterStatus) bool) {
		waitUntil(t, description, func() error {
			status, err := c.GetStatus(t.Context())
			if err == nil && (!status.IsMapAssessed() || !isReached(status)) {
				err = fmt.Errorf("the risks are %q", status.Risks)
			}
			return err
		})
	}
	hasState := func(status *admin.ClusterStatus, name string, state cluster.NodeState) bool {
		return status.FindNode(name).State == state
	}
	first := localclustertest.InjectFault(t, c, localcluster.ActionWipe, "node:s0n0")
	localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:s0n1")
	localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:s0n2")
	waitForStatus("the site is down", func(status *admin.ClusterStatus) bool {
		return hasState(status, "s0n0", cluster.NodeDown) && hasState(status, "s0n1", cluster.NodeDown) && hasState(status, "s0n2", cluster.NodeDown)
	})
	require.NoError(t, c.HealFault(t.Context(), first))
	require.NoError(t, c.WaitUntilServing(t.Context(), "s0n0"))
	waitForStatus("the first node has returned", func(status *admin.ClusterStatus) bool {
		return hasState(status, "s0n0", cluster.NodeUp) && status.FindNode("s0n0").Status.IsReady
	})
	code, _ := fetchPath(t, c, "", "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, code)

	require.NoError(t, c.Heal(t.Context()))
	waitUntil(t, "the node is ready", func() error {
		if code, body := fetchPath(t, c, "", "/readyz"); code != http.StatusOK {
			return fmt.Errorf("status %d: %s", code, body)
		}
		return nil
	})
}
