package blockstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// MaxBlockSize is the largest block in bytes.
	MaxBlockSize = 4 << 20
	// chunkSize is the number of content bytes under one checksum.
	chunkSize = 1024
	// A frame is a chunk, padded with zeros, followed by its checksum. A block is
	// a sequence of frames on disk and on the wire, so one pread serves any range
	// and the writer's checksums reach the reader.
	frameSize = chunkSize + crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Range is a non-empty run of bytes in a block.
type Range struct {
	Block          object.BlockID
	Offset, Length uint32
}

// NewRange returns the range of a stored extent.
func NewRange(extent *object.Extent) (Range, error) {
	if extent.Offset < 0 || extent.Length <= 0 || extent.Offset+extent.Length > MaxBlockSize {
		return Range{}, fmt.Errorf("extent of block %v has offset %d and length %d, block size limit %d: %w",
			extent.Block, extent.Offset, extent.Length, MaxBlockSize, object.ErrInvalid)
	}
	return Range{Block: extent.Block, Offset: uint32(extent.Offset), Length: uint32(extent.Length)}, nil
}

// Code implements codec.Message.
func (r *Range) Code(c *codec.Coder) {
	r.Block.Code(c)
	codec.Uint(c, &r.Offset)
	codec.Uint(c, &r.Length)
	if c.IsDecoding() && uint64(r.Offset)+uint64(r.Length) > MaxBlockSize {
		c.Fail("range exceeds the block size limit")
	}
}

func (r Range) String() string {
	return fmt.Sprintf("block %v bytes [%d, %d)", r.Block, r.Offset, r.Offset+r.Length)
}

// GetHash returns a hash of the range that is equal on every node.
func (r Range) GetHash() uint64 {
	return cluster.MixBits(r.Block.Random ^ cluster.MixBits(uint64(r.Block.Deadline)^uint64(r.Offset)<<32^uint64(r.Length)))
}

// ComputeChecksum returns the CRC-32C of data, seeded with the range so that
// intact bytes from another position do not verify.
func (r Range) ComputeChecksum(data []byte) uint32 {
	return crc32.Update(uint32(r.GetHash()), castagnoli, data)
}

// getFrameSpan returns the index and the number of the frames that cover r.
func (r Range) getFrameSpan() (first, count int) {
	first = int(r.Offset / chunkSize)
	return first, countFrames(int(r.Offset+r.Length)) - first
}

// BlockInfo describes a whole block.
type BlockInfo struct {
	ID     object.BlockID
	Length uint32
}

// Code implements codec.Message.
func (b *BlockInfo) Code(c *codec.Coder) {
	b.ID.Code(c)
	codec.Uint(c, &b.Length)
	if c.IsDecoding() && b.Length > MaxBlockSize {
		c.Fail("length exceeds the block size limit")
	}
}

func (b BlockInfo) getRange() Range { return Range{Block: b.ID, Length: b.Length} }

func countFrames(length int) int { return (length + chunkSize - 1) / chunkSize }

func computeChunkChecksum(id object.BlockID, frameIndex int, chunk []byte) uint32 {
	return Range{Block: id, Offset: uint32(frameIndex * chunkSize), Length: chunkSize}.ComputeChecksum(chunk)
}

// encodeFrames returns the frames of block id with content data, in destination if they fit.
func encodeFrames(destination []byte, id object.BlockID, data []byte) []byte {
	frameCount := countFrames(len(data))
	frames := slices.Grow(destination[:0], frameCount*frameSize)[:frameCount*frameSize]
	for index := range frameCount {
		frame := frames[index*frameSize:]
		clear(frame[copy(frame[:chunkSize], data[index*chunkSize:]):chunkSize])
		binary.LittleEndian.PutUint32(frame[chunkSize:], computeChunkChecksum(id, index, frame[:chunkSize]))
	}
	return frames
}

// verifyFrames returns ErrCorrupt unless frames are the intact frames of r.
func verifyFrames(r Range, frames []byte) error {
	first, count := r.getFrameSpan()
	if len(frames) != count*frameSize {
		return fmt.Errorf("%v has %d encoded bytes, expected %d: %w", r, len(frames), count*frameSize, object.ErrCorrupt)
	}
	for index := range count {
		frame := frames[index*frameSize:]
		if binary.LittleEndian.Uint32(frame[chunkSize:]) != computeChunkChecksum(r.Block, first+index, frame[:chunkSize]) {
			return fmt.Errorf("%v: checksum mismatch in chunk %d: %w", r, first+index, object.ErrCorrupt)
		}
	}
	return nil
}

// decodeFrames verifies the frames of r and returns a copy of its bytes.
func decodeFrames(r Range, frames []byte) ([]byte, error) {
	if err := verifyFrames(r, frames); err != nil {
		return nil, err
	}
	return copyContent(r, frames), nil
}

// copyContent returns a copy of the bytes of r in its frames.
func copyContent(r Range, frames []byte) []byte {
	data := make([]byte, r.Length)
	skip := int(r.Offset % chunkSize)
	for remainder := data; len(remainder) > 0; frames, skip = frames[frameSize:], 0 {
		remainder = remainder[copy(remainder, frames[skip:chunkSize]):]
	}
	return data
}
