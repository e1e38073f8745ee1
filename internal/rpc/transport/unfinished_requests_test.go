package transport_test

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestUnfinishedRequestBeyondTheBudgetClosesItsConnection(t *testing.T) {
	const budgetBytes = 1 << 20
	c := startCluster(t)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &recordingListener{tcp, make(chan *net.TCPConn, 16)}
	identity := c.IssueIdentity(security.Credential{Name: "server", Node: 100})
	server, err := transport.New(transport.Config{Identity: identity, Listener: listener, Initial: c.Map, MaxUnreadBytes: budgetBytes})
	require.NoError(t, err)
	defer server.Close()

	// The proxy stops inside the request and keeps the node's connection open, like a paused process.
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	upstream, err := net.Dial("tcp", tcp.Addr().String())
	require.NoError(t, err)
	defer upstream.Close()
	peer := transport.NewPeer(c.IssueIdentity(security.Credential{Name: "client"}), proxy.Addr().String())
	defer peer.Close()
	peer.Go(methodEcho, &blob{make([]byte, 4*budgetBytes)}, 0, func([]byte, error) {})
	downstream, err := proxy.Accept()
	require.NoError(t, err)
	defer downstream.Close()
	go func() { _, _ = io.Copy(downstream, upstream) }()
	_, err = io.CopyN(upstream, downstream, budgetBytes)
	require.NoError(t, err)

	socket := <-listener.accepted
	waitUntil(t, "the stalled client is disconnected", func() bool { return errors.Is(socket.SetNoDelay(true), net.ErrClosed) })
}
