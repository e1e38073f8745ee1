// Package cache reads the stored extents of values through the tiers: this node's
// memory, its disk, the home of the bytes in this site, and from there the nearer
// of the durable tier and the home in another site.
//
// Only immutable block ranges are cached, so nothing is ever invalidated and a
// wrong location costs a miss. Which version is current is the router's concern.
package cache

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// Tuning holds the settings of the cache. Zero values are defaults.
type Tuning struct {
	// DisableStampedeControl turns off coalescing and homes, so every miss reads
	// the durable tier. It saves one in-site hop on a cold read and multiplies the
	// durable tier's load by the number of nodes that miss. Turn it on only to
	// measure that; see journal/stampede.md.
	DisableStampedeControl bool `yaml:"disable_stampede_control,omitempty"`
}

// Config holds what a Cache needs from its node.
type Config struct {
	Self cluster.NodeID
	// Directory holds only the cache's files, and may be erased at any time.
	Directory string
	FS        vfs.FS
	Network   *transport.Network
	Cluster   cluster.Source
	Blocks    *blockstore.Store
	Logger    *slog.Logger
	// MemoryBytes and DiskBytes limit the local tiers; zero disables one.
	MemoryBytes, DiskBytes int64
	Tuning                 Tuning
}

// Cache is one node's view of the tiers. It is safe for concurrent use.
type Cache struct {
	config Config
	peers  *blockstore.Peers
	memory *memoryCache
	disk   *diskCache
	// Each role has its own flights and admission, and waits only for later roles,
	// so fetches cannot wait for each other in a cycle.
	flights    [roleCount]flightGroup
	admissions [roleCount]*blockstore.Admission
	bulkSlots  chan struct{}
	heat       heatTable
	homes      cluster.HomeCache
	prefetcher prefetcher

	segmentReadCounts                           [object.TierCount]atomic.Int64
	durableFetchCount, remoteFetchCount         atomic.Int64
	servedCount, redirectCount, prefetchedCount atomic.Int64

	// lifetime ends at Close. It is the context of work done for other nodes.
	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// Open registers the cache's handlers and starts loading the disk tier's index.
func Open(config Config) *Cache {
	c := &Cache{
		config: config, peers: config.Blocks.GetPeers(), memory: newMemoryCache(config.MemoryBytes),
		disk:      openDiskCache(config.FS, config.Directory, config.DiskBytes, config.Logger),
		bulkSlots: make(chan struct{}, maxFreshBulkFills),
	}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	for role := range c.admissions {
		c.admissions[role] = blockstore.NewAdmission("fetch segment", 384, 4096)
	}
	config.Network.Handle(transport.MethodCacheFetch, transport.AccessNode, c.handleFetch)
	config.Network.Handle(transport.MethodCacheInspect, transport.AccessNode, c.handleInspect)
	return c
}

// Close ends the background work and writes the pending segments to disk.
func (c *Cache) Close() {
	c.prefetcher.mutex.Lock()
	c.stop()
	c.prefetcher.mutex.Unlock()
	for _, admission := range c.admissions {
		admission.Close()
	}
	c.background.Wait()
	c.disk.close()
}

// Clear empties this node's memory and disk tiers.
func (c *Cache) Clear() error {
	c.memory.clear()
	return c.disk.clear()
}

// Status describes one node's cache. Its counters start at zero with the process.
type Status struct {
	MemoryCacheBytes int64 `json:"memory_cache_bytes"`
	DiskCacheBytes   int64 `json:"disk_cache_bytes"`
	// DiskCacheProblem says why the disk tier does not work.
	DiskCacheProblem string `json:"disk_cache_problem,omitempty"`
	// SegmentReads counts, by object.Tier, the segments read by this node's clients.
	SegmentReads [object.TierCount]int64 `json:"segment_reads"`
	// DurableFetches counts the segments that this node read from the durable tier,
	// and RemoteFetches those that it got from the home in another site.
	DurableFetches int64 `json:"durable_fetches"`
	RemoteFetches  int64 `json:"remote_fetches"`
	// CoalescedMisses counts the misses that shared another's fetch.
	CoalescedMisses int64 `json:"coalesced_misses"`
	// ServedSegments counts the segments that this node sent to other nodes.
	ServedSegments      int64 `json:"served_segments"`
	HotRedirects        int64 `json:"hot_redirects"`
	RejectedFetches     int64 `json:"rejected_fetches"`
	PrefetchedSegments  int64 `json:"prefetched_segments"`
	CorruptCacheEntries int64 `json:"corrupt_cache_entries"`
}

// GetStatus returns the current status.
func (c *Cache) GetStatus() Status {
	status := Status{
		MemoryCacheBytes: c.memory.getSize(), DiskCacheBytes: c.disk.byteCount.Load(), DiskCacheProblem: c.disk.describeProblem(),
		DurableFetches: c.durableFetchCount.Load(), RemoteFetches: c.remoteFetchCount.Load(),
		ServedSegments: c.servedCount.Load(), HotRedirects: c.redirectCount.Load(),
		PrefetchedSegments: c.prefetchedCount.Load(), CorruptCacheEntries: c.disk.corruptCount.Load(),
	}
	for tier := range status.SegmentReads {
		status.SegmentReads[tier] = c.segmentReadCounts[tier].Load()
	}
	for role := range roleCount {
		status.CoalescedMisses += c.flights[role].coalescedCount.Load()
		status.RejectedFetches += c.admissions[role].GetRejectedCount()
	}
	return status
}
