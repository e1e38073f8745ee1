package localcluster

import (
	"runtime"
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
	require.NoError(t, c.portLocks[0].Close())

	var other Cluster
	require.False(t, other.reservePorts(c.ports[2][2], portsPerNode), "another cluster has reserved the ports of s2n2")
}

func TestOpenedClusterKeepsPortsWhileItIsDown(t *testing.T) {
	creator, err := Create(t.TempDir(), "/bin/sleep", Options{})
	require.NoError(t, err)
	c, err := Open(creator.Directory)
	require.NoError(t, err)
	require.NoError(t, creator.portLocks[0].Close())

	var other Cluster
	require.False(t, other.reservePorts(c.ports[2][2], portsPerNode), "another cluster has reserved the ports of s2n2")
	runtime.KeepAlive(c)
}

func TestAddedNodesAvoidPortsOfTheirStoppedCluster(t *testing.T) {
	c, err := Create(t.TempDir(), "/bin/sleep", Options{})
	require.NoError(t, err)
	for _, lock := range c.portLocks {
		require.NoError(t, lock.Close())
	}
	require.False(t, c.reservePorts(c.ports[2][2]+portsPerNode-1, 1), "the last port of s2n2 was reserved again")
}
