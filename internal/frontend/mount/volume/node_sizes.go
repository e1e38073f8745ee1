package volume

import (
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

// NodeSizes tells the kernel of changes of size that it has not made itself.
type NodeSizes struct {
	Volume *Volume
	Cache  *kernelcache.Cache
}

// SyncChange follows a change through open, whose descriptor is changer.
func (s NodeSizes) SyncChange(r *request, open *kernelcache.OpenFile, changer *Handle) {
	f, changed := changer.File.Load(), open.Node
	if open.Flags&unix.O_TRUNC != 0 && !f.isDirty.Load() {
		// During the rewrite the node's other descriptors may have given it the old size.
		changed = nil
	} else if open.Flags&unix.O_TRUNC != 0 {
		s.syncAppendingNodes(r, open.Node, f)
	}
	s.SyncFileNodes(r, changed, f, new(f.GetPublishedInfo()))
}

// syncAppendingNodes gives the size of rewrite to the nodes, except changed, that have an appending
// descriptor of its file. An append commits the rewrite first, and its offset counts from there.
func (s NodeSizes) syncAppendingNodes(r *request, changed *kernelcache.Node, rewrite *File) {
	current, appending := rewrite.getVisibleInfo(), make(map[*kernelcache.Node]*File)
	s.Volume.mutex.Lock()
	for _, f := range s.Volume.files[current.FileID] {
		for _, h := range f.Handles {
			if !f.isPending() && fstree.IsAppending(h.flags) && h.Node != nil && h.Node != changed {
				appending[h.Node] = f
			}
		}
	}
	s.Volume.mutex.Unlock()
	for n, f := range appending {
		s.Cache.SyncSize(r, n, fileContent{f}, &current)
	}
}

// SyncCommittedFile follows a transaction that has changed the file. After an error the next poll does its work.
func (s NodeSizes) SyncCommittedFile(r *request, key string, fileID uint64) {
	if s.Volume.findOpenFile(key, fileID) == nil {
		return
	}
	current, err := s.Volume.Store.Fetch(r, key)
	if err == nil {
		s.SyncFileNodes(r, nil, nil, &current.Info)
	}
}

// SyncFileNodes calls SyncSize for the nodes, except changed, that see a change of source or, if
// that is nil, a change by path. committed is the latest committed state that the caller knows.
func (s NodeSizes) SyncFileNodes(w waiter, changed *kernelcache.Node, source *File, committed *clientcore.Info) {
	others := make(map[*kernelcache.Node]*File)
	s.Volume.mutex.Lock()
	for _, f := range s.Volume.files[committed.FileID] {
		if f != source && (f.isPending() || source != nil && source.isPending()) {
			continue
		}
		f.publishIfNewer(committed)
		for _, h := range f.Handles {
			if h.Node != nil && h.Node != changed {
				others[h.Node] = f
			}
		}
	}
	s.Volume.mutex.Unlock()
	for n, f := range others {
		s.Cache.SyncSize(w, n, fileContent{f}, new(f.getVisibleInfo()))
	}
}

// SyncAppendOffsets follows the grant of a lock through h. The kernel computes the offset after an
// append from its cached size, which the lock's previous holder may have outdated.
func (s NodeSizes) SyncAppendOffsets(r *request, h *Handle) {
	f := h.File.Load()
	s.Volume.mutex.Lock()
	hasAppender := slices.ContainsFunc(f.Handles, func(other *Handle) bool { return fstree.IsAppending(other.flags) })
	s.Volume.mutex.Unlock()
	if !hasAppender {
		return
	}
	current, err := f.resolve(r, s.Volume.Store.Fetch)
	if err == nil && current.Exists() {
		s.SyncFileNodes(r, nil, nil, &current.Info)
	}
}
