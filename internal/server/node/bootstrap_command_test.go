package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/server/admin"
)

// startPlainNodes starts the named nodes as a service manager does, and returns a function that kills them.
func startPlainNodes(t *testing.T, c *localcluster.Cluster, names ...string) (kill func()) {
	var commands []*exec.Cmd
	kill = func() {
		for _, command := range commands {
			require.NoError(t, command.Process.Kill())
			require.Error(t, command.Wait())
		}
		commands = nil
	}
	t.Cleanup(kill)
	for _, name := range names {
		command := exec.Command(localclustertest.GetBinary(t), "node", "--config", c.GetNodeConfigPath(name))
		command.Env = append(os.Environ(), "GOMAXPROCS=2")
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	return kill
}

func TestEmptyDisksCreateClusterOnlyOnRequest(t *testing.T) {
	c, err := localcluster.Create(localclustertest.CreateDirectory(t), localclustertest.GetBinary(t), localcluster.Options{})
	require.NoError(t, err)
	var names []string
	for _, node := range c.Nodes {
		names = append(names, node.Name)
	}
	tokenPath := filepath.Join(c.Directory, "bootstrap-token")
	require.FileExists(t, tokenPath)
	kill := startPlainNodes(t, c, names...)
	waitUntilRedundant(t, c)
	require.NoFileExists(t, tokenPath)
	require.Contains(t, runCommand(t, "cluster", "bootstrap", "--dir", c.Directory), "already exists")

	kill()
	for _, name := range names[:8] {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
	}
	kill = startPlainNodes(t, c, names...)
	waitUntilBootstrapFails := func(expected string) {
		waitUntil(t, "the bootstrap fails with "+expected, func() error {
			output, err := tryCommand(t, "cluster", "bootstrap", "--dir", c.Directory, "--timeout", "1s")
			require.Error(t, err, output)
			if strings.Contains(output, expected) {
				return nil
			}
			return err
		})
	}
	waitUntilBootstrapFails("has been bootstrapped")

	kill()
	for _, name := range names {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
	}
	// Neither another init nor a restored copy of the token permits a bootstrap.
	require.NoError(t, c.Reconfigure(c.Binary, c.Options))
	require.NoError(t, os.WriteFile(tokenPath, nil, 0o600))
	kill = startPlainNodes(t, c, names...)
	require.Never(t, func() bool {
		status, err := admin.FetchStatus(t.Context(), c.GetAdminConfigPath(), admin.StatusRequest{})
		return err == nil && status.MapVersion > 0
	}, 3*time.Second, 100*time.Millisecond)

	kill()
	startPlainNodes(t, c, names[:8]...)
	waitUntilBootstrapFails("node s2n2, whose disk may belong to an existing cluster, has not answered")
	startPlainNodes(t, c, names[8])
	require.Contains(t, runCommand(t, "cluster", "bootstrap", "--dir", c.Directory), "has been created")
	waitUntilRedundant(t, c)
}

func TestBootstrapIsRefusedWithOldMemberList(t *testing.T) {
	c, err := localcluster.Create(localclustertest.CreateDirectory(t), localclustertest.GetBinary(t), localcluster.Options{})
	require.NoError(t, err)
	membersPath := filepath.Join(c.GetNodeDirectory("s0n0"), "members.yaml")
	oldMembers := readFile(t, membersPath)
	require.NoError(t, c.RevokeBootstrapToken())
	require.NoError(t, c.Reconfigure(c.Binary, localcluster.Options{NodesPerSite: 4, MetadataNodesPerSite: 4}))
	require.NoError(t, os.WriteFile(membersPath, oldMembers, 0o600))
	for _, node := range c.Nodes[:9] {
		startPlainNodes(t, c, node.Name)
	}
	_, err = tryCommand(t, "cluster", "bootstrap", "--dir", c.Directory)
	require.ErrorContains(t, err, "a member list that lacks the metadata node with ID 10")
}
