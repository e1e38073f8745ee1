package mount

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The kernel uses the cached size of a node without a request: transfers end there, mappings
// get SIGBUS there, and the offset after an append counts from there.
//
// Invariant: when an open, a stat or a change on this mount returns, the cached size of each
// affected descriptor is at least the size that its reads would find, and equal to it if the
// descriptor is writable. Only a mapping that keeps a longer content keeps a larger size.
// syncSize alone restores the invariant. Polls apply it to growth on other mounts.

// unknownSize is node.size after a crash of the worker.
const unknownSize = -1

// syncSize restores the invariant for the descriptors of f on n, which see current. f may be nil.
func (fs *fileSystem) syncSize(w waiter, n *node, f *file, current *clientcore.Info) {
	cachedSize, writer := fs.nodes.getSizeAndWriter(n, f)
	isTooSmall := current.Size > max(cachedSize, 0)
	if !isTooSmall && (writer == nil || current.Size == cachedSize) {
		return
	}
	w.GetContext()
	if current.Generation == 0 {
		fs.resize(w, n, writer, current, isTooSmall)
		return
	}
	_ = fs.nodes.resizeForReader(n, func() error {
		fs.resize(w, n, writer, current, isTooSmall)
		return nil
	})
}

// resize gives n the size of current. It can lower that size only if writer is not nil.
func (fs *fileSystem) resize(w waiter, n *node, writer *openFile, current *clientcore.Info, isTooSmall bool) {
	if fs.keepMappedContent(w, n, current) {
		if isTooSmall {
			fs.notifySize(n, current.Size)
		}
		return
	}
	pages := n.pages.Load()
	if pages != nil && !pages.waitUntilIdle(w) {
		return
	}
	if writer != nil {
		// The kernel would zero the end of the last page in place, even inside a socket.
		fs.dropAllPages(w, n)
		if fs.refreshSize(w, writer) == nil {
			return
		}
	}
	if isTooSmall && n.getPages().beginGrowth(current.Size) {
		fs.growSize(n, current.Size)
		n.getPages().endGrowth(current.Size)
		if pages.hasMappers() && !n.isMappedTo(&fstree.Entry{Info: *current}) {
			// The last page ends in zeros.
			fs.dropAllPages(w, n)
		}
	}
}

// getSizeAndWriter returns the cached size of n, and a writable descriptor of f on n or nil.
func (t *nodeTable) getSizeAndWriter(n *node, f *file) (int64, *openFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range n.openFiles {
		if f != nil && open.getFile() == f && fstree.IsWritable(open.flags) {
			return n.size, open
		}
	}
	return n.size, nil
}

