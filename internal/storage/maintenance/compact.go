package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	// Compaction takes the sparsest blocks until the unreferenced bytes in the others
	// are at most maxWastePercent of the live bytes. It always takes a block that is mostly
	// unreferenced, which frees more than it copies.
	maxWastePercent = 10
	// The next sweep waits for a round's compaction, so that may take compactionTimeFactor times as long as the
	// round's marking, or move minCompactionBytes of a partition. However large the store, most of a cycle can compact.
	compactionTimeFactor = 6
	minCompactionBytes   = 4 << 30
	// These bound a marker's memory: the sparse blocks of a partition, and the extents that its scan collects before it moves them.
	maxSparseBlocks              = 1 << 22
	defaultCompactionBatchLength = 1 << 20
	// Each moved extent is a write for six executors. A partition's extents are spread
	// over the grace period, but move at minCompactionRate per second or more.
	minCompactionRate = 1000
	// One read covers the extents of a block that are at most maxCompactionGap bytes apart.
	maxCompactionGap       = 8 << 10
	maxCompactionReadCount = 64
)

func getCompactionBytes(scanDuration time.Duration, mibPerSecond int) int64 {
	return int64(compactionTimeFactor*scanDuration.Seconds()) * int64(mibPerSecond) << 20
}

// getOwnerCompactionBytes returns an owner's share of the live bytes that the round moves.
func (p *roundPlan) getOwnerCompactionBytes() int64 { return p.getOwnerShare(p.CompactionBytes) }

// getOwnerShare returns an owner's share of partitionBytes for each partition.
func (p *roundPlan) getOwnerShare(partitionBytes int64) int64 {
	return max(minCompactionBytes, partitionBytes*int64(len(p.Markers))/int64(max(1, len(slices.Concat(p.Owners[:]...)))))
}

// sparseBlock is a block of which only liveBytes are referenced, by partitions.
type sparseBlock struct {
	blockstore.BlockInfo
	liveBytes  int64
	partitions uint64
}

// selectSparseBlocks returns the candidates to compact, sparsest first, and the
// unreferenced bytes that are tolerated in the others. liveBytes covers full blocks too.
// The selection ends once its live bytes reach maxBytes.
func selectSparseBlocks(candidates []sparseBlock, liveBytes, maxBytes int64) (sparse []sparseBlock, wastedBytes int64) {
	for _, block := range candidates {
		wastedBytes += int64(block.Length) - block.liveBytes
	}
	slices.SortFunc(candidates, func(a, b sparseBlock) int {
		return cmp.Compare(a.liveBytes*int64(b.Length), b.liveBytes*int64(a.Length))
	})
	toleratedBytes := liveBytes * maxWastePercent / 100
	count := 0
	for byteCount := int64(0); count < len(candidates) && byteCount < maxBytes; count++ {
		if wastedBytes <= toleratedBytes && 2*candidates[count].liveBytes >= int64(candidates[count].Length) {
			break
		}
		byteCount += candidates[count].liveBytes
		wastedBytes -= int64(candidates[count].Length) - candidates[count].liveBytes
	}
	return candidates[:count], min(wastedBytes, toleratedBytes)
}

// compactionQueue holds the sparse blocks that one partition refers to.
type compactionQueue struct{ blocks []queuedBlock }

type queuedBlock struct {
	id object.BlockID
	// liveBytes estimates the partition's share.
	liveBytes int64
}

// add leaves the blocks beyond the limit to the next collection.
func (q *compactionQueue) add(block object.BlockID, liveBytes int64) {
	if len(q.blocks) < maxSparseBlocks {
		q.blocks = append(q.blocks, queuedBlock{block, liveBytes})
	}
}

// selectBlocks returns the first blocks, until their live bytes reach maxBytes.
func (q *compactionQueue) selectBlocks(maxBytes int64) map[object.BlockID]struct{} {
	selected := make(map[object.BlockID]struct{})
	for _, block := range q.blocks {
		if maxBytes <= 0 {
			break
		}
		selected[block.id], maxBytes = struct{}{}, maxBytes-block.liveBytes
	}
	return selected
}

