package cache

import (
	"bytes"
	"iter"
	"slices"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

// spanSize is the unit in which a long read fetches what this node lacks: aligned
// bulk segments that share one request and one disk read. A span has a segmentKey
// and travels like a segment, but the local tiers hold only its segments.
const spanSize = 8 * SegmentSize

func (k segmentKey) isSpan() bool { return k.Length > SegmentSize }

func (k segmentKey) countSegments() int64 { return max(1, int64(k.Length/SegmentSize)) }

// iterateSegments yields the segments of span k, each with its offset in k.
func (k segmentKey) iterateSegments() iter.Seq2[uint32, segmentKey] {
	return func(yield func(uint32, segmentKey) bool) {
		for offset := uint32(0); offset < k.Length; offset += SegmentSize {
			if !yield(offset, segmentKey{Range: blockstore.Range{Block: k.Block, Offset: k.Offset + offset, Length: SegmentSize}, isBulk: true}) {
				return
			}
		}
	}
}

func (c *Cache) hasSegment(key segmentKey) bool {
	return c.memory.contains(key) || c.disk.contains(key.Range)
}

// isFetchingSpan reports whether the span that starts with first is in flight. Its segments are stored one at a time.
func (c *Cache) isFetchingSpan(first blockstore.Range) bool {
	first.Length = spanSize
	for as := range roleCount {
		if c.flights[as].contains(first) {
			return true
		}
	}
	return false
}

// mergeSpans replaces the pieces of each whole span by one piece, unless this node
// has any of them and is not fetching the span. It reuses the array of pieces.
func (c *Cache) mergeSpans(pieces []piece) []piece {
	const count = spanSize / SegmentSize
	merged := pieces[:0]
	for len(pieces) > 0 {
		next := pieces[0]
		isMerged := len(pieces) >= count && next.key.Offset%spanSize == 0
		for index := 0; isMerged && index < count; index++ {
			expected := segmentKey{Range: blockstore.Range{Block: next.key.Block, Offset: next.key.Offset + uint32(index*SegmentSize), Length: SegmentSize}, isBulk: true}
			part := &pieces[index]
			isMerged = part.key == expected && part.length == SegmentSize && part.position == next.position+index*SegmentSize &&
				(!c.hasSegment(expected) || c.isFetchingSpan(next.key.Range))
		}
		pieces = pieces[1:]
		if isMerged {
			next.key.Length, next.length, pieces = spanSize, spanSize, pieces[count-1:]
		}
		merged = append(merged, next)
	}
	return merged
}

// loadLocally returns a segment from disk, or a span whose segments are all in
// memory or on disk.
func (c *Cache) loadLocally(key segmentKey) (segment, bool) {
	if !key.isSpan() {
		content, found := c.disk.get(key.Range)
		if found {
			c.memory.put(key, content, true)
		}
		return content, found
	}
	var parts [][]byte
	for _, part := range key.iterateSegments() {
		content, found := c.memory.get(part)
		if !found {
			content, found = c.loadLocally(part)
			if !found {
				return segment{}, false
			}
		}
		parts = append(parts, content.data)
	}
	data := slices.Concat(parts...)
	return segment{data, key.ComputeChecksum(data)}, true
}

// storeLocally caches a verified segment or span in memory, and on disk unless
// class is classNone. isReused says that this site has read it before.
func (c *Cache) storeLocally(key segmentKey, content segment, isReused bool, class diskClass) {
	if !key.isSpan() {
		c.memory.put(key, content, isReused)
		if class != classNone {
			c.disk.put(key.Range, content, class)
		}
		return
	}
	for offset, part := range key.iterateSegments() {
		data := content.data[offset:][:SegmentSize]
		if isReused {
			// A segment that outlives the others must not keep the whole span in memory.
			data = bytes.Clone(data)
		}
		c.storeLocally(part, segment{data, part.ComputeChecksum(data)}, isReused, class)
	}
}
