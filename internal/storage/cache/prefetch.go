package cache

import (
	"context"
	"sync"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	maxRunningPrefetches = 16
	// The prefetch window is twice the read's length, and at least minPrefetchWindow.
	// Reads of pipelinedReadLength come from clients that read ahead themselves.
	minPrefetchWindow   = 512 << 10
	pipelinedReadLength = 1 << 20
)

// prefetcher recognizes sequential reads without per-reader state: a read is
// sequential if it starts at a block position where a recent read ended.
type prefetcher struct {
	recentEnds [1024]atomic.Uint64

	// mutex also orders the start of a prefetch with Close.
	mutex        sync.Mutex
	runningCount int
}

// getPositionHash identifies the stored byte at offset of value, or is zero.
func getPositionHash(value object.Value, offset int64) uint64 {
	for index := range value {
		if extent := &value[index]; offset >= extent.Length {
			offset -= extent.Length
		} else if extent.IsStored() {
			return blockstore.Range{Block: extent.Block, Offset: uint32(extent.Offset + offset)}.GetHash()
		} else {
			break
		}
	}
	return 0
}

// isSequential records a read and reports whether it continues an earlier one.
func (p *prefetcher) isSequential(value object.Value, offset, length int64) bool {
	end := getPositionHash(value, offset+length)
	if end == 0 {
		return false
	}
	start := getPositionHash(value, offset)
	isContinued := start != 0 && p.recentEnds[start%uint64(len(p.recentEnds))].Load() == start
	p.recentEnds[end%uint64(len(p.recentEnds))].Store(end)
	return isContinued
}

// prefetchAfter starts fetching the bytes that follow a sequential read.
func (c *Cache) prefetchAfter(value object.Value, offset, length int64) {
	if length >= pipelinedReadLength || !c.prefetcher.isSequential(value, offset, length) {
		return
	}
	// A window that the stream buffer cannot hold would be evicted before its use.
	window := min(max(2*length, minPrefetchWindow), c.memory.streamLimit/4)
	window, err := clampRange(value, offset+length, window)
	if err != nil {
		return
	}
	var missing []piece
	for next := range iteratePieces("", value, offset+length, window) {
		if next.isStored() && !c.memory.contains(next.key) && !c.flights[roleReader].contains(next.key.Range) {
			missing = append(missing, next)
		}
	}
	if len(missing) == 0 {
		return
	}
	c.prefetcher.mutex.Lock()
	defer c.prefetcher.mutex.Unlock()
	if c.prefetcher.runningCount == maxRunningPrefetches || c.lifetime.Err() != nil {
		return
	}
	c.prefetcher.runningCount++
	c.background.Go(func() {
		// The read that needs these bytes fetches them again and reports the error.
		_ = runInParallel(c.lifetime, missing, func(ctx context.Context, next piece) error {
			result, err := c.getSegment(ctx, next.key, roleReader)
			if err == nil && result.tier != object.TierMemory {
				c.prefetchedCount.Add(1)
			}
			return err
		})
		c.prefetcher.mutex.Lock()
		defer c.prefetcher.mutex.Unlock()
		c.prefetcher.runningCount--
	})
}
