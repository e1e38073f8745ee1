package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

func TestIdleNodeOfALargeSiteDialsOneNeighborEachSecond(t *testing.T) {
	t.Parallel()
	c := transporttest.Start(t, 20)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	for index := range c.Map.Nodes {
		c.Map.Nodes[index].Address, c.Map.Nodes[index].State = listener.Addr().String(), cluster.NodeUp
	}
	start := time.Now()
	c.GetNetwork(1).SetMapSource(c)
	require.NoError(t, listener.SetDeadline(start.Add(time.Minute)))
	for range 2 {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { accepted.Close() })
	}
	require.GreaterOrEqual(t, time.Since(start), 2*time.Second)
}
