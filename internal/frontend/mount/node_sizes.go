package mount

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

// syncOtherNodes follows a change through open, which the kernel applies only to its own node.
func (fs *fileSystem) syncOtherNodes(r *request, open *kernelcache.OpenFile) {
	switch changer := open.Descriptor.(type) {
	case *handle:
		f, changed := changer.file.Load(), open.Node
		if open.Flags&unix.O_TRUNC != 0 && !f.isDirty.Load() {
			// During the rewrite the node's other descriptors may have given it the old size.
			changed = nil
		} else if open.Flags&unix.O_TRUNC != 0 {
			fs.syncAppendingNodes(r, open.Node, f)
		}
		fs.syncFileNodes(r, changed, f, new(f.getPublishedInfo()))
	case *controlFile:
		for _, changed := range changer.takeChangedFiles() {
			fs.syncCommittedFile(r, changed.Key, changed.FileID)
		}
	}
}

// syncAppendingNodes gives the size of rewrite to the nodes, except changed, that have an appending
// descriptor of its file. An append commits the rewrite first, and its offset counts from there.
func (fs *fileSystem) syncAppendingNodes(r *request, changed *kernelcache.Node, rewrite *file) {
	current, appending := rewrite.getVisibleInfo(), make(map[*kernelcache.Node]*file)
	fs.volume.mutex.Lock()
	for _, f := range fs.volume.files[current.FileID] {
		for _, h := range f.handles {
			if !f.isPending() && fstree.IsAppending(h.flags) && h.node != nil && h.node != changed {
				appending[h.node] = f
			}
		}
	}
	fs.volume.mutex.Unlock()
	for n, f := range appending {
		fs.cache.SyncSize(r, n, fileContent{f}, &current)
	}
}

// syncCommittedFile follows a transaction that has changed the file. After an error the next poll does its work.
func (fs *fileSystem) syncCommittedFile(r *request, key string, fileID uint64) {
	if fs.volume.findOpenFile(key, fileID) == nil {
		return
	}
	current, err := fs.volume.store.Fetch(r, key)
	if err == nil {
		fs.syncFileNodes(r, nil, nil, &current.Info)
	}
}

// syncFileNodes calls SyncSize for the nodes, except changed, that see a change of source or, if
// that is nil, a change by path. committed is the latest committed state that the caller knows.
func (fs *fileSystem) syncFileNodes(w waiter, changed *kernelcache.Node, source *file, committed *clientcore.Info) {
	others := make(map[*kernelcache.Node]*file)
	fs.volume.mutex.Lock()
	for _, f := range fs.volume.files[committed.FileID] {
		if f != source && (f.isPending() || source != nil && source.isPending()) {
			continue
		}
		f.publishIfNewer(committed)
		for _, h := range f.handles {
			if h.node != nil && h.node != changed {
				others[h.node] = f
			}
		}
	}
	fs.volume.mutex.Unlock()
	for n, f := range others {
		fs.cache.SyncSize(w, n, fileContent{f}, new(f.getVisibleInfo()))
	}
}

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
func (f *file) getVisibleInfo() clientcore.Info { return f.applyWriteBufferSize(f.getPublishedInfo()) }

func (f *file) applyWriteBufferSize(info clientcore.Info) clientcore.Info {
	if f.isDirty.Load() {
		info.Size = f.writeBufferSize.apply(info.Size)
	}
	return f.markReplacement(info)
}

// markReplacement clears the generation of info if a write buffer has replaced that content. f may be nil.
func (f *file) markReplacement(info clientcore.Info) clientcore.Info {
	if f != nil && f.isDirty.Load() && f.writeBufferSize.keptSize.Load() == 0 {
		info.Generation = 0
	}
	return info
}
