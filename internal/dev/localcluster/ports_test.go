package localcluster

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunningProcessKeepsPortsOfStoppedNodes(t *testing.T) {
	creator, err := Create(t.TempDir(), "/bin/sleep", Options{})
	require.NoError(t, err)
	// The program that has created the cluster exits, and another one starts a process.
	for _, lock := range creator.portLocks {
		require.NoError(t, lock.Close())
	}
	c, err := Open(creator.Directory)
	require.NoError(t, err)
	current := &state{Processes: make(map[string]*process)}
	require.NoError(t, c.startProcess(current, "s0n0", "site", cpuShare{maxProcs: 1}, "600"))
	defer func() { require.NoError(t, current.signalAndWait(t.Context(), []string{"s0n0"}, syscall.SIGKILL)) }()

	var other Cluster
	require.False(t, other.reservePorts(c.ports[2][2], portsPerNode), "another cluster has reserved the ports of s2n2")
}
