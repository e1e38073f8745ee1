package maintenance

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
)

const (
	// A scan of all records starts when the estimated garbage has grown by
	// garbagePercent of the live bytes. Holes and shared extents make the estimate
	// too low, so one also starts after forcedScanFactor intervals.
	garbagePercent   = 10
	forcedScanFactor = 30
	// The collector rests restFactor times as long as its listings and scans took.
	restFactor = 10
)

// CollectReport describes one collection.
type CollectReport struct {
	DeletedBlocks int64 `json:"deleted_blocks"`
	// DeletedBytes and CompactedBytes count one copy of each block.
	DeletedBytes    int64 `json:"deleted_bytes"`
	CompactedBlocks int64 `json:"compacted_blocks"`
	CompactedBytes  int64 `json:"compacted_bytes"`
	// wastedBytes counts the unreferenced bytes in blocks not worth compacting.
	wastedBytes  int64
	scanDuration time.Duration
}

// shardHistory is what the collector remembers of a shard between its visits.
type shardHistory struct {
	wastedBytes  int64
	skippedCount int
}

// runCollector visits one shard per interval. A voter that takes over starts at a
// random one, so that frequent changes of the voter starve none.
func (s *Service) runCollector(ctx context.Context) {
	interval := s.config.Tuning.CollectInterval
	var histories []shardHistory
	for delay, visitIndex := interval, rand.Uint32(); blockstore.Sleep(ctx, delay); visitIndex++ {
		m := s.config.Cluster.GetMap()
		if delay = interval; !s.isResponsible(m, m.Voters, 0) {
			continue
		}
		storedBytes, shardCount, err := s.measureStoredBytes(ctx, m)
		if err != nil {
			continue
		}
		if len(histories) != int(shardCount) {
			histories = make([]shardHistory, shardCount)
		}
		start := time.Now()
		blocks := s.loadInventory(ctx, m, blockstore.Shard{Index: visitIndex % shardCount, Count: shardCount})
		delay = max(interval, restFactor*time.Since(start))
		history := &histories[blocks.shard.Index]
		history.skippedCount++
		if !s.hasExpiredBlock(blocks) || history.skippedCount < forcedScanFactor && !hasGarbage(blocks, storedBytes/int64(shardCount), history.wastedBytes) {
			continue
		}
		report, err := s.collect(ctx, m, blocks)
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("garbage collection failed and will be retried", "error", err)
		}
		*history, delay = shardHistory{wastedBytes: report.wastedBytes}, max(delay, restFactor*report.scanDuration)
	}
}

func (s *Service) hasExpiredBlock(blocks *inventory) bool {
	now := s.config.Metadata.GetLogTime()
	for id := range blocks.lengths {
		if id.Deadline < now {
			return true
		}
	}
	return false
}

// hasGarbage compares the size of blocks with the usage counters' liveBytes.
func hasGarbage(blocks *inventory, liveBytes, wastedBytes int64) bool {
	var blockBytes int64
	for _, length := range blocks.lengths {
		blockBytes += int64(length)
	}
	return blockBytes-liveBytes-wastedBytes > liveBytes*garbagePercent/100
}

// Collect compacts sparse blocks and, after the grace period, deletes the blocks
// that no version refers to. The blocks that it compacts go in the next collection.
func (s *Service) Collect(ctx context.Context) (total CollectReport, err error) {
	m := s.config.Cluster.GetMap()
	_, shardCount, err := s.measureStoredBytes(ctx, m)
	for index := uint32(0); index < shardCount && err == nil; index++ {
		var report CollectReport
		report, err = s.collect(ctx, m, s.loadInventory(ctx, m, blockstore.Shard{Index: index, Count: shardCount}))
		total.DeletedBlocks, total.DeletedBytes = total.DeletedBlocks+report.DeletedBlocks, total.DeletedBytes+report.DeletedBytes
		total.CompactedBlocks, total.CompactedBytes = total.CompactedBlocks+report.CompactedBlocks, total.CompactedBytes+report.CompactedBytes
	}
	return total, err
}

func (s *Service) collect(ctx context.Context, m *cluster.Map, blocks *inventory) (report CollectReport, err error) {
	s.collectMutex.Lock()
	defer s.collectMutex.Unlock()
	start := time.Now()
	liveBytes := make(map[object.BlockID]int64)
	timestamp, err := s.scanExtents(ctx, blocks.shard, func(_ string, _ int64, extent *object.Extent) {
		liveBytes[extent.Block] += extent.Length
	})
	if err != nil {
		return report, err
	}
	report.scanDuration = time.Since(start)
	// A block that is unreferenced at a timestamp past its deadline stays so for
	// ever: its upload can no longer commit, and a transaction that copies extents
	// is conditioned on the revision that held them (H23, H24).
	isGarbage := func(id object.BlockID) bool { return id.Deadline < timestamp && liveBytes[id] == 0 }

	var sparse []blockstore.BlockInfo
	sparse, report.wastedBytes = selectSparseBlocks(blocks.lengths, liveBytes, timestamp)
	var compactErr error
	var compaction sync.WaitGroup
	compaction.Go(func() {
		report.CompactedBlocks, report.CompactedBytes, compactErr = s.compact(ctx, blocks.shard, sparse)
	})
	report.DeletedBlocks, report.DeletedBytes, err = s.deleteGarbage(ctx, m, blocks, isGarbage)
	compaction.Wait()
	return report, errors.Join(err, compactErr)
}

func (s *Service) deleteGarbage(ctx context.Context, m *cluster.Map, blocks *inventory, isGarbage func(object.BlockID) bool) (blockCount, byteCount int64, err error) {
	for id, length := range blocks.lengths {
		if isGarbage(id) {
			blockCount, byteCount = blockCount+1, byteCount+int64(length)
		}
	}
	if blockCount == 0 || !blockstore.Sleep(ctx, s.config.Tuning.CollectGrace) {
		return 0, 0, ctx.Err()
	}
	if isHeld, err := s.isHeld(ctx); isHeld || err != nil {
		return 0, 0, err
	}
	var mutex sync.Mutex
	VisitNodes(m, func(node *cluster.Node) {
		var garbage []blockstore.BlockInfo
		for _, block := range blocks.blocksByNode[node] {
			if isGarbage(block.ID) {
				garbage = append(garbage, block)
			}
		}
		nodeErr := s.config.Blocks.DeleteBlocks(ctx, node.ID, garbage)
		mutex.Lock()
		defer mutex.Unlock()
		err = errors.Join(err, nodeErr)
	})
	s.collectedCount.Add(blockCount)
	return blockCount, byteCount, err
}
