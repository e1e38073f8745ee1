package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestOnlyIdleConnectionIsClosedAndNextCallDialsAgain(t *testing.T) {
	c := startCluster(t)
	requests := make(chan *transport.Request, 1)
	c.GetNetwork(1).Handle(methodOther, transport.AccessClient, func(request *transport.Request) { requests <- request })
	peer := transport.NewPeer(c.IssueIdentity(security.Credential{Name: "client"}), c.Map.Nodes[0].Address)
	defer peer.Close()
	require.False(t, peer.DisconnectIfIdle(), "before the first call")

	results := make(chan error, 1)
	peer.Go(methodOther, new(blob), time.Minute, func(_ []byte, err error) { results <- err })
	pending := <-requests
	require.False(t, peer.DisconnectIfIdle(), "after a new call")
	require.False(t, peer.DisconnectIfIdle(), "with a pending call")
	pending.Reply(new(blob))
	require.NoError(t, <-results)

	require.True(t, peer.DisconnectIfIdle())
	require.False(t, peer.DisconnectIfIdle(), "without a connection")
	require.NoError(t, peer.Call(t.Context(), methodEcho, &blob{[]byte("x")}, new(blob)))
}
