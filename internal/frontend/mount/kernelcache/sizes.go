package kernelcache

import (
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The kernel uses the cached size of a node without a request: transfers end there, mappings
// get SIGBUS there, and the offset after an append counts from there.
//
// Invariant: when an open, a stat or a change on this mount returns, the cached size of each
// affected descriptor is at least the size that its reads would find, and equal to it if the
// descriptor is writable. Only a mapping that keeps a longer content keeps a larger size.
// SyncSize alone restores the invariant. Polls apply it to growth on other mounts.

// unknownSize is node.size after a crash of the worker.
const unknownSize = -1

// SyncSize restores the invariant for the descriptors of f on n, which see current. f may be nil.
func (c *Cache) SyncSize(w fstree.Waiter, n *Node, f Content, current *clientcore.Info) {
	cachedSize, writer := c.getSizeAndWriter(n, f)
	isTooSmall := current.Size > max(cachedSize, 0)
	if !isTooSmall && (writer == nil || current.Size == cachedSize) {
		return
	}
	w.GetContext()
	if current.Generation == 0 {
		c.resize(w, n, writer, current, isTooSmall)
		return
	}
	_ = c.resizeForReader(n, func() error {
		c.resize(w, n, writer, current, isTooSmall)
		return nil
	})
}

// resize gives n the size of current. It can lower that size only if writer is not nil.
func (c *Cache) resize(w fstree.Waiter, n *Node, writer *OpenFile, current *clientcore.Info, isTooSmall bool) {
	if c.keepMappedContent(w, n, current) {
		if isTooSmall {
			c.notifySize(n, current.Size)
		}
		return
	}
	pages := n.pages.Load()
	if pages != nil && !pages.waitUntilIdle(w) {
		return
	}
	if writer != nil {
		// The kernel would zero the end of the last page in place, even inside a socket.
		c.dropAllPages(w, n)
		if c.refreshSize(w, writer) == nil {
			return
		}
	}
	if isTooSmall && n.getPages().beginGrowth(current.Size) {
		c.growSize(n, current.Size)
		n.getPages().endGrowth(current.Size)
		if pages.hasMappers() && !n.IsMappedTo(&fstree.Entry{Info: *current}) {
			// The last page ends in zeros.
			c.dropAllPages(w, n)
		}
	}
}

// getSizeAndWriter returns the cached size of n, and a writable descriptor of f on n or nil.
func (c *Cache) getSizeAndWriter(n *Node, f Content) (int64, *OpenFile) {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	for _, open := range n.openFiles {
		if f != nil && open.getContent() == f && fstree.IsWritable(open.Flags) {
			return n.size, open
		}
	}
	return n.size, nil
}

// SyncSizeAtStat precedes the reply to a stat that shows found. It makes the kernel ignore the
// size in that reply, which the caller still gets, unless the node can have it.
func (c *Cache) SyncSizeAtStat(r Caller, n *Node, open *OpenFile, found *fstree.Entry, start StatStart) {
	defer c.bypassOutdatedMappings(r, n, open, found)
	f := open.getContent()
	isWithheld := open == nil && c.hasOtherWriteBufferSize(n, found.Size) || c.nodes.hasLaterCommit(n, found)
	if !isWithheld && n.isInVolume && found.WriteBuffer == nil && found.Size > 0 && c.mayIgnoreGrowth(n, found.Size, start) {
		r.GetContext()
		_ = c.resizeForReader(n, func() error {
			c.resize(r, n, nil, &found.Info, true)
			return nil
		})
	}
	pages := n.pages.Load()
	if !isWithheld && found.WriteBuffer == nil && c.nodes.hasRewrite(n) {
		// The kernel might apply the reply during a seek of the rewrite.
		c.SyncSize(r, n, nil, &found.Info)
		isWithheld = true
	} else if pages != nil && !isWithheld {
		current := markReplacement(f, found.Info)
		c.SyncSize(r, n, f, &current)
		isWithheld = c.keepMappedContent(r, n, &current) || !c.canResizePages(n, found.Size)
	}
	if isWithheld {
		c.WithholdAttributes(r, n)
		return
	}
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	// After a concurrent change the kernel ignores this reply, but would accept its size from the next lookup.
	if n.resizeCount.Load() == start.resizeCount {
		n.setSize(found.Size)
	}
}

// mayIgnoreGrowth reports whether the kernel may keep a cached size below size, although the reply to a stat has that.
// It ignores every reply during a resize, and each that a write overlaps. The latter matters only to a transfer.
func (c *Cache) mayIgnoreGrowth(n *Node, size int64, start StatStart) bool {
	if start.followsResize || n.lastResize.Load() != nil {
		// The result of a resize that has ended since the start may be later than size.
		return n.resizeCount.Load() == start.resizeCount
	} else if n.resizeCallCount.Load() != start.resizeCallCount {
		return false
	}
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	// On a node that has had a resize, the kernel may have begun the next one before the mount receives it.
	return size > n.size && (start.resizeCallCount > 0 || n.pages.Load() == nil && n.hasOpenFile(fstree.IsWritable) && n.hasOpenFile(fstree.CanTransfer))
}

// WithholdAttributes makes the kernel pass the reply to the caller without caching it.
func (c *Cache) WithholdAttributes(w fstree.Waiter, n *Node) {
	w.GetContext()
	n.getPages().runNotification(func() { c.config.Kernel.InvalidateAttributes(n.ID) })
}

// A rewrite can share a node with readers of the committed content, if no lookup precedes an open or
// the name must keep its node. Their copy_file_range needs the committed size. But the kernel answers a
// seek from the cached size after the reply, so from its first seek the rewrite alone has that size.

// resizeForReader calls resize, which gives n a committed size, or returns ESTALE if a rewrite has claimed the size.
func (c *Cache) resizeForReader(n *Node, resize func() error) error {
	c.nodes.mutex.Lock()
	isClaimed := n.isSizeClaimed && n.hasRewrite()
	if !isClaimed {
		n.readerResizeCount.Add(1)
	}
	c.nodes.mutex.Unlock()
	if isClaimed {
		return unix.ESTALE
	}
	defer n.readerResizeCount.Add(-1)
	return resize()
}

// claimSize returns once resizeForReader has no effect.
func (c *Cache) claimSize(w fstree.Waiter, n *Node) (err error) {
	c.nodes.mutex.Lock()
	n.isSizeClaimed = true
	c.nodes.mutex.Unlock()
	for err == nil && n.readerResizeCount.Load() > 0 {
		err = clock.Sleep(w.GetContext(), minPageLifetime)
	}
	return err
}

// getWrittenFiles returns the files of the writable descriptors of n, if found would lower its cached size.
func (t *Table) getWrittenFiles(n *Node, found *fstree.Entry) (files []Content) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := 0; found.Size < n.size && index < len(n.openFiles); index++ {
		if open := n.openFiles[index]; fstree.IsWritable(open.Flags) && open.getContent() != nil {
			files = append(files, open.getContent())
		}
	}
	return files
}

