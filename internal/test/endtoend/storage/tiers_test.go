package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// stopMutex serializes getCacheFileBytes. The kernel reports one stop to only one waiter, and one call's SIGCONT ends the other's stop.
var stopMutex sync.Mutex

// getCacheFileBytes returns the exact size of the files of a node's disk cache at one
// instant. It stops the node, since a walk could count a file and also its replacement.
func (c testCluster) getCacheFileBytes(name string) (total int64) {
	stopMutex.Lock()
	defer stopMutex.Unlock()
	pids, err := c.GetPIDs()
	pid := pids[name]
	if !assert.Positive(c.t, pid, "process ID of %s, with error %v", name, err) {
		return 0
	}
	assert.NoError(c.t, unix.Kill(pid, unix.SIGSTOP))
	defer func() { assert.NoError(c.t, unix.Kill(pid, unix.SIGCONT)) }()
	assert.NoError(c.t, unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	// The directory does not exist until the first write.
	_ = filepath.Walk(filepath.Join(c.GetDataDirectory(name), "cache"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return nil
	})
	return total
}

func TestCachesKeepTheirLimitsPrefetchAndSurviveARestart(t *testing.T) {
	t.Parallel()
	const memoryLimit, diskLimit, nodeName = 4 << 20, 8 << 20, "s0n0"
	options := getSmallBudgetOptions()
	options.Settings.MemoryCache, options.Settings.DiskCache = new(yamlfile.Size(memoryLimit)), new(yamlfile.Size(diskLimit))
	// Compaction would move the objects to ranges that no cache has.
	options.Settings.Storage.Maintenance.CollectInterval = 0
	c := startCluster(t, options)
	store := c.connect(0, nodeName)
	filler, small := dataset{prefix: "filler/", count: 600, length: 60000}, dataset{prefix: "small/", count: 40, length: 4000}
	large := dataset{prefix: "large/", count: 1, length: 2 << 20}
	for _, objects := range []dataset{filler, small, large} {
		objects.write(t, c.connect(0))
	}
	c.waitUntilDestaged(store)

	stop := startLoad(t.Context(), 1, func(int, int) error {
		samples, err := c.GetCounters(t.Context(), nodeName)
		memoryBytes, diskBytes := samples["tierstore_storage_memory_cache_bytes"], c.getCacheFileBytes(nodeName)
		if memoryBytes > memoryLimit || diskBytes > diskLimit {
			t.Errorf("the node caches %v bytes in memory and %d in files, limits %d and %d", memoryBytes, diskBytes, memoryLimit, diskLimit)
		}
		return err
	})
	filler.verify(t, store, 4)
	c.waitUntil("the disk cache is half full", func() bool { return c.getCacheFileBytes(nodeName) > diskLimit/2 })
	require.NoError(c.t, stop())

	content := large.getContent(0)
	for offset := 0; offset < large.length; offset += 32 << 10 {
		result, err := store.GetRange(t.Context(), large.getKey(0), int64(offset), 32<<10)
		if err != nil || !bytes.Equal(result.Data, content[offset:][:32<<10]) {
			t.Fatalf("read at offset %d = %d bytes, %v; expected the content", offset, len(result.Data), err)
		}
	}
	if c.sumCounter(0, "prefetched_segments_total") == 0 {
		t.Error("sequential reads prefetched no segment")
	}

	require.NoError(c.t, c.ClearCaches(t.Context()))
	small.verify(t, store, 1)
	c.waitUntil("the small objects are in cache files", func() bool { return c.getCacheFileBytes(nodeName) >= int64(small.count*small.length) })
	localclustertest.InjectFault(t, c.Cluster, localcluster.ActionKill, "node:"+nodeName)
	overwritten := dataset{prefix: small.prefix, count: small.count / 2, length: small.length, generation: 1}
	overwritten.write(t, c.connect(1))
	c.waitUntilDestaged(c.connect(1))
	require.NoError(c.t, c.Heal(t.Context()))
	c.waitUntil("the disk cache is loaded", func() bool {
		samples, _ := c.GetCounters(t.Context(), nodeName)
		return samples["tierstore_storage_disk_cache_bytes"] >= float64(small.count*small.length)
	})
	store = c.connect(0, nodeName)
	overwritten.verify(t, store, 1)
	for index := overwritten.count; index < small.count; index++ {
		if result, err := store.Get(t.Context(), small.getKey(index)); err != nil || !bytes.Equal(result.Data, small.getContent(index)) {
			t.Errorf("Get(%q) after the restart = %d bytes, %v; expected its content", small.getKey(index), len(result.Data), err)
		}
	}
	// A result's tier includes the lookup of its record, so only this counter names the source of the bytes.
	samples, err := c.GetCounters(t.Context(), nodeName)
	if count := samples[`tierstore_storage_segment_reads_total{tier="disk"}`]; err != nil || count != float64(small.count-overwritten.count) {
		t.Errorf("the disk tier served %v reads after the restart with error %v, expected the %d unchanged objects", count, err, small.count-overwritten.count)
	}
}

func TestSlowReplicasAreHedgedAndExcessReadsAreRejected(t *testing.T) {
	t.Parallel()
	options := getUncachedOptions()
	options.Settings.Storage.Maintenance.DestageAge = time.Second
	options.Settings.Storage.Blocks.MaxRunningReads, options.Settings.Storage.Blocks.MaxQueuedReads = 1, 2
	c, objects := startCluster(t, options), dataset{prefix: "objects/", count: 200, length: 4000}
	store := c.connect(0)
	objects.write(t, store)
	c.waitUntilDestaged(store)

	localclustertest.InjectFault(t, c.Cluster, localcluster.ActionSlowDisk, "site:0")
	before := c.sumCounter(0, "hedged_reads_total")
	dataset{prefix: objects.prefix, count: 5, length: objects.length}.verify(t, store, 1)
	if c.sumCounter(0, "hedged_reads_total") == before {
		t.Error("no read of a slow replica was hedged")
	}

	localclustertest.InjectFault(t, c.Cluster, localcluster.ActionSlowDisk, "site:1")
	localclustertest.InjectFault(t, c.Cluster, localcluster.ActionSlowDisk, "site:2")
	var readers sync.WaitGroup
	var rejectedCount atomic.Int64
	for index := range objects.count {
		readers.Go(func() {
			if result, err := store.Get(t.Context(), objects.getKey(index)); errors.Is(err, clientcore.ErrOverloaded) {
				rejectedCount.Add(1)
			} else if err != nil || !bytes.Equal(result.Data, objects.getContent(index)) {
				t.Errorf("Get(%q) = %d bytes, %v; expected its content or ErrOverloaded", objects.getKey(index), len(result.Data), err)
			}
		})
	}
	readers.Wait()
	if count := c.sumAllCounters("rejected_reads_total"); count == 0 || rejectedCount.Load() == 0 {
		t.Errorf("the nodes rejected %v reads and the client saw %d rejections, expected some of both", count, rejectedCount.Load())
	}
}
