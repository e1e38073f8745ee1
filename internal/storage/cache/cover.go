package cache

import (
	"context"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// A read with minCoveredCount segments of at most maxCoveredLength bytes inside one aligned
// SegmentSize of a block fetches and caches one segment that covers them.
const (
	minCoveredCount  = 16
	maxCoveredLength = 1 << 10
)

// getWindow returns the aligned part of the block that contains k, or false if k is not to be covered.
func (k segmentKey) getWindow() (window blockstore.Range, isShort bool) {
	window = blockstore.Range{Block: k.Block, Offset: k.Offset / SegmentSize * SegmentSize, Length: SegmentSize}
	return window, !k.isBulk && k.Length <= maxCoveredLength && k.Offset+k.Length <= window.Offset+window.Length
}

// cover is a segment and the pieces that are cut from it.
type cover struct {
	key    segmentKey
	pieces []piece
}

// findCovers divides stored pieces into those that share a cover and the others, for which it reuses the array.
func findCovers(pieces []piece) (covers []cover, others []piece) {
	if len(pieces) < minCoveredCount {
		return nil, pieces
	}
	windows := make(map[blockstore.Range][]piece)
	others = pieces[:0]
	for _, next := range pieces {
		if window, isShort := next.key.getWindow(); isShort {
			windows[window] = append(windows[window], next)
		} else {
			others = append(others, next)
		}
	}
	for _, short := range windows {
		if len(short) < minCoveredCount {
			others = append(others, short...)
			continue
		}
		key, end := short[0].key, uint32(0)
		for _, next := range short {
			key.Offset, end = min(key.Offset, next.key.Offset), max(end, next.key.Offset+next.key.Length)
		}
		key.Length = end - key.Offset
		covers = append(covers, cover{key, short})
	}
	return covers, others
}

// readCover copies the pieces of next to their positions in result.
func (c *Cache) readCover(ctx context.Context, next cover, result []byte) (object.Tier, error) {
	data, tier, err := c.readPiece(ctx, piece{key: next.key, length: int(next.key.Length)})
	if err == nil {
		for _, part := range next.pieces {
			copy(result[part.position:], part.slice(data[part.key.Offset-next.key.Offset:]))
		}
	}
	return tier, err
}
