package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
)

const (
	// Compaction takes the sparsest blocks until the unreferenced bytes in the others
	// are at most maxWastePercent of the live bytes.
	maxWastePercent = 10
	// One collection rewrites at most this much of a partition, which bounds its
	// memory and keeps it from delaying the next.
	maxCompactedBytes   = 4 << 30
	maxCompactedExtents = 1 << 20
	// Each moved extent is a write for six executors. A partition's extents are spread
	// over the grace period, but move at minCompactionRate per second or more.
	minCompactionRate = 1000
)

// sparseBlock is a block of which only liveBytes are referenced, by partitions.
type sparseBlock struct {
	blockstore.BlockInfo
	liveBytes  int64
	partitions uint64
}

// selectSparseBlocks returns the candidates to compact, sparsest first, and the
// unreferenced bytes that are tolerated in the others. liveBytes covers full blocks too.
func selectSparseBlocks(candidates []sparseBlock, liveBytes int64) (sparse []sparseBlock, wastedBytes int64) {
	for _, block := range candidates {
		wastedBytes += int64(block.Length) - block.liveBytes
	}
	slices.SortFunc(candidates, func(a, b sparseBlock) int {
		return cmp.Compare(a.liveBytes*int64(b.Length), b.liveBytes*int64(a.Length))
	})
	toleratedBytes := liveBytes * maxWastePercent / 100
	count := 0
	for byteCount := int64(0); count < len(candidates) && wastedBytes > toleratedBytes && byteCount < maxCompactedBytes; count++ {
		byteCount += int64(candidates[count].Length)
		wastedBytes -= int64(candidates[count].Length) - candidates[count].liveBytes
	}
	return candidates[:count], min(wastedBytes, toleratedBytes)
}

// compactionQueue holds the sparse blocks that one partition refers to.
type compactionQueue struct {
	blocks    []blockstore.BlockInfo
	byteCount int64
}

// add leaves the blocks beyond the limits to the next collection.
func (q *compactionQueue) add(block blockstore.BlockInfo) {
	if q.byteCount < maxCompactedBytes && len(q.blocks) < maxCompactedExtents {
		q.blocks, q.byteCount = append(q.blocks, block), q.byteCount+int64(block.Length)
	}
}

// compactPartition copies the ranges of the sparse blocks that partition refers to
// into new packs.
func (s *Service) compactPartition(r *round, partition cluster.Partition) (report CollectReport, err error) {
	r.mutex.Lock()
	ctx, blocks := r.ctx, r.getCompactionQueue(partition.Index).blocks
	r.mutex.Unlock()
	if len(blocks) == 0 {
		return report, nil
	}
	timestamp, err := s.config.Metadata.AdvanceSnapshot(ctx)
	if err != nil {
		return report, err
	}
	references := make(map[object.BlockID][]rewrite, len(blocks))
	for _, block := range blocks {
		references[block.ID] = nil
	}
	extentCount := 0
	err = s.scanExtents(ctx, r.id.Purpose, partition, timestamp, func(key string, offset int64, extent *object.Extent) {
		if rewrites, isSparse := references[extent.Block]; isSparse && len(rewrites) < maxCompactedExtents {
			references[extent.Block] = append(rewrites, rewrite{key, offset, object.Value{*extent}})
			extentCount++
		}
		// Only a block whose extents all move is freed, so whole blocks are given up.
		for ; extentCount > maxCompactedExtents && len(blocks) > 1; blocks = blocks[:len(blocks)-1] {
			extentCount -= len(references[blocks[len(blocks)-1].ID])
			delete(references, blocks[len(blocks)-1].ID)
		}
	})
	if err != nil {
		return report, err
	}
	limiter := rate.NewLimiter(rate.Limit(s.config.Tuning.CompactMiBPerSecond<<20), blockstore.MaxBlockSize)
	extentLimiter := rate.NewLimiter(rate.Limit(max(minCompactionRate, float64(extentCount)/s.config.Tuning.CollectGrace.Seconds())), maxPackRewrites)
	packer := s.newPacker(ctx, false)
	for _, block := range blocks {
		if packer.hasFailed() || limiter.WaitN(ctx, int(block.Length)) != nil {
			break
		}
		data, readErr := s.config.Blocks.ReadInBackground(ctx, blockstore.Range{Block: block.ID, Length: block.Length})
		if readErr != nil {
			// One unreadable block must not keep the others from being compacted.
			err = cmp.Or(err, fmt.Errorf("compact: %w", readErr))
			continue
		}
		for _, next := range references[block.ID] {
			if extent := next.source[0]; extent.Offset+extent.Length <= int64(len(data)) && extentLimiter.Wait(ctx) == nil {
				// The copy lets the rest of data be freed while the pack fills.
				packer.add(next, slices.Clone(data[extent.Offset:extent.Offset+extent.Length]))
				report.CompactedBytes += extent.Length
			}
		}
		report.CompactedBlocks++
	}
	if commitErr := packer.finish(); commitErr != nil {
		return report, errors.Join(err, commitErr)
	}
	s.compactedBytes.Add(report.CompactedBytes)
	return report, err
}
