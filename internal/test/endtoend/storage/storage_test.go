// Package storage tests the storage tiers on clusters of real processes.
package storage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	storage "tierstore.example/tierstore/internal/storage/service"
	"tierstore.example/tierstore/internal/test/polltest"
)

const waitTimeout = 2 * time.Minute

var poller = polltest.Poller{Timeout: waitTimeout, Interval: 200 * time.Millisecond}

type testCluster struct {
	*localcluster.Cluster
	t testing.TB
}

func startCluster(t testing.TB, options localcluster.Options) testCluster {
	return testCluster{localclustertest.Start(t, options), t}
}

func (c testCluster) loadClientConfig(site int) clientcore.Config {
	config, err := clientcore.LoadConfig(c.GetClientConfigPath(site))
	if err != nil {
		c.t.Fatal(err)
	}
	config.Timeout = time.Minute
	return config
}

// connect returns a client in site that uses only pinnedNodes, if any are given.
func (c testCluster) connect(site int, pinnedNodes ...string) *clientcore.Client {
	config := c.loadClientConfig(site)
	config.PinnedNodes = pinnedNodes
	return clienttest.Connect(c.t, config)
}

func (c testCluster) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), localclustertest.GetBinary(c.t), append(arguments, "--config", c.GetAdminConfigPath())...)
	output, err := command.Output()
	return string(output), err
}

// runFsck returns the result, which is nil if the check could not run.
func (c testCluster) runFsck(flags ...string) (result *storage.CheckResult) {
	output, err := c.runCommand(append([]string{"fsck", "--json"}, flags...)...)
	if json.Unmarshal([]byte(output), &result) == nil && result.IsHealthy() != (err == nil) {
		c.t.Errorf("fsck printed %s and exited with %v", output, err)
	}
	return result
}

func (c testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	poller.WaitUntil(c.t, description, isDone)
}

func (c testCluster) waitUntilHealthy(flags ...string) {
	c.t.Helper()
	c.waitUntil("fsck passes", func() bool {
		result := c.runFsck(flags...)
		return result != nil && result.IsHealthy()
	})
}

// waitUntilProtected waits until the cluster would survive a site plus a node.
func (c testCluster) waitUntilProtected() {
	c.t.Helper()
	c.waitUntil("status --check passes", func() bool {
		_, err := c.runCommand("status", "--check")
		return err == nil
	})
}

func (c testCluster) sumAllCounters(name string) float64 {
	return c.sumCounter(0, name) + c.sumCounter(1, name) + c.sumCounter(2, name)
}

// sumCounter adds up a storage counter over the nodes of site.
func (c testCluster) sumCounter(site int, name string) (total float64) {
	for _, node := range c.Nodes {
		if node.Site != site {
			continue
		}
		samples, err := c.GetCounters(c.t.Context(), node.Name)
		if err != nil {
			c.t.Fatalf("GetCounters(%s) = %v", node.Name, err)
		}
		total += samples["tierstore_storage_"+name]
	}
	return total
}

// dataset is objects whose contents follow from their indexes and a generation.
type dataset struct {
	prefix        string
	count, length int
	generation    byte
}

func (d dataset) getKey(index int) string { return fmt.Sprintf("%s%05d", d.prefix, index) }

func (d dataset) getContent(index int) []byte {
	data := make([]byte, d.length)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), d.generation}).Read(data)
	return data
}

func (d dataset) visit(ctx context.Context, parallelCount int, visit func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(parallelCount)
	for index := range d.count {
		group.Go(func() error { return clientcore.RetryOverloaded(ctx, func() error { return visit(index) }) })
	}
	return group.Wait()
}

func (d dataset) write(t testing.TB, store *clientcore.Client) {
	t.Helper()
	err := d.visit(t.Context(), 64, func(index int) error {
		_, err := store.PutBytes(t.Context(), d.getKey(index), d.getContent(index))
		return err
	})
	if err != nil {
		t.Fatalf("write %+v: %v", d, err)
	}
}

// verify reads every object and fails the test if one is wrong.
func (d dataset) verify(t testing.TB, store *clientcore.Client, parallelCount int) {
	t.Helper()
	err := d.visit(t.Context(), parallelCount, func(index int) error {
		result, err := store.Get(t.Context(), d.getKey(index))
		if err == nil && !bytes.Equal(result.Data, d.getContent(index)) {
			return fmt.Errorf("key %q has %d bytes from tier %v, expected its content", result.Key, len(result.Data), result.Tier)
		}
		return err
	})
	if err != nil {
		t.Errorf("read %+v: %v", d, err)
	}
}

func getSmallBudgetOptions() (options localcluster.Options) {
	options.Settings.InlineBudget = 1 << 20
	options.Settings.Storage.Maintenance.DestageAge = time.Second
	options.Settings.Storage.Maintenance.CollectInterval = time.Second
	options.Settings.Storage.Maintenance.CollectGrace = time.Second
	return options
}

func (c testCluster) waitUntilDestaged(store *clientcore.Client) {
	c.t.Helper()
	c.waitUntil("no bytes are inline", func() bool {
		usage, err := store.GetUsage(c.t.Context())
		return err == nil && usage.ObjectBytes > 0 && usage.InlineBytes == 0
	})
}

