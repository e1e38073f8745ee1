package service

import (
	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/cache"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

// The aliases give the embedded fields of Status distinct names.
type (
	// BlockStatus describes a node's share of the durable tier.
	BlockStatus = blockstore.Status
	// CacheStatus describes a node's cache tiers.
	CacheStatus = cache.Status
	// MaintenanceStatus counts a node's background work.
	MaintenanceStatus = maintenance.Status
)

// Status describes one node. The cluster's redundancy is full when every node that
// is up reports IsRedundancyFull, and a draining node is empty at BlockCount zero.
type Status struct {
	BlockStatus
	CacheStatus
	MaintenanceStatus
}

// GetStatus returns the current status.
func (s *Store) GetStatus() Status {
	return Status{s.blocks.GetStatus(), s.cache.GetStatus(), s.maintenance.GetStatus()}
}

// statusCollector exports a Status on each scrape, so hot paths keep one counter.
type statusCollector struct{ store *Store }

func (c statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	const prefix, gauge, counter = "tierstore_storage_", prometheus.GaugeValue, prometheus.CounterValue
	status := c.store.GetStatus()
	var failedDiskCount, freeBytes int64
	for _, disk := range status.Disks {
		freeBytes += disk.FreeBytes
		if disk.State != blockstore.DiskOK && disk.State != blockstore.DiskVerifying && disk.State != blockstore.DiskRetiring {
			failedDiskCount++
		}
	}
	for _, metric := range []struct {
		name  string
		kind  prometheus.ValueType
		value int64
		help  string
	}{
		{"blocks", gauge, status.BlockCount, "Blocks on this node."},
		{"block_bytes", gauge, status.BlockBytes, "Content bytes of the blocks on this node."},
		{"shard_bytes", gauge, status.ShardBytes, "The part of block_bytes that is erasure coded."},
		{"under_replicated_blocks", gauge, status.UnderReplicatedBlocks, "Local blocks that would not survive a site plus a node."},
		{"deferred_blocks", gauge, status.DeferredBlocks, "Under-replicated blocks that wait for the return of a site."},
		{"flat_blocks", gauge, status.FlatBlocks, "Block files that are not yet in a subdirectory."},
		{"misplaced_blocks", gauge, status.MisplacedBlocks, "Local blocks waiting to move to other nodes."},
		{"damaged_blocks", gauge, status.DamagedBlocks, "Local blocks that failed a checksum and await repair."},
		{"pending_repairs", gauge, status.PendingRepairs, "Blocks that this node is to fetch."},
		{"failed_disks", gauge, failedDiskCount, "Block directories that are out, stalled, unwritable or full."},
		{"free_bytes", gauge, freeBytes, "Free space of all block directories."},
		{"memory_cache_bytes", gauge, status.MemoryCacheBytes, "Bytes in the memory tier."},
		{"disk_cache_bytes", gauge, status.DiskCacheBytes, "Bytes in the disk tier."},
		{"repaired_bytes_total", counter, status.RepairedBytes, "Bytes fetched by repair and rebalancing."},
		{"scrubbed_blocks_total", counter, status.ScrubbedBlocks, "Blocks verified by the scrubber."},
		{"served_reads_total", counter, status.ServedReads, "Ranges that this node's blocks supplied to clients."},
		{"rejected_reads_total", counter, status.RejectedReads + status.RejectedFetches, "Reads rejected by a full queue."},
		{"hedged_reads_total", counter, status.HedgedReads, "Reads sent to a second replica because the first was slow."},
		{"fallback_writes_total", counter, status.FallbackWrites, "Block writes that needed more than one node per site."},
		{"durable_fetches_total", counter, status.DurableFetches, "Segments that this node read from the durable tier."},
		{"coalesced_misses_total", counter, status.CoalescedMisses, "Misses that shared another's fetch."},
		{"hot_redirects_total", counter, status.HotRedirects, "Requests for hot segments redirected to relays."},
		{"prefetched_segments_total", counter, status.PrefetchedSegments, "Segments fetched ahead of a sequential reader."},
		{"corrupt_cache_entries_total", counter, status.CorruptCacheEntries, "Unreadable disk cache entries."},
		{"destaged_bytes_total", counter, status.DestagedBytes, "Inline bytes packed into blocks."},
		{"compacted_bytes_total", counter, status.CompactedBytes, "Live bytes copied out of sparse blocks."},
		{"encoded_bytes_total", counter, status.EncodedBytes, "Cold bytes moved from replicated blocks to stripes."},
		{"decoded_bytes_total", counter, status.DecodedBytes, "Bytes computed from other shards, for reads and repairs."},
		{"fetched_shard_bytes_total", counter, status.FetchedShardBytes, "Bytes of shards fetched for reads and repairs."},
		{"remote_shard_bytes_total", counter, status.RemoteShardBytes, "Bytes of shards fetched from other sites."},
		{"collected_blocks_total", counter, status.CollectedBlocks, "Unreferenced blocks deleted."},
	} {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+metric.name, metric.help, nil, nil), metric.kind, float64(metric.value))
	}
	diskState := prometheus.NewDesc(prefix+"disk_state", "1 for the state of each block directory.", []string{"directory", "state"}, nil)
	diskFree := prometheus.NewDesc(prefix+"disk_free_bytes", "Free space of each block directory.", []string{"directory"}, nil)
	diskSize := prometheus.NewDesc(prefix+"disk_size_bytes", "Size of the file system of each block directory.", []string{"directory"}, nil)
	for _, disk := range status.Disks {
		metrics <- prometheus.MustNewConstMetric(diskSize, gauge, float64(disk.SizeBytes), disk.Directory)
		metrics <- prometheus.MustNewConstMetric(diskState, gauge, 1, disk.Directory, string(disk.State))
		metrics <- prometheus.MustNewConstMetric(diskFree, gauge, float64(disk.FreeBytes), disk.Directory)
	}
	reads := prometheus.NewDesc(prefix+"segment_reads_total", "Segments read by this node's clients.", []string{"tier"}, nil)
	for tier, count := range status.SegmentReads {
		metrics <- prometheus.MustNewConstMetric(reads, counter, float64(count), object.Tier(tier).String())
	}
}
