package volume

import (
	"sync/atomic"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

// writeBufferSize is what a write buffer does to the size. The zero value is a write buffer that is empty so far.
type writeBufferSize struct{ keptSize, size, appendedSize atomic.Int64 }

func (s *writeBufferSize) publish(d *backend.WriteBuffer) {
	s.keptSize.Store(d.KeptSize)
	s.size.Store(d.Size)
	s.appendedSize.Store(int64(len(d.Appended)))
}

func (s *writeBufferSize) apply(committedSize int64) int64 {
	return max(min(committedSize, s.keptSize.Load()), s.size.Load()) + s.appendedSize.Load()
}

// getVisibleInfo returns the latest known state with the size of the write buffer. It does not block.
func (f *File) getVisibleInfo() clientcore.Info { return f.applyWriteBufferSize(f.GetPublishedInfo()) }

func (f *File) applyWriteBufferSize(info clientcore.Info) clientcore.Info {
	if f.isDirty.Load() {
		info.Size = f.writeBufferSize.apply(info.Size)
	}
	return f.markReplacement(info)
}

// markReplacement clears the generation of info if a write buffer has replaced that content. f may be nil.
func (f *File) markReplacement(info clientcore.Info) clientcore.Info {
	if f != nil && f.HasReplacement() {
		info.Generation = 0
	}
	return info
}
