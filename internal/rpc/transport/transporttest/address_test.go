package transporttest

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStoppedNodeKeepsItsPort(t *testing.T) {
	c := Start(t, 1)
	c.Networks[0].Close()
	parsed := netip.MustParseAddrPort(c.Map.Nodes[0].Address)
	address := &unix.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())}
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.ErrorIs(t, unix.Bind(descriptor, address), unix.EADDRINUSE)
	c.Restart(1)
}
