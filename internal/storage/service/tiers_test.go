package service

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/cache"
)

func isBlockRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, blockDirectory)
}

func (c *testCluster) countServedReads() int64 {
	return c.sumStatus(c.nodes, func(s Status) int64 { return s.ServedReads })
}

// restartKeepingUnsyncedFiles restarts the process of node without a power loss.
func (c *testCluster) restartKeepingUnsyncedFiles(node *testNode) {
	_ = node.Close()
	c.restart(node)
}

func (c *testCluster) waitUntilOnDisk(node *testNode, block testBlock) {
	c.t.Helper()
	c.waitUntil("the disk cache has the bytes", func() bool {
		residency, err := node.cache.Inspect(c.t.Context(), node.id, "", block.value)
		return err == nil && residency.DiskBytes == int64(len(block.data))
	})
}

// waitForCacheIndex waits for a write of the disk cache, which follows the loading of its index. Until then every read misses it.
func (c *testCluster) waitForCacheIndex(node *testNode) {
	c.t.Helper()
	var isWritten atomic.Bool
	node.setDiskHook(func(op errorfs.Op) error {
		isWritten.CompareAndSwap(false, op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, cacheDirectory))
		return nil
	})
	defer node.setDiskHook(nil)
	c.checkRead(node, c.writeBlock(node, 100))
	c.waitUntil("the disk cache is written", isWritten.Load)
}

func TestEachTierServes(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	small := c.writeBlock(c.nodes[0], 100000).split(2000)[7]
	home := c.getHome(small)
	others := slices.DeleteFunc(slices.Clone(c.getSiteNodes(0)), func(node *testNode) bool { return node == home })
	expectTier := func(node *testNode, expected object.Tier) {
		t.Helper()
		before := node.GetStatus().SegmentReads[expected]
		if tier := c.checkRead(node, small); tier != expected || node.GetStatus().SegmentReads[expected] != before+1 {
			t.Errorf("read on node %d came from %v with counters %v, expected %v", node.id, tier, node.GetStatus().SegmentReads, expected)
		}
	}
	if _, found := others[0].TryRead(small.value, 0, 2000); found {
		t.Error("TryRead succeeded on a cold cache")
	}
	expectTier(others[0], object.TierDurable)
	expectTier(others[0], object.TierMemory)
	expectTier(others[1], object.TierNeighbor)
	if data, found := others[1].TryRead(small.value, 5, 10); !found || !bytes.Equal(data, small.data[5:15]) {
		t.Errorf("TryRead = %x, %t on a warm cache, expected %x", data, found, small.data[5:15])
	}
	c.restartKeepingUnsyncedFiles(others[0])
	c.waitUntilOnDisk(others[0], small)
	expectTier(others[0], object.TierDisk)

	// Site 2 has lost its replica, and both other sites have the bytes cached.
	expectTier(c.nodes[3], object.TierDurable)
	c.wipe(c.getSiteNodes(2)...)
	c.restart(c.getSiteNodes(2)...)
	servedCount := c.sumStatus(c.nodes[:6], func(s Status) int64 { return s.ServedReads })
	expectTier(c.nodes[6], object.TierRemote)
	if count := c.countServedReads(); count != servedCount {
		t.Errorf("a read from the remote tier caused %d durable reads, expected 0", count-servedCount)
	}
}

func TestReadsAreEqualWithAnyCacheSize(t *testing.T) {
	for _, limits := range [][2]int64{{0, 0}, {0, 1 << 20}, {1 << 20, 0}, {1000, 1000}, {300 << 10, 300 << 10}, {64 << 20, 64 << 20}} {
		c := startCluster(t, 3, func(config *Config) { config.MemoryCacheBytes, config.DiskCacheBytes = limits[0], limits[1] })
		random := newRandom(1)
		blocks := c.writeBlocks(c.nodes[0], 3, 500000)
		var value object.Value
		var expected []byte
		for range 30 {
			length := 1 + random.IntN(1<<random.IntN(19))
			switch kind := random.IntN(5); kind {
			case 3:
				value, expected = append(value, object.Extent{Length: int64(length)}), append(expected, make([]byte, length)...)
			case 4:
				data := c.generateBytes(length)
				value, expected = append(value, object.NewInlineValue(data)...), append(expected, data...)
			default:
				offset := random.IntN(500000 - length)
				value = append(value, blocks[kind].value.Slice(int64(offset), int64(length))...)
				expected = append(expected, blocks[kind].data[offset:offset+length]...)
			}
		}
		for range 400 {
			node, offset, length := c.nodes[random.IntN(9)], random.IntN(len(expected)+10), random.IntN(1<<random.IntN(20))
			part := expected[min(offset, len(expected)):min(offset+length, len(expected))]
			if data, _, err := node.Read(t.Context(), "", value, int64(offset), int64(length)); err != nil || !bytes.Equal(data, part) {
				t.Fatalf("limits %v: Read(offset %d, length %d) = %d bytes, %v; expected %d other bytes", limits, offset, length, len(data), err, len(part))
			}
			if data, found := node.TryRead(value, int64(offset), int64(length)); found && !bytes.Equal(data, part) {
				t.Fatalf("limits %v: TryRead(offset %d, length %d) returned wrong bytes", limits, offset, length)
			}
		}
		for _, node := range c.nodes {
			status := node.GetStatus()
			_ = node.Close()
			if fileBytes := sumFileSizes(node.fs, cacheDirectory); status.MemoryCacheBytes > limits[0] || fileBytes > limits[1] {
				t.Errorf("node %d caches %d bytes in memory and %d on disk, limits %v", node.id, status.MemoryCacheBytes, fileBytes, limits)
			}
		}
	}
}

