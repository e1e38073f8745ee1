package kernelcache

import (
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A kernel inode has one size and one set of pages, so a node has one content. This file keeps
// descriptors of different contents on different nodes:
//
//   - An open that conflicts with the descriptors of its node gets ESTALE. The kernel repeats it
//     once, and that thread's lookup returns a node of its own.
//   - A lookup returns a new node if the readers or pages of the usual one have a replaced content.
//
// A repeated open is always served. It shares its node if its path has no lookup, as with /proc/self/fd,
// or if a mount covers the name, because the kernel would detach that.
//
// The two periods only predict conflicts, and choose no content.
const (
	// The mount does not see a transfer use the pages of another. So for transferPeriod after a transfer, or a
	// page fault on a shared node, any two readers of a file in that directory conflict.
	transferPeriod = 10 * time.Minute
	// For contentionPeriod after a conflict, lookups avoid a node that has a rewrite.
	contentionPeriod = 30 * time.Second
)

func isWithin(period, startedAt time.Duration) bool {
	return startedAt != 0 && clock.Now()-startedAt < period
}

func (t *Table) requirePrivateNodes(n *Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n.lastParent != nil {
		n.lastParent.transferredAt.Store(int64(clock.Now()))
	}
}

// The methods of node in this file require Table.mutex.

func (n *Node) hasOpenFile(isMatch func(flags uint32) bool) bool {
	return slices.ContainsFunc(n.openFiles, func(open *OpenFile) bool { return isMatch(open.Flags) })
}

// hasRewriteBeside reports whether n has an uncommitted rewrite other than f, which may be nil.
func (n *Node) hasRewriteBeside(f Content) bool {
	return n.openingRewriteCount > 0 || slices.ContainsFunc(n.openFiles, func(open *OpenFile) bool {
		return fstree.IsRewriting(open.Flags) && open.IsDirty() && open.getContent() != f
	})
}

func (n *Node) hasRewrite() bool { return n.hasRewriteBeside(nil) }

func (t *Table) hasRewrite(n *Node) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.hasRewrite()
}

func (n *Node) expectsTransfers() bool {
	return n.lastParent != nil && isWithin(transferPeriod, time.Duration(n.lastParent.transferredAt.Load()))
}

// hasPagesBeyond reports whether the kernel, when it learns size, may zero a part of a page that a socket holds.
func (n *Node) hasPagesBeyond(size int64) bool {
	return size < n.maxSize && n.pages.Load() != nil && !n.hasDirtyFile()
}

// hasOtherContent reports whether found would damage the pages of n, or its readers may have mapped a replaced content.
func (n *Node) hasOtherContent(found *fstree.Entry) bool {
	return n.hasPagesBeyond(found.Size) || n.generation != found.Generation && n.generation != 0 && n.hasOpenFile(fstree.IsReadable)
}

// conflictsWithTruncation reports whether an open with flags, which include O_TRUNC, would change what a
// descriptor of n sees. Those that exemptThreadID has opened see the rewrite anyway.
func (n *Node) conflictsWithTruncation(flags, exemptThreadID uint32) bool {
	// The kernel truncates the pages of mappings.
	if n.hasOpenFile(fstree.IsReadable) && n.lastParent != nil && (n.lastParent.hasMappings.Load() || n.expectsTransfers()) {
		return true
	}
	return fstree.IsRewriting(flags) && slices.ContainsFunc(n.openFiles, func(open *OpenFile) bool {
		return open.handle != nil && !fstree.IsAppending(open.Flags) && open.openerThreadID != exemptThreadID
	})
}

// conflictsWithReader reports whether an open with flags could use the pages of a transfer on n, or the reverse.
func (n *Node) conflictsWithReader(flags uint32) bool {
	return fstree.CanTransfer(flags) && !fstree.IsAppending(flags) && n.hasOpenFile(fstree.CanTransfer) && n.expectsTransfers()
}

// findAppendNode returns the node on which an open of the file of n with flags must append, or nil. It requires t.mutex.
func (t *Table) findAppendNode(n *Node, flags uint32) *Node {
	if !fstree.IsAppending(flags) {
		return nil
	}
	shared := t.appendNodes[n.FileID]
	if shared == nil || shared.Tree != n.Tree || shared.Key != n.Key || shared.GetMappedVersion() != nil ||
		flags&unix.O_TRUNC != 0 && shared.conflictsWithTruncation(flags, 0) {
		return nil
	}
	return shared
}

func (t *Table) hasOtherAppendNode(n *Node, flags uint32) bool {
	shared := t.findAppendNode(n, flags)
	return shared != nil && shared != n
}

