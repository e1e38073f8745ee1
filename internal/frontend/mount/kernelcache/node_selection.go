package kernelcache

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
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

// Selector chooses the nodes of regular files. Table.mutex guards it.
type Selector struct {
	table        *Table
	redirections redirectionTable
	// appendNodes has, by FileID, the node of the file's appending descriptors. They share the kernel's lock and size.
	appendNodes map[uint64]*Node
}

func isWithin(period, startedAt time.Duration) bool {
	return startedAt != 0 && clock.Now()-startedAt < period
}

func (s *Selector) requirePrivateNodes(n *Node) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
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
	if n.GetMappedVersion() != nil ||
		n.hasOpenFile(fstree.IsReadable) && n.lastParent != nil && (n.lastParent.hasMappings.Load() || n.expectsTransfers()) {
		return true
	}
	return fstree.IsRewriting(flags) && slices.ContainsFunc(n.openFiles, func(open *OpenFile) bool {
		return open.handle != nil && !fstree.IsAppending(open.Flags) && open.openerThreadID != exemptThreadID
	})
}

// conflictsWithReader reports whether an open with flags could use the pages of a transfer on n, or the reverse.
func (n *Node) conflictsWithReader(flags uint32) bool {
	return fstree.CanTransfer(flags) && !fstree.IsAppending(flags) && n.hasOpenFile(fstree.CanTransfer) && n.expectsTransfers() && !n.isInOverlay()
}

// findAppendNode returns the node on which an open of the file of n with flags must append, or nil. It requires s.table.mutex.
func (s *Selector) findAppendNode(n *Node, flags uint32) *Node {
	if !fstree.IsAppending(flags) {
		return nil
	}
	shared := s.appendNodes[n.FileID]
	if shared == nil || shared.Tree != n.Tree || shared.Key != n.Key || shared.GetMappedVersion() != nil ||
		flags&unix.O_TRUNC != 0 && shared.conflictsWithTruncation(flags, 0) {
		return nil
	}
	return shared
}

func (s *Selector) hasOtherAppendNode(n *Node, flags uint32) bool {
	shared := s.findAppendNode(n, flags)
	return shared != nil && shared != n
}

// GetOpenedNode is GetNode, NoteOpen and GetSize for an OPEN.
func (s *Selector) GetOpenedNode(threadID uint32, id uint64) (_ *Node, _ fstree.Address, size int64, _ error) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	n := s.table.useNode(threadID, id)
	if n == nil {
		return nil, fstree.Address{}, 0, unix.ESTALE
	}
	s.noteOpen(n, threadID)
	return n, n.Address, n.size, nil
}

// NoteOpen records that the thread's latest lookup, if that has returned n, was for an open.
func (s *Selector) NoteOpen(n *Node, threadID uint32) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.noteOpen(n, threadID)
}

// noteOpen requires s.table.mutex.
func (s *Selector) noteOpen(n *Node, threadID uint32) {
	if latest := &s.table.latestLookups[threadID%latestLookupCount]; latest.threadID == threadID && latest.node == n && latest.isPending {
		latest.isPending = false
		n.unopenedLookupCount--
	}
}

// BeginTruncation precedes an open of n with O_TRUNC, which cannot be undone. Unless it fails, EndTruncation must follow AddFile.
func (c *Cache) BeginTruncation(r Caller, n *Node, flags uint32) error {
	s := &c.nodes.Selector
	isAdmitted, isContended := s.tryBeginTruncation(n, flags, 0)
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
		isAdmitted, _ = s.tryBeginTruncation(n, flags, exemptThreadID)
	}
	if !isAdmitted {
		if err := s.forceTruncation(n, r.GetThreadID(), flags); err != nil {
			return err
		}
	}
	// The kernel is about to cache the size zero, at which a transfer without O_DIRECT ends.
	for _, h := range c.nodes.getReaders(n, nil) {
		h.bypassPageCache(r, h.openerThreadID, n.FileID, false)
	}
	return nil
}

func (s *Selector) tryBeginTruncation(n *Node, flags, exemptThreadID uint32) (isAdmitted, isContended bool) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if n.conflictsWithTruncation(flags, exemptThreadID) || s.hasOtherAppendNode(n, flags) {
		return false, isWithin(contentionPeriod, n.contendedAt)
	}
	n.beginTruncation(flags)
	return true, false
}

