package node_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/topology"
)

func waitUntilEveryNodeRefuses(t *testing.T, c *localcluster.Cluster, identity *security.Identity) {
	t.Helper()
	for _, node := range c.Nodes {
		waitUntil(t, node.Name+" refuses the revoked certificate", func() error {
			client := admin.NewClient(identity, node.Address)
			defer client.Close()
			if _, err := admin.CheckReady.Call(t.Context(), client, admin.None{}); !errors.Is(err, object.ErrPermission) {
				return fmt.Errorf("CheckReady = %w", err)
			}
			return nil
		})
	}
}

func TestRevocationOutlastsNewBootstrapAndReachesGenerators(t *testing.T) {
	t.Parallel()
	c := localclustertest.Start(t, localcluster.Options{})
	configPath := runCommand(t, "credential", "create", "former", "--admin", "--dir", c.Directory)
	revoked, err := security.ParseIdentity(readFile(t, getBundlePath(configPath)))
	require.NoError(t, err)
	backupPath := filepath.Join(t.TempDir(), "backup.tsb")
	runCommand(t, "backup", backupPath, "--config", c.GetAdminConfigPath())
	installedBundles := make(map[string][]byte)
	for _, node := range c.Nodes {
		path := filepath.Join(c.GetNodeDirectory(node.Name), "node.pem")
		installedBundles[path] = readFile(t, path)
	}
	// The generator's own credential has no list of revoked certificates.
	generatorConfig := runCommand(t, "credential", "create", "generator", "--admin", "--dir", c.Directory)
	generatorBundle := readFile(t, getBundlePath(generatorConfig))
	runCommand(t, "credential", "revoke", "former", "--dir", c.Directory)
	require.NoError(t, os.WriteFile(getBundlePath(generatorConfig), generatorBundle, 0o600))

	generator := exec.Command(localclustertest.GetBinary(t), "bench", "generator", "--config", generatorConfig, "--listen", "127.0.0.1:0")
	address := startProgram(t, generator, `^listening on (.*)`)
	current, err := security.LoadIdentity(c.GetAdminCredentialPath())
	require.NoError(t, err)
	require.ErrorContains(t, callGenerator(address, revoked), "certificate")
	require.NoError(t, callGenerator(address, current))

	bootstrapAgain := func() {
		localclustertest.InjectFault(t, c, localcluster.ActionWipe, "all")
		require.NoError(t, c.Heal(t.Context()))
	}
	// One node with a current file is enough.
	currentPath := filepath.Join(c.GetNodeDirectory("s1n1"), "node.pem")
	for path, bundle := range installedBundles {
		if path != currentPath {
			require.NoError(t, os.WriteFile(path, bundle, 0o600))
		}
	}
	bootstrapAgain()
	waitUntilEveryNodeRefuses(t, c, revoked)

	require.NoError(t, os.WriteFile(currentPath, installedBundles[currentPath], 0o600))
	bootstrapAgain()
	runCommand(t, "restore", backupPath, "--config", c.GetAdminConfigPath())
	waitUntilEveryNodeRefuses(t, c, revoked)
}

// callGenerator makes one call as a coordinator.
func callGenerator(address string, identity *security.Identity) error {
	tlsConfig := identity.NewClientConfig(0)
	tlsConfig.VerifyConnection = nil
	connection, err := tls.Dial("tcp", address, tlsConfig)
	if err != nil {
		return err
	}
	// The server's verdict on the certificate arrives with the first read.
	client := rpc.NewClient(connection)
	defer client.Close()
	if err = client.Call("Generator.ReadClock", true, new(time.Duration)); err != nil {
		// A verdict that arrives before the call shuts the client down. The connection repeats it.
		_, readErr := connection.Read(make([]byte, 1))
		return fmt.Errorf("%w; reading again: %v", err, readErr) //nolint:errorlint // readErr may be nil.
	}
	return nil
}