// syncOtherNodes follows a change through open, which the kernel applies only to its own node.
func (fs *fileSystem) syncOtherNodes(r *request, open *openFile) {
	switch changer := open.Descriptor.(type) {
	case *handle:
		f, changed := changer.file.Load(), open.node
		if open.flags&unix.O_TRUNC != 0 && !f.isDirty.Load() {
			// During the rewrite the node's other descriptors may have given it the old size.
			changed = nil
		} else if open.flags&unix.O_TRUNC != 0 {
			fs.syncAppendingNodes(r, open.node, f)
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
func (fs *fileSystem) syncAppendingNodes(r *request, changed *node, rewrite *file) {
	current, appending := rewrite.getVisibleInfo(), make(map[*node]*file)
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
		fs.syncSize(r, n, f, &current)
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

// syncFileNodes calls syncSize for the nodes, except changed, that see a change of source or, if
// that is nil, a change by path. committed is the latest committed state that the caller knows.
func (fs *fileSystem) syncFileNodes(w waiter, changed *node, source *file, committed *clientcore.Info) {
	others := make(map[*node]*file)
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
		fs.syncSize(w, n, f, new(f.getVisibleInfo()))
	}
}

// syncSizeAtStat precedes the reply to a stat that shows found. It makes the kernel ignore the
// size in that reply, which the caller still gets, unless the node can have it. resizeCount
// is that of the node from before found was read.
func (fs *fileSystem) syncSizeAtStat(r *request, subject *target, found *fstree.Entry, resizeCount uint32) {
	n, f := subject.node, subject.open.getFile()
	pages := n.pages.Load()
	isWithheld := subject.open == nil && fs.nodes.hasOtherWriteBufferSize(n, found.Size) || fs.nodes.hasLaterCommit(n, found)
	if !isWithheld && found.WriteBuffer == nil && fs.nodes.hasRewrite(n) {
		// The kernel might apply the reply during a seek of the rewrite.
		fs.syncSize(r, n, nil, &found.Info)
		isWithheld = true
	} else if pages != nil && !isWithheld {
		current := f.markReplacement(found.Info)
		fs.syncSize(r, n, f, &current)
		isWithheld = fs.keepMappedContent(r, n, &current) || !fs.canResizePages(n, found.Size)
	}
	if isWithheld {
		fs.withholdAttributes(r, n)
		return
	}
	fs.nodes.mutex.Lock()
	defer fs.nodes.mutex.Unlock()
	// After a concurrent change the kernel ignores this reply, but would accept its size from the next lookup.
	if n.resizeCount.Load() == resizeCount {
		n.setSize(found.Size)
	}
}

// withholdAttributes makes the kernel pass the reply to the caller without caching it.
func (fs *fileSystem) withholdAttributes(w waiter, n *node) {
	w.GetContext()
	n.getPages().runNotification(func() { fs.server.InvalidateAttributes(n.id) })
}

// A rewrite can share a node with readers of the committed content, if no lookup precedes an open or
// the name must keep its node. Their copy_file_range needs the committed size. But the kernel answers a
// seek from the cached size after the reply, so from its first seek the rewrite alone has that size.

// resizeForReader calls resize, which gives n a committed size, or returns ESTALE if a rewrite has claimed the size.
func (t *nodeTable) resizeForReader(n *node, resize func() error) error {
	t.mutex.Lock()
	isClaimed := n.isSizeClaimed && n.hasRewrite()
	if !isClaimed {
		n.readerResizeCount.Add(1)
	}
	t.mutex.Unlock()
	if isClaimed {
		return unix.ESTALE
	}
	defer n.readerResizeCount.Add(-1)
	return resize()
}

// claimSize returns once resizeForReader has no effect.
func (t *nodeTable) claimSize(w waiter, n *node) (err error) {
	t.mutex.Lock()
	n.isSizeClaimed = true
	t.mutex.Unlock()
	for err == nil && n.readerResizeCount.Load() > 0 {
		err = clock.Sleep(w.GetContext(), minPageLifetime)
	}
	return err
}

// getWrittenFiles returns the files of the writable descriptors of n, if found would lower its cached size.
func (t *nodeTable) getWrittenFiles(n *node, found *fstree.Entry) (files []*file) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := 0; found.Size < n.size && index < len(n.openFiles); index++ {
		if open := n.openFiles[index]; fstree.IsWritable(open.flags) && open.getFile() != nil {
			files = append(files, open.getFile())
		}
	}
	return files
}

// hasLaterCommit reports whether found would take back from a writer on n the growth of a newer version.
func (t *nodeTable) hasLaterCommit(n *node, found *fstree.Entry) bool {
	return slices.ContainsFunc(t.getWrittenFiles(n, found), func(f *file) bool { return f.getPublishedInfo().Version > found.Version })
}

// hasLaterWrites adds uncommitted writes to hasLaterCommit. It tests them first, because they may commit meanwhile.
func (t *nodeTable) hasLaterWrites(n *node, found *fstree.Entry) bool {
	return slices.ContainsFunc(t.getWrittenFiles(n, found), func(f *file) bool { return f.isDirty.Load() }) || t.hasLaterCommit(n, found)
}

// syncSizeAtSeek precedes the reply to a seek from the end, which returns the cached size. So
// that size must be exact, whatever pages the node has.
func (fs *fileSystem) syncSizeAtSeek(r *request, open *openFile, found *fstree.Entry) (err error) {
	n, f := open.node, open.getFile()
	err = n.poll.cancelPoll(r)
	if err == nil && found.WriteBuffer != nil && fs.nodes.hasRewrite(n) {
		err = fs.nodes.claimSize(r, n)
	}
	if err != nil {
		return err
	}
	hasPages := n.pages.Load() != nil
	if hasPages {
		// Growth by a notification keeps the pages of mappings.
		fs.syncSize(r, n, nil, new(f.markReplacement(found.Info)))
	}
	if f != nil && (hasPages || found.Size != fs.nodes.getSize(n)) {
		err = fs.refreshSize(r, open)
	}
	if f == nil || isUnreachable(err) {
		fs.nodes.setSize(n, found.Size)
		return nil
	}
	return err
}

// keepsSizeAtLookup reports whether a lookup must repeat the cached size, because the committed
// one may break the invariant or damage pages. It requires nodeTable.mutex.
func (n *node) keepsSizeAtLookup() bool {
	return n.size != unknownSize && len(n.openFiles) > 0 && (n.pages.Load() != nil || n.hasDirtyFile())
}

// hasDirtyFile requires nodeTable.mutex.
func (n *node) hasDirtyFile() bool { return slices.ContainsFunc(n.openFiles, (*openFile).isDirty) }

// hasOtherWriteBufferSize reports whether all descriptors of n see write buffers, and size is not the cached one.
func (t *nodeTable) hasOtherWriteBufferSize(n *node, size int64) bool {
	var openFiles []*openFile
	t.mutex.Lock()
	if n.size != size {
		openFiles = slices.Clone(n.openFiles)
	}
	t.mutex.Unlock()
	return len(openFiles) > 0 && !slices.ContainsFunc(openFiles, (*openFile).seesCommittedSize)
}

func (open *openFile) seesCommittedSize() bool {
	f := open.getFile()
	return f == nil || !f.isDirty.Load() && (!fstree.IsAppending(open.flags) || len(f.findRewrites()) == 0)
}

// raiseSize records a growth that the kernel applies by itself, and returns the previous size.
func (t *nodeTable) raiseSize(n *node, size int64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.resizeCount.Add(1)
	previousSize := n.size
	if previousSize != unknownSize {
		n.setSize(max(previousSize, size))
	}
	return previousSize
}

func (t *nodeTable) getSize(n *node) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.size
}

func (t *nodeTable) setSize(n *node, size int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.setSize(size)
}

// setSize requires nodeTable.mutex.
func (n *node) setSize(size int64) {
	if n.pages.Load() == nil {
		n.maxSize = 0
	}
	n.size, n.maxSize = size, max(size, n.maxSize)
}

func (t *nodeTable) getMaxSize(n *node) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.maxSize
}

// getFile returns nil unless open, which may be nil, is a descriptor of the volume.
func (open *openFile) getFile() *file {
	if open == nil {
		return nil
	}
	h, isHandle := open.Descriptor.(*handle)
	if !isHandle {
		return nil
	}
	return h.file.Load()
}

func (open *openFile) isDirty() bool {
	f := open.getFile()
	return f != nil && f.isDirty.Load()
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