func sumFileSizes(fs vfs.FS, directory string) (total int64) {
	names, _ := fs.List(directory)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && info.IsDir() {
			total += sumFileSizes(fs, fs.PathJoin(directory, name))
		} else if err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestDamagedCacheFilesAreMisses(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.MemoryCacheBytes, config.DiskCacheBytes = 0, 2<<20 })
	node, random := c.nodes[0], newRandom(2)
	objects := c.writeBlock(node, 400000).split(1000)
	for round := range 6 {
		c.checkReads(node, objects)
		_ = node.Close()
		names, _ := node.fs.List(cacheDirectory)
		slices.Sort(names)
		for _, name := range names {
			path := node.fs.PathJoin(cacheDirectory, name)
			if info, _ := node.fs.Stat(path); info.Size() > 0 {
				// Even rounds hit a batch header, and odd ones mostly content.
				c.flipByte(node, path, random.Int64N(min(info.Size(), int64(200+round%2*100000))))
			}
		}
		node.fs = node.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 - round/4*20, RNG: random})
		c.restart(node)
		c.waitForCacheIndex(node)
	}
	c.checkReads(node, objects)
	if err := node.fs.RemoveAll(cacheDirectory); err != nil {
		t.Fatal(err)
	}
	c.checkReads(node, objects)
	if status := node.GetStatus(); status.CorruptCacheEntries == 0 || status.SegmentReads[object.TierDisk] == 0 {
		t.Errorf("status = %+v, expected both corrupt entries and disk hits", status.CacheStatus)
	}
}

func TestStampedeFetchesEachSegmentAboutOnce(t *testing.T) {
	for _, testCase := range []struct {
		name               string
		isDisabled         bool
		injectFault        func(*testCluster, *testNode)
		minRatio, maxRatio float64
	}{
		{"no fault", false, func(*testCluster, *testNode) {}, 1, 1.5},
		{"killed home", false, func(c *testCluster, node *testNode) { c.crash(node) }, 1, 1.5},
		{"paused home", false, func(c *testCluster, node *testNode) { c.pauseNode(node) }, 1, 1.5},
		{"without stampede control", true, func(*testCluster, *testNode) {}, 9, 1000},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			c := startCluster(t, 10, func(config *Config) {
				useDefaultDelays(config)
				config.Tuning.Cache.DisableStampedeControl = testCase.isDisabled
			})
			var objects []testBlock
			for _, block := range c.writeBlocks(c.nodes[0], 20, 20000) {
				objects = append(objects, block.split(2000)...)
			}
			site := c.getSiteNodes(0)
			// The fault strikes while the misses are in flight.
			var fault sync.WaitGroup
			fault.Go(func() {
				for c.sumStatus(site[1:], func(s Status) int64 { return s.DurableFetches }) < 20 {
					time.Sleep(100 * time.Microsecond)
				}
				testCase.injectFault(c, site[0])
			})
			c.readConcurrently(site[1:], objects)
			fault.Wait()
			ratio := float64(c.countServedReads()) / float64(len(objects))
			t.Logf("%.2f durable reads per object", ratio)
			if ratio < testCase.minRatio || ratio > testCase.maxRatio {
				t.Errorf("durable reads per object = %.2f, expected %v to %v", ratio, testCase.minRatio, testCase.maxRatio)
			}
		})
	}
}

