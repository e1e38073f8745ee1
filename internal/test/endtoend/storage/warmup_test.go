package storage

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/storage/blockstore"
	storage "tierstore.example/tierstore/internal/storage/service"
)

// getWarmupOptions keeps reads on their homes. By default a read bypasses a home that the test's host pauses for 60 ms.
func getWarmupOptions() localcluster.Options {
	options := getSmallBudgetOptions()
	options.Settings.Storage.Blocks.SuspectAfter = blockstore.MaxSuspicionDelay
	return options
}

// writeAndWarmUp stores two datasets in blocks, and loads them into the caches of site 0.
func (c testCluster) writeAndWarmUp(store *clientcore.Client) (small, large dataset) {
	c.t.Helper()
	small, large = dataset{prefix: "small/", count: 1000, length: 4000}, dataset{prefix: "large/", count: 3, length: 9 << 20}
	small.write(c.t, store)
	large.write(c.t, store)
	c.waitUntilDestaged(store)
	if output, err := c.runCommand("warmup", "", "--progress"); err != nil || !strings.HasPrefix(output, "1003 objects") {
		c.t.Errorf("warmup printed %q with error %v, expected 1003 objects", output, err)
	}
	return small, large
}

// checkCachedAtHomes returns an error unless each object's homes in site cache their bytes
// of it. A copy on another node does not count, because reads do not look there.
func (d dataset) checkCachedAtHomes(ctx context.Context, store *clientcore.Client, site int) error {
	return d.visit(ctx, 16, func(index int) error {
		located, err := store.Locate(ctx, d.getKey(index))
		if err != nil {
			return err
		}
		var locations storage.Locations
		var cachedBytes int64
		err = json.Unmarshal(located.Content, &locations)
		for _, node := range locations.Nodes {
			if node.Site == site && max(node.MemoryBytes, node.DiskBytes) >= node.HomeBytes {
				cachedBytes += node.HomeBytes
			}
		}
		if err == nil && cachedBytes != int64(d.length) {
			return fmt.Errorf("the homes in site %d cache %d bytes of key %q, expected %d", site, cachedBytes, d.getKey(index), d.length)
		}
		return err
	})
}

func TestNoReadIsColdAfterWarmup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, getWarmupOptions())
	store := c.connect(0)
	small, large := c.writeAndWarmUp(store)
	countFetches := func() float64 {
		return c.sumAllCounters("durable_fetches_total") + c.sumAllCounters("remote_fetches_total")
	}
	fetchCount := countFetches()
	require.Positive(t, fetchCount, "segments that the warmup fetched")
	for objects, parallelCount := range map[dataset]int{small: 16, large: 1} {
		require.NoError(t, objects.checkCachedAtHomes(t.Context(), store, 0))
		require.NoError(t, objects.visit(t.Context(), parallelCount, func(index int) error {
			result, err := store.Get(t.Context(), objects.getKey(index))
			if err == nil && (!bytes.Equal(result.Data, objects.getContent(index)) || result.Tier > clientcore.TierNeighbor) {
				return fmt.Errorf("key %q has %d bytes from tier %v, expected its content from a cache of the site", result.Key, len(result.Data), result.Tier)
			}
			return err
		}))
	}
	require.Equal(t, fetchCount, countFetches(), "segments fetched from beyond the site's caches")
}
