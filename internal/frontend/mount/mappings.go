package mount

import (
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// maxDuplicatedSize bounds the files whose mappers get pages of their own before any rewrite.
const maxDuplicatedSize = 64 << 20

// addMapper records a page fault. The pages of a mapping stay in the cache if every
// descriptor of the node bypasses it.
func (p *pageRead) addMapper(r *request, fileID uint64) {
	p.pages.mutex.Lock()
	if p.pages.mappers == nil {
		p.pages.mappers = make(map[*handle]uint32)
	}
	p.pages.mappers[p.handle] = r.Pid
	p.pages.mutex.Unlock()
	p.fs.nodes.mutex.Lock()
	if p.node.lastParent != nil {
		p.node.lastParent.hasMappings.Store(true)
	}
	isSmallDataFile := p.node.size <= maxDuplicatedSize && !strings.Contains(p.node.name, ".so")
	p.fs.nodes.mutex.Unlock()
	others := p.fs.nodes.getReaders(p.node, p.handle)
	if len(others) > 0 && isSmallDataFile && fstree.CanTransfer(p.handle.flags) {
		// After a rewrite one descriptor's new mapping would move those of the others.
		p.fs.nodes.requirePrivateNodes(p.node)
	}
	p.isPermanent = p.handle.bypassPageCache(r, r.Pid, fileID, true) &&
		!slices.ContainsFunc(others, func(h *handle) bool {
			return !h.bypassPageCache(r, h.openerThreadID, fileID, false)
		})
}

// bypassPageCache switches the descriptors of the file that the thread, the opener of h or their
// descendants have to O_DIRECT, and reports whether that covers h. A mapped h may have been closed.
func (h *handle) bypassPageCache(w waiter, threadID uint32, fileID uint64, isMapped bool) bool {
	if !fstree.CanTransfer(h.flags) || h.isBypassing.Load() {
		return true
	}
	w.GetContext()
	bypass, err := callers.BypassPageCache(threadID, fileID)
	count := bypass.FoundCount
	if threadID != h.openerThreadID {
		bypass, _ = callers.BypassPageCache(h.openerThreadID, fileID)
		count += bypass.FoundCount
	}
	if err == nil && (count > 0 || isMapped) {
		h.isSwitched.Store(count > 0)
		h.isBypassing.Store(true)
	}
	return h.isBypassing.Load()
}

// bypassOutdatedMappings precedes the reply to an fstat that shows found. If mapped pages may be
// older, or the cached size may be that of a rewrite, it sets O_DIRECT, which F_SETFL may have cleared.
func (t *target) bypassOutdatedMappings(r *request, found *fstree.Entry) {
	mapped := t.node.getMappedVersion()
	hasOutdatedPages := t.node.pages.Load().hasMappers() && (mapped == nil || mapped.Version != found.Version || t.open.isDirty())
	if hasOutdatedPages || t.open != nil && found.WriteBuffer == nil && t.fs.nodes.hasRewrite(t.node) {
		r.GetContext()
		_, _ = callers.BypassPageCache(r.Pid, found.FileID)
	}
}

// readForMapping sets r.Data for a page fault.
func (p *pageRead) readForMapping(r *request) error {
	h, f := p.handle, p.handle.file.Load()
	isDirty, current := f.isDirty.Load(), new(fstree.Record)
	var err error
	if !isDirty || f.getPublishedInfo().Version != 0 {
		current, err = h.fetchCurrent(r, f)
	}
	if err != nil {
		return err
	}
	version, isKept := p.pinVersion(r, f, current)
	if !isKept && (isDirty || version == nil) {
		_, err = h.readChosen(r, &p.read, func(committed *clientcore.Object) (*clientcore.Object, error) {
			p.setVersion((*fstree.Record)(committed), (*fstree.Record)(committed))
			_, err := fstree.RequireExisting((*fstree.Record)(committed), nil)
			return committed, err
		})
		return err
	}
	if isKept && !version.HasContent() {
		return unix.ESTALE
	}
	p.setVersion(version, current)
	r.Data, err = h.readVersion(fstree.LazyContext{Waiter: r}, r, version, p.read.Range)
	length := min(p.end, p.fs.nodes.getSize(p.node)) - p.start
	if isKept && int64(len(r.Data)) < length && version.Size < f.applyWriteBufferSize(current.Info).Size {
		// A short read would lower the cached size, which is that of the current content.
		// No mapping reaches the padding.
		r.Data = append(slices.Clip(r.Data), make([]byte, length-int64(len(r.Data)))...)
	}
	return err
}

// getMappedVersion returns nil if n has no mappings.
func (n *node) getMappedVersion() *fstree.Record {
	pages := n.pages.Load()
	if pages == nil {
		return nil
	}
	return pages.mapped.Load()
}

// isMappedTo reports whether the mappings of n show a content that found has replaced.
func (n *node) isMappedTo(found *fstree.Entry) bool {
	mapped := n.getMappedVersion()
	return mapped != nil && readpass.GetContentID(&mapped.Info) != readpass.GetContentID(&found.Info)
}

// keepMappedContent reports whether the mappings of n stay on a content that current has
// replaced. It unpins a content that they do not need.
func (fs *fileSystem) keepMappedContent(w waiter, n *node, current *clientcore.Info) bool {
	mapped := n.getMappedVersion()
	if mapped == nil || readpass.GetContentID(&mapped.Info) == readpass.GetContentID(current) {
		return false
	}
	w.GetContext()
	if n.getPages().needsContent(mapped, current.Size) {
		return true
	}
	fs.unpinMappings(w, n)
	return false
}

// needsContent reports whether a process has a mapping that mapped can serve. One that has
// pages beyond its end would get SIGBUS, and needs the current content if that is longer.
func (c *pageCache) needsContent(mapped *fstree.Record, currentSize int64) bool {
	c.mutex.Lock()
	threadIDs := slices.Collect(maps.Values(c.mappers))
	c.mutex.Unlock()
	return slices.ContainsFunc(threadIDs, func(threadID uint32) bool {
		end, isMapped := callers.GetMappedEnd(threadID, mapped.FileID)
		return !callers.IsThreadRunning(threadID) || isMapped && (end-pageSize < mapped.Size || currentSize <= mapped.Size)
	})
}

// hasMappers reports whether a mapping has had a page fault. c may be nil.
func (c *pageCache) hasMappers() bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.mappers) > 0
}

// unpinMappings moves the mappings of n to the current content.
func (fs *fileSystem) unpinMappings(w waiter, n *node) {
	pages := n.pages.Load()
	if pages == nil {
		return
	}
	pages.mapped.Store(nil)
	if pages.clearMappedOffsets() {
		fs.dropAllPages(w, n)
	}
}

// clearMappedOffsets reports whether mappings have got pages since the previous call.
func (c *pageCache) clearMappedOffsets() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasPages := len(c.mappedOffsets) > 0
	c.mappedOffsets = nil
	return hasPages
}

// releasePages follows the release of h, whose mappings have all ended.
func (fs *fileSystem) releasePages(n *node, h *handle) {
	pages := n.pages.Load()
	if pages == nil {
		return
	}
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	if pages.served != nil && !fs.nodes.hasDescriptorUpTo(n, pages.served.lastHandleID) {
		pages.served = nil
	}
	delete(pages.mappers, h)
	if len(pages.mappers) == 0 {
		pages.mapped.Store(nil)
		pages.mappedOffsets = nil
	}
}
