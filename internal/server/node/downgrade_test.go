package node_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// The releases before protocol 4 refuse a directory with a file identity-* that is not identity-v1-*.
func TestEarlierReleasesRefuseTheDataDirectoryOfEveryNode(t *testing.T) {
	t.Parallel()
	c := localclustertest.Start(t, localcluster.Options{NodesPerSite: 4})
	for _, node := range c.Nodes {
		entries, err := os.ReadDir(c.GetDataDirectory(node.Name))
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			return strings.HasPrefix(entry.Name(), "identity-") && !strings.HasPrefix(entry.Name(), "identity-v1-")
		}), "node %s has only %v", node.Name, entries)
	}
}
