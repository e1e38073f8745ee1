package clientcore_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// listHookMetadata runs beforeList at the start of each listing.
type listHookMetadata struct {
	object.Metadata
	beforeList func()
}

func (m listHookMetadata) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	m.beforeList()
	return m.Metadata.List(ctx, request)
}

func TestPinnedClientRepeatsRequestOnClosedConnection(t *testing.T) {
	var connections sync.Map
	closeConnections := sync.OnceFunc(func() {
		// Range could also visit the connection that the client dials after a close.
		var existing []any
		for connection := range connections.Range {
			existing = append(existing, connection)
		}
		for _, connection := range existing {
			connection.(net.Conn).Close() //nolint:errcheck,forcetypeassert // The keys are connections.
		}
	})
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return listHookMetadata{metadata, closeConnections}
	}})
	config := cluster.GetConfig(0)
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	go func(address string) {
		for near, err := proxy.Accept(); err == nil; near, err = proxy.Accept() {
			connections.Store(near, nil)
			if far, err := net.Dial("tcp", address); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}(config.Nodes[0].Address)
	config.Nodes[0].Address, config.PinnedNodes = proxy.Addr().String(), []string{config.Nodes[0].Name}
	_, err = clienttest.Connect(t, config).List(t.Context(), clientcore.ListRequest{})
	require.NoError(t, err)
}
