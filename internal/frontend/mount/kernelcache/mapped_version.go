package kernelcache

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// The mappings of a node share its pages, so they show one content. They keep it through a
// rewrite until a new mapping is made, which must not be stale. mmap sends no request, but it
// drops every page of the node (fuse_file_mmap in fs/fuse/file.c), which the next fault detects.

// maxMappedOffsets is the number of pages that must be gone for that. A single one may still be
// locked by its reader, or have been evicted.
const maxMappedOffsets = 8

// pinVersion chooses the version of the node's mappings, which is nil for an uncommitted content.
// isKept says that it has been replaced.
func (p *pageRead) pinVersion(r Caller, f Content, current *fstree.Record) (version *fstree.Record, isKept bool) {
	for {
		mapped := p.pages.mapped.Load()
		if mapped != nil && current.Exists() && mapped.Version > current.Version {
			// A concurrent fault has fetched a later version.
			current = mapped
		}
		visible := f.ApplyChanges(current.Info)
		version = p.findKeptVersion(r, mapped, &visible)
		isKept = version != nil
		if isKept && !version.HasContent() {
			return version, true
		} else if !isKept && visible.Generation != 0 {
			version = current
		}
		if !p.pages.mapped.CompareAndSwap(mapped, version) {
			continue
		}
		isSameContent := mapped == version || mapped != nil && version != nil && !mapped.IsReplacedBy(version)
		if !isSameContent && p.pages.clearMappedOffsets() {
			p.dropOtherPages(r)
		}
		return version, isKept
	}
}

// findKeptVersion returns a version that current has replaced and the mappings need, or nil.
func (p *pageRead) findKeptVersion(r Caller, mapped *fstree.Record, current *clientcore.Info) *fstree.Record {
	pass := p.handle.pass.GetState()
	opened := (*fstree.Record)(pass.Version)
	p.cache.nodes.mutex.Lock()
	seenVersion := max(p.node.reportedVersion, pass.SeenVersion)
	p.cache.nodes.mutex.Unlock()
	if opened != nil {
		seenVersion = max(seenVersion, opened.Version)
	}
	// A descriptor from before a crash may have mapped pages of a content that is not in memory.
	isRestored := pass.IsRestored
	isNeeded := func(version *fstree.Record) bool {
		if version == nil || readpass.GetContentID(&version.Info) == readpass.GetContentID(current) {
			return false
		}
		if !version.HasContent() {
			return isRestored
		}
		return current.Size <= version.Size || version == mapped && p.End <= version.Size ||
			p.fitsMappings(r, version, current.Size)
	}
	if isNeeded(mapped) && !p.mayHaveNewMapping(r, mapped, seenVersion > mapped.Version) {
		return mapped
	}
	// The length of a new mapping is usually the size from fstat, which only that version fills.
	isMeasured := opened != nil && pass.HasStat && !pass.HasWritten && opened.Version >= seenVersion
	if mapped == nil && isMeasured && (isRestored || opened.Size != current.Size) && isNeeded(opened) {
		return opened
	}
	return nil
}

// fitsMappings is needsContent during a page fault. Another thread's mmap may lock the address
// space until the fault is answered, and then the result is true.
func (p *pageRead) fitsMappings(r Caller, version *fstree.Record, currentSize int64) bool {
	err := p.cache.CallKernel(r, func(context.Context) error {
		if p.pages.needsContent(version, currentSize) {
			return nil
		}
		return unix.ERANGE
	})
	return !errors.Is(err, unix.ERANGE)
}

// mayHaveNewMapping reports whether the node's pages have been dropped, and either a caller has
// seen a newer version, or the opener has a further mapping, or nothing but an mmap by this caller explains the drop.
func (p *pageRead) mayHaveNewMapping(r Caller, mapped *fstree.Record, isNewerVersionSeen bool) bool {
	others := p.cache.nodes.getReaders(p.node, p.handle)
	if len(others) > 0 {
		// Later opens must not make each other's mappings move.
		p.cache.nodes.Selector.requirePrivateNodes(p.node)
	} else if !fstree.CanTransfer(p.handle.Flags) {
		return false
	}
	p.pages.mutex.Lock()
	offsets := p.pages.mappedOffsets
	mappedDropCount := p.pages.mappedDropCount
	hasOtherCause := p.pages.notificationCount > 0
	p.pages.mutex.Unlock()
	hasOtherCause = hasOtherCause ||
		slices.ContainsFunc(others, func(h *OpenFile) bool { return h.openerThreadID != p.handle.openerThreadID })
	if len(offsets) == 0 || hasOtherCause && !isNewerVersionSeen && p.handle.pageState.polled.Load() == nil {
		return false
	}
	hasPages := slices.ContainsFunc(offsets, func(offset int64) bool {
		isRequested := len(p.pages.excludeReads(readpass.Range{Start: offset, End: offset + 1})) == 0
		return !isRequested && p.cache.config.Kernel.HasPage(r.GetContext(), p.node.ID, offset)
	})
	return !hasPages && (isNewerVersionSeen || p.hasMappedSincePoll(r, mapped) ||
		!hasOtherCause && p.pages.dropCount.Load() == mappedDropCount && callers.CountDescriptors(r.GetThreadID(), mapped.FileID) > 0)
}

