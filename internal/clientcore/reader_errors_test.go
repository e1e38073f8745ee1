package clientcore_test

import (
	"io"
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestFailedReadIsNoEndOfFile(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	putObject(t, store, "key", objecttest.GenerateBytes(1, 1<<20))
	pinned, err := store.Read(t.Context(), clientcore.ReadRequest{Key: "key", Pin: true})
	require.NoError(t, err)
	// This is a TCP proxy whose node is down.
	proxy, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer proxy.Close()
	go func() {
		for connection, err := proxy.AcceptTCP(); err == nil; connection, err = proxy.AcceptTCP() {
			_ = connection.CloseWrite()
			go func() { _, _ = io.Copy(io.Discard, connection); connection.Close() }()
		}
	}()
	config := cluster.GetConfig(0)
	config.Nodes[0].Address, config.PinnedNodes = proxy.Addr().String(), []string{config.Nodes[0].Name}
	reader := clienttest.Connect(t, config).NewReader(t.Context(), pinned)
	defer reader.Close()
	_, err = reader.Read(make([]byte, 1))
	require.ErrorIs(t, err, clientcore.ErrUnavailable)
	require.NotErrorIs(t, err, io.EOF)
}

func TestBorrowAtAcceptsTheLargestLength(t *testing.T) {
	const size = 40 << 20
	store := clienttest.New(t)
	require.NoError(t, getError(store.Apply(t.Context(), clientcore.Put("key", clientcore.Zeros(size)))))
	reader, err := store.OpenReader(t.Context(), "key")
	require.NoError(t, err)
	defer reader.Close()
	for offset := int64(0); offset < size; {
		data, release, err := reader.BorrowAt(t.Context(), offset, math.MaxInt64)
		require.NoError(t, err)
		offset += int64(len(data))
		release()
	}
}
