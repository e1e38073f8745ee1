package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/test/polltest"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

var poller = polltest.Poller{Timeout: time.Minute, Interval: time.Millisecond}

// listenWithoutHandshakes returns a listener that completes no handshake, as that of a busy node.
func listenWithoutHandshakes(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func newClientPeer(t *testing.T, listener net.Listener) *Peer {
	authority, err := security.NewAuthority("test")
	require.NoError(t, err)
	identity, err := authority.IssueIdentity(security.Credential{Name: "client"})
	require.NoError(t, err)
	peer := NewPeer(identity, listener.Addr().String())
	t.Cleanup(peer.Close)
	return peer
}

func TestCanceledDialFailsItsRequestsAndTheNextDialsAgain(t *testing.T) {
	listener := listenWithoutHandshakes(t)
	peer := newClientPeer(t, listener)
	for range 2 {
		results := make(chan error, 1)
		peer.Go(MethodClientHello, nil, 0, func(_ []byte, err error) { results <- err })
		tcp, err := listener.Accept()
		require.NoError(t, err)
		peer.CancelDial()
		err = <-results
		require.ErrorIs(t, err, ErrNotSent)
		require.ErrorIs(t, err, ErrDialCanceled)
		require.False(t, peer.IsDown())
		require.NoError(t, tcp.Close())
	}
}

func TestCanceledDialEndsTheRedials(t *testing.T) {
	listener := listenWithoutHandshakes(t)
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			tcp.Close()
		}
	}()
	peer := newClientPeer(t, listener)
	require.ErrorIs(t, peer.Call(t.Context(), MethodClientHello, nil, nil), ErrNotSent)
	require.True(t, peer.IsDown())
	peer.CancelDial()
	// IsDown counts as a use, so without the cancellation the redials would continue.
	poller.WaitUntil(t, "the redials end", func() bool { return !peer.IsDown() })
}

func TestDialsOfOneProcessToOneNodeAreBounded(t *testing.T) {
	listener := listenWithoutHandshakes(t)
	key := clientDialKey{address: listener.Addr().String()}
	for range maxClientDials {
		defer processDialSlots.acquire(t.Context(), key)()
	}
	peer := newClientPeer(t, listener)
	results := make(chan error, 1)
	peer.Go(MethodClientHello, nil, 0, func(_ []byte, err error) { results <- err })
	poller.WaitUntil(t, "the dial waits for a slot", func() bool {
		processDialSlots.mutex.Lock()
		defer processDialSlots.mutex.Unlock()
		return processDialSlots.queues[key].userCount > maxClientDials
	})
	peer.CancelDial()
	require.ErrorIs(t, <-results, ErrDialCanceled)
}

func TestDialSlotsAreSeparateForEachKeyAndAreFreed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var slots clientDialSlots
		countQueues := func() int {
			synctest.Wait()
			slots.mutex.Lock()
			defer slots.mutex.Unlock()
			return len(slots.queues)
		}
		runDial := func(key clientDialKey) {
			defer slots.acquire(context.Background(), key)()
			time.Sleep(time.Second)
		}
		for range 2 * maxClientDials {
			go runDial(clientDialKey{"node", serverNameOfOtherSiteClient})
		}
		synctest.Wait()
		start := time.Now()
		runDial(clientDialKey{"node", ""})
		require.Equal(t, time.Second, time.Since(start))
		require.Equal(t, 1, countQueues())
		time.Sleep(time.Second)
		require.Zero(t, countQueues())
	})
}

func TestHandshakeThatItsClientHasCanceledGetsNoKeyExchange(t *testing.T) {
	listener := listenWithoutHandshakes(t)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	tcp, err := listener.Accept()
	require.NoError(t, err)
	server, err := newSocket(tcp)
	require.NoError(t, err)
	defer server.Close()
	var queue handshakeQueue
	admit := func() error {
		config, finish := queue.applyTo(new(tls.Config), func() {})
		defer finish()
		_, err := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: server})
		return err
	}
	require.NoError(t, admit())
	require.NoError(t, client.Close())
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.ErrorIs(t, admit(), io.EOF)
}
