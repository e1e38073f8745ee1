package clientcore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestClientOutlivesEveryConfiguredNode(t *testing.T) {
	t.Parallel()
	for name, isIdle := range map[string]bool{"busy": false, "idle": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clienttest.Start(t, clienttest.Options{NodesPerSite: 2})
			config := cluster.GetConfig(0)
			successors := config.Nodes[1:2]
			config.Nodes = config.Nodes[:1]
			cluster.SetMembers(0)
			c := clienttest.Connect(t, config)
			stop := func() {}
			if !isIdle {
				_, stop = startAdders(t, c)
			}
			defer stop()
			// Node 2 is in a site that the configuration omits.
			cluster.SetMembers(0, 1, 2)
			waitUntil(t, "the client knows the added node", func() bool { return len(c.GetNodes()) == 2 })
			cluster.SetMembers(1, 2)
			cluster.Kill(0)
			putObject(t, c, "key", []byte("value"))
			waitUntil(t, "the client drops the removed node", func() bool { return slices.Equal(c.GetNodes(), successors) })

			restarted := clienttest.Connect(t, config)
			restarted.ImportNodes(c.ExportNodes())
			putObject(t, restarted, "key", []byte("value"))
		})
	}
}

func TestClientWithStaticNodesUsesNoOthers(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{NodesPerSite: 2})
	cluster.SetMembers(0, 1, 2)
	config := cluster.GetConfig(0)
	config.Nodes, config.HasStaticNodes = config.Nodes[:1], true
	c := clienttest.Connect(t, config)
	putObject(t, c, "key", []byte("value"))
	waitUntil(t, "a probe is answered", c.HasProbedFirstNode)
	require.Equal(t, config.Nodes, c.GetNodes())
}