// hasLaterCommit reports whether found would take back from a writer on n the growth of a newer version.
func (t *Table) hasLaterCommit(n *Node, found *fstree.Entry) bool {
	return slices.ContainsFunc(t.getWrittenFiles(n, found), func(f Content) bool { return f.GetPublishedInfo().Version > found.Version })
}

// hasLaterWrites adds uncommitted writes to hasLaterCommit. It tests them first, because they may commit meanwhile.
func (t *Table) hasLaterWrites(n *Node, found *fstree.Entry) bool {
	return slices.ContainsFunc(t.getWrittenFiles(n, found), func(f Content) bool { return f.IsDirty() }) || t.hasLaterCommit(n, found)
}

// SyncSizeAtSeek precedes the reply to a seek from the end, which returns the cached size. So
// that size must be exact, whatever pages the node has.
func (c *Cache) SyncSizeAtSeek(r Caller, open *OpenFile, found *fstree.Entry) (err error) {
	n, f := open.Node, open.getContent()
	err = n.poll.cancelPoll(r)
	if err == nil && found.WriteBuffer != nil && c.nodes.hasRewrite(n) {
		err = c.claimSize(r, n)
	}
	if err != nil {
		return err
	}
	hasPages := n.pages.Load() != nil
	if hasPages {
		// Growth by a notification keeps the pages of mappings.
		c.SyncSize(r, n, nil, new(markReplacement(f, found.Info)))
	}
	if f != nil && (hasPages || found.Size != c.nodes.GetSize(n)) {
		// The caller may see its own rewrite through another descriptor. The lookup would find the committed size.
		seesOtherContent := found.WriteBuffer != nil && !f.IsDirty()
		if seesOtherContent && !c.nodes.hasOtherReader(n, r.GetThreadID()) {
			open.forcedSize.Store(new(found.Size))
			defer open.forcedSize.Store(nil)
		}
		err = c.refreshSize(r, open)
		if err == nil && seesOtherContent && open.refreshedSize.Load() != found.Size && !fstree.IsAppending(open.Flags) && f.HasRewrites() {
			// The size of the rewrite would end the transfers of the other reader early.
			return unix.ESTALE
		}
	}
	if f == nil || isUnreachable(err) {
		c.nodes.SetSize(n, found.Size)
		return nil
	}
	return err
}

