package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	// DefaultMemoryLimit is the default of Config.MemoryLimit.
	DefaultMemoryLimit = 4 << 30
	// MinMemoryLimit is the smallest accepted Config.MemoryLimit.
	MinMemoryLimit = 512 << 20
)

// memoryLimits divides Config.MemoryLimit. See journal/overload-recovery.md.
type memoryLimits struct {
	// heap is the garbage collector's limit. It includes all others but segments.
	heap int64
	// dirty bounds the write buffers and the payloads of write requests in progress. Transactions,
	// which cannot commit a part, stop at viewDirty and leave the rest to other writes.
	dirty, viewDirty int64
	// Above lowDirty, a write buffer uploads or commits from reducedWriteBufferMemory on.
	lowDirty int64
	// read bounds the content and read-ahead that all descriptors hold, and separately the content of all views.
	read int64
	// segments bounds the files in shared memory.
	segments int64
}

func divideMemory(limit int64) memoryLimits {
	return memoryLimits{
		heap:  limit / 4 * 3,
		dirty: limit / 8 * 3, viewDirty: limit / 4, lowDirty: min(limit/8, 192<<20),
		read:     min(limit/16, 128<<20),
		segments: min(limit/16, 256<<20),
	}
}

// GetCacheBytes returns the clientcore.Config.CacheBytes for a mount with memoryLimit.
func GetCacheBytes(memoryLimit int64) int64 { return min(memoryLimit/16, clientcore.DefaultCacheBytes) }

func (v *volume) checkDirtyMemory(limit int64) error {
	if v.dirtyMemory.Load() > limit {
		return unix.EBUSY
	}
	return nil
}

// runChargedWrite counts the message of a write request as dirty memory while run serves it.
func (fs *fileSystem) runChargedWrite(r *request, run func(*fileSystem, *request) error) error {
	v, size := fs.volume, r.GetMessageMemory()
	defer v.dirtyMemory.Add(-size)
	isOverLimit := v.dirtyMemory.Add(size) > v.limits.dirty
	// An append is checked by handle.write, which knows whether r continues a call.
	if isOverLimit && fusedevice.GetInput[fuse.WriteIn](r).Flags&unix.O_APPEND == 0 {
		return unix.EBUSY
	}
	return run(fs, r)
}
