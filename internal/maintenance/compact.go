package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/object"
)

const (
	// Compaction takes the sparsest blocks until the unreferenced bytes in the others
	// are at most maxWastePercent of the live bytes.
	maxWastePercent = 10
	// One collection rewrites at most this much, which bounds its memory and keeps
	// it from delaying the next.
	maxCompactedBytes   = 4 << 30
	maxCompactedExtents = 1 << 20
)

// selectSparseBlocks returns the blocks to compact, sparsest first, and the
// unreferenced bytes that are tolerated in the others.
func selectSparseBlocks(lengths map[object.BlockID]uint32, liveBytes map[object.BlockID]int64, now object.Timestamp) (sparse []blockstore.BlockInfo, wastedBytes int64) {
	var totalLiveBytes int64
	for id, length := range lengths {
		totalLiveBytes += min(liveBytes[id], int64(length))
		if live := liveBytes[id]; live > 0 && live < int64(length) && id.Deadline < now {
			sparse = append(sparse, blockstore.BlockInfo{ID: id, Length: length})
			wastedBytes += int64(length) - live
		}
	}
	slices.SortFunc(sparse, func(a, b blockstore.BlockInfo) int {
		return cmp.Compare(liveBytes[a.ID]*int64(b.Length), liveBytes[b.ID]*int64(a.Length))
	})
	toleratedBytes := totalLiveBytes * maxWastePercent / 100
	count := 0
	for byteCount := int64(0); count < len(sparse) && wastedBytes > toleratedBytes && byteCount < maxCompactedBytes; count++ {
		byteCount += int64(sparse[count].Length)
		wastedBytes -= int64(sparse[count].Length) - liveBytes[sparse[count].ID]
	}
	return sparse[:count], min(wastedBytes, toleratedBytes)
}

// compact copies the referenced ranges of blocks into new packs. It returns the
// number of blocks that it read and of bytes that it copied.
func (s *Service) compact(ctx context.Context, shard blockstore.Shard, blocks []blockstore.BlockInfo) (blockCount, byteCount int64, err error) {
	if len(blocks) == 0 {
		return 0, 0, nil
	}
	references := make(map[object.BlockID][]rewrite, len(blocks))
	for _, block := range blocks {
		references[block.ID] = nil
	}
	extentCount := 0
	_, err = s.scanExtents(ctx, shard, func(key string, offset int64, extent *object.Extent) {
		if rewrites, isSparse := references[extent.Block]; isSparse && extentCount < maxCompactedExtents {
			references[extent.Block] = append(rewrites, rewrite{key, offset, object.Value{*extent}})
			extentCount++
		}
	})
	if err != nil {
		return 0, 0, err
	}
	limiter := rate.NewLimiter(rate.Limit(s.config.Tuning.CompactMiBPerSecond<<20), blockstore.MaxBlockSize)
	packer := s.newPacker(ctx)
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
			if extent := next.source[0]; extent.Offset+extent.Length <= int64(len(data)) {
				// The copy lets the rest of data be freed while the pack fills.
				packer.add(next, slices.Clone(data[extent.Offset:extent.Offset+extent.Length]))
				byteCount += extent.Length
			}
		}
		blockCount++
	}
	s.compactedBytes.Add(byteCount)
	return blockCount, byteCount, errors.Join(err, packer.finish())
}
