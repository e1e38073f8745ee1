package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestScanOutlastsRestartOfEveryOtherNode(t *testing.T) {
	t.Parallel()
	// The attributes fill several pages of each partition, and are never moved to blocks.
	const keyCount, attributeSize = 800, 32 << 10
	c := localclustertest.Start(t, localcluster.Options{NodesPerSite: 4})
	writer := openClient(t, c.GetClientConfigPath(0))
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "user.padding", Value: strings.Repeat("x", attributeSize)}}}
	expected := make(map[string]bool)
	for len(expected) < keyCount {
		var mutations []clientcore.Mutation
		for range 50 {
			key := fmt.Sprint("scanned-", len(expected))
			expected[key] = true
			mutations = append(mutations, clientcore.Put(key, clientcore.Value{}).WithAttributes(attributes, clientcore.SetAll))
		}
		_, err := writer.Apply(t.Context(), mutations...)
		require.NoError(t, err)
	}
	configuration, err := clientcore.LoadConfig(c.GetClientConfigPath(0))
	require.NoError(t, err)
	configuration.PinnedNodes = []string{"s0n3"}

	visited := make(map[string]bool)
	_, err = clienttest.Connect(t, configuration).Scan(t.Context(), "scanned-", func(entry clientcore.Object) error {
		if len(visited) == 0 {
			_, err := writer.PutBytes(t.Context(), "scanned-later", nil)
			require.NoError(t, err)
			for site := range 3 {
				for index := range 3 {
					localclustertest.InjectFault(t, c, localcluster.ActionStop, fmt.Sprintf("node:s%dn%d", site, index))
				}
				require.NoError(t, c.Heal(t.Context()))
			}
		}
		require.False(t, visited[entry.Key], "key %s was visited twice", entry.Key)
		visited[entry.Key] = true
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, visited)
}
