package cache

import (
	"fmt"
	"iter"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// SegmentSize is the largest unit of caching in bytes. An extent up to this size
// is one segment, so a small object in a pack is cached without its neighbors. A
// longer extent is cut at multiples of SegmentSize in its block.
const SegmentSize = 64 << 10

// segmentKey names a segment.
type segmentKey struct {
	blockstore.Range
	// isBulk marks a part of a long extent. It selects the home, the eviction policy
	// and the connection, and never affects the bytes.
	isBulk bool
	// objectKey, if set, names the small object that is being read. It selects only the home.
	objectKey string
}

func (k segmentKey) getPriority() blockstore.Priority {
	if k.isBulk {
		return blockstore.PriorityBulk
	}
	return blockstore.PriorityClient
}

// segment is the immutable content of a range. Its checksum is computed when the
// writer's checksums have been verified, and travels with it from then on (I9).
type segment struct {
	data     []byte
	checksum uint32
}

func (s segment) verify(r blockstore.Range) error {
	if len(s.data) != int(r.Length) || r.ComputeChecksum(s.data) != s.checksum {
		return fmt.Errorf("cached copy of %v with %d bytes fails its checksum: %w", r, len(s.data), object.ErrCorrupt)
	}
	return nil
}

// piece is the part of a read that one source supplies.
type piece struct {
	// position is the offset in the result.
	position, length int
	// inline holds the bytes of an inline extent.
	inline []byte
	// key is the segment of a stored extent, in which the piece starts at skip.
	key  segmentKey
	skip int
}

func (p *piece) isStored() bool { return p.key.Length > 0 }

func (p *piece) slice(data []byte) []byte { return data[p.skip : p.skip+p.length : p.skip+p.length] }

// clampRange returns the length of the part of the range that lies inside value,
// after checking the extents that it touches.
func clampRange(value object.Value, offset, length int64) (int64, error) {
	if offset < 0 || length < 0 {
		return 0, fmt.Errorf("read at offset %d with length %d: %w", offset, length, object.ErrInvalid)
	}
	var available int64
	for index := 0; index < len(value) && available < length; index++ {
		extent := &value[index]
		if offset >= extent.Length {
			offset -= extent.Length
			continue
		}
		if extent.IsStored() {
			if _, err := blockstore.NewRange(extent); err != nil {
				return 0, err
			}
		}
		available, offset = available+extent.Length-offset, 0
	}
	return min(available, length), nil
}

// iteratePieces yields the pieces of a range that clampRange returned. Holes
// yield nothing. key is a result of getHomeKey.
func iteratePieces(key string, value object.Value, offset, length int64) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		var position int64
		for index := 0; position < length; {
			extent := &value[index]
			if offset >= extent.Length {
				offset -= extent.Length
				index++
				continue
			}
			next := piece{position: int(position), length: int(min(extent.Length-offset, length-position))}
			if extent.IsInline() {
				next.inline, next.skip = extent.Data, int(offset)
			} else if extent.IsStored() {
				next.key = getSegmentKey(extent, offset)
				next.key.objectKey = key
				next.skip = int(extent.Offset+offset) - int(next.key.Offset)
				next.length = min(next.length, int(next.key.Length)-next.skip)
			}
			if (extent.IsInline() || extent.IsStored()) && !yield(next) {
				return
			}
			position, offset = position+int64(next.length), offset+int64(next.length)
		}
	}
}

// getSegmentKey returns the segment that holds byte offset of a stored extent.
func getSegmentKey(extent *object.Extent, offset int64) segmentKey {
	start, end := extent.Offset, extent.Offset+extent.Length
	isBulk := extent.Length > SegmentSize
	if isBulk {
		aligned := (extent.Offset + offset) / SegmentSize * SegmentSize
		start, end = max(start, aligned), min(end, aligned+SegmentSize)
	}
	return segmentKey{Range: blockstore.Range{Block: extent.Block, Offset: uint32(start), Length: uint32(end - start)}, isBulk: isBulk}
}