// redirection is a call that has got ESTALE, and that the kernel is repeating.
type redirection struct {
	// flags are those of an open.
	flags  uint32
	isStat bool
	// isCovered says that the lookup has kept its node because of a mount.
	isCovered bool
	// found is the result of the repeated lookup of a stat, or nil.
	found *fstree.Entry
}

// redirectionTable is indexed by thread ID. Table.mutex guards it.
type redirectionTable struct {
	byThread map[uint32]*redirection
	// pruneCount is the length at which the entries of exited threads are deleted.
	pruneCount int
}

func (d *redirectionTable) add(threadID uint32, added *redirection) {
	const minPruneCount = 1024
	if d.byThread == nil {
		d.byThread = make(map[uint32]*redirection)
	} else if len(d.byThread) >= max(d.pruneCount, minPruneCount) {
		maps.DeleteFunc(d.byThread, func(threadID uint32, _ *redirection) bool { return !callers.IsThreadRunning(threadID) })
		d.pruneCount = 2 * len(d.byThread)
	}
	d.byThread[threadID] = added
}

func (d *redirectionTable) remove(threadID uint32) { delete(d.byThread, threadID) }

// findOpen returns nil unless the thread is repeating an open.
func (d *redirectionTable) findOpen(threadID uint32) *redirection {
	if repeated := d.byThread[threadID]; repeated != nil && !repeated.isStat {
		return repeated
	}
	return nil
}

func (d *redirectionTable) code(c *codec.Coder) {
	codec.Map(c, &d.byThread, func(threadID *uint32, repeated **redirection) {
		if c.IsDecoding() {
			*repeated = new(redirection)
		}
		codec.Uint(c, threadID)
		codec.Uint(c, &(*repeated).flags)
		codec.Each(c, codec.Bool, &(*repeated).isStat, &(*repeated).isCovered)
	})
}

// EndRedirection follows a lookup that has ended the thread's call.
func (t *Table) EndRedirection(threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.redirections.remove(threadID)
}

// redirectOpen reports whether the thread's open of n may get ESTALE, which a repeated one must not. It requires t.mutex.
func (t *Table) redirectOpen(n *Node, threadID, flags uint32) bool {
	if t.redirections.findOpen(threadID) != nil {
		t.redirections.remove(threadID)
		return false
	}
	t.redirections.add(threadID, &redirection{flags: flags})
	n.contendedAt = clock.Now()
	return true
}

// FailOpen returns err. After ESTALE for any reason, the next open is the kernel's last attempt.
func (t *Table) FailOpen(n *Node, threadID, flags uint32, err error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if errors.Is(err, unix.ESTALE) {
		t.redirectOpen(n, threadID, flags)
	} else {
		t.redirections.remove(threadID)
	}
	return err
}

// GetOpenedNode is GetNode for an OPEN.
func (t *Table) GetOpenedNode(threadID uint32, id uint64) (*Node, fstree.Address, error) {
	n, at, err := t.GetNode(threadID, id)
	if err == nil {
		t.NoteOpen(n, threadID)
	}
	return n, at, err
}

// NoteOpen records that the thread's latest lookup, if that has returned n, was for an open.
func (t *Table) NoteOpen(n *Node, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if latest := &t.latestLookups[threadID%latestLookupCount]; latest.threadID == threadID && latest.node == n && latest.isPending {
		latest.isPending = false
		n.unopenedLookupCount--
	}
}

// BeginTruncation precedes an open of n with O_TRUNC, which cannot be undone. Unless it fails, EndTruncation must follow AddFile.
func (c *Cache) BeginTruncation(r Caller, n *Node, flags uint32) error {
	t := c.nodes
	isAdmitted, isContended := t.tryBeginTruncation(n, flags, 0)
	if isAdmitted {
		return nil
	}
	if !isContended {
		// The descriptors of a process with one thread see its rewrite.
		var exemptThreadID uint32
		if callers.ReadStatus(r.GetThreadID()).GetNumber("Threads", 10) == 1 {
			exemptThreadID = r.GetThreadID()
		}
		// After an error, a descriptor that is already closed only causes a needless node.
		_ = c.WaitForReleases(r, n.ID)
		isAdmitted, _ = t.tryBeginTruncation(n, flags, exemptThreadID)
	}
	if !isAdmitted {
		if err := t.forceTruncation(n, r.GetThreadID(), flags); err != nil {
			return err
		}
	}
	// The kernel is about to cache the size zero, at which a transfer without O_DIRECT ends.
	for _, h := range t.getReaders(n, nil) {
		h.bypassPageCache(r, h.openerThreadID, n.FileID, false)
	}
	return nil
}

