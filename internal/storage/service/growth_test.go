package service

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

// destageThroughEach appends to key and destages it through each of nodes. It returns the appended bytes.
func (c *testCluster) destageThroughEach(key string, nodes []*testNode) (content []byte) {
	for _, node := range nodes {
		data := c.generateBytes(1000)
		c.submit(object.Mutation{Kind: object.Append, Key: key, Value: object.NewInlineValue(data)})
		require.NoError(c.t, node.DestageKey(c.t.Context(), key))
		require.Zero(c.t, c.getRecord(key).GetInlineSize(), "inline bytes after DestageKey on node %d", node.id)
		content = append(content, data...)
	}
	return content
}

func (c *testCluster) listPackWriters() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.GetStatus().WrittenPacks == 0 })
}

func TestOneNodeRewritesAKeyThatGrowsThroughAllNodes(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.waitUntilConnected()
	content := c.destageThroughEach("log", c.nodes)
	require.Equal(t, 1, len(c.listPackWriters()), "nodes that have written a pack")
	c.checkObjects(c.nodes[4], map[string][]byte{"log": content})
}

func TestKeyIsDestagedWhileItsOwnerIsDown(t *testing.T) {
	c := startCluster(t, 3, useDefaultDelays)
	c.waitUntilConnected()
	content := c.destageThroughEach("log", c.nodes[:1])
	owner := c.listPackWriters()[0]
	c.crash(owner)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == owner })
	content = append(content, c.destageThroughEach("log", others)...)
	c.checkObjects(others[0], map[string][]byte{"log": content})
}
