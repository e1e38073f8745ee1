package transport_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func measureLiveHeapBytes() int64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestIdleConnectionsKeepNoLargeBuffers(t *testing.T) {
	// TLS keeps a record buffer at each end.
	const connectionCount, maxBytesPerConnection = 64, 200 << 10
	c := startCluster(t)
	identity, message := c.IssueIdentity(security.Credential{Name: "client"}), &blob{make([]byte, 1<<19)}
	bytesBefore := measureLiveHeapBytes()
	for range connectionCount {
		peer := transport.NewPeer(identity, c.Map.Nodes[0].Address)
		t.Cleanup(peer.Close)
		require.NoError(t, peer.Call(t.Context(), methodEcho, message, new(blob)))
	}
	waitUntil(t, "the connections have released their buffers", func() bool {
		return measureLiveHeapBytes()-bytesBefore < connectionCount*maxBytesPerConnection
	})
}
