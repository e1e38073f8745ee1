package kernelcache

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
// descriptor of the node bypasses it. The result has the node's readers, and says of each whether a transfer
// may have begun before that, and so may use the pages without a request.
func (p *pageRead) addMapper(r Caller, fileID uint64) map[*OpenFile]bool {
	p.pages.addMapper(p.handle, r.GetThreadID())
	p.cache.nodes.mutex.Lock()
	if p.node.lastParent != nil {
		p.node.lastParent.hasMappings.Store(true)
	}
	isSmallDataFile := p.node.size <= maxDuplicatedSize && !strings.Contains(p.node.name, ".so")
	p.cache.nodes.mutex.Unlock()
	others := p.cache.nodes.getReaders(p.node, p.handle)
	if len(others) > 0 && isSmallDataFile && fstree.CanTransfer(p.handle.Flags) {
		// After a rewrite one descriptor's new mapping would move those of the others.
		p.cache.nodes.Selector.requirePrivateNodes(p.node)
	}
	p.isPermanent = p.handle.bypassPageCache(r, r.GetThreadID(), fileID, true)
	mayBeTransferring := map[*OpenFile]bool{p.handle: false}
	for _, h := range others {
		wasBypassing := h.pageState.isBypassing.Load()
		isBypassing := h.bypassPageCache(r, h.openerThreadID, fileID, false)
		p.isPermanent = p.isPermanent && isBypassing
		mayBeTransferring[h] = !isBypassing || !wasBypassing && h.openerThreadID != r.GetThreadID() && callers.MayBeTransferring(h.openerThreadID)
	}
	return mayBeTransferring
}

// noteMappedPages takes the result of addMapper, and precedes the reply.
func (p *pageRead) noteMappedPages(mayBeTransferring map[*OpenFile]bool) {
	version := (*clientcore.Object)(p.version)
	if p.handle.IsDirty() {
		version = nil
	}
	p.notedVersion.Store(version)
	for h, isPossible := range mayBeTransferring {
		h.pass.NoteMappedPages(version, p.Start+int64(len(p.data)), isPossible)
	}
}

// bypassPageCache switches the descriptors of the file that the thread, the opener of h or their
// descendants have to O_DIRECT, and reports whether that covers h. A mapped h may have been closed.
func (h *OpenFile) bypassPageCache(w fstree.Waiter, threadID uint32, fileID uint64, isMapped bool) bool {
	if !fstree.CanTransfer(h.Flags) || h.pageState.isBypassing.Load() {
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
		h.pageState.isSwitched.Store(count > 0)
		h.pageState.isBypassing.Store(true)
	}
	return h.pageState.isBypassing.Load()
}

// bypassOutdatedMappings precedes the reply to an fstat that shows found. If mapped pages may be
// older, or the cached size may be that of a rewrite, it sets O_DIRECT, which F_SETFL may have cleared.
func (c *Cache) bypassOutdatedMappings(r Caller, n *Node, open *OpenFile, found *fstree.Entry) {
	mapped := n.GetMappedVersion()
	hasOutdatedPages := n.pages.Load().hasMappers() && (mapped == nil || mapped.Version != found.Version || open.IsDirty())
	if hasOutdatedPages || open != nil && found.WriteBuffer == nil && c.nodes.hasRewrite(n) {
		r.GetContext()
		_, _ = callers.BypassPageCache(r.GetThreadID(), found.FileID)
	}
}

// readForMapping sets p.data for a page fault.
func (p *pageRead) readForMapping(r Caller) error {
	f := p.handle.getContent()
	isDirty, current := f.IsDirty(), new(fstree.Record)
	var err error
	if !isDirty || f.GetPublishedInfo().Version != 0 {
		current, err = p.source.FetchCurrent()
	}
	if err != nil {
		return err
	}
	version, isKept := p.pinVersion(r, f, current)
	if !isKept && (isDirty || version == nil) {
		p.data, _, err = p.source.ReadChosen(&p.read, func(committed *clientcore.Object) (*clientcore.Object, error) {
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
	p.data, err = p.source.ReadVersion(version, p.read.Range)
	length := min(p.End, p.cache.nodes.GetSize(p.node)) - p.Start
	if isKept && int64(len(p.data)) < length && version.Size < f.ApplyChanges(current.Info).Size {
		// A short read would lower the cached size, which is that of the current content.
		// No mapping reaches the padding.
		p.data = append(slices.Clip(p.data), make([]byte, length-int64(len(p.data)))...)
	}
	return err
}

// GetMappedVersion returns nil if n has no mappings.
func (n *Node) GetMappedVersion() *fstree.Record {
	pages := n.pages.Load()
	if pages == nil {
		return nil
	}
	return pages.mapped.Load()
}

// IsMappedTo reports whether the mappings of n show a content that found has replaced.
func (n *Node) IsMappedTo(found *fstree.Entry) bool {
	mapped := n.GetMappedVersion()
	return mapped != nil && readpass.GetContentID(&mapped.Info) != readpass.GetContentID(&found.Info)
}

// keepMappedContent reports whether the mappings of n stay on a content that current has
// replaced. It unpins a content that they do not need.
func (c *Cache) keepMappedContent(w fstree.Waiter, n *Node, current *clientcore.Info) bool {
	mapped := n.GetMappedVersion()
	if mapped == nil || readpass.GetContentID(&mapped.Info) == readpass.GetContentID(current) {
		return false
	}
	w.GetContext()
	if n.getPages().needsContent(mapped, current.Size) {
		return true
	}
	c.UnpinMappings(w, n)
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

// UnpinMappings moves the mappings of n to the current content.
func (c *Cache) UnpinMappings(w fstree.Waiter, n *Node) {
	pages := n.pages.Load()
	if pages == nil {
		return
	}
	pages.mapped.Store(nil)
	if pages.clearMappedOffsets() {
		c.dropAllPages(w, n)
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

// ReleasePages follows the release of h, whose mappings have all ended.
func (c *Cache) ReleasePages(h *OpenFile) {
	n := h.Node
	pages := n.pages.Load()
	if pages == nil {
		return
	}
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	if pages.served != nil && !c.nodes.hasDescriptorUpTo(n, pages.served.lastHandleID) {
		pages.served = nil
	}
	delete(pages.mappers, h)
	if len(pages.mappers) == 0 {
		pages.mapped.Store(nil)
		pages.mappedOffsets = nil
	}
}

func (c *pageCache) addMapper(h *OpenFile, threadID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.mappers == nil {
		c.mappers = make(map[*OpenFile]uint32)
	}
	c.mappers[h] = threadID
}
