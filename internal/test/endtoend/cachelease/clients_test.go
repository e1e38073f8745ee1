package cachelease

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const preferredNode = "s0n0"

func isPreferredNode(node cluster.Node) bool { return node.Name == preferredNode }

// readUntilBound checks every read of key against expected, which is nil for an absent
// key. If isBindable it returns only once the client has answered most of a round itself.
func (c *testCluster) readUntilBound(reader *clientcore.Client, key string, expected []byte, isBindable bool) {
	const roundLength = 200
	countNodeReads := func() float64 {
		return c.sumCounters(isMetadataNode)[`tierstore_client_reads_total{tier="memory"}`]
	}
	for deadline := time.Now().Add(time.Minute); ; {
		var before float64
		if isBindable {
			before = countNodeReads()
		}
		for range roundLength {
			found, err := reader.Get(c.t.Context(), key)
			if !bytes.Equal(found.Data, expected) || (err != nil || expected == nil) && (expected != nil || !errors.Is(err, clientcore.ErrNotFound)) {
				c.t.Fatalf("Get(%s) = %.20q, %v; expected %.20q", key, found.Data, err, expected)
			}
			// The caller owns its result.
			clear(found.Data)
		}
		if !isBindable || countNodeReads()-before < roundLength/2 {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "the client still sends most reads of %s to a node", key)
	}
}

func TestClientBindingsFollowEveryChange(t *testing.T) {
	c := startCluster(t, "pull", 0)
	config, err := clientcore.LoadConfig(c.GetClientConfigPath(0))
	require.NoError(t, err)
	config.PreferredNode, config.Timeout = preferredNode, time.Minute
	reader, writer, key := clienttest.Connect(t, config), c.writers[1], ""
	// The preferred node runs the executors of two thirds of the keys.
	countBindings := func() float64 { return c.sumCounters(isPreferredNode)["tierstore_directory_bindings_total"] }
	for index, isBound := 0, false; !isBound; index++ {
		require.Less(t, index, 10_000, "no read was given a binding")
		key = fmt.Sprint("bound/", index)
		previousCount := countBindings()
		c.readUntilBound(reader, key, nil, false)
		// The count includes the nodes' own lookups. A key that the node cannot bind gets a validity.
		cached, _ := reader.GetCached(key)
		isBound = countBindings() > previousCount && cached != nil && cached.ValidUntil == 0
	}
	for index, size := range []int{10, 10, 0, clientwire.MaxBoundSize, clientwire.MaxBoundSize + 1, -1, 5} {
		var content []byte
		if size < 0 {
			_, err = writer.Delete(t.Context(), key)
		} else {
			content = bytes.Repeat([]byte{'a' + byte(index)}, size)
			_, err = writer.PutBytes(t.Context(), key, content)
		}
		require.NoError(t, err)
		c.readUntilBound(reader, key, content, size <= clientwire.MaxBoundSize)
	}
	part, err := reader.GetRange(t.Context(), key, 3, 10)
	require.NoError(t, err)
	require.Equal(t, "gg", string(part.Data))

	// The write passes without the grantor, which sends no invalidation, and forgets the client.
	for _, action := range []string{"pause", "kill"} {
		localclustertest.InjectFault(t, c.Cluster, action, "node:"+preferredNode)
		_, err = writer.PutBytes(t.Context(), key, []byte(action))
		require.NoError(t, err)
		c.readUntilBound(reader, key, []byte(action), false)
		require.NoError(t, c.Heal(t.Context()))
		c.readUntilBound(reader, key, []byte(action), true)
	}
}
