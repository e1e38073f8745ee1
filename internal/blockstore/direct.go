package blockstore

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// Blocks of minDirectLength bytes bypass the page cache. They belong to large
	// objects, which would displace the small ones there, and filling fresh pages
	// costs more than the transfer. Packs are shorter, and are read soon.
	minDirectLength = 2 << 20
	// Shorter blocks that are not packs bypass it when they are written, from minDirectWriteLength.
	minDirectWriteLength = 256 << 10
	// directAlignment is what O_DIRECT needs of addresses, offsets and lengths.
	directAlignment = 4096
)

func (b BlockInfo) isDirect() bool { return b.Length >= minDirectLength }

// bypassPageCache sets O_DIRECT. A file system without it keeps using the page cache.
func bypassPageCache(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}

func alignUp(length int) int { return (length + directAlignment - 1) &^ (directAlignment - 1) }

// bufferSizes hold the aligned frames of a segment and a span of the cache, and of a block.
var (
	bufferSizes = [...]int{80 << 10, 528 << 10, alignUp(countFrames(MaxBlockSize) * frameSize)}
	bufferPools [len(bufferSizes)]sync.Pool
)

// buffer is pooled memory that is aligned for O_DIRECT.
type buffer struct {
	data []byte
	pool *sync.Pool
}

// acquireBuffer returns at least size bytes with any content. size is at most the last of bufferSizes.
func acquireBuffer(size int) *buffer {
	class, _ := slices.BinarySearch(bufferSizes[:], size)
	if pooled, isPooled := bufferPools[class].Get().(*buffer); isPooled {
		return pooled
	}
	data := make([]byte, bufferSizes[class]+directAlignment)
	skip := -uintptr(unsafe.Pointer(unsafe.SliceData(data))) % directAlignment
	return &buffer{data: data[skip:][:bufferSizes[class]], pool: &bufferPools[class]}
}

func (b *buffer) release() { b.pool.Put(b) }
