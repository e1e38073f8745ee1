package maintenance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// An object under HoldPrefix keeps the blocks of a snapshot for HoldLifetime after its
// last change. A scan writes one before it takes its snapshot.
const (
	HoldPrefix   = ".tierstore/admin/holds/"
	HoldLifetime = 5 * time.Minute
)

const (
	// holdAttribute has the encoded BlockPin. An object without it is NewBlockPin of its version.
	holdAttribute     = "tierstore.hold"
	holdFormatVersion = 1
	// maxBlockLead far exceeds the time from a hold's creation to the deadline of any block of its snapshot.
	maxBlockLead = time.Hour
	// The filter fits an object's attributes. It has 1% of false positives at 30,000 blocks, and half at 200,000.
	filterSize, filterHashCount = 48 << 10, 3
	// foldedFilterSize divides filterSize, and fits the bookkeeping that full disks accept.
	foldedFilterSize = 3 << 10
)

// BlockFilter is a Bloom filter of blocks, which also excludes those that are newer than all that were added.
type BlockFilter struct {
	MaxDeadline object.Timestamp `json:",omitempty"`
	// Bits is empty, or has filterSize or foldedFilterSize bytes. A folded filter stands for its repetition.
	Bits []byte `json:",omitempty"`
}

func getFilterBits(id object.BlockID) (indexes [filterHashCount]uint64) {
	hash := xxh3.Hash(codec.Append(nil, &id))
	for index := range indexes {
		indexes[index], hash = hash%(8*filterSize), hash/(8*filterSize)
	}
	return indexes
}

// AddRecords adds the blocks that records refer to.
func (f *BlockFilter) AddRecords(records []object.KeyedRecord) error {
	return visitStoredExtents(records, func(_ *object.KeyedRecord, _ int64, extent *object.Extent) {
		if len(f.Bits) == 0 {
			f.Bits = make([]byte, filterSize)
		}
		f.MaxDeadline = max(f.MaxDeadline, extent.Block.Deadline)
		for _, bit := range getFilterBits(extent.Block) {
			f.Bits[bit/8] |= 1 << (bit % 8)
		}
	})
}

func (f *BlockFilter) mayContain(id object.BlockID) bool {
	if id.Deadline > f.MaxDeadline || len(f.Bits) == 0 {
		return false
	}
	for _, bit := range getFilterBits(id) {
		if f.Bits[bit/8%uint64(len(f.Bits))]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// BlockPin describes the blocks that one or more snapshots may refer to.
type BlockPin struct {
	// CreatedAt precedes the snapshot.
	CreatedAt object.Timestamp `json:",omitempty"`
	// MaxDeadline, if not zero, keeps every block with a deadline up to it.
	MaxDeadline object.Timestamp `json:",omitempty"`
	Filter      BlockFilter      `json:",omitzero"`
}

// NewBlockPin returns the hold of a snapshot whose blocks are not known yet.
func NewBlockPin(createdAt object.Timestamp) BlockPin {
	return BlockPin{CreatedAt: createdAt, MaxDeadline: createdAt.Add(maxBlockLead)}
}

// Code implements codec.Message.
func (h *BlockPin) Code(c *codec.Coder) {
	codec.FormatVersion(c, "hold", holdFormatVersion)
	codec.Uint(c, &h.CreatedAt)
	codec.Uint(c, &h.MaxDeadline)
	codec.Uint(c, &h.Filter.MaxDeadline)
	codec.Bytes(c, &h.Filter.Bits)
	if c.IsDecoding() && !slices.Contains([]int{0, foldedFilterSize, filterSize}, len(h.Filter.Bits)) {
		c.Fail("filter has the wrong size")
	}
}

// GetAttributes returns the attributes of the hold's object. Unlike content, they never move to a block.
func (h *BlockPin) GetAttributes() object.Attributes {
	return object.Attributes{Extended: []object.ExtendedAttribute{{Name: holdAttribute, Value: string(codec.Append(nil, h))}}}
}

// DecodeBlockPin returns the hold of an object under HoldPrefix.
func DecodeBlockPin(info *object.Info) (hold BlockPin, err error) {
	hold = NewBlockPin(info.Version)
	if encoded, isSet := info.GetExtended(holdAttribute); isSet {
		err = codec.Decode([]byte(encoded), &hold)
	}
	return hold, err
}

func (h *BlockPin) keepsBlock(id object.BlockID) bool {
	return h.MaxDeadline != 0 && id.Deadline <= h.MaxDeadline || h.Filter.mayContain(id)
}

func (h *BlockPin) mergeHold(other *BlockPin) {
	h.MaxDeadline, h.Filter.MaxDeadline = max(h.MaxDeadline, other.MaxDeadline), max(h.Filter.MaxDeadline, other.Filter.MaxDeadline)
	h.Filter.mergeBits(other.Filter.Bits, filterSize)
}

// mergeBits adds the blocks of bits to the filter, which is empty or has size bytes.
func (f *BlockFilter) mergeBits(bits []byte, size int) {
	if len(bits) == 0 {
		return
	}
	if len(f.Bits) == 0 {
		f.Bits = make([]byte, size)
	}
	for index := range max(size, len(bits)) {
		f.Bits[index%size] |= bits[index%len(bits)]
	}
}

// FoldFilter returns a hold that full disks accept. It keeps the same blocks, and more garbage.
func (h *BlockPin) FoldFilter() BlockPin {
	folded := *h
	folded.Filter.Bits = nil
	folded.Filter.mergeBits(h.Filter.Bits, foldedFilterSize)
	return folded
}

// loadHolds returns the union of the holds that may refer to what was garbage at timestamp. It must run
// after the scan that found the garbage. A snapshot that still refers to it is older than the scan, and so is its hold.
func (s *Service) loadHolds(ctx context.Context, timestamp object.Timestamp) (union BlockPin, _ error) {
	request := object.ListRequest{Prefix: HoldPrefix, Limit: object.MaxListLimit}
	for hasMore := true; hasMore; {
		page, err := s.config.Metadata.List(ctx, request)
		if err != nil {
			return union, fmt.Errorf("list the holds on garbage collection: %w", err)
		}
		for _, entry := range page.Entries {
			request.After = entry.Key
			if object.IsDirectory(entry.Key) || entry.Version.Add(HoldLifetime) <= page.Timestamp {
				continue
			}
			hold, err := DecodeBlockPin(&entry.Info)
			if err != nil {
				return union, fmt.Errorf("hold %q: %w", entry.Key, err)
			}
			if hold.CreatedAt <= timestamp {
				union.mergeHold(&hold)
			}
		}
		hasMore = page.HasMore
	}
	return union, nil
}
