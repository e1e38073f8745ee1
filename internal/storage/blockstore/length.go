package blockstore

import (
	"bytes"
	"errors"
	"io/fs"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// No checksum covers the length in a file's name. So a node compares it with the file's content before
// it asks another node to copy that many bytes, and before it drops or replaces the file.

// lengthRange holds the block lengths that end in the last intact frame of a file. They differ only by
// trailing zeros. It is zero for a file without an intact frame.
type lengthRange struct{ least, greatest uint32 }

func (r lengthRange) contains(length uint32) bool {
	return length > 0 && r.least <= length && length <= r.greatest
}

// checkLength returns block id with a length that covers every intact byte of the local copy. isWhole
// says that the copy's name has that length. Otherwise the name is too long or the file has lost
// its end, and a new copy of that length could be truncated.
func (d *Device) checkLength(id object.BlockID) (info BlockInfo, isWhole bool, _ error) {
	block, found := d.index.getBlock(id)
	if !found {
		return info, false, object.ErrNotFound
	}
	if block.isLengthKnown() {
		return block.getInfo(), true, nil
	}
	if !block.isDamaged() && block.Length > 0 {
		// The last frame and the one after it decide for an undamaged file.
		lengths, err := d.measureContent(block, countFrames(int(block.Length))-1, 2)
		if lengths.contains(block.Length) {
			d.index.setFlag(block, flagLengthKnown)
		}
		if err != nil || lengths.contains(block.Length) {
			return block.getInfo(), err == nil, err
		}
	}
	block, lengths, err := d.correctLength(BlockInfo{ID: id})
	if err != nil || block.Length <= lengths.greatest {
		return block.getInfo(), err == nil, err
	}
	d.markDamaged(block, true)
	return BlockInfo{id, lengths.least}, false, nil
}

// correctLength renames the local copy of hint.ID if its content contradicts its name. hint.Length,
// which may be zero, is the length that another node knows. It returns the index entry afterwards.
//
// A name that fits the content never grows: the zeros at the end of a truncated copy are not the block's bytes.
func (d *Device) correctLength(hint BlockInfo) (localBlock, lengthRange, error) {
	defer d.stalls.StartOperation(writeStallTimeout)()
	defer d.lockName(hint.ID).Unlock()
	block, found := d.index.getBlock(hint.ID)
	if !found {
		return block, lengthRange{}, object.ErrNotFound
	}
	lengths, err := d.measureContent(block, 0, countFrames(MaxBlockSize))
	switch {
	case err != nil || lengths.contains(block.Length):
		return block, lengths, err
	case lengths.contains(hint.Length):
	case block.Length < lengths.least:
		hint.Length = lengths.greatest
	default:
		return block, lengths, nil
	}
	renamed := localBlock{ID: hint.ID, Length: hint.Length, generation: block.generation, flags: block.flags & flagFlat}
	// The rename is not synced: the holders check again after a restart.
	if err := d.fs.Rename(d.getPath(block), d.getPath(renamed)); err != nil {
		d.markDamaged(block, true)
		return block, lengths, err
	}
	d.files.Forget(block.getInfo())
	d.index.putBlock(renamed, false)
	block, found = d.index.getBlock(hint.ID)
	if !found {
		return block, lengths, object.ErrNotFound
	}
	d.verifyBlock(block.ID)
	d.markSuspect()
	return block, lengths, nil
}

// measureContent examines frameCount frames from firstFrame of the file of indexed. It fails only with a transient error.
func (d *Device) measureContent(indexed localBlock, firstFrame, frameCount int) (lengthRange, error) {
	defer d.stalls.StartOperation(readStallTimeout)()
	skip := firstFrame * frameSize % diskio.Alignment
	size := diskio.AlignUp(skip + frameCount*frameSize)
	buffer := acquireBuffer(size)
	defer buffer.release()
	content := buffer.data[:size]
	clear(content)
	if err := d.readFileUncached(indexed, content, int64(firstFrame*frameSize-skip), size); diskio.IsTransient(err) || errors.Is(err, fs.ErrNotExist) && d.checkIdentity() != nil {
		return lengthRange{}, err
	} else if errors.Is(err, fs.ErrNotExist) {
		return lengthRange{}, nil
	}
	for index := frameCount - 1; index >= 0; index-- {
		frame, offset := content[skip+index*frameSize:][:frameSize], uint32((firstFrame+index)*chunkSize)
		if verifyFrames(Range{indexed.ID, offset, chunkSize}, frame) == nil {
			return lengthRange{offset + uint32(max(1, len(bytes.TrimRight(frame[:chunkSize], "\x00")))), offset + chunkSize}, nil
		}
	}
	return lengthRange{}, nil
}
