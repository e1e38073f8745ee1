package transport_test

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// recordingListener passes on the sockets that it accepts.
type recordingListener struct {
	net.Listener
	accepted chan *net.TCPConn
}

func (l *recordingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- accepted.(*net.TCPConn)
	}
	return accepted, err
}

// startStallingProxy forwards one connection to address. Once isStalled is set it drops the client, and
// neither reads nor closes the other connection, like a paused process.
func startStallingProxy(t *testing.T, address string, isStalled *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go func() { _, _ = io.Copy(server, client) }()
		for err == nil && !isStalled.Load() {
			_, err = io.CopyN(client, server, 1)
		}
	}()
	return listener.Addr().String()
}

func TestUnreadRepliesBeyondTheBudgetCloseOnlyTheStalledClient(t *testing.T) {
	const methodLarge, budgetBytes, replyCount = methodOther, 1 << 20, 300
	c := startCluster(t)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &recordingListener{tcp, make(chan *net.TCPConn, 16)}
	identity := c.IssueIdentity(security.Credential{Name: "server", Node: 100})
	server, err := transport.New(transport.Config{Identity: identity, Listener: listener, Initial: c.Map, MaxUnreadBytes: budgetBytes})
	require.NoError(t, err)
	defer server.Close()
	reply, requests := &blob{make([]byte, 120_000)}, make(chan *transport.Request, replyCount)
	server.Handle(methodLarge, transport.AccessClient, func(request *transport.Request) { requests <- request })
	server.Handle(methodEcho, transport.AccessClient, handleEcho)
	newClient := func(address string) *transport.Peer {
		peer := transport.NewPeer(c.IssueIdentity(security.Credential{Name: "client"}), address)
		t.Cleanup(peer.Close)
		require.NoError(t, peer.Call(t.Context(), methodEcho, new(blob), new(blob)))
		return peer
	}
	healthy, healthySocket := newClient(tcp.Addr().String()), <-listener.accepted
	var isStalled atomic.Bool
	stalled, stalledSocket := newClient(startStallingProxy(t, tcp.Addr().String(), &isStalled)), <-listener.accepted
	for range replyCount {
		stalled.Go(methodLarge, nil, 0, func([]byte, error) {})
	}
	waitUntil(t, "the requests have arrived", func() bool { return len(requests) == replyCount })
	isStalled.Store(true)
	for range replyCount {
		(<-requests).Reply(reply)
	}

	isClosed := func(socket *net.TCPConn) bool { return errors.Is(socket.SetNoDelay(true), net.ErrClosed) }
	waitUntil(t, "the stalled client is disconnected", func() bool {
		require.NoError(t, healthy.Call(t.Context(), methodEcho, reply, new(blob)))
		return isClosed(stalledSocket)
	})
	require.False(t, isClosed(healthySocket))
}