// writeTopology writes the topology of c's initial members with one more node, which never listens.
func writeTopology(t *testing.T, c *localcluster.Cluster, addedName string) string {
	description := topology.Topology{DataDirectory: "data", AllowSharedHosts: true, Sites: make([]topology.Site, 3)}
	for _, node := range c.Nodes {
		address, err := netip.ParseAddrPort(node.Address)
		require.NoError(t, err)
		entry := topology.Node{Host: address.Addr().String(), Name: node.Name, Port: int(address.Port())}
		if node.Metadata {
			description.Sites[node.Site].Nodes = append(description.Sites[node.Site].Nodes, entry)
		} else if node.Name == "s0n3" {
			entry.Name = addedName
			description.Sites[0].Nodes = append(description.Sites[0].Nodes, entry)
		}
	}
	path := filepath.Join(t.TempDir(), "topology.yaml")
	require.NoError(t, yamlfile.Save(path, &description))
	return path
}

func TestSlipsWithTheDeploymentDirectoryAreRefusedOrUndone(t *testing.T) {
	t.Parallel()
	c := localclustertest.Start(t, localcluster.Options{})
	oldCopy := t.TempDir()
	for _, name := range []string{"ca.pem", "ca.crt", "secret", "members.yaml", "admin.pem", "admin.yaml"} {
		require.NoError(t, os.WriteFile(filepath.Join(oldCopy, name), readFile(t, filepath.Join(c.Directory, name)), 0o600))
	}
	require.NoError(t, c.Reconfigure(localclustertest.GetBinary(t), localcluster.Options{NodesPerSite: 4}))
	for _, name := range []string{"s1n3", "s2n3"} {
		localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:"+name)
	}
	require.NoError(t, c.HealFault(t.Context(), localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:s0n3")))
	require.NoError(t, c.WaitUntilServing(t.Context(), "s0n3"))

	// Two of the added nodes have never joined.
	runCommand(t, "cluster", "remove", "s1n3", "s2n3", "--dir", c.Directory)
	deployment, err := topology.Open(c.Directory)
	require.NoError(t, err)
	require.Len(t, deployment.GetNodes(), 10)

	topologyPath := writeTopology(t, c, "other")
	waitUntil(t, "every node knows the added one", func() error {
		for _, node := range deployment.GetNodes() {
			identity, err := security.LoadIdentity(c.GetAdminCredentialPath())
			require.NoError(t, err)
			client := admin.NewClient(identity, node.Address)
			status, err := admin.GetClusterStatus.Call(t.Context(), client, admin.StatusRequest{})
			client.Close()
			if err != nil || status.FindNode("s0n3") == nil {
				return fmt.Errorf("node %s lacks it: %w", node.Name, err)
			}
		}
		return nil
	})
	_, err = tryCommand(t, "init", topologyPath, "--dir", oldCopy)
	require.ErrorContains(t, err, "not an old copy")

	// Without an answer from the cluster, the old copy gives the ID again.
	description, err := topology.Load(topologyPath)
	require.NoError(t, err)
	stale, err := topology.Generate(description, oldCopy)
	require.NoError(t, err)
	for directory, isAccepted := range map[string]bool{stale.GetNodeDirectory("other"): false, c.GetNodeDirectory("s0n3"): true} {
		identity, err := security.LoadIdentity(filepath.Join(directory, "node.pem"))
		require.NoError(t, err)
		client := admin.NewClient(identity, c.Nodes[0].Address)
		_, err = admin.GetNodeStatus.Call(t.Context(), client, admin.StatusRequest{})
		client.Close()
		require.Equal(t, isAccepted, err == nil, "GetNodeStatus with the certificate in %s = %v", directory, err)
	}

	// Release 2ecec51 left this state after a topology had omitted a running node.
	require.NoError(t, deployment.MarkRemoved(10))
	_, err = tryCommand(t, "credential", "rotate", "--authority", "switch", "--dir", c.Directory)
	require.ErrorContains(t, err, "gets no new certificates")
}

// getBundlePath returns the credential file of a configuration that `credential create` has written.
func getBundlePath(configPath string) string { return strings.TrimSuffix(configPath, ".yaml") + ".pem" }
