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

func TestRestartsDoNotHideBlocksWithoutACopy(t *testing.T) {
	// One block in 64 has all its copies on the three storage nodes.
	const blockCount = 1200
	c := localclustertest.Start(t, localcluster.Options{NodesPerSite: 4, MetadataNodesPerSite: 3})
	writer := openClient(t, c.GetClientConfigPath(0))
	require.NoError(t, workerpool.ForEach(t.Context(), blockCount, 16, func(ctx context.Context, index int) error {
		_, err := writer.PutBytes(ctx, fmt.Sprint("data/", index), make([]byte, 66000))
		return err
	}))
	waitUntilRedundant(t, c)
	waitForMissingBlocks := func() {
		require.NoError(t, c.Heal(t.Context()))
		waitUntil(t, "status reports only the missing blocks", func() error {
			output, err := tryCommand(t, "status", "--check", "--config", c.GetAdminConfigPath())
			require.Error(t, err, output)
			if !strings.Contains(output, "have no intact copy on a running node") || strings.Contains(output, "not yet confirmed") {
				return errors.New(output)
			}
			return nil
		})
	}
	for site := range 3 {
		localclustertest.InjectFault(t, c, localcluster.ActionWipe, fmt.Sprintf("node:s%dn3", site))
	}
	waitForMissingBlocks()
	localclustertest.InjectFault(t, c, localcluster.ActionKill, "all")
	waitForMissingBlocks()
}
