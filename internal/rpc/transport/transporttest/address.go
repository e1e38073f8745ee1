package transporttest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// reserveAddress returns a loopback address that stays bound until the test ends, so that the
// kernel gives its port to no other socket while a node is stopped. Without a listener it
// refuses connections.
func reserveAddress(t testing.TB) string {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	return fmt.Sprint("127.0.0.1:", address.(*unix.SockaddrInet4).Port)
}
