package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// uploadNodeName gets every upload. A client that can leave a slow node uploads its
// block again, and waitUntilPlaced accepts no unreferenced block.
const uploadNodeName = "s0n0"

// getBlockLocations returns the block files of every node, by node name.
func (c testCluster) getBlockLocations() map[string][]string {
	locations := make(map[string][]string)
	for _, node := range c.Nodes {
		locations[node.Name] = c.listBlockFiles(node.Name)
	}
	return locations
}

// waitUntilPlaced waits until fsck finds copyCount copies of each block, no more and no fewer.
func (c testCluster) waitUntilPlaced(copyCount int64) {
	c.t.Helper()
	poller.WaitUntilSuccess(c.t, fmt.Sprintf("every block has %d copies on its targets", copyCount), func() error {
		result := c.runFsck()
		if result == nil || !result.IsHealthy() || result.LiveBytes == 0 || result.DiskBytes != copyCount*result.LiveBytes {
			return fmt.Errorf("fsck reports %+v", result)
		}
		return nil
	})
}

// startChurn reads objects and overwrites an inline value, in every site.
func (c testCluster) startChurn(objects dataset, sites ...int) (stop func() error) {
	var stores []*clientcore.Client
	for _, site := range sites {
		stores = append(stores, c.connect(site))
	}
	return startLoad(c.t.Context(), len(stores), func(worker, iteration int) error {
		return clientcore.RetryOverloaded(c.t.Context(), func() error {
			index := iteration % objects.count
			result, err := stores[worker].Get(c.t.Context(), objects.getKey(index))
			if err == nil && !bytes.Equal(result.Data, objects.getContent(index)) {
				return fmt.Errorf("key %q has %d bytes that differ from its content", result.Key, len(result.Data))
			} else if err == nil {
				_, err = stores[worker].PutBytes(c.t.Context(), fmt.Sprint("churn", worker), nil)
			}
			return err
		})
	})
}

func getUncachedOptions() (options localcluster.Options) {
	options.Settings.MemoryCache, options.Settings.DiskCache = new(yamlfile.Size(0)), new(yamlfile.Size(0))
	return options
}

func TestAddedAndDrainedNodesMoveOnlyTheirShareUnderLoad(t *testing.T) {
	t.Parallel()
	options := getUncachedOptions()
	c, objects := startCluster(t, options), dataset{prefix: "objects/", count: 400, length: 70000}
	objects.write(t, c.connect(0, uploadNodeName))
	c.waitUntilPlaced(3)
	c.waitUntil("no copy is misplaced", func() bool { return c.sumAllCounters("misplaced_blocks") == 0 })
	original, stop := c.getBlockLocations(), c.startChurn(objects, 0, 1, 2)
	defer func() { _ = stop() }() // The call below checks the error.
	repairedBytes := c.sumAllCounters("repaired_bytes_total")

	options.NodesPerSite = 4
	require.NoError(c.t, c.Reconfigure(localclustertest.GetBinary(t), options))
	require.NoError(c.t, c.Up(t.Context()))
	c.waitUntil("the added nodes have their share", func() bool {
		return min(len(c.listBlockFiles("s0n3")), len(c.listBlockFiles("s1n3")), len(c.listBlockFiles("s2n3"))) > 0 && c.sumAllCounters("misplaced_blocks") == 0
	})
	c.waitUntilProtected()
	c.waitUntilPlaced(3)
	movedCount := 0
	for name, files := range c.getBlockLocations() {
		if strings.HasSuffix(name, "n3") {
			movedCount += len(files)
		} else if hasOnlyFirst(files, original[name], "") {
			t.Errorf("node %s gained a block when other nodes were added", name)
		}
	}
	// A quarter of 1,200 copies has a standard deviation of 15.
	if movedBytes := c.sumAllCounters("repaired_bytes_total") - repairedBytes; movedCount < 210 || movedCount > 390 || movedBytes != float64(movedCount*objects.length) {
		t.Errorf("the added nodes hold %d copies and %v bytes moved, expected about 300 and only their bytes", movedCount, movedBytes)
	}

	command := exec.CommandContext(t.Context(), localclustertest.GetBinary(t), "cluster", "drain", "--dir", c.Directory, "s0n3", "s1n3", "s2n3")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("cluster drain: %v\n%s", err, output)
	}
	for name, files := range c.getBlockLocations() {
		if !slices.Equal(files, original[name]) {
			t.Errorf("after the drain node %s has %d blocks, expected its original %d", name, len(files), len(original[name]))
		}
	}
	require.NoError(c.t, stop())
}

func TestLostNodeAndSiteAreRebuiltAndScrubRepairs(t *testing.T) {
	t.Parallel()
	options := getUncachedOptions()
	options.NodesPerSite, options.Settings.Metadata.ReplaceAfter = 4, 3*time.Second
	options.Settings.Storage.Blocks.SiteRestoreAfter = 5 * time.Second
	c, objects := startCluster(t, options), dataset{prefix: "objects/", count: 100, length: 70000}
	objects.write(t, c.connect(0, uploadNodeName))
	stop := c.startChurn(objects, 0, 1)
	defer func() { _ = stop() }() // The call below checks the error.
	localclustertest.InjectFault(t, c.Cluster, localcluster.ActionWipe, "node:s0n3")
	c.waitUntilPlaced(3)
	localclustertest.InjectFault(t, c.Cluster, localcluster.ActionWipe, "site:2")
	c.waitUntilPlaced(4)
	require.NoError(c.t, c.Heal(t.Context()))
	c.waitUntilPlaced(3)
	require.NoError(c.t, stop())

	options.Settings.Storage.Blocks.ScrubInterval = 2 * time.Second
	require.NoError(c.t, errors.Join(c.Down(t.Context()), c.Reconfigure(localclustertest.GetBinary(t), options), c.Up(t.Context())))
	c.waitUntilProtected()
	path := c.listBlockFiles("s1n1")[0]
	intact, err := os.ReadFile(path)
	require.NoError(c.t, err)
	_, err = c.CorruptFiles("s1n1", func(relative string) bool { return strings.HasSuffix(path, relative) })
	require.NoError(c.t, err)
	c.waitUntil("the copy that nobody reads is repaired", func() bool {
		actual, _ := os.ReadFile(path)
		return bytes.Equal(actual, intact)
	})
}
