package wal

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/diskio"
)

// growthStep is the multiple to which a small frame extends a new file with zeros. The
// next frames then overwrite those, and their syncs change no file system metadata.
const growthStep = 64 << 10

// appender writes the frames of one segment. It bypasses the page cache where it can: the log is
// not read again, and filling new pages costs more than the transfer. See journal/write-path-cost.md.
type appender struct {
	file     vfs.File
	isDirect bool
	// countsLinks says that the file system has reported a link to file.
	countsLinks bool
	// size is the bytes of the synced frames, and allocatedSize those that the file is known to have.
	size, allocatedSize int
	// buffer holds the synced bytes of the last, partial block, which a direct write repeats.
	buffer []byte
}

// open starts at the beginning of file, which may have any content.
func (a *appender) open(file vfs.File) {
	*a = appender{file: file, isDirect: diskio.SetDirect(file), buffer: a.buffer[:0]}
	a.countsLinks = file.Fd() != vfs.InvalidFd && !hasNoLink(file)
	// Zeros would only add to the writes of a reused file.
	if info, err := file.Stat(); err == nil {
		a.allocatedSize = int(info.Size())
	}
}

var errDeleted = errors.New("the open segment has been deleted")

func hasNoLink(file vfs.File) bool {
	var status syscall.Stat_t
	return syscall.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0
}

// checkLinked returns an error if the next start could not find the open file.
func (a *appender) checkLinked() error {
	if a.file != nil && a.countsLinks && hasNoLink(a.file) {
		return errDeleted
	}
	return nil
}

// appendFrame makes the bytes durable that encode appends to its argument.
func (a *appender) appendFrame(encode func(buffer []byte) []byte) (err error) {
	tailSize := len(a.buffer)
	a.buffer = encode(a.buffer)
	end := a.size + len(a.buffer) - tailSize
	if a.isDirect {
		err = a.writeBlocks(a.size-tailSize, end)
	} else {
		_, err = a.file.Write(a.buffer)
		a.buffer = a.buffer[:0]
	}
	if err == nil {
		err = a.file.SyncData()
	}
	if err != nil {
		return errors.Join(err, a.discardUnsyncedBytes())
	}
	a.size = end
	return a.checkLinked()
}

// writeBlocks writes buffer from offset start through end, and pads it with zeros, which are no frame.
func (a *appender) writeBlocks(start, end int) error {
	paddedEnd := diskio.AlignUp(end)
	if paddedEnd > a.allocatedSize && len(a.buffer) < growthStep/4 {
		paddedEnd = (end + growthStep - 1) / growthStep * growthStep
	}
	if cap(a.buffer) < paddedEnd-start || !diskio.IsAligned(a.buffer) {
		a.buffer = append(diskio.NewAlignedBuffer(2 * (paddedEnd - start))[:0], a.buffer...)
	}
	blocks := a.buffer[:paddedEnd-start]
	clear(blocks[end-start:])
	_, err := a.file.WriteAt(blocks, int64(start))
	a.allocatedSize = max(a.allocatedSize, paddedEnd)
	a.buffer = append(a.buffer[:0], a.buffer[len(a.buffer)-end%diskio.Alignment:]...)
	return err
}

// discardUnsyncedBytes truncates the segment after its last synced frame. ext4
// fails reads of a range whose write failed, which Open would take for damage. Thin
// volumes that fill in every site would then make every voter discard an intact log.
func (a *appender) discardUnsyncedBytes() error {
	descriptor := a.file.Fd()
	if descriptor == vfs.InvalidFd {
		return nil
	}
	return syscall.Ftruncate(int(descriptor), int64(a.size))
}

func (a *appender) close() error {
	if a.file == nil {
		return nil
	}
	file := a.file
	a.file = nil
	return file.Close()
}