func TestHotSegmentIsServedByRelays(t *testing.T) {
	c := startCluster(t, 16, func(config *Config) { disableReconciliation(config); config.DiskCacheBytes = 0 })
	hot := c.writeBlock(c.nodes[0], cache.SegmentSize)
	home, site := c.getHome(hot), c.getSiteNodes(0)
	const roundCount = 20
	for range roundCount {
		for _, node := range site {
			if node != home {
				_ = node.ClearCaches()
			}
		}
		c.readConcurrently(site, []testBlock{hot})
	}
	// Without relays the home sends 15 copies a round; with them, 4.
	if status := home.GetStatus(); status.HotRedirects == 0 || status.ServedSegments > roundCount*15*2/3 || status.DurableFetches != 1 {
		t.Errorf("home status = %+v after %d rounds of 15 misses, expected redirects, fewer copies and one fetch", status.CacheStatus, roundCount)
	}
}

func TestOverloadedDurableTierRejectsExplicitly(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) {
		useDefaultDelays(config)
		config.Tuning.Blocks.MaxRunningReads, config.Tuning.Blocks.MaxQueuedReads = 2, 3
	})
	objects := c.writeBlock(c.nodes[0], 100000).split(1000)
	release := make(chan struct{})
	var runningCount, rejectedCount atomic.Int64
	for _, node := range c.nodes {
		node.setDiskHook(func(op errorfs.Op) error {
			if isBlockRead(op) {
				runningCount.Add(1)
				<-release
			}
			return nil
		})
	}
	var readers sync.WaitGroup
	for _, small := range objects {
		readers.Go(func() {
			if data, _, err := c.nodes[0].Read(t.Context(), "", small.value, 0, 1000); errors.Is(err, object.ErrOverloaded) {
				rejectedCount.Add(1)
			} else if err != nil || !bytes.Equal(data, small.data) {
				t.Errorf("Read = %d bytes, %v; expected the object or ErrOverloaded", len(data), err)
			}
		})
	}
	c.waitUntil("the reads beyond 3 nodes x (2 running + 3 queued) are rejected", func() bool { return rejectedCount.Load() >= 100-15 })
	if count := runningCount.Load(); count > 3*2 {
		t.Errorf("%d reads reached the disks, expected at most 6", count)
	}
	close(release)
	readers.Wait()
}

func TestStuckReplicaIsHedged(t *testing.T) {
	c := startCluster(t, 3, useDefaultHedges)
	block := c.writeBlock(c.nodes[0], 5000)
	c.findHolders(block.getID())[0].setDiskHook(func(op errorfs.Op) error {
		if isBlockRead(op) {
			<-t.Context().Done()
		}
		return nil
	})
	c.checkRead(c.nodes[0], block)
	if count := c.sumStatus(c.nodes, func(s Status) int64 { return s.HedgedReads }); count == 0 {
		t.Error("HedgedReads = 0 after a read from a stuck replica")
	}
}