func (t *Table) tryBeginTruncation(n *Node, flags, exemptThreadID uint32) (isAdmitted, isContended bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n.conflictsWithTruncation(flags, exemptThreadID) || t.hasOtherAppendNode(n, flags) {
		return false, isWithin(contentionPeriod, n.contendedAt)
	}
	n.beginTruncation(flags)
	return true, false
}

// forceTruncation takes an open that conflicts.
func (t *Table) forceTruncation(n *Node, threadID, flags uint32) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	repeated := t.redirections.findOpen(threadID)
	if repeated == nil {
		t.redirectOpen(n, threadID, flags)
		return unix.ESTALE
	}
	if repeated.isCovered && n.pages.Load().hasMappers() {
		// This node would give its mappers SIGBUS, and another would detach the mount.
		t.redirections.remove(threadID)
		return unix.ETXTBSY
	}
	n.beginTruncation(flags)
	return nil
}

func (n *Node) beginTruncation(flags uint32) {
	if fstree.IsRewriting(flags) {
		n.isSizeClaimed = n.isSizeClaimed && n.hasRewrite()
		n.openingRewriteCount++
	}
}

// EndTruncation undoes BeginTruncation.
func (t *Table) EndTruncation(n *Node, flags uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if fstree.IsRewriting(flags) {
		n.openingRewriteCount--
	}
}

// admitOpen reports whether h may join its node. It requires t.mutex.
func (t *Table) admitOpen(h *OpenFile) bool {
	n := h.Node
	if h.Flags&unix.O_TRUNC == 0 {
		hidesRewrite := !fstree.IsAppending(h.Flags) && n.hasRewriteBeside(h.getContent())
		if (hidesRewrite || n.conflictsWithReader(h.Flags) || t.hasOtherAppendNode(n, h.Flags)) && t.redirectOpen(n, h.openerThreadID, h.Flags) {
			return false
		}
	}
	if fstree.IsAppending(h.Flags) && t.appendNodes[n.FileID] == nil {
		t.appendNodes[n.FileID] = n
	}
	if fstree.CanTransfer(h.Flags) && n.expectsTransfers() {
		// From now on no stat lowers the size under a transfer.
		n.getPages()
	}
	return true
}

// noteRelease follows the removal of open from its node. It requires t.mutex.
func (t *Table) noteRelease(open *OpenFile) {
	n := open.Node
	if fstree.IsAppending(open.Flags) && t.appendNodes[n.FileID] == n && !n.hasOpenFile(fstree.IsAppending) {
		delete(t.appendNodes, n.FileID)
	}
	if fstree.IsWritable(open.Flags) && open.getContent() != nil {
		t.replay.noteClose(n)
	}
}

// indexNode adds a decoded node to the indexes.
func (t *Table) indexNode(n *Node) {
	if n.FileType != unix.S_IFREG {
		return
	}
	if n.isInVolume && n.hasOpenFile(fstree.IsAppending) {
		t.appendNodes[n.FileID] = n
	}
	if n.parent == nil {
		t.replay.addDisplaced(n)
	} else {
		n.lastParent = n.parent.Directory
	}
}

// AddLookup counts one reference of the kernel to found, and returns its node and the size to cache. isCached
// says that the kernel may use the name without another lookup.
func (c *Cache) AddLookup(r Caller, at *Location, found *fstree.Entry, isCached bool) (*Node, int64) {
	for {
		n, size := c.nodes.addLookup(r.GetThreadID(), at, found, isCached)
		if n != nil {
			return n, size
		}
		c.findMissingFact(r, at)
	}
}

// lookupFact is a fact that the choice of a node rarely needs, and that takes time to find.
type lookupFact uint8

const (
	noFact lookupFact = iota
	// factOpensReader says that the caller opens the file for reading.
	factOpensReader
	// factCovered says that a mount covers the name in some namespace.
	factCovered
	factCount
)

type lookupFacts struct {
	isKnown, isTrue [factCount]bool
	// missing is the fact that chooseNode has asked for.
	missing lookupFact
	// isContended says that the name has recently needed another node.
	isContended bool
}

func (f *lookupFacts) test(fact lookupFact) bool {
	if !f.isKnown[fact] && f.missing == noFact {
		f.missing = fact
	}
	return f.isTrue[fact]
}

func (c *Cache) findMissingFact(r Caller, at *Location) {
	facts := &at.facts
	if facts.missing == factCovered {
		facts.isTrue[factCovered] = c.isMountPoint(r, at)
	} else {
		// After an error the open finds the conflict.
		call, _ := r.GetCall()
		flags, isOpen := call.GetOpenFlags()
		facts.isTrue[factOpensReader] = isOpen && fstree.CanTransfer(flags) && !fstree.IsAppending(flags) && flags&unix.O_PATH == 0
	}
	facts.isKnown[facts.missing], facts.missing = true, noFact
}

