package main

import (
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// The first node of a cluster cannot serve, and its systemd unit must start anyway.
func TestNodeNotifiesSystemdBeforeItServes(t *testing.T) {
	binary := localclustertest.GetBinary(t)
	c, err := localcluster.Create(t.TempDir(), binary, localcluster.Options{})
	require.NoError(t, err)
	socketPath := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenPacket("unixgram", socketPath)
	require.NoError(t, err)
	defer socket.Close()

	command := exec.CommandContext(t.Context(), binary, "node", "--config", c.GetNodeConfigPath("s0n0"))
	command.Env = append(command.Environ(), "NOTIFY_SOCKET="+socketPath)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills the node.

	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 64)
	length, _, err := socket.ReadFrom(message)
	require.NoError(t, err)
	require.Equal(t, daemon.SdNotifyReady, string(message[:length]))
}