// hasOtherReader reports whether another thread has opened n for reading.
func (t *Table) hasOtherReader(n *Node, threadID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(n.openFiles, func(open *OpenFile) bool { return fstree.IsReadable(open.Flags) && open.openerThreadID != threadID })
}

// keepsSizeAtLookup reports whether a lookup must repeat the cached size, because the committed
// one may break the invariant or damage pages. It requires Table.mutex.
func (n *Node) keepsSizeAtLookup() bool {
	return n.size != unknownSize && len(n.openFiles) > 0 && (n.pages.Load() != nil || n.hasDirtyFile())
}

// hasDirtyFile requires Table.mutex.
func (n *Node) hasDirtyFile() bool { return slices.ContainsFunc(n.openFiles, (*OpenFile).IsDirty) }

// hasOtherWriteBufferSize reports whether all descriptors of n see write buffers, and size is not the cached one.
func (c *Cache) hasOtherWriteBufferSize(n *Node, size int64) bool {
	var openFiles []*OpenFile
	c.nodes.mutex.Lock()
	if n.size != size {
		openFiles = slices.Clone(n.openFiles)
	}
	c.nodes.mutex.Unlock()
	return len(openFiles) > 0 && !slices.ContainsFunc(openFiles, (*OpenFile).seesCommittedSize)
}

func (open *OpenFile) seesCommittedSize() bool {
	f := open.getContent()
	return f == nil || !f.IsDirty() && (!fstree.IsAppending(open.Flags) || !f.HasRewrites())
}

// RaiseSize records a growth that the kernel applies by itself, and returns the previous size.
func (t *Table) RaiseSize(n *Node, size int64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.raiseSize(size)
}

// raiseSize requires Table.mutex.
func (n *Node) raiseSize(size int64) int64 {
	n.resizeCount.Add(1)
	previousSize := n.size
	if previousSize != unknownSize {
		n.storeSize(max(previousSize, size))
	}
	return previousSize
}

// GetSize returns the size that the kernel has cached for n, or a negative one after a crash of the worker.
func (t *Table) GetSize(n *Node) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.size
}

// SetSize records the size that the kernel has cached for n.
func (t *Table) SetSize(n *Node, size int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.setSize(size)
}

// setSize requires Table.mutex.
func (n *Node) setSize(size int64) {
	if size != n.size && n.size != unknownSize && n.FileType == unix.S_IFREG {
		n.addFormerSize()
	}
	n.storeSize(size)
}

// setCertainSize is setSize for a size that the kernel applies in any case, under the inode's lock.
func (n *Node) setCertainSize(size int64) {
	n.storeSize(size)
	n.formerSizes = nil
}

func (n *Node) storeSize(size int64) {
	if n.pages.Load() == nil {
		n.maxSize = 0
	}
	n.size, n.maxSize = size, max(size, n.maxSize)
}

func (c *Cache) getMaxSize(n *Node) int64 {
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	return n.maxSize
}

// NoteResize precedes a reply whose size the kernel applies in any case.
func (t *Table) NoteResize(n *Node, size int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.resizeCount.Add(1)
	n.setCertainSize(size)
}
