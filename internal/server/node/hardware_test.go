package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// addToConfig returns the path of the node's configuration, with a suffix, after appending lines to it.
func addToConfig(t *testing.T, c *localcluster.Cluster, name, suffix, lines string) string {
	path := c.GetNodeConfigPath(name)
	require.NoError(t, os.WriteFile(path+suffix, append(readFile(t, path), lines...), 0o600))
	return path + suffix
}

func countFiles(pattern ...string) int {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	return len(paths)
}

func TestClusterFromPreviousReleaseGetsDisksRacksAndWeights(t *testing.T) {
	const objectCount = 200
	c := localclustertest.Start(t, localcluster.Options{NodesPerSite: 4, MetadataNodesPerSite: 4}, func(c *localcluster.Cluster) {
		c.Binary = localclustertest.GetPreviousBinary(t)
	})
	writeObjects(t, openClient(t, c.GetClientConfigPath(0)), "old/", objectCount)
	waitUntil(t, "the version is recorded", func() error {
		_, err := os.Stat(filepath.Join(c.GetDataDirectory("s0n0"), "cluster-version-5"))
		return err
	})
	require.NoError(t, c.Down(t.Context()))
	output, err := tryCommand(t, "node", "--config", addToConfig(t, c, "s0n0", ".early", "block_directories: [disk]\n"))
	require.Error(t, err)
	require.Contains(t, output, "run `tierstore cluster finalize`")

	c.Binary = localclustertest.GetBinary(t)
	cacheDirectory := t.TempDir()
	describeHardware := func() {
		for index, rack := range "aabc" {
			addToConfig(t, c, fmt.Sprint("s0n", index), "", fmt.Sprintf("rack: %c\n", rack))
		}
		addToConfig(t, c, "s1n0", "", "weight: 10000\ncache_directory: "+cacheDirectory+"\n")
	}
	describeHardware()
	require.NoError(t, c.Up(t.Context()))
	waitUntilRedundant(t, c)
	status, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	require.Zero(t, status.FindNode("s1n0").Weight, "a node of the previous release would place blocks differently")
	runCommand(t, "cluster", "finalize", "--dir", c.Directory)
	waitUntil(t, "the weight and the racks apply", func() error {
		status, err := c.GetStatus(t.Context())
		if err != nil {
			return err
		}
		if heavy := status.FindNode("s1n0").Status; !status.SurvivesSitePlusNode || status.MisplacedBlocks > 0 || !status.FindNode("s0n3").IsVoter ||
			heavy.BlockBytes < status.Sites[1].BlockBytes*3/4 {
			return fmt.Errorf("status is %s", runCommand(t, "status", "--config", c.GetAdminConfigPath()))
		}
		return nil
	})

	require.NoError(t, c.Down(t.Context()))
	options := c.Options
	options.DisksPerNode = 2
	require.NoError(t, c.Reconfigure(c.Binary, options))
	describeHardware()
	require.NoError(t, c.Up(t.Context()))
	checkObjects(t, openClient(t, c.GetClientConfigPath(1)), "old/", objectCount)
	waitUntil(t, "the blocks and the cache have left the data directories", func() error {
		if count := countFiles(c.GetDataDirectory("*"), "blocks", "*", "*.v1"); count > 0 || countFiles(cacheDirectory, "cache", "*.v1") == 0 {
			return fmt.Errorf("%d blocks are left, or the cache is empty", count)
		}
		return nil
	})
	waitUntilRedundant(t, c)
	require.Contains(t, strings.Join(strings.Fields(runCommand(t, "fsck", "--verify", "--config", c.GetAdminConfigPath())), " "), "Under-replicated blocks 0 Missing blocks 0")
}
