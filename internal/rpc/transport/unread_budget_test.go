package transport

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
)

func TestUploadsBeyondTheBudgetCloseNoSlowClient(t *testing.T) {
	const budgetBytes = 1 << 20
	network := &Network{config: Config{MaxUnreadBytes: budgetBytes, Logger: slog.New(slog.DiscardHandler)}, accepted: map[*connection]struct{}{}}
	addConnection := func() *connection {
		c := newConnection(network, nil)
		c.credential, c.socket = new(security.Credential), &socket{TCPConn: new(net.TCPConn)}
		c.socket.isClosed.Store(true)
		network.accepted[c] = struct{}{}
		return c
	}
	// The kernel wakes the writer to a slow reader too rarely for a check to see its progress.
	reader, uploader := addConnection(), addConnection()
	reader.queuedBytes.Store(budgetBytes / 2)
	uploader.incomingBytes.Store(4 * budgetBytes)

	checker := unreadReplies{network: network}
	var stalledCounts map[*connection]int
	for index := range 3 * maxStalledChecks {
		uploader.socket.hasProgressed.Store(index%maxStalledChecks == 0)
		stalledCounts = checker.checkConnections(stalledCounts)
	}
	require.NoError(t, reader.closeErr)
	require.NoError(t, uploader.closeErr)

	checker.checkConnections(stalledCounts)
	require.NoError(t, reader.closeErr)
	require.ErrorContains(t, uploader.closeErr, "has stopped")
}
