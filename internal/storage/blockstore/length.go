package blockstore

import (
	"bytes"
	"time"

	"tierstore.example/tierstore/internal/base/diskio"
)

// hasWholeBlock reports whether the disk has an intact copy of at least expected.Length bytes.
func (d *disk) hasWholeBlock(expected BlockInfo) bool {
	block, found := d.getBlock(expected.ID)
	return found && isIntact(&block) && block.Length >= expected.Length
}

// correctLength renames the local copy of expected if its content fits the length that
// another holder names, and not its own. No checksum covers the length in a file's name.
func (d *disk) correctLength(expected BlockInfo) {
	if block, found := d.getBlock(expected.ID); !found || expected.Length == 0 || block.Length == expected.Length {
		return
	}
	defer d.stalls.StartOperation(writeStallTimeout)()
	defer d.lockName(expected.ID).Unlock()
	block, _ := d.getBlock(expected.ID)
	// Lengths that differ only by trailing zeros both fit, and the longer one serves every read.
	if block.Length >= expected.Length && d.fitsLength(block.BlockInfo, block.Length) {
		return
	}
	if !d.fitsLength(block.BlockInfo, expected.Length) {
		return
	}
	// The rename is not synced: the holders check again after a restart.
	if d.fs.Rename(d.getGenerationPath(block.BlockInfo, block.generation), d.getGenerationPath(expected, block.generation)) != nil {
		return
	}
	d.files.Forget(block.BlockInfo)
	d.mutex.Lock()
	d.setEntry(localBlock{BlockInfo: expected, storedAt: time.Now(), generation: block.generation})
	d.mutex.Unlock()
	d.markSuspect()
}

// fitsLength reports whether the file of indexed has the intact frames of length bytes, and only padding after them.
func (d *disk) fitsLength(indexed BlockInfo, length uint32) bool {
	buffer := acquireBuffer(diskio.AlignUp(countFrames(MaxBlockSize) * frameSize))
	defer buffer.release()
	content, frameCount := buffer.data[:diskio.AlignUp(countFrames(MaxBlockSize)*frameSize)], countFrames(int(length))
	clear(content)
	frames := content[:frameCount*frameSize]
	if length == 0 || d.readDevice(indexed, content, 0, len(frames)) != nil || verifyFrames(Range{Block: indexed.ID, Length: length}, frames) != nil {
		return false
	}
	isPadding := func(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }
	lastChunk := frames[len(frames)-frameSize:][:chunkSize]
	return isPadding(lastChunk[int(length)-(frameCount-1)*chunkSize:]) && isPadding(content[len(frames):])
}