// nodeChoice is the answer to a lookup.
type nodeChoice struct {
	// node is nil for a new one.
	node *Node
	// isReserved says that the new node is only for the thread's open.
	isReserved bool
	// isForced says that node is returned although it may have another content.
	isForced bool
}

// chooseNode takes named, the node that the name has, or nil. The result is void if it sets facts.missing. It requires t.mutex.
func (t *Table) chooseNode(threadID uint32, named *Node, found *fstree.Entry, facts *lookupFacts) (choice nodeChoice) {
	repeated := t.redirections.findOpen(threadID)
	choice.isReserved = repeated != nil && found.GetMode()&unix.S_IFMT == unix.S_IFREG
	switch {
	case named == nil || !named.isSameObject(found):
		return choice
	case named.FileType != unix.S_IFREG:
		return nodeChoice{node: named}
	}
	facts.isContended = isWithin(contentionPeriod, named.displacedAt)
	switch {
	case repeated != nil:
		if shared := t.findAppendNode(named, repeated.flags); shared != nil {
			choice = nodeChoice{node: shared, isForced: true}
		} else if named.reservedThreadID == threadID && !named.hasOtherContent(found) {
			choice.node = named
		}
	case named.reservedThreadID != 0 && named.reservedThreadID != threadID, named.hasOtherContent(found):
	case named.contendedAt != 0 && named.hasRewrite() && isWithin(contentionPeriod, named.contendedAt):
	case named.conflictsWithReader(unix.O_RDONLY) && facts.test(factOpensReader):
		choice.isReserved = true
	default:
		choice.node = named
	}
	if choice.node != named && named.unopenedLookupCount > 0 && facts.test(factCovered) {
		if repeated != nil {
			repeated.isCovered = true
		}
		return nodeChoice{node: named, isForced: true}
	}
	return choice
}

// recordChoice follows a lookup that returns n instead of named. It requires t.mutex.
func (t *Table) recordChoice(threadID uint32, named, n *Node, found *fstree.Entry, choice *nodeChoice) {
	latest := &t.latestLookups[threadID%latestLookupCount]
	if latest.threadID != threadID || latest.node != n || !latest.isDisplacing || !latest.isPending {
		n.unopenedLookupCount++
	}
	*latest = latestLookup{threadID: threadID, node: n, key: found.Key, isPending: true, isDisplacing: named != nil && named != n}
	if !choice.isForced {
		n.generation = found.Generation
	}
	if choice.isReserved && n != named {
		n.reservedThreadID = threadID
	}
	if repeated := t.redirections.byThread[threadID]; repeated != nil && repeated.isStat {
		repeated.found = new(*found)
	}
	if named != nil && named != n && named.FileType == unix.S_IFREG && named.isSameObject(found) {
		n.contendedAt, n.displacedAt = named.contendedAt, clock.Now()
		t.replay.removeDisplaced(n)
		t.replay.addDisplaced(named)
	}
}

// StatContext is what has preceded a request for attributes on its thread.
type StatContext struct {
	// MayFollowLookup is false if the call has not looked the name up.
	MayFollowLookup bool
	// HasLeftName says that the file has been renamed or removed since the thread's lookup.
	HasLeftName bool
	// IsRepeated says that the call follows RedirectStat. FoundAtLookup is then nil for a path without a lookup, such as /proc/self/fd/3.
	IsRepeated    bool
	FoundAtLookup *fstree.Entry
}

// TakeStatContext takes a stat of n that shows found. It ends the redirection of a stat.
func (t *Table) TakeStatContext(threadID uint32, n *Node, found *fstree.Entry) (result StatContext) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if repeated := t.redirections.byThread[threadID]; repeated != nil && repeated.isStat {
		t.redirections.remove(threadID)
		result.IsRepeated, result.FoundAtLookup = true, repeated.found
	}
	latest := &t.latestLookups[threadID%latestLookupCount]
	isAfterLookup := latest.threadID == threadID && latest.node == n && latest.isPending
	result.MayFollowLookup = isAfterLookup || latest.threadID != threadID
	result.HasLeftName = isAfterLookup && n.isInVolume && (latest.key != found.Key || found.IsUnlinked)
	return result
}

// RedirectStat precedes an ESTALE that makes the kernel repeat the thread's stat.
func (t *Table) RedirectStat(threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.redirections.add(threadID, &redirection{isStat: true})
}
