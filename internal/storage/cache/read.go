package cache

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
)

const (
	// MaxReadLength is the most bytes that one read returns.
	MaxReadLength = 16 << 20
	// maxParallelFills bounds the segments that one read fetches at once.
	maxParallelFills = 16
	// A node starts a bulk fill only while fewer than maxFreshBulkFills began in the
	// last bulkSlotTimeout. That bounds the bulk work that a small read can queue
	// behind in the site, and a fill that waits for a disk or the WAN frees its slot.
	maxFreshBulkFills = 8
	bulkSlotTimeout   = 5 * time.Millisecond
)

// Read returns the part of [offset, offset+length) that lies inside value, and
// the farthest tier that supplied any of it. The result must not be modified. key
// names the object whose content is value, or is empty.
func (c *Cache) Read(ctx context.Context, key string, value object.Value, offset, length int64) ([]byte, object.Tier, error) {
	length, err := clampRange(value, offset, length)
	if err != nil {
		return nil, 0, err
	}
	if length > MaxReadLength {
		return nil, 0, fmt.Errorf("read of %d bytes, limit %d: %w", length, MaxReadLength, object.ErrTooLarge)
	}
	c.prefetchAfter(value, offset, length)
	var result []byte
	var stored []piece
	for next := range iteratePieces(getHomeKey(key, value), value, offset, length) {
		if int64(next.length) == length {
			return c.readPiece(ctx, next)
		}
		if result == nil {
			result = make([]byte, length)
		}
		if next.isStored() {
			stored = append(stored, next)
		} else {
			copy(result[next.position:], next.slice(next.inline))
		}
	}
	if result == nil {
		return make([]byte, length), object.TierMemory, nil
	}
	var isUsed [object.TierCount]atomic.Bool
	covers, stored := findCovers(stored)
	stored = c.mergeSpans(stored)
	err = workerpool.ForEach(ctx, len(stored)+len(covers), maxParallelFills, func(ctx context.Context, index int) error {
		if index >= len(stored) {
			tier, err := c.readCover(ctx, covers[index-len(stored)], result)
			isUsed[tier].Store(true)
			return err
		}
		data, tier, err := c.readPiece(ctx, stored[index])
		copy(result[stored[index].position:], data)
		isUsed[tier].Store(true)
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	farthest := object.TierMemory
	for tier := range object.TierCount {
		if isUsed[tier].Load() {
			farthest = tier
		}
	}
	return result, farthest, nil
}

// runInParallel visits pieces in order on up to maxParallelFills goroutines.
func runInParallel(ctx context.Context, pieces []piece, visit func(context.Context, piece) error) error {
	return workerpool.ForEach(ctx, len(pieces), maxParallelFills, func(ctx context.Context, index int) error { return visit(ctx, pieces[index]) })
}

func (c *Cache) readPiece(ctx context.Context, next piece) ([]byte, object.Tier, error) {
	if !next.isStored() {
		return next.slice(next.inline), object.TierMemory, nil
	}
	result, err := c.getSegment(ctx, next.key, roleReader)
	if err != nil {
		return nil, 0, err
	}
	c.segmentReadCounts[result.tier].Add(next.key.countSegments())
	return next.slice(result.data), result.tier, nil
}

// acquireBulkSlot waits for a slot and returns the function that frees it.
func (c *Cache) acquireBulkSlot(ctx context.Context) (release func(), err error) {
	select {
	case c.bulkSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	timer := time.AfterFunc(bulkSlotTimeout, func() { <-c.bulkSlots })
	return func() {
		if timer.Stop() {
			<-c.bulkSlots
		}
	}, nil
}

// TryRead is Read from memory alone. It never blocks.
func (c *Cache) TryRead(value object.Value, offset, length int64) ([]byte, bool) {
	length, err := clampRange(value, offset, length)
	if err != nil || length > MaxReadLength {
		return nil, false
	}
	// The sources are collected first, so that a miss allocates no result.
	var buffer [4]piece
	pieces, storedCount := buffer[:0], int64(0)
	for next := range iteratePieces("", value, offset, length) {
		if next.isStored() {
			content, found := c.memory.get(next.key)
			if !found {
				return nil, false
			}
			next.inline = content.data
			storedCount++
		}
		pieces = append(pieces, next)
	}
	if storedCount > 0 {
		c.segmentReadCounts[object.TierMemory].Add(storedCount)
		c.prefetchAfter(value, offset, length)
	}
	if len(pieces) == 1 && int64(pieces[0].length) == length {
		return pieces[0].slice(pieces[0].inline), true
	}
	result := make([]byte, length)
	for _, next := range pieces {
		copy(result[next.position:], next.slice(next.inline))
	}
	return result, true
}