// polledMappings is the least total length of an opener's mappings of the file since the rewrite of version.
type polledMappings struct {
	version clientcore.Version
	length  int64
	// hasFaulted says that the handle has had a page fault, so another process than the opener may have an older mapping of it.
	hasFaulted bool
}

// noteOutdatedMappings follows a poll that has found mapped rewritten. It records what tells a later mmap from an earlier one.
func (c *Cache) noteOutdatedMappings(n *Node, mapped *fstree.Record) {
	for _, h := range c.nodes.getReaders(n, nil) {
		polled := h.pageState.polled.Load()
		isKnown := polled != nil && polled.version == mapped.Version
		if isKnown && polled.length == 0 {
			continue
		}
		if length := callers.GetMappedLength(h.openerThreadID, mapped.FileID); !isKnown || length < polled.length {
			h.pageState.polled.Store(&polledMappings{mapped.Version, length, n.getPages().hasMapper(h)})
		}
	}
}

// hasMappedSincePoll reports whether the opener of the handle has mapped more of the file than after the rewrite of mapped.
// For the first fault of a handle it measures the caller, which may have inherited the handle or outlived the opening thread.
func (p *pageRead) hasMappedSincePoll(r Caller, mapped *fstree.Record) bool {
	polled, threadID := p.handle.pageState.polled.Load(), p.handle.openerThreadID
	if polled != nil && !polled.hasFaulted {
		threadID = r.GetThreadID()
	}
	// Another thread's mmap may lock the address space until the fault is answered.
	return polled != nil && polled.version == mapped.Version && p.cache.CallKernel(r, func(context.Context) error {
		if callers.GetMappedLength(threadID, mapped.FileID) > polled.length {
			return nil
		}
		return unix.ERANGE
	}) == nil
}

// unpinForTransfer moves the mappings to the content of a transfer that needs the node's pages.
// It returns ESTALE if one belongs to a running program.
func (p *pageRead) unpinForTransfer(r Caller) error {
	p.pages.mutex.Lock()
	mappers := slices.Collect(maps.Keys(p.pages.mappers))
	p.pages.mutex.Unlock()
	if slices.ContainsFunc(mappers, func(h *OpenFile) bool { return !fstree.CanTransfer(h.Flags) }) {
		return unix.ESTALE
	}
	p.pages.mapped.Store(nil)
	if p.pages.clearMappedOffsets() {
		p.dropOtherPages(r)
	}
	return nil
}

// dropOtherPages drops the pages that no unanswered read covers.
func (p *pageRead) dropOtherPages(r Caller) {
	// A read-ahead of several requests has locked the pages of the later ones.
	// The drop then ends after the reply.
	_ = p.cache.CallKernel(r, func(context.Context) error {
		p.dropRange(readpass.Range{Start: 0, End: math.MaxInt64})
		return nil
	})
}

// WaitForOlderMappers precedes the reply to an fstat that shows found, and reports whether it has
// waited. The caller's mmap would move the mappings of other threads that have just opened the node
// and seen an older content, so those get up to readpass.MaxIdleTime from their open to finish.
func (c *Cache) WaitForOlderMappers(r Caller, n *Node, found *fstree.Entry) (hasWaited bool) {
	pages := n.pages.Load()
	if pages == nil || !pages.wasMapped() {
		return false
	}
	// Two callers must not wait for each other.
	setWaiting := func(isWaiting bool) {
		for _, h := range c.nodes.getReaders(n, nil) {
			if h.openerThreadID == r.GetThreadID() {
				h.pageState.isStatWaiting.Store(isWaiting)
			}
		}
	}
	setWaiting(true)
	defer setWaiting(false)
	isOlder := func(h *OpenFile) bool {
		pass := h.pass.GetState()
		return !h.pageState.isStatWaiting.Load() && pass.HasStat && pass.SeenVersion < found.Generation && clock.Now()-pass.OpenedAt < readpass.MaxIdleTime
	}
	for slices.ContainsFunc(c.nodes.getReaders(n, nil), isOlder) {
		if clock.Sleep(r.GetContext(), minPageLifetime) != nil {
			return false
		}
		hasWaited = true
	}
	return hasWaited
}

func (c *pageCache) hasMapper(h *OpenFile) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isMapper := c.mappers[h]
	return isMapper
}

func (c *pageCache) wasMapped() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mappers != nil
}

// NoteShownVersion follows a stat of n, through open unless that is nil. No later mapping may show an older version.
func (c *Cache) NoteShownVersion(n *Node, open *OpenFile, version clientcore.Version) {
	if open.IsDirty() && fstree.IsReadable(open.Flags) {
		version++
	}
	c.nodes.mutex.Lock()
	defer c.nodes.mutex.Unlock()
	n.reportedVersion = max(n.reportedVersion, version)
}
