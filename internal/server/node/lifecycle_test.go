package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

const objectCount = 30

func TestDevCommandsKeepDataAcrossDownAndKill(t *testing.T) {
	directory := localclustertest.CreateDirectory(t)
	runDev := func(arguments ...string) { runCommand(t, append([]string{"dev", "--dir", directory}, arguments...)...) }
	runDev("up", "--detach")
	c, err := localcluster.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Down(t.Context())) })

	pids, err := c.GetPIDs()
	require.NoError(t, err)
	for _, node := range c.Nodes {
		if group, _ := syscall.Getpgid(pids[node.Name]); group != pids[node.Name[:3]+"0"] {
			t.Errorf("node %s is in process group %d, expected that of its site's first node; pids: %v", node.Name, group, pids)
		}
	}
	roundTrips, err := c.MeasureRoundTrips(t.Context())
	for index, expected := range localcluster.DefaultRoundTrips {
		if err != nil || roundTrips[index] < expected-time.Millisecond {
			t.Errorf("round trips = %v, %v, expected at least %v", roundTrips, err, localcluster.DefaultRoundTrips)
		}
	}

	writeObjects(t, openClient(t, c.GetClientConfigPath(0)), "before-down/", objectCount)
	runDev("down")
	if pids, err := c.GetPIDs(); err != nil || len(pids) > 0 {
		t.Fatalf("processes after dev down = %v, %v, expected none", pids, err)
	}
	runDev("up", "--detach")
	writeObjects(t, openClient(t, c.GetClientConfigPath(1)), "before-kill/", objectCount)
	cpuBefore, err := c.GetCPUSeconds()
	require.NoError(t, err)
	runDev("fault", "kill", "all")
	runDev("heal")
	if cpuAfter, err := c.GetCPUSeconds(); err != nil || cpuAfter <= cpuBefore {
		t.Errorf("CPU seconds went from %v to %v, %v, expected killed processes to count", cpuBefore, cpuAfter, err)
	}
	require.NoError(t, c.ClearCaches(t.Context()))
	reader := openClient(t, c.GetSiteOnlyConfigPath(2))
	checkObjects(t, reader, "before-down/", objectCount)
	checkObjects(t, reader, "before-kill/", objectCount)
}

func TestStatusReportsACutOffSiteAndItsReturn(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips})
	waitUntilRedundant(t, c)
	localclustertest.InjectFault(t, c, localcluster.ActionPartition, "site:1")
	waitUntil(t, "the cut-off site reports that it does not serve", func() error {
		if output, err := tryCommand(t, "status", "--config", c.GetSiteOnlyConfigPath(1)); err == nil || !strings.Contains(output, "the cluster is not serving") {
			return errors.New(output)
		}
		return nil
	})
	if _, err := openClient(t, c.GetSiteOnlyConfigPath(1)).Get(t.Context(), "key"); !errors.Is(err, clientcore.ErrUnavailable) {
		t.Errorf("Get in the cut-off site = %v, expected ErrUnavailable", err)
	}
	status, err := c.GetStatus(t.Context())
	if err != nil || !status.IsServing || status.SurvivesSitePlusNode || status.Sites[1].ServingNodeCount != 0 {
		t.Errorf("status = %+v, %v, expected two serving sites without full redundancy", status, err)
	}
	require.NoError(t, c.Heal(t.Context()))
	waitUntilRedundant(t, c)
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips})
	defer startLoad(t, c)()
	for _, node := range c.Nodes {
		localclustertest.InjectFault(t, c, localcluster.ActionStop, "node:"+node.Name)
		require.NoError(t, c.Heal(t.Context()))
	}
}

func TestJoinedNodesReplaceDrainedOnes(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
	writeObjects(t, openClient(t, c.GetClientConfigPath(0)), "before/", objectCount)
	if output, err := tryCommand(t, "cluster", "drain", "s0n0", "--dir", c.Directory); err == nil || !strings.Contains(output, "add one first") {
		t.Fatalf("draining one of three metadata nodes = %q, %v, expected a refusal", output, err)
	}
	require.NoError(t, c.Reconfigure(localclustertest.GetBinary(t), localcluster.Options{NodesPerSite: 4, MetadataNodesPerSite: 4}))
	require.NoError(t, c.Up(t.Context()))
	previousConfig, err := clientcore.LoadConfig(c.GetClientConfigPath(0))
	require.NoError(t, err)
	previousConfig.PinnedNodes = []string{"s0n0"}
	stopLoad := startLoad(t, c)
	runCommand(t, "cluster", "drain", "s?n0", "--dir", c.Directory)
	runCommand(t, "cluster", "remove", "s?n0", "--dir", c.Directory)
	stopLoad()
	// The removed node is still running.
	_, err = clienttest.Connect(t, previousConfig).Get(t.Context(), "before/1")
	if !errors.Is(err, clientcore.ErrUnavailable) || errors.Is(err, clientcore.ErrPermission) || !strings.Contains(err.Error(), "is revoked") {
		t.Errorf("Get on a removed node = %v, expected the client to refuse its certificate and to report it as unavailable", err)
	}
	for _, name := range []string{"s0n0", "s1n0", "s2n0"} {
		localclustertest.InjectFault(t, c, localcluster.ActionWipe, "node:"+name)
	}
	waitUntilRedundant(t, c)
	localclustertest.InjectFault(t, c, localcluster.ActionWipe, "site:0")
	localclustertest.InjectFault(t, c, localcluster.ActionWipe, "node:s1n1")
	reader := openClient(t, c.GetClientConfigPath(2))
	checkObjects(t, reader, "before/", objectCount)
	writeObjects(t, reader, "after/", objectCount)
}

func TestNodeRefusesADirectoryThatIsNotItsOwn(t *testing.T) {
	c, err := localcluster.Create(localclustertest.CreateDirectory(t), localclustertest.GetBinary(t), localcluster.Options{})
	require.NoError(t, err)
	for name, expected := range map[string]string{
		"identity-v1-" + c.Members.ClusterID + "-node2": "belongs to another node or cluster",
		"identity-v1-OTHER-node1":                       "belongs to another node or cluster",
		"identity-v2-" + c.Members.ClusterID + "-node1": "format that this version does not know",
	} {
		directory := c.GetDataDirectory("s0n0")
		require.NoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700), os.WriteFile(filepath.Join(directory, name), nil, 0o600)))
		if output, err := tryCommand(t, "node", "--config", c.GetNodeConfigPath("s0n0")); err == nil || !strings.Contains(output, expected) {
			t.Errorf("node on a directory with %s = %q, %v, expected %q", name, output, err, expected)
		}
	}
}
