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

// GetCacheBytes returns the clientcore.Config.CacheBytes for a mount with memoryLimit.
func GetCacheBytes(memoryLimit int64) int64 { return min(memoryLimit/16, clientcore.DefaultCacheBytes) }

// runChargedWrite counts the message of a write request as dirty memory while run serves it.
func (fs *fileServer) runChargedWrite(r *request, run func(*request) error) error {
	v, size := fs.volume, r.GetMessageMemory()
	defer v.Store.DirtyMemory.Add(-size)
	isOverLimit := v.Store.DirtyMemory.Add(size) > v.Store.Limits.Dirty
	// An append is checked by handle.write, which knows whether r continues a call.
	if isOverLimit && fusedevice.GetInput[fuse.WriteIn](r).Flags&unix.O_APPEND == 0 {
		return unix.EBUSY
	}
	return run(r)
}
