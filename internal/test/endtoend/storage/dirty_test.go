package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// startLoad calls operation from workerCount goroutines until stop, which returns the first error.
func startLoad(ctx context.Context, workerCount int, operation func(worker, iteration int) error) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workerCount {
		group.Go(func() (err error) {
			for iteration := 0; err == nil && ctx.Err() == nil; iteration++ {
				err = operation(worker, iteration)
			}
			return err
		})
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}

func (c testCluster) listBlockFiles(name string) []string {
	names, _ := filepath.Glob(filepath.Join(c.GetDataDirectory(name), "blocks", "*", "*.*"))
	return names
}

// fileEvent reports whether the change of a block directory is a step of maintenance.
type fileEvent func(before, after []string) bool

func hasOnlyFirst(first, second []string, suffix string) bool {
	return slices.ContainsFunc(first, func(name string) bool { return strings.HasSuffix(name, suffix) && !slices.Contains(second, name) })
}

// waitForFileEvent returns the first node on which event happens.
func (c testCluster) waitForFileEvent(description string, event fileEvent) cluster.Node {
	c.t.Helper()
	listings := make(map[string][]string)
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		for _, node := range c.Nodes {
			before, isListed := listings[node.Name]
			listings[node.Name] = c.listBlockFiles(node.Name)
			if isListed && event(before, listings[node.Name]) {
				return node
			}
		}
	}
	c.t.Fatalf("timeout of %v while waiting until %s", waitTimeout, description)
	return cluster.Node{}
}

// Writers overwrite and delete while packs are written, compacted and collected. At
// each step that shows on a disk, that node's site plus another node are killed or
// wiped. The partitions have their destagers in different sites.
func TestNodesFailDuringDestagingCompactionAndCollection(t *testing.T) {
	t.Parallel()
	options := getSmallBudgetOptions()
	options.RoundTrips = localcluster.DefaultRoundTrips
	c := startCluster(t, options)
	const writerCount, keysPerWriter = 8, 100
	store, objects := c.connect(0), dataset{prefix: "objects/", count: writerCount * keysPerWriter, length: 4000}
	objects.write(t, store)
	expected := make([][]byte, objects.count)
	for index := range expected {
		expected[index] = objects.getContent(index)
	}
	stopWriters := startLoad(t.Context(), writerCount, func(writer, iteration int) error {
		// A quarter of the keys never change, so that only compaction frees their packs.
		index := writer*keysPerWriter + iteration*37%keysPerWriter
		if index%4 == 0 {
			return nil
		}
		expected[index] = dataset{length: objects.length, generation: byte(1 + iteration/keysPerWriter)}.getContent(index)
		mutation := clientcore.Put(objects.getKey(index), clientcore.Bytes(expected[index]))
		if iteration%3 == 0 {
			mutation, expected[index] = clientcore.Delete(objects.getKey(index)), nil
		}
		time.Sleep(50 * time.Millisecond)
		return clientcore.RetryOverloaded(t.Context(), func() error {
			_, err := store.Apply(t.Context(), mutation)
			return err
		})
	})
	defer func() { _ = stopWriters() }() // The call below checks the error.

	isWriting := func(before, after []string) bool { return hasOnlyFirst(after, before, ".tmp") }
	isStored := func(before, after []string) bool { return hasOnlyFirst(after, before, ".v1") }
	isDeleted := func(before, after []string) bool { return hasOnlyFirst(before, after, ".v1") }
	// Packs are first compacted and collected 30 s after they were written.
	for _, step := range []struct {
		description string
		event       fileEvent
		// delay lets the other copies be stored and the pack's transaction be submitted.
		delay time.Duration
	}{
		{"a copy of a pack is being written", isWriting, 0},
		{"a copy of a pack is stored", isStored, 0},
		{"a pack is being committed", isStored, 50 * time.Millisecond},
		{"a collection deletes a copy", isDeleted, 0},
		{"a pack is being written during collections", isWriting, 0},
	} {
		for _, action := range []string{localcluster.ActionKill, localcluster.ActionWipe} {
			node := c.waitForFileEvent(step.description, step.event)
			time.Sleep(step.delay)
			localclustertest.InjectFault(t, c.Cluster, action, fmt.Sprint("site:", node.Site))
			localclustertest.InjectFault(t, c.Cluster, action, fmt.Sprint("node:any@", (node.Site+1)%cluster.SiteCount))
			require.NoError(c.t, c.Heal(t.Context()))
			c.waitUntilProtected()
		}
	}
	require.NoError(c.t, stopWriters())
	// The kills reset the counters of earlier compactions, so new sparse packs show
	// that compaction still works.
	sparse := dataset{prefix: "sparse/", count: 2 * objects.count, length: objects.length}
	sparse.write(t, store)
	c.waitUntilDestaged(store)
	require.NoError(c.t, sparse.visit(t.Context(), 32, func(index int) error {
		if index%4 == 0 {
			return nil
		}
		return clientcore.RetryOverloaded(t.Context(), func() error {
			_, err := store.Apply(t.Context(), clientcore.Delete(sparse.getKey(index)))
			return err
		})
	}))
	c.waitUntil("compaction has run", func() bool { return c.sumAllCounters("compacted_bytes_total") > 0 })
	// The counter does not show that the packs written during the faults were compacted too.
	c.waitUntil("the copies take at most 3.4 times the live bytes", func() bool {
		result := c.runFsck()
		return result != nil && result.IsHealthy() && result.DiskBytes <= result.LiveBytes*34/10
	})

	for site := range cluster.SiteCount {
		localclustertest.InjectFault(t, c.Cluster, localcluster.ActionKill, fmt.Sprint("site:", site))
	}
	for _, node := range c.Nodes {
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.GetDataDirectory(node.Name), "cache")))
	}
	require.NoError(c.t, c.Heal(t.Context()))
	for site := range cluster.SiteCount {
		reader := c.connect(site)
		require.NoError(c.t, objects.visit(t.Context(), 32, func(index int) error {
			actual, err := reader.Get(t.Context(), objects.getKey(index))
			if errors.Is(err, clientcore.ErrNotFound) && expected[index] == nil || err == nil && bytes.Equal(actual.Data, expected[index]) {
				return nil
			}
			return errors.Join(fmt.Errorf("site %d has %d bytes for key %q, expected %d other bytes", site, len(actual.Data), objects.getKey(index), len(expected[index])), err)
		}))
		for index := 0; index < sparse.count; index += 4 {
			actual, err := reader.Get(t.Context(), sparse.getKey(index))
			require.NoError(t, err)
			require.True(t, bytes.Equal(actual.Data, sparse.getContent(index)), "content of the compacted key %q in site %d", actual.Key, site)
		}
	}
	c.waitUntilHealthy("--verify")
}

