package blockstore

import (
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/diskio"
)

const (
	// Blocks of minDirectLength bytes bypass the page cache. They belong to large
	// objects, which would displace the small ones there, and filling fresh pages
	// costs more than the transfer. Packs are shorter, and are read soon.
	minDirectLength = 2 << 20
	// Shorter blocks that are not packs bypass it when they are written, from minDirectWriteLength.
	minDirectWriteLength = 256 << 10
)

func (b BlockInfo) isDirect() bool { return b.Length >= minDirectLength }

// bufferSizes hold the aligned frames of a segment and a span of the cache, and of a block.
var (
	bufferSizes = [...]int{80 << 10, 528 << 10, diskio.AlignUp(countFrames(MaxBlockSize) * frameSize)}
	bufferPools [len(bufferSizes)]sync.Pool
)

// buffer is pooled memory that is aligned for O_DIRECT.
type buffer struct {
	data []byte
	pool *sync.Pool
}

// getBufferClass returns the index of the least of bufferSizes that holds size bytes.
func getBufferClass(size int) int {
	class, _ := slices.BinarySearch(bufferSizes[:], size)
	return class
}

// acquireBuffer returns at least size bytes with any content. size is at most the last of bufferSizes.
func acquireBuffer(size int) *buffer {
	class := getBufferClass(size)
	if pooled, isPooled := bufferPools[class].Get().(*buffer); isPooled {
		return pooled
	}
	return &buffer{data: diskio.NewAlignedBuffer(bufferSizes[class]), pool: &bufferPools[class]}
}

func (b *buffer) release() { b.pool.Put(b) }
