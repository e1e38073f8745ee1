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
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	// A collection starts when the estimated garbage has grown by garbagePercent of
	// the live bytes, and in every interval while a disk is full. New holes and shared
	// extents can offset new garbage, so one also starts after forcedScanFactor intervals.
	garbagePercent   = 10
	forcedScanFactor = 30
	// The next marking starts after idleFactor times as long as the last one took, with its pauses.
	// Compaction and the sweep use that time.
	idleFactor = 3
)

// CollectReport describes one collection.
type CollectReport struct {
	// DeletedBlocks counts each shard of a stripe.
	DeletedBlocks int64 `json:"deleted_blocks"`
	// DeletedBytes and CompactedBytes count one copy of each block.
	DeletedBytes    int64 `json:"deleted_bytes"`
	CompactedBlocks int64 `json:"compacted_blocks"`
	CompactedBytes  int64 `json:"compacted_bytes"`
	// EncodedBytes counts the bytes that moved from replicated blocks to stripes.
	EncodedBytes int64 `json:"encoded_bytes"`
	// wastedBytes counts the unreferenced bytes in blocks not worth compacting.
	wastedBytes int64
	// usedBytes counts the referenced bytes in all blocks.
	usedBytes    int64
	scanDuration time.Duration
}

func (r *CollectReport) merge(reply *stepReply) {
	r.DeletedBlocks += reply.Collection.DeletedBlocks
	r.DeletedBytes += reply.Collection.DeletedBytes
	r.CompactedBlocks += reply.Collection.CompactedBlocks
	r.CompactedBytes += reply.Collection.CompactedBytes
	r.EncodedBytes += reply.Collection.EncodedBytes
}

// runCollector estimates the garbage once per interval, on one voter.
func (s *Service) runCollector(ctx context.Context) {
	interval := s.config.Tuning.CollectInterval
	var last CollectReport
	var estimate garbageEstimate
	lastStart := time.Now()
	for delay, skippedCount := interval, 0; clock.Sleep(ctx, delay) == nil; {
		m := s.config.Cluster.GetMap()
		delay = interval
		if selectAvailable(m, m.Voters, 0) != s.config.Self {
			continue
		}
		objectBytes, _, err := s.measureStoredBytes(ctx, m)
		if err != nil {
			continue
		}
		size := s.config.Blocks.EstimateSize(ctx, m)
		exceedsTolerance := estimate.exceedsTolerance(objectBytes, size.ByteCount, last.wastedBytes)
		hasGarbage := (exceedsTolerance || size.HasFullDisk) && size.FirstDeadline < s.config.Metadata.GetLogTime()
		skippedCount++
		if !hasGarbage && skippedCount < forcedScanFactor && !size.NeedsCollection && !s.isEncodingDue(&last, time.Since(lastStart)) {
			continue
		}
		lastStart = time.Now()
		last, err = s.Collect(ctx)
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("garbage collection failed and will be retried", "error", err)
		}
		estimate = garbageEstimate{}
		if err == nil && m.GetClusterVersion() >= protocol.V6 {
			estimate.recordCollection(objectBytes, last.usedBytes)
		}
		skippedCount, delay = 0, max(interval, (1+idleFactor)*last.scanDuration-time.Since(lastStart))
	}
}

// Collect compacts sparse blocks, encodes cold ones and, after the grace period, deletes the blocks
// that no version refers to. The blocks that it compacts or encodes go in the next collection.
func (s *Service) Collect(ctx context.Context) (report CollectReport, err error) {
	s.collectMutex.Lock()
	defer s.collectMutex.Unlock()
	start := time.Now()
	err = s.runRounds(ctx, purposeCollect, blockstore.CheckOptions{}, func(c *coordinator) error {
		scanDuration := time.Since(start)
		report.scanDuration += scanDuration
		c.plan.CompactionBytes = getCompactionBytes(scanDuration, s.config.Tuning.CompactMiBPerSecond)
		if c.plan.Encoding.Code != 0 {
			c.plan.Encoding.PartitionBytes = max(minCompactionBytes, getCompactionBytes(scanDuration, c.plan.Encoding.MiBPerSecond))
		}
		defer func() { start = time.Now() }()
		return c.collect(ctx, &report)
	})
	return report, err
}

