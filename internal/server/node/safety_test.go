package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestStoppedNodesWithTheOnlyCopiesCannotBeRemoved(t *testing.T) {
	// One block in 64 has all its copies on the three storage nodes.
	const blockCount = 1200
	c := localclustertest.Start(t, localcluster.Options{NodesPerSite: 4, MetadataNodesPerSite: 3})
	writer := openClient(t, c.GetClientConfigPath(0))
	require.NoError(t, workerpool.ForEach(t.Context(), blockCount, 16, func(ctx context.Context, index int) error {
		_, err := writer.PutBytes(ctx, fmt.Sprint("data/", index), make([]byte, 66000))
		return err
	}))
	waitUntilRedundant(t, c)
	for site := range 3 {
		localclustertest.InjectFault(t, c, localcluster.ActionStop, fmt.Sprintf("node:s%dn3", site))
	}
	runCommand(t, "cluster", "drain", "s?n3", "--no-wait", "--dir", c.Directory)
	waitUntil(t, "status reports the missing blocks", func() error {
		output, err := tryCommand(t, "status", "--check", "--config", c.GetAdminConfigPath())
		if err == nil || !strings.Contains(output, "have no intact copy on a running node") {
			return errors.New(output)
		}
		return nil
	})
	_, err := tryCommand(t, "cluster", "remove", "s?n3", "--dir", c.Directory)
	require.ErrorContains(t, err, "run `tierstore cluster drain")
	require.NoError(t, c.Heal(t.Context()))
	runCommand(t, "cluster", "drain", "s?n3", "--dir", c.Directory)
	localclustertest.InjectFault(t, c, localcluster.ActionStop, "node:s0n3")
	runCommand(t, "cluster", "drain", "s?n3", "--dir", c.Directory)
	runCommand(t, "cluster", "remove", "s?n3", "--dir", c.Directory)
	waitUntilRedundant(t, c)
	runCommand(t, "fsck", "--config", c.GetAdminConfigPath())
}