// forceTruncation takes an open that conflicts.
func (s *Selector) forceTruncation(n *Node, threadID, flags uint32) error {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	repeated := s.redirections.findOpen(threadID)
	if repeated == nil {
		s.redirectOpen(n, threadID, flags)
		return unix.ESTALE
	}
	if repeated.isCovered && n.pages.Load().hasMappers() {
		// This node would give its mappers SIGBUS, and another would detach the mount.
		s.redirections.remove(threadID)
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
func (s *Selector) EndTruncation(n *Node, flags uint32) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if fstree.IsRewriting(flags) {
		n.openingRewriteCount--
	}
}

// admitOpen reports whether h may join its node. It requires s.table.mutex.
func (s *Selector) admitOpen(h *OpenFile) bool {
	n := h.Node
	if h.Flags&unix.O_TRUNC == 0 {
		hidesRewrite := !fstree.IsAppending(h.Flags) && n.hasRewriteBeside(h.getContent())
		if (hidesRewrite || n.conflictsWithReader(h.Flags) || s.hasOtherAppendNode(n, h.Flags)) && s.redirectOpen(n, h.openerThreadID, h.Flags) {
			return false
		}
	}
	if fstree.IsAppending(h.Flags) && s.appendNodes[n.FileID] == nil {
		s.appendNodes[n.FileID] = n
	}
	if fstree.CanTransfer(h.Flags) && n.expectsTransfers() {
		// From now on no stat lowers the size under a transfer.
		n.getPages()
	}
	return true
}

// noteRelease follows the removal of open from its node. It requires s.table.mutex.
func (s *Selector) noteRelease(open *OpenFile) {
	n := open.Node
	if fstree.IsAppending(open.Flags) && s.appendNodes[n.FileID] == n && !n.hasOpenFile(fstree.IsAppending) {
		delete(s.appendNodes, n.FileID)
	}
	if fstree.IsWritable(open.Flags) && open.getContent() != nil {
		s.table.replay.noteClose(n)
	}
}

// indexNode adds a decoded node to the indexes.
func (s *Selector) indexNode(n *Node) {
	if n.FileType != unix.S_IFREG {
		return
	}
	if n.isInVolume && n.hasOpenFile(fstree.IsAppending) {
		s.appendNodes[n.FileID] = n
	}
	if n.parent == nil {
		s.table.replay.addDisplaced(n)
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
	// factMayMount says that the call may attach a mount to the file, or give a descriptor for that.
	factMayMount
	factCount
)

type lookupFacts struct {
	isKnown, isTrue [factCount]bool
	// missing is the fact that chooseNode has asked for.
	missing lookupFact
}

func (f *lookupFacts) test(fact lookupFact) bool {
	if !f.isKnown[fact] && f.missing == noFact {
		f.missing = fact
	}
	return f.isTrue[fact]
}

func (c *Cache) findMissingFact(r Caller, at *Location) {
	facts := &at.facts
	switch facts.missing {
	case factCovered:
		facts.isTrue[factCovered] = c.isMountPoint(r, at)
	case factMayMount:
		if !c.nodes.IsReplayThread(r.GetThreadID()) {
			call, err := r.GetCall()
			facts.isTrue[factMayMount] = err != nil || call.MayLeadToMount()
		}
	default:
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
	// excludesMounts is the new value of that field of the node.
	excludesMounts bool
}

// chooseNode takes named, the node that the name has, or nil. The result is void if it sets facts.missing. It requires s.table.mutex.
func (s *Selector) chooseNode(threadID uint32, named *Node, found *fstree.Entry, facts *lookupFacts) (choice nodeChoice) {
	repeated := s.redirections.findOpen(threadID)
	choice.isReserved = repeated != nil && found.GetMode()&unix.S_IFMT == unix.S_IFREG
	switch {
	case named == nil || !named.isSameObject(found):
		return choice
	case named.FileType != unix.S_IFREG:
		return nodeChoice{node: named}
	}
	switch {
	case repeated != nil:
		if shared := s.findAppendNode(named, repeated.flags); shared != nil {
			choice = nodeChoice{node: shared, isForced: true}
		} else if named.reservedThreadID == threadID && !named.hasOtherContent(found) {
			choice.node = named
		}
	case named.isBeingReplaced, named.reservedThreadID != 0 && named.reservedThreadID != threadID, named.hasOtherContent(found):
	case named.contendedAt != 0 && named.hasRewrite() && isWithin(contentionPeriod, named.contendedAt):
	case named.conflictsWithReader(unix.O_RDONLY) && facts.test(factOpensReader):
		choice.isReserved = true
	default:
		choice.node = named
	}
	mayBeCovered := named.unopenedLookupCount > 0 && !named.excludesMounts
	if choice.node != named && mayBeCovered && facts.test(factCovered) {
		if repeated != nil {
			repeated.isCovered = true
		}
		return nodeChoice{node: named, isForced: true}
	}
	named.isBeingReplaced = named.isBeingReplaced || facts.missing == factCovered
	// While the name would need more than one listing in MountPointLifetime, its lookups are inspected instead.
	isInspected := choice.node == nil && mayBeCovered || (choice.node == nil || choice.node == named) && named.excludesMounts
	choice.excludesMounts = isInspected && isWithin(MountPointLifetime, named.displacedAt) && !facts.test(factMayMount)
	return choice
}

// recordChoice follows a lookup that returns n instead of named. It requires s.table.mutex.
func (s *Selector) recordChoice(threadID uint32, named, n *Node, found *fstree.Entry, choice *nodeChoice) {
	latest := &s.table.latestLookups[threadID%latestLookupCount]
	if latest.threadID != threadID || latest.node != n || !latest.isDisplacing || !latest.isPending {
		n.unopenedLookupCount++
	}
	*latest = latestLookup{threadID: threadID, node: n, key: found.Key, isPending: true, isDisplacing: named != nil && named != n}
	n.excludesMounts = choice.excludesMounts
	if n.FileType == unix.S_IFREG {
		s.table.silentLookups[threadID%latestLookupCount].add(threadID, n)
	}
	if named != nil {
		named.isBeingReplaced = false
	}
	if !choice.isForced {
		n.generation = found.Generation
	}
	if choice.isReserved && n != named {
		n.reservedThreadID = threadID
	}
	if repeated := s.redirections.byThread[threadID]; repeated != nil && repeated.isStat {
		repeated.found = new(*found)
	}
	if named != nil && named != n && named.FileType == unix.S_IFREG && named.isSameObject(found) {
		n.contendedAt, n.displacedAt = named.contendedAt, clock.Now()
		s.table.replay.removeDisplaced(n)
		s.table.replay.addDisplaced(named)
	}
}
