package blockstore

// Status describes one node's blocks. Its counters start at zero with the process.
type Status struct {
	BlockCount int64 `json:"block_count"`
	BlockBytes int64 `json:"block_bytes"`
	// ShardCount and ShardBytes are the parts of those that are shards of stripes.
	ShardCount int64 `json:"shard_count"`
	ShardBytes int64 `json:"shard_bytes"`
	// DecodedBytes counts the bytes that this node has computed from other shards, for reads and repairs.
	DecodedBytes int64 `json:"decoded_bytes"`
	// FetchedShardBytes counts the bytes of shards that this node has fetched, and RemoteShardBytes those from other sites.
	FetchedShardBytes int64 `json:"fetched_shard_bytes"`
	RemoteShardBytes  int64 `json:"remote_shard_bytes"`
	// IsRedundancyFull says that every block on this node has enough intact copies
	// on live nodes to survive a site plus a node.
	IsRedundancyFull bool `json:"is_redundancy_full"`
	// MapVersion is the cluster map that the status refers to. IsMapAssessed says that the
	// node has checked the other copies of its blocks under that map's layout.
	MapVersion    uint64 `json:"map_version"`
	IsMapAssessed bool   `json:"is_map_assessed"`
	// MayHaveLostBlocks says that the node has lost a disk, or has started without blocks or with known damage,
	// and that the cluster has not been fully redundant since. It survives a restart.
	MayHaveLostBlocks bool `json:"may_have_lost_blocks"`
	// StorageEpoch is zero until the process loses a disk, and changes each time.
	StorageEpoch uint64 `json:"storage_epoch,omitempty"`
	// Disks is empty without Config.Disks.
	Disks []DiskStatus `json:"-"`
	// IsDiskSuspect says that the node is verifying its blocks, at its start or after damage.
	IsDiskSuspect bool `json:"is_disk_suspect"`
	// IsDamageIsolated says that a large sample has been intact since the latest damage, although the verification goes on.
	IsDamageIsolated bool `json:"is_damage_isolated"`
	// HasRepairBacklog says that more blocks than PendingRepairs may have to be fetched.
	HasRepairBacklog bool `json:"has_repair_backlog"`
	// IsDiskStalled says that each disk for blocks has an overdue operation.
	IsDiskStalled         bool  `json:"is_disk_stalled"`
	UnderReplicatedBlocks int64 `json:"under_replicated_blocks"`
	// DeferredBlocks counts those of them that wait for Tuning.SiteRestoreAfter.
	DeferredBlocks int64 `json:"deferred_blocks"`
	// FlatBlocks counts the files that are not yet in a subdirectory.
	FlatBlocks int64 `json:"flat_blocks"`
	// MisplacedBlocks counts the copies that are waiting to move to other nodes.
	MisplacedBlocks int64 `json:"misplaced_blocks"`
	DamagedBlocks   int64 `json:"damaged_blocks"`
	PendingRepairs  int64 `json:"pending_repairs"`
	RepairedBlocks  int64 `json:"repaired_blocks"`
	RepairedBytes   int64 `json:"repaired_bytes"`
	DroppedCopies   int64 `json:"dropped_copies"`
	ScrubbedBlocks  int64 `json:"scrubbed_blocks"`
	// ListedBlocks counts the blocks that this node has named to others, where a digest did not suffice.
	ListedBlocks int64 `json:"listed_blocks"`
	// ServedReads counts the ranges that this node's disk supplied to clients.
	ServedReads    int64 `json:"served_reads"`
	RejectedReads  int64 `json:"rejected_reads"`
	HedgedReads    int64 `json:"hedged_reads"`
	FallbackWrites int64 `json:"fallback_writes"`
}

// GetStatus returns the current status.
func (s *Store) GetStatus() Status {
	pass := s.lastPass.Load()
	status := Status{
		UnderReplicatedBlocks: pass.underReplicatedCount, DeferredBlocks: pass.deferredCount, MisplacedBlocks: pass.misplacedCount,
		PendingRepairs: s.repairs.getLength(), RepairedBlocks: s.repairedCount.Load(), RepairedBytes: s.repairedBytes.Load(),
		DroppedCopies: s.droppedCount.Load(), ScrubbedBlocks: s.scrubCount.Load(), ListedBlocks: s.listedCount.Load(),
		ServedReads: s.servedReadCount.Load(), DecodedBytes: s.decodedBytes.Load(),
		FetchedShardBytes: s.fetchedShardBytes.Load(), RemoteShardBytes: s.remoteShardBytes.Load(),
		HedgedReads: s.hedgedReadCount.Load(), FallbackWrites: s.fallbackWriteCount.Load(),
	}
	for _, d := range s.devices.devices {
		status.RejectedReads += d.reads.GetRejectedCount()
	}
	// A damaged copy is counted before the suspicion ends, so the suspicion is read first.
	isAnyStalled := s.devices.addStatus(&status)
	status.HasRepairBacklog = s.repairs.hasBacklog()
	totals := s.devices.index.getTotals()
	status.BlockCount, status.BlockBytes, status.DamagedBlocks, status.FlatBlocks = totals.blockCount, totals.byteCount, totals.damagedCount, totals.flatCount
	status.ShardCount, status.ShardBytes = totals.shardCount, totals.shardBytes
	m := s.config.Cluster.GetMap()
	// The other nodes learn of a lost disk from the map.
	self := m.GetNode(s.config.Self)
	isLossKnown := self == nil || isSameLoss(self.StorageEpoch, status.StorageEpoch)
	status.MapVersion = m.Version
	status.IsMapAssessed = isLossKnown && (status.BlockCount == 0 || pass.layout == computeLayoutHash(m) && pass.unassessedCount == 0)
	status.IsRedundancyFull = status.IsMapAssessed && !status.IsDiskSuspect && !isAnyStalled &&
		status.UnderReplicatedBlocks == 0 && status.DamagedBlocks == 0
	return status
}