func (c *coordinator) collect(ctx context.Context, report *CollectReport) error {
	var planned CollectReport
	var coldCount int64
	c.runOnOwners(ctx, stepPlan, func(reply *stepReply) {
		planned.merge(reply)
		coldCount += reply.ColdBlocks
		report.wastedBytes += reply.WastedBytes
		report.usedBytes += reply.UsedBytes
	})
	var compactErr, encodeErr, sweepErr error
	var compaction sync.WaitGroup
	compaction.Go(func() {
		if planned.CompactedBlocks > 0 {
			compactErr = c.runOnMarkers(ctx, stepCompact, report.merge)
		}
		if coldCount > 0 {
			encodeErr = c.runOnMarkers(ctx, stepEncode, report.merge)
		}
	})
	if planned.DeletedBlocks > 0 && clock.Sleep(ctx, c.service.config.Tuning.CollectGrace) == nil {
		sweepErr = c.sweep(ctx, report)
	}
	compaction.Wait()
	return cmp.Or(ctx.Err(), errors.Join(sweepErr, compactErr, encodeErr, c.getOwnerError()))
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

// planCollection returns what the round is going to delete, compact and encode of the
// owned blocks and stripes, and tells the markers the latter two.
func (s *Service) planCollection(r *round, request *stepRequest) (reply stepReply) {
	stripes := r.planStripeCollection(s.config.Cluster.GetMap(), request.Timestamp)
	partlyLive, liveBytes := stripes.partlyLive, stripes.liveBytes
	reply.Collection.DeletedBlocks = stripes.garbageCount
	var cold []sparseBlock
	r.visitBlocks(func(id object.BlockID, block *ownedBlock) {
		liveBytes += block.getUsedBytes()
		candidate := sparseBlock{blockstore.BlockInfo{ID: id, Length: block.length}, block.getUsedBytes(), block.partitions}
		if isGarbage(id, block, request.Timestamp) {
			reply.Collection.DeletedBlocks++
		} else if block.liveBytes < block.length && id.Deadline < request.Timestamp {
			partlyLive = append(partlyLive, candidate)
		}
		if block.isEncodable() {
			cold = append(cold, candidate)
		}
	})
	sparse, wastedBytes := selectSparseBlocks(partlyLive, liveBytes, request.getOwnerCompactionBytes())
	sparse = append(selectOldestBlocks(stripes.unrepairable, request.getOwnerCompactionBytes()), r.expandStripes(sparse)...)
	cold = selectOldestBlocks(cold, request.getOwnerShare(request.Encoding.PartitionBytes))
	reply.Collection.CompactedBlocks, reply.ColdBlocks, reply.WastedBytes = int64(len(sparse)), int64(len(cold)), wastedBytes
	reply.UsedBytes = liveBytes
	s.deliverToMarkers(r, request, stepPlan, sparse)
	s.deliverToMarkers(r, request, stepEncode, cold)
	return reply
}

// deliverToMarkers adds blocks to the queues of the partitions that refer to them.
func (s *Service) deliverToMarkers(r *round, request *stepRequest, deliveryStep step, blocks []sparseBlock) {
	entries := make(map[int][]blockEntry)
	for _, block := range blocks {
		share := block.liveBytes / int64(max(1, bits.OnesCount64(block.partitions)))
		for remaining := block.partitions; remaining != 0; remaining &= remaining - 1 {
			index := bits.TrailingZeros64(remaining)
			entries[index] = append(entries[index], blockEntry{id: block.ID, byteCount: share})
		}
	}
	VisitNodes(slices.Collect(maps.Keys(entries)), func(index int) {
		// Blocks that a marker does not learn of stay as they are until the next collection.
		_ = s.deliverEntries(r.ctx, request.Markers[index], delivery{round: r.id, step: deliveryStep, partitions: 1 << index}, entries[index])
	})
}

// deleteBlocks deletes the shards of stripes, and the replicated blocks that isSelected accepts.
func (s *Service) deleteBlocks(r *round, stripes map[stripe.ID]bool, isSelected func(object.BlockID, *ownedBlock) bool) (report CollectReport, err error) {
	garbage := make(map[cluster.NodeID][]blockstore.BlockInfo)
	r.visitEntries(func(id object.BlockID, block *ownedBlock) {
		var isDeleted bool
		if stripe.IsShard(id) {
			stripeID, _ := stripe.SplitID(id)
			isDeleted = stripes[stripeID]
		} else {
			isDeleted = isSelected(id, block)
		}
		if isDeleted {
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
