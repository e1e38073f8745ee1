package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	// A collection starts when the estimated garbage has grown by garbagePercent of
	// the live bytes, or at all while a disk is full. Holes and shared extents make the
	// estimate too low, so one also starts after forcedScanFactor intervals.
	garbagePercent   = 10
	forcedScanFactor = 30
	// The next marking starts after idleFactor times as long as the last one took, with its pauses.
	// Compaction and the sweep use that time.
	idleFactor = 3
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

func (r *CollectReport) merge(reply *stepReply) {
	r.DeletedBlocks += reply.Collection.DeletedBlocks
	r.DeletedBytes += reply.Collection.DeletedBytes
	r.CompactedBlocks += reply.Collection.CompactedBlocks
	r.CompactedBytes += reply.Collection.CompactedBytes
}

// runCollector estimates the garbage once per interval, on one voter.
func (s *Service) runCollector(ctx context.Context) {
	interval := s.config.Tuning.CollectInterval
	var wastedBytes int64
	for delay, skippedCount := interval, 0; clock.Sleep(ctx, delay) == nil; {
		m := s.config.Cluster.GetMap()
		delay = interval
		if selectAvailable(m, m.Voters, 0) != s.config.Self {
			continue
		}
		liveBytes, _, err := s.measureStoredBytes(ctx, m)
		if err != nil {
			continue
		}
		size := s.config.Blocks.EstimateSize(ctx, m)
		toleratedBytes := wastedBytes
		if !size.HasFullDisk {
			toleratedBytes += liveBytes * garbagePercent / 100
		}
		hasGarbage := size.ByteCount-liveBytes > toleratedBytes && size.FirstDeadline < s.config.Metadata.GetLogTime()
		skippedCount++
		if !hasGarbage && skippedCount < forcedScanFactor {
			continue
		}
		start := time.Now()
		report, err := s.Collect(ctx)
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("garbage collection failed and will be retried", "error", err)
		}
		wastedBytes, skippedCount, delay = report.wastedBytes, 0, max(interval, (1+idleFactor)*report.scanDuration-time.Since(start))
	}
}

// Collect compacts sparse blocks and, after the grace period, deletes the blocks
// that no version refers to. The blocks that it compacts go in the next collection.
func (s *Service) Collect(ctx context.Context) (report CollectReport, err error) {
	s.collectMutex.Lock()
	defer s.collectMutex.Unlock()
	start := time.Now()
	err = s.runRounds(ctx, purposeCollect, blockstore.CheckOptions{}, func(c *coordinator) error {
		scanDuration := time.Since(start)
		report.scanDuration += scanDuration
		c.plan.CompactionBytes = getCompactionBytes(scanDuration, s.config.Tuning.CompactMiBPerSecond)
		defer func() { start = time.Now() }()
		return c.collect(ctx, &report)
	})
	return report, err
}

func (c *coordinator) collect(ctx context.Context, report *CollectReport) error {
	var planned CollectReport
	c.runOnOwners(ctx, stepPlan, func(reply *stepReply) {
		planned.merge(reply)
		report.wastedBytes += reply.WastedBytes
	})
	var compactErr, sweepErr error
	var compaction sync.WaitGroup
	if planned.CompactedBlocks > 0 {
		compaction.Go(func() { compactErr = c.runOnMarkers(ctx, stepCompact, report.merge) })
	}
	if planned.DeletedBlocks > 0 && clock.Sleep(ctx, c.service.config.Tuning.CollectGrace) == nil {
		sweepErr = c.sweep(ctx, report)
	}
	compaction.Wait()
	return cmp.Or(ctx.Err(), errors.Join(sweepErr, compactErr, c.getOwnerError()))
}

func (c *coordinator) sweep(ctx context.Context, report *CollectReport) error {
	holds, err := c.service.loadHolds(ctx, c.plan.Timestamp)
	if err != nil {
		return err
	}
	err = c.markRestoredFiles(ctx)
	if err != nil {
		return fmt.Errorf("scan the removed files: %w", err)
	}
	if err := c.markRetainedBlocks(ctx); err != nil {
		return err
	}
	c.runStep(ctx, c.removeFailed(c.getOwners()), stepRequest{roundPlan: c.plan, Step: stepSweep, Holds: holds}, report.merge)
	return nil
}

// isGarbage reports whether a block was unreferenced at a timestamp past its
// deadline. It then stays so for ever: its upload can no longer commit, and a
// transaction that copies extents is conditioned on the revision that held them
// (H23, H24). markRestoredFiles covers the one exception.
func isGarbage(id object.BlockID, block *ownedBlock, timestamp object.Timestamp) bool {
	return id.Deadline < timestamp && block.liveBytes == 0
}

// planCollection returns what the round is going to delete and compact of the
// owned blocks, and tells the markers the latter.
func (s *Service) planCollection(r *round, request *stepRequest) (reply stepReply) {
	var partlyLive []sparseBlock
	var liveBytes int64
	r.visitBlocks(func(id object.BlockID, block *ownedBlock) {
		liveBytes += block.getUsedBytes()
		if isGarbage(id, block, request.Timestamp) {
			reply.Collection.DeletedBlocks++
		} else if block.liveBytes < block.length && id.Deadline < request.Timestamp {
			partlyLive = append(partlyLive, sparseBlock{blockstore.BlockInfo{ID: id, Length: block.length}, int64(block.liveBytes), block.partitions})
		}
	})
	sparse, wastedBytes := selectSparseBlocks(partlyLive, liveBytes, request.getOwnerCompactionBytes())
	reply.Collection.CompactedBlocks, reply.WastedBytes = int64(len(sparse)), wastedBytes
	entries := make(map[int][]blockEntry)
	for _, block := range sparse {
		share := block.liveBytes / int64(max(1, bits.OnesCount64(block.partitions)))
		for remaining := block.partitions; remaining != 0; remaining &= remaining - 1 {
			index := bits.TrailingZeros64(remaining)
			entries[index] = append(entries[index], blockEntry{id: block.ID, byteCount: share})
		}
	}
	VisitNodes(slices.Collect(maps.Keys(entries)), func(index int) {
		// Blocks that a marker does not learn of stay sparse until the next collection.
		_ = s.deliverEntries(r.ctx, request.Markers[index], delivery{round: r.id, step: stepPlan, partitions: 1 << index}, entries[index])
	})
	return reply
}

func (s *Service) deleteBlocks(r *round, isSelected func(object.BlockID, *ownedBlock) bool) (report CollectReport, err error) {
	garbage := make(map[cluster.NodeID][]blockstore.BlockInfo)
	r.visitBlocks(func(id object.BlockID, block *ownedBlock) {
		if isSelected(id, block) {
			report.DeletedBlocks, report.DeletedBytes = report.DeletedBlocks+1, report.DeletedBytes+int64(block.length)
			for _, holder := range slices.Concat(r.table.listHolders(id), r.table.damagedHolders[id]) {
				garbage[holder] = append(garbage[holder], blockstore.BlockInfo{ID: id, Length: block.length})
			}
		}
	})
	failures := sendToEach(garbage, func(holder cluster.NodeID, blocks []blockstore.BlockInfo) error {
		return s.config.Blocks.DeleteBlocks(r.ctx, holder, blocks)
	})
	s.collectedCount.Add(report.DeletedBlocks)
	return report, errors.Join(slices.Collect(maps.Values(failures))...)
}