// writeSteadily creates objects of 16 KiB until it has offered totalBytes, at
// bytesPerSecond. It returns the peak of the inline bytes and the rejected writes.
func (c testCluster) writeSteadily(totalBytes, bytesPerSecond int) (peakInlineBytes, rejectedCount int64) {
	store, objects := c.connect(0), dataset{prefix: fmt.Sprint(time.Now().UnixNano(), "/"), length: 16 << 10}
	stopSampling := startLoad(c.t.Context(), 1, func(int, int) error {
		usage, err := store.GetUsage(c.t.Context())
		peakInlineBytes = max(peakInlineBytes, usage.InlineBytes)
		time.Sleep(20 * time.Millisecond)
		return err
	})
	var rejections atomic.Int64
	var writes sync.WaitGroup
	start := time.Now()
	for index := range totalBytes / objects.length {
		time.Sleep(time.Until(start.Add(time.Duration(index*objects.length) * time.Second / time.Duration(bytesPerSecond))))
		writes.Go(func() {
			if _, err := store.PutBytes(c.t.Context(), objects.getKey(index), objects.getContent(index)); errors.Is(err, clientcore.ErrOverloaded) {
				rejections.Add(1)
			} else if err != nil {
				c.t.Errorf("PutBytes(%q) = %v, expected success or ErrOverloaded", objects.getKey(index), err)
			}
		})
	}
	writes.Wait()
	require.NoError(c.t, stopSampling())
	return peakInlineBytes, rejections.Load()
}

func TestWritersAreRejectedUntilDestagingCatchesUp(t *testing.T) {
	t.Parallel()
	var options localcluster.Options
	options.Settings.InlineBudget, options.Settings.Metadata.Partitions = 1<<20, 1
	options.Settings.Storage.Maintenance.DisableDestage = true
	c := startCluster(t, options)
	store, objects := c.connect(0), dataset{prefix: "objects/", length: 60000}
	var inlineErr error
	for ; inlineErr == nil && objects.count*objects.length < 48<<20; objects.count++ {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, inlineErr = store.PutBytes(ctx, objects.getKey(objects.count), objects.getContent(objects.count))
		cancel()
	}
	objects.count--
	if !errors.Is(inlineErr, clientcore.ErrOverloaded) || !strings.Contains(inlineErr.Error(), "inline_budget") {
		t.Fatalf("after %d bytes without destaging PutBytes = %v, expected ErrOverloaded that names inline_budget", objects.count*objects.length, inlineErr)
	}
	options.Settings.Storage.Maintenance.DisableDestage = false
	require.NoError(c.t, errors.Join(c.Down(t.Context()), c.Reconfigure(localclustertest.GetBinary(t), options), c.Up(t.Context())))
	c.waitUntil("the inline bytes are within the budget", func() bool {
		usage, err := store.GetUsage(t.Context())
		return err == nil && usage.InlineBytes <= 1<<20
	})
	dataset{prefix: "later/", count: 10, length: 60000}.write(t, store)
	objects.verify(t, store, 8)
}

// BenchmarkDirtyData writes 12 times the inline budget in 24 s.
func BenchmarkDirtyData(b *testing.B) {
	const budget = 32 << 20
	for _, isDisabled := range []bool{false, true} {
		b.Run(fmt.Sprint("disable_destage=", isDisabled), func(b *testing.B) {
			options := localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips}
			options.Settings.InlineBudget, options.Settings.Storage.Maintenance.DisableDestage = yamlfile.Size(budget), isDisabled
			c := startCluster(b, options)
			for b.Loop() {
				peakInlineBytes, rejectedCount := c.writeSteadily(12*budget, budget/2)
				b.ReportMetric(float64(peakInlineBytes)/(1<<20), "peak-inline-MiB")
				b.ReportMetric(float64(rejectedCount), "rejected-writes")
			}
		})
	}
}