func TestRepairAndFsck(t *testing.T) {
	t.Parallel()
	c := startCluster(t, getWarmupOptions())
	store := c.connect(0)
	small, large := c.writeAndWarmUp(store)
	// A node that suspects another reports its bytes as its own. Locate fills no cache,
	// so repeating it cannot make up for an incomplete warmup.
	poller.WaitUntilSuccess(t, "the homes cache the objects", func() error {
		return errors.Join(small.checkCachedAtHomes(t.Context(), store, 0), large.checkCachedAtHomes(t.Context(), store, 0))
	})
	if output, err := c.runCommand("stat", "--locations", small.getKey(0)); err != nil || !strings.Contains(output, "s2n") {
		t.Errorf("stat --locations printed %q with error %v, expected a replica in site 2", output, err)
	}

	localclustertest.InjectFault(t, c.Cluster, "wipe", "node:s1n1")
	if err := c.Heal(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.waitUntilHealthy()

	for _, name := range []string{"s0n0", "s0n1", "s0n2"} {
		if _, err := c.CorruptFiles(name, func(path string) bool { return strings.Contains(path, "blocks/") || strings.Contains(path, "cache/") }); err != nil {
			t.Fatal(err)
		}
	}
	if result := c.runFsck("--verify"); result == nil || result.DamagedCopies == 0 || result.MissingBlocks != 0 {
		t.Errorf("fsck --verify after corrupting site 0 = %+v, expected damaged copies and no missing block", result)
	}
	c.waitUntilHealthy("--verify")

	localclustertest.InjectFault(t, c.Cluster, "wipe", "site:2")
	localclustertest.InjectFault(t, c.Cluster, "wipe", "node:s1n0")
	small.verify(t, c.connect(1), 16)
	large.verify(t, c.connect(1), 1)
}

func TestOverwrittenBytesAreReclaimed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, getSmallBudgetOptions())
	store := c.connect(0)
	objects := dataset{prefix: "objects/", count: 500, length: 8000}
	for objects.generation = range byte(4) {
		objects.write(t, store)
	}
	c.waitUntilDestaged(store)
	// Deleting every other object leaves the remaining packs half empty.
	err := objects.visit(t.Context(), 64, func(index int) (err error) {
		if index%2 == 1 {
			_, err = store.Delete(t.Context(), objects.getKey(index))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	c.waitUntil("the copies take at most 3.4 times the live bytes", func() bool {
		result := c.runFsck()
		return result != nil && result.IsHealthy() && result.DiskBytes <= 250*8000*34/10
	})
	if err := c.ClearCaches(t.Context()); err != nil {
		t.Fatal(err)
	}
	for index := range objects.count {
		result, err := store.Get(t.Context(), objects.getKey(index))
		if isKept := index%2 == 0; isKept != (err == nil) || isKept && !bytes.Equal(result.Data, objects.getContent(index)) {
			t.Fatalf("Get(%q) = %d bytes, %v; expected it to exist: %t", objects.getKey(index), len(result.Data), err, isKept)
		}
	}
}

func TestAppendedFileOutgrowsTheInlineLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	store, chunks := c.connect(0), dataset{count: 300, length: 40000}
	var expected []byte
	for index := range chunks.count {
		if _, err := store.Apply(t.Context(), clientcore.Append("log", clientcore.Bytes(chunks.getContent(index)))); err != nil {
			t.Fatalf("append %d: %v", index, err)
		}
		expected = append(expected, chunks.getContent(index)...)
	}
	if result, err := c.connect(2).Get(t.Context(), "log"); err != nil || !bytes.Equal(result.Data, expected) {
		t.Errorf("Get = %d bytes, %v; expected the %d bytes appended", len(result.Data), err, len(expected))
	}
}

func TestClientsSendSmallObjectsToTheirHomes(t *testing.T) {
	t.Parallel()
	c, objects := startCluster(t, getSmallBudgetOptions()), dataset{prefix: "objects/", count: 300, length: 4000}
	store := c.connect(0)
	objects.write(t, store)
	c.waitUntilDestaged(store)
	objects.verify(t, store, 1)
	// With unrelated homes, two thirds of the objects would be in the memory of two nodes.
	if cachedBytes := c.sumCounter(0, "memory_cache_bytes"); cachedBytes > float64(objects.count*objects.length)*1.3 {
		t.Errorf("the site caches %v bytes, expected about one copy of the %d bytes read", cachedBytes, objects.count*objects.length)
	}
	objects.verify(t, c.connect(0, "s0n0"), 1)
	if count := c.sumCounter(0, "durable_fetches_total"); count > float64(objects.count)*1.3 {
		t.Errorf("reads through another node raised the durable fetches to %v, expected about %d", count, objects.count)
	}
}

func TestEveryLocalTierServesAWorkingSetAboveMemory(t *testing.T) {
	t.Parallel()
	options, objects := getSmallBudgetOptions(), dataset{prefix: "objects/", count: 600, length: 8000}
	options.Settings.MemoryCache = new(yamlfile.Size(512 << 10))
	c := startCluster(t, options)
	objects.write(t, c.connect(0))
	c.waitUntilDestaged(c.connect(0))
	// One node's clients also read the segments of other homes.
	countsByTier := make(map[clientcore.Tier]int)
	for _, store := range []*clientcore.Client{c.connect(0), c.connect(0, "s0n0")} {
		for index := range 2 * objects.count {
			result, err := store.Get(t.Context(), objects.getKey(index/2))
			if err != nil || !bytes.Equal(result.Data, objects.getContent(index/2)) {
				t.Fatalf("Get(%q) = %d bytes, %v; expected its content", objects.getKey(index/2), len(result.Data), err)
			}
			countsByTier[result.Tier]++
		}
	}
	for _, tier := range []clientcore.Tier{object.TierMemory, object.TierDisk, object.TierNeighbor, object.TierDurable} {
		if countsByTier[tier] == 0 {
			t.Errorf("reads by tier are %v, expected some from %v", countsByTier, tier)
		}
	}
}