func TestCancelledReaderDoesNotFailThoseSharingItsFetch(t *testing.T) {
	c := startCluster(t, 1, useDefaultDelays)
	block := c.writeBlock(c.nodes[0], 5000)
	started, release := make(chan struct{}, 100), make(chan struct{})
	for _, node := range c.nodes {
		node.setDiskHook(func(op errorfs.Op) error {
			if isBlockRead(op) {
				started <- struct{}{}
				<-release
			}
			return nil
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	var first, second sync.WaitGroup
	first.Go(func() {
		if _, _, err := c.nodes[0].Read(ctx, "", block.value, 0, 5000); !errors.Is(err, context.Canceled) {
			t.Errorf("cancelled Read = %v, expected context.Canceled", err)
		}
	})
	<-started
	second.Go(func() { c.checkRead(c.nodes[0], block) })
	time.Sleep(10 * time.Millisecond)
	cancel()
	first.Wait()
	close(release)
	second.Wait()
}

func (c *testCluster) writeLargeObject(blockCount int) (large testBlock) {
	for _, block := range c.writeBlocks(c.nodes[0], blockCount, MaxBlockSize) {
		large = testBlock{append(large.value, block.value...), append(large.data, block.data...)}
	}
	return large
}

func (c *testCluster) checkPage(node *testNode, block testBlock, offset int) {
	const length = 4096
	c.t.Helper()
	if data, _, err := node.Read(c.t.Context(), "", block.value, int64(offset), int64(length)); err != nil || !bytes.Equal(data, block.data[offset:offset+length]) {
		c.t.Fatalf("Read(offset %d, length %d) = %d bytes, %v; expected the bytes written", offset, length, len(data), err)
	}
}

func TestOnlySequentialReadsPrefetch(t *testing.T) {
	c := startCluster(t, 3, nil)
	large := c.writeLargeObject(2)
	for index := range 20 {
		c.checkPage(c.nodes[3], large, index*300000)
	}
	if count := c.nodes[3].GetStatus().PrefetchedSegments; count != 0 {
		t.Errorf("random reads prefetched %d segments, expected 0", count)
	}
	c.checkPage(c.nodes[0], large, MaxBlockSize-8192)
	c.checkPage(c.nodes[0], large, MaxBlockSize-4096)
	c.waitUntil("the start of the next block is in memory", func() bool {
		_, found := c.nodes[0].TryRead(large.value, MaxBlockSize, 256<<10)
		return found
	})
}

func TestScanCostsTheHotSetFewHits(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.MemoryCacheBytes, config.DiskCacheBytes = 1<<20, 3<<20 })
	objects, large := c.writeBlock(c.nodes[0], MaxBlockSize).split(2048), c.writeLargeObject(10)
	random := newRandom(3)
	ranks := rand.NewZipf(random, 1.01, 1, uint64(len(objects)-1))
	const readCount = 10240
	measureHitRatios := func(isScanning bool) (memory, site float64) {
		for index := range readCount {
			tier := c.checkRead(c.nodes[random.IntN(3)], objects[ranks.Uint64()])
			if tier == object.TierMemory {
				memory += 100.0 / readCount
			}
			if tier < object.TierRemote {
				site += 100.0 / readCount
			}
			if isScanning {
				c.checkPage(c.nodes[0], large, index*4096)
			}
		}
		return memory, site
	}
	measureHitRatios(false)
	measureHitRatios(false)
	memoryBefore, siteBefore := measureHitRatios(false)
	memoryDuring, siteDuring := measureHitRatios(true)
	t.Logf("hit ratio in memory %.1f%% then %.1f%%, in the site %.1f%% then %.1f%%", memoryBefore, memoryDuring, siteBefore, siteDuring)
	if memoryBefore-memoryDuring >= 5 || siteBefore-siteDuring >= 5 {
		t.Error("the scan cost the hot set 5 points of hit ratio or more")
	}
}

func TestLocateNamesEveryHolder(t *testing.T) {
	c := startCluster(t, 3, disableReconciliation)
	block := c.writeBlock(c.nodes[0], 5000)
	home := c.getHome(block)
	c.checkRead(home, block)
	holders := c.findHolders(block.getID())
	stopped := c.getSiteNodes(2)[slices.IndexFunc(c.getSiteNodes(2), func(node *testNode) bool { return !slices.Contains(holders, node) })]
	c.crash(stopped)
	c.setState(cluster.NodeDown, stopped)
	locations, err := c.nodes[0].Locate(t.Context(), "", append(block.value, object.NewInlineValue([]byte("abc"))...))
	if err != nil || locations.InlineBytes != 3 || locations.StoredBytes != 5000 || locations.BlockCount != 1 || len(locations.BindingHolders) != 1 {
		t.Fatalf("Locate = %+v, %v", locations, err)
	}
	for _, node := range c.nodes {
		name := c.sharedMap.Load().GetNode(node.id).Name
		var actual NodeLocation
		if index := slices.IndexFunc(locations.Nodes, func(location NodeLocation) bool { return location.Node == name }); index >= 0 {
			actual = locations.Nodes[index]
		}
		if (actual.DurableBytes == 5000) != slices.Contains(holders, node) || (actual.MemoryBytes == 5000) != (node == home) ||
			(actual.DiskBytes == 5000) != (node == home) || actual.IsUnreachable != (node == stopped) {
			t.Errorf("node %s has location %+v in\n%v", name, actual, locations)
		}
	}
}

func TestLongReadsShareOneDurableReadPerSpanAndCacheItsSegments(t *testing.T) {
	c := startCluster(t, 5, disableReconciliation)
	large, site := c.writeLargeObject(1), c.getSiteNodes(0)
	// The unaligned ends leave 6 whole spans.
	c.readConcurrently(site[1:], []testBlock{{large.value.Slice(1000, MaxBlockSize-2000), large.data[1000 : MaxBlockSize-1000]}})
	if count := c.countServedReads(); count > (6+16)*3/2 {
		t.Errorf("4 nodes caused %d durable reads, expected at most 1.5 for each of 6 spans and 16 segments", count)
	}
	if _, tier, err := site[0].Read(t.Context(), "", large.value, 1<<20+70000, 100); err != nil || tier > object.TierNeighbor {
		t.Errorf("a short read inside a span came from tier %v with error %v, expected a cache", tier, err)
	}
}
