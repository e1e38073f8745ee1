package transport_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

// countingListener counts the connections that it accepts.
type countingListener struct {
	net.Listener
	acceptedCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	defer l.acceptedCount.Add(1)
	return l.Listener.Accept()
}

func TestRemovedNodeRepeatsItsHandshakesEverMoreRarely(t *testing.T) {
	t.Parallel()
	c := transporttest.Start(t, 1)
	startNetwork := func(index int) (*transport.Network, *security.Identity, *countingListener) {
		node := &c.Map.Nodes[index]
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		counting := &countingListener{Listener: listener}
		identity := c.IssueIdentity(security.Credential{Name: node.Name, Node: node.ID, Site: node.Site})
		node.Address = listener.Addr().String()
		network, err := transport.New(transport.Config{Identity: identity, Listener: counting, Initial: c.Map})
		require.NoError(t, err)
		t.Cleanup(network.Close)
		return network, identity, counting
	}
	removed, removedIdentity, _ := startNetwork(0)
	remaining, identity, listener := startNetwork(1)
	identity.SetRevokedSerials([]string{removedIdentity.GetCredential().Serial})
	start := time.Now()
	require.ErrorIs(t, removed.Call(t.Context(), remaining.GetSelf(), transport.ClassControl, methodEcho, nil, nil), object.ErrPermission)
	// The intervals grow from 25 ms by a quarter, so 17 of them last over 4 s. Those of a lost node stay at 100 ms.
	time.Sleep(3 * time.Second)
	count := listener.acceptedCount.Load()
	require.LessOrEqual(t, count, int64(18+(time.Since(start)-3*time.Second)/(500*time.Millisecond)))
}