// compactPartition copies the ranges of the sparse blocks that a partition refers to into new
// packs. One scan finds them all, and pauses whenever it has a batch to move.
func (s *Service) compactPartition(r *round, request *stepRequest) (report CollectReport, err error) {
	r.mutex.Lock()
	sparse := r.getQueue(stepPlan, request.Partition.Index).selectBlocks(max(minCompactionBytes, request.CompactionBytes))
	r.mutex.Unlock()
	if len(sparse) == 0 {
		return report, nil
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	timestamp, err := s.config.Metadata.AdvanceSnapshot(ctx)
	if err != nil {
		return report, err
	}
	batch, extentCount := make(map[object.BlockID][]rewrite), 0
	moveBatch := func() {
		size, moveErr := s.moveExtents(ctx, s.planReads(batch), extentCount)
		report.CompactedBytes, err = report.CompactedBytes+size, cmp.Or(err, moveErr)
		batch, extentCount = make(map[object.BlockID][]rewrite), 0
		// Without space or a commit, the sweep must come first.
		if moveErr != nil && size == 0 {
			cancel()
		}
	}
	scanErr := s.scanExtents(ctx, r.id.Purpose, request.Partition, timestamp, func(entry *object.KeyedRecord, offset int64, extent *object.Extent) {
		if _, isSparse := sparse[extent.Block]; !isSparse || ctx.Err() != nil {
			return
		}
		batch[extent.Block] = append(batch[extent.Block], rewrite{entry.Key, offset, object.Value{*extent}})
		if extentCount++; extentCount == s.config.Tuning.CompactionBatchLength {
			moveBatch()
		}
	})
	if scanErr == nil {
		moveBatch()
		report.CompactedBlocks = int64(len(sparse))
	}
	return report, cmp.Or(err, scanErr)
}

func (s *Service) planReads(batch map[object.BlockID][]rewrite) (reads []compactionRead) {
	blocks := slices.Collect(maps.Keys(batch))
	// Reads from one node share their packets.
	s.config.Blocks.SortByHolder(blocks)
	for _, block := range blocks {
		reads = appendCompactionReads(reads, batch[block])
	}
	return reads
}

// compactionRead is a range of a block, and the rewrites whose only extent lies in it.
type compactionRead struct {
	extent   object.Extent
	rewrites []rewrite
}

// appendCompactionReads takes the rewrites of one block, and sorts them. A pack has the values of many
// partitions, so if each read all of it, they would read several times the bytes that clients write.
func appendCompactionReads(reads []compactionRead, rewrites []rewrite) []compactionRead {
	return appendReads(reads, rewrites, maxCompactionGap)
}

// appendReads is appendCompactionReads with one read for extents that are at most maxGap bytes apart.
func appendReads(reads []compactionRead, rewrites []rewrite, maxGap int64) []compactionRead {
	slices.SortFunc(rewrites, func(a, b rewrite) int { return cmp.Compare(a.source[0].Offset, b.source[0].Offset) })
	for len(rewrites) > 0 {
		span, count := rewrites[0].source[0], 1
		for _, next := range rewrites[1:] {
			extent := &next.source[0]
			if extent.Offset > span.Offset+span.Length+maxGap {
				break
			}
			span.Length = max(span.Length, extent.Offset+extent.Length-span.Offset)
			count++
		}
		reads, rewrites = append(reads, compactionRead{span, rewrites[:count]}), rewrites[count:]
	}
	return reads
}

// moveExtents returns the bytes that it has committed in new packs.
func (s *Service) moveExtents(ctx context.Context, reads []compactionRead, extentCount int) (size int64, err error) {
	tuning := &s.config.Tuning
	byteLimiter := rate.NewLimiter(rate.Limit(tuning.CompactMiBPerSecond<<20), blockstore.MaxBlockSize)
	extentRate := max(minCompactionRate, float64(extentCount)/tuning.CollectGrace.Seconds())
	extentLimiter := rate.NewLimiter(rate.Limit(extentRate), maxPackRewrites)
	packer := s.newPacker(ctx, false)
	packer.origin = blockstore.OriginCompaction
	for len(reads) > 0 && !packer.hasFailed() {
		contents, readErr := s.readFirstRanges(ctx, reads, byteLimiter)
		// One unreadable block must not keep the others from being compacted.
		err = cmp.Or(err, readErr)
		for index, data := range contents {
			for _, next := range reads[index].rewrites {
				extent := &next.source[0]
				if data != nil && extentLimiter.Wait(ctx) == nil {
					// The copy lets the rest of data be freed while the pack fills.
					packer.add(next, slices.Clone(data[extent.Offset-reads[index].extent.Offset:][:extent.Length]))
					size += extent.Length
				}
			}
		}
		reads = reads[len(contents):]
	}
	commitErr := packer.finish()
	if commitErr != nil {
		return 0, errors.Join(err, commitErr)
	}
	s.compactedBytes.Add(size)
	return size, err
}

// readFirstRanges runs a prefix of reads at once. It returns their contents, with nil for each that failed.
func (s *Service) readFirstRanges(
	ctx context.Context, reads []compactionRead, byteLimiter *rate.Limiter,
) ([][]byte, error) {
	contents := make([][]byte, min(len(reads), maxCompactionReadCount))
	var group errgroup.Group
	count := 0
	for size := int64(0); count < len(contents) && size < blockstore.MaxBlockSize; count++ {
		extent, content := &reads[count].extent, &contents[count]
		size += extent.Length
		group.Go(func() error {
			err := byteLimiter.WaitN(ctx, int(extent.Length))
			if err == nil {
				*content, err = s.appendContent(ctx, nil, object.Value{*extent})
			}
			if err != nil {
				return fmt.Errorf("move extents: %w", err)
			}
			return nil
		})
	}
	return contents[:count], group.Wait()
}
