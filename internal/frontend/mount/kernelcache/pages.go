package kernelcache

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// Transfers (sendfile, splice and copy_file_range) and mappings use the kernel's page
// cache despite direct I/O. A descriptor that could read those pages is switched to
// O_DIRECT, and the pages are dropped at the end of their lease unless every
// descriptor has been. See journal/page-cache.md.
const (
	// dropMargin is how long before the end of the lease pages are dropped, to allow
	// for a late timer. minPageLifetime lets the caller use them once.
	dropMargin, minPageLifetime = 1500 * time.Microsecond, 200 * time.Microsecond
	// maxShrinkWait bounds the time that a caller needs to process a short read. That
	// cannot be observed of a mapping, which always gets mappingShrinkWait.
	maxShrinkWait, mappingShrinkWait = time.Second, 20 * time.Millisecond
)

var pageSize = int64(os.Getpagesize())

// pageCache is what the mount knows of a node's pages in the kernel.
type pageCache struct {
	// mapped is the version that the node's mappings show, or nil.
	mapped atomic.Pointer[fstree.Record]
	// bypassedVersion is the latest version for which a poll has set O_DIRECT again.
	bypassedVersion atomic.Uint64
	// dropCount increases before and after each drop of pages by a notification, and at each open.
	dropCount atomic.Uint64

	mutex sync.Mutex
	// mappers has the thread of each handle's latest page fault.
	mappers map[*OpenFile]uint32
	// mappedOffsets has the offsets of the latest pages that mappings have got, and mappedDropCount
	// is pageRead.dropCount of the last.
	mappedOffsets   []int64
	mappedDropCount uint64
	// reads are unanswered, so the kernel has locked their pages.
	reads []*pageRead
	// undropped has the answered reads whose pages have yet to be dropped.
	undropped []*pageRead
	// servedEnd is the end of the content that those reads, or ones of closed descriptors, have left.
	servedEnd int64
	// served is the latest read whose pages an open descriptor may have used, or nil.
	served *pageRead
	// isNotified says that a notification may have overlapped the next request.
	isNotified bool
	// notificationCount counts the notifications under way, and shrinkCount the short reads
	// that the kernel has yet to apply. At least one of them is zero.
	notificationCount, shrinkCount int
	// holders has the threads whose transfers may still use a last page, even a dropped one.
	holders map[uint32]*callers.Progress
	// growingSizes has the size of each growth that is under way.
	growingSizes []int64
	// formerSizes has the cached sizes before the latest growths, newest first.
	formerSizes [8]int64
}

// getPages allocates the state at its first use, since few nodes need it.
func (n *Node) getPages() *pageCache {
	if n.pages.Load() == nil {
		n.pages.CompareAndSwap(nil, new(pageCache))
	}
	return n.pages.Load()
}

// pageRead is one READ request that fills the page cache.
type pageRead struct {
	readpass.Range
	cache  *Cache
	node   *Node
	pages  *pageCache
	handle *OpenFile
	// These three are valid until the reply.
	read   readpass.Read
	source PageSource
	data   []byte
	// transfer is nil for a mapping.
	transfer *callers.Transfer
	threadID uint32
	// version is nil for uncommitted content.
	version *fstree.Record
	// notedVersion is set before the node's readers learn of it.
	notedVersion atomic.Pointer[clientcore.Object]
	// concurrentReads were in pages.reads at some time during this one. pages.mutex guards it, and finish clears it.
	concurrentReads []*pageRead
	// lastEarlierHandleID is the last ID at the arrival. The kernel drops the pages before any later open returns.
	lastEarlierHandleID uint64
	// validUntil is zero if the content has no lease.
	validUntil, repliedAt time.Duration
	// lastHandleID is at least the ID of each descriptor that was open at the reply.
	lastHandleID uint64
	// dropCount is that of pages before the reply.
	dropCount uint64
	// isPermanent says that no descriptor can read the pages.
	isPermanent bool
	// isShrinking says that the reply ends before the size that the kernel has cached.
	isShrinking bool
	// hasDirectFlag says that the descriptor has O_DIRECT. A transfer has then begun before that was set.
	hasDirectFlag bool
	// isFinished says that dropPages has run.
	isFinished atomic.Bool
}

// ReadPages answers request, which fills the page cache. finish must follow the reply, even after an error.
func (c *Cache) ReadPages(r Caller, open *OpenFile, request *readpass.Read, source PageSource) (data []byte, finish func(), err error) {
	read := c.beginPageRead(open, request, source)
	err = read.fillReply(r)
	if err == nil {
		err = read.waitForOtherContent(r)
	}
	if err == nil && read.transfer != nil {
		err = read.waitForGrowth(r)
	}
	if err == nil {
		err = read.correctKernelSize(r)
	}
	read.dropCount = read.pages.dropCount.Load()
	data, read.data, read.source, read.read = read.data, nil, nil, readpass.Read{}
	replyEnd, isServed := read.Start+int64(len(data)), err == nil
	if read.transfer != nil && replyEnd < read.End {
		read.pages.addHolder(read.threadID)
	}
	return data, func() { read.finish(isServed, replyEnd) }, err
}

func (c *Cache) beginPageRead(open *OpenFile, request *readpass.Read, source PageSource) *pageRead {
	read := &pageRead{
		Range: request.Range, cache: c, node: open.Node, pages: open.Node.getPages(), lastEarlierHandleID: c.nodes.getLastID(),
		handle: open, read: *request, source: source, threadID: request.Caller.GetThreadID(), hasDirectFlag: request.HasDirectFlag,
	}
	read.pages.addRead(read)
	return read
}

func (c *pageCache) addRead(read *pageRead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, other := range c.reads {
		other.concurrentReads = append(other.concurrentReads, read)
	}
	read.concurrentReads = slices.Clone(c.reads)
	c.reads = append(c.reads, read)
}

// inspectCaller sets p.transfer if r belongs to a transfer.
func (p *pageRead) inspectCaller(r Caller) error {
	if !p.hasDirectFlag && p.handle.pageState.isSwitched.Swap(false) {
		// F_SETFL has cleared the flag.
		p.handle.pageState.isBypassing.Store(false)
	}
	if !fstree.CanTransfer(p.handle.Flags) || p.handle.pageState.isBypassing.Load() {
		return nil
	}
	// Inspecting the caller may block.
	r.GetContext()
	call, err := r.GetCall()
	transfer, isTransfer := call.GetTransfer()
	if err == nil && isTransfer {
		p.transfer = &transfer
	}
	return err
}

func (p *pageRead) fillReply(r Caller) error {
	err := p.read.Begin(p.handle.pass)
	if err == nil {
		err = p.inspectCaller(r)
	}
	if err != nil {
		return err
	}
	_, fileID := p.handle.getContent().GetLocation()
	if p.transfer == nil {
		mayBeTransferring := p.addMapper(r, fileID)
		err = p.readForMapping(r)
		if err == nil && len(p.data) > 0 {
			p.noteMappedPages(mayBeTransferring)
		}
		return err
	}
	mayUsePages := p.switchDescriptors(fileID)
	transfer := DescribeTransfer(p.transfer)
	transfer.KernelSize = p.getKernelSize()
	p.read.SetTransfer(transfer)
	var source readpass.Source
	p.data, source, err = p.source.ReadChosen(&p.read, func(current *clientcore.Object) (*clientcore.Object, error) {
		version, err := p.read.Choose(current)
		if err == nil && p.node.IsMappedTo(&fstree.Entry{Info: version.Info}) {
			err = p.unpinForTransfer(r)
		}
		p.setVersion((*fstree.Record)(version), (*fstree.Record)(current))
		return version, err
	})
	if err != nil || len(p.data) == 0 {
		return err
	}
	p.read.Finish(source, int64(len(p.data)))
	if source.Version != nil {
		p.noteSharedPages(source.Version, mayUsePages)
	}
	return nil
}

// noteSharedPages takes the result of switchDescriptors, and precedes the reply.
func (p *pageRead) noteSharedPages(version *clientcore.Object, mayUsePages map[*OpenFile]bool) {
	p.notedVersion.Store(version)
	for h, mayUse := range mayUsePages {
		h.pass.NoteSharedPages(version, p.Start+int64(len(p.data)), mayUse)
	}
	p.pages.mutex.Lock()
	concurrentReads := p.concurrentReads
	p.pages.mutex.Unlock()
	// No drop for this read has reached their pages, so the call may use both, unless its open has dropped them.
	// That is possible because finish may run long after the reply.
	for _, other := range concurrentReads {
		if otherVersion := other.notedVersion.Load(); otherVersion != nil && p.handle.ID <= other.lastEarlierHandleID {
			p.handle.pass.NoteSharedPages(otherVersion, other.End, true)
		}
	}
}

// switchDescriptors precedes the read for a transfer, so that no call that begins after the read
// can use its pages. After a failure a descriptor depends on the dropping of the pages. The result
// has the node's readers, and says of each whether a call that has begun may use the pages.
func (p *pageRead) switchDescriptors(fileID uint64) map[*OpenFile]bool {
	p.cache.nodes.Selector.requirePrivateNodes(p.node)
	_ = p.transfer.BypassPageCache(fileID)
	mayUsePages, byOpener := map[*OpenFile]bool{p.handle: true}, make(map[uint32]bool)
	for _, h := range p.cache.nodes.getReaders(p.node, p.handle) {
		if _, isKnown := byOpener[h.openerThreadID]; !isKnown {
			bypass, err := callers.BypassPageCache(h.openerThreadID, fileID)
			byOpener[h.openerThreadID] = err != nil || bypass.FoundCount == 0 || bypass.ChangedCount > 0
		}
		// If this call has outlasted the pages of its first request, so may another's.
		mayUsePages[h] = byOpener[h.openerThreadID] || p.hasDirectFlag
	}
	return mayUsePages
}

// getReaders returns the handles of n that can read, except excluded.
func (t *Table) getReaders(n *Node, excluded *OpenFile) (readers []*OpenFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range n.openFiles {
		if open.handle != nil && open != excluded && fstree.CanTransfer(open.Flags) {
			readers = append(readers, open)
		}
	}
	return readers
}

func (p *pageRead) setVersion(version, current *fstree.Record) {
	p.version = version
	if version == current && !p.isPermanent {
		p.validUntil = p.cache.config.Client.ReserveValidity(current.Key, current.Version)
	}
}

// waitForOtherContent returns once the pages of a version other than that of the reply
// have been dropped, so that the cache never holds two.
func (p *pageRead) waitForOtherContent(r Caller) error {
	for deadline := clock.Now() + maxIdleWait; ; {
		p.pages.mutex.Lock()
		served, undropped := p.pages.served, slices.Clone(p.pages.undropped)
		p.pages.mutex.Unlock()
		hasVersions := served != nil && served.version != nil && p.version != nil
		if len(undropped) == 0 || !hasVersions || served.version.Version == p.version.Version {
			return nil
		}
		if clock.Now() > deadline {
			// A drop that began before this request arrived may be waiting for its locked pages. A new one skips them.
			return p.cache.CallKernel(r, func(context.Context) error {
				for _, read := range undropped {
					p.dropRange(read.Range)
				}
				return nil
			})
		}
		err := clock.Sleep(r.GetContext(), minPageLifetime)
		if err != nil {
			return err
		}
	}
}

func (p *pageRead) getKernelSize() int64 {
	if p.transfer != nil {
		size, err := p.transfer.GetInputSize()
		if err == nil {
			return size
		}
	}
	return p.cache.nodes.GetSize(p.node)
}

// correctKernelSize precedes the reply. The kernel ends a transfer at its cached size,
// and pads a reply that ends earlier with zeros unless it lowers that size.
func (p *pageRead) correctKernelSize(r Caller) error {
	kernelSize, replyEnd := p.getKernelSize(), p.Start+int64(len(p.data))
	if p.version != nil && p.version.Size > kernelSize {
		return p.cache.resizeForReader(p.node, func() error { return p.cache.growSizeDuringRead(r, p.node, p.version.Size) })
	}
	if p.transfer == nil {
		kernelSize = p.cache.getMaxSize(p.node)
	}
	if p.isPermanent && replyEnd < min(p.End, p.cache.nodes.GetSize(p.node)) {
		// The fault repeats a failed read-ahead page by page. Zeros would replace its SIGBUS.
		if p.End-replyEnd >= pageSize && p.pages.takeNotification() {
			return unix.ESTALE
		}
		p.cache.nodes.SetSize(p.node, replyEnd)
	}
	p.isShrinking = !p.isPermanent && replyEnd < min(p.End, kernelSize)
	if p.isShrinking && p.transfer != nil && p.lowerKernelSize(r, replyEnd) {
		p.isShrinking = false
	}
	if !p.isShrinking {
		return nil
	}
	return p.pages.beginShrink()
}

// growSizeDuringRead returns once the kernel has the size. The notification itself
// may go on waiting for the reply to r.
func (c *Cache) growSizeDuringRead(r Caller, n *Node, size int64) error {
	var threadID atomic.Uint32
	var isDone atomic.Bool
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID.Store(uint32(unix.Gettid()))
		dropCount := n.getPages().dropCount.Load()
		c.notifySize(n, size)
		isDone.Store(true)
		if n.getPages().dropCount.Load() != dropCount {
			// The page of r may have been dropped before the notification got its lock.
			c.dropEmptyPage(n, size)
		}
	}()
	for !isDone.Load() && !callers.IsBlockedIn(threadID.Load(), unix.SYS_WRITEV) {
		err := clock.Sleep(r.GetContext(), minPageLifetime)
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cache) growSize(n *Node, size int64) {
	c.notifySize(n, size)
	c.dropEmptyPage(n, size)
}

// dropEmptyPage drops the page that notifySize leaves, for which the kernel
// would skip the read-ahead that correctKernelSize may fail.
func (c *Cache) dropEmptyPage(n *Node, size int64) {
	n.getPages().runDrop(func() { c.config.Kernel.InvalidatePages(n.ID, size-1, 1) })
}

func (c *Cache) notifySize(n *Node, size int64) {
	n.getPages().runNotification(func() {
		n.getPages().recordGrowth(c.nodes.GetSize(n))
		c.nodes.SetSize(n, size)
		c.config.Kernel.GrowSize(n.ID, size)
	})
}

func (c *pageCache) recordGrowth(formerSize int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	copy(c.formerSizes[1:], c.formerSizes[:])
	c.formerSizes[0] = formerSize
}

// hasGrownFrom reports whether a call that began before a growth may have ended at size. c may be nil.
func (c *pageCache) hasGrownFrom(size int64) bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.formerSizes[:], size)
}

// isEmpty reports whether the kernel has no pages. c may be nil.
func (c *pageCache) isEmpty() bool {
	if c == nil {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.reads) == 0 && len(c.undropped) == 0 && len(c.mappers) == 0
}

// finish follows the reply.
func (p *pageRead) finish(isServed bool, replyEnd int64) {
	p.repliedAt, p.lastHandleID = clock.Now(), p.cache.nodes.getLastID()
	p.pages.mutex.Lock()
	defer p.pages.mutex.Unlock()
	index := slices.Index(p.pages.reads, p)
	p.pages.reads, p.concurrentReads = slices.Delete(p.pages.reads, index, index+1), nil
	if isServed && p.transfer == nil && replyEnd > p.Start {
		offsets := slices.Concat(p.pages.mappedOffsets, []int64{p.Start})
		p.pages.mappedOffsets, p.pages.mappedDropCount = offsets[max(len(offsets)-maxMappedOffsets, 0):], p.dropCount
	}
	if !isServed || p.isPermanent {
		return
	}
	p.pages.undropped = append(p.pages.undropped, p)
	p.cache.undroppedReadCount.Add(1)
	p.pages.served, p.pages.servedEnd = p, max(p.pages.servedEnd, replyEnd)
	time.AfterFunc(max(p.validUntil-dropMargin-clock.Now(), minPageLifetime), func() { p.dropPages(replyEnd) })
}

func (p *pageRead) dropPages(replyEnd int64) {
	defer p.cache.undroppedReadCount.Add(-1)
	// The kernel drops the pages for each later open by itself.
	isReadable := func() bool { return p.cache.nodes.hasDescriptorUpTo(p.node, p.lastHandleID) }
	deadline := p.repliedAt + maxShrinkWait
	if p.transfer == nil {
		deadline = p.repliedAt + mappingShrinkWait
	}
	var progress callers.Progress
	for p.isShrinking && p.getKernelSize() > replyEnd && isReadable() {
		if clock.Now() >= deadline && progress.HasAdvanced(p.threadID) {
			break
		}
		time.Sleep(minPageLifetime)
	}
	if p.isShrinking {
		p.cache.nodes.SetSize(p.node, replyEnd)
		p.pages.endShrink()
	}
	isDropped := isReadable()
	if isDropped {
		p.dropRange(p.Range)
	}
	p.pages.mutex.Lock()
	defer p.pages.mutex.Unlock()
	p.isFinished.Store(true)
	p.pages.undropped = slices.DeleteFunc(p.pages.undropped, func(other *pageRead) bool { return other == p })
	if isDropped && len(p.pages.undropped) == 0 {
		p.pages.servedEnd = 0
	}
}

func (p *pageRead) dropRange(whole readpass.Range) {
	p.pages.runDrop(func() {
		for _, part := range p.pages.excludeReads(whole) {
			p.cache.config.Kernel.InvalidatePages(p.node.ID, part.Start, part.End-part.Start)
		}
	})
}

// excludeReads returns the parts of whole that no unanswered read covers. The others
// have been dropped already, and a notification would wait for their new content.
func (c *pageCache) excludeReads(whole readpass.Range) []readpass.Range {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	parts := []readpass.Range{whole}
	for _, read := range c.reads {
		var remaining []readpass.Range
		for _, part := range parts {
			before := readpass.Range{Start: part.Start, End: min(part.End, read.Start)}
			after := readpass.Range{Start: max(part.Start, read.End), End: part.End}
			remaining = append(remaining, before, after)
		}
		parts = slices.DeleteFunc(remaining, func(part readpass.Range) bool { return part.Start >= part.End })
	}
	return parts
}

// waitForOutdatedPages precedes the reply to a stat that shows found, so that no later
// transfer uses older pages whose drop is late.
func (c *pageCache) waitForOutdatedPages(w fstree.Waiter, found *fstree.Entry) error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	outdated := slices.DeleteFunc(slices.Clone(c.undropped), func(read *pageRead) bool {
		return read.version != nil && read.version.Version == found.Version &&
			read.version.ChangeTime == found.ChangeTime && !read.isShrinking
	})
	c.mutex.Unlock()
	for slices.ContainsFunc(outdated, func(read *pageRead) bool { return !read.isFinished.Load() }) {
		err := clock.Sleep(w.GetContext(), minPageLifetime)
		if err != nil {
			return err
		}
	}
	return nil
}

// canResizePages reports whether the kernel may apply size to n, which has a page state. A smaller
// size makes it zero the rest of the last page in place, even if a transfer holds that page, and a
// larger one exposes the zeros of that page. A short read lowers the size without damage.
func (c *Cache) canResizePages(n *Node, size int64) bool {
	pages := n.getPages()
	pages.mutex.Lock()
	servedEnd, isReading := pages.servedEnd, len(pages.reads) > 0
	pages.mutex.Unlock()
	return size <= max(c.nodes.GetSize(n), 0) && size >= servedEnd && (!isReading || size >= c.getMaxSize(n))
}

// dropAllPages waits for the node's unanswered reads.
func (c *Cache) dropAllPages(w fstree.Waiter, n *Node) {
	pages := n.pages.Load()
	if pages != nil {
		w.GetContext()
		pages.runDrop(func() { c.config.Kernel.InvalidatePages(n.ID, 0, 0) })
	}
}

// DropRestoredPages drops the pages that a previous worker has served.
func (c *Cache) DropRestoredPages() {
	nodeIDs := make(map[uint64]bool)
	for _, open := range c.nodes.GetOpenFiles() {
		nodeIDs[open.Node.ID] = nodeIDs[open.Node.ID] || fstree.CanTransfer(open.Flags)
	}
	for id, isReadable := range nodeIDs {
		if isReadable {
			c.config.Kernel.InvalidatePages(id, 0, 0)
		}
	}
}

func (t *Table) getLastID() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastID
}

// hasDescriptorUpTo reports whether n has a readable descriptor with an ID of at most lastID.
func (t *Table) hasDescriptorUpTo(n *Node, lastID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(n.openFiles, func(open *OpenFile) bool {
		return open.ID <= lastID && fstree.CanTransfer(open.Flags)
	})
}

// DescribeTransfer returns what a pass needs to know of transfer.
func DescribeTransfer(transfer *callers.Transfer) *readpass.Transfer {
	output := transfer.GetOutput()
	result := &readpass.Transfer{
		Output: readpass.Output{Inode: output.Inode, IsSocket: output.IsSocket}, Length: transfer.Length, IsLimitedBySize: transfer.IsLimitedBySize,
	}
	if output.IsRegularFile {
		result.GetDestination = func() (readpass.Destination, error) {
			offset, err := transfer.GetOutputOffset()
			return readpass.Destination{Offset: offset, IsOverwrite: offset < output.Size}, err
		}
	}
	if transfer.IsLimitedBySize {
		result.KernelSize, _ = transfer.GetInputSize()
	}
	return result
}

// WaitForOutdatedPages precedes the reply to a stat that shows found. It returns once no older page is due to be dropped.
func (n *Node) WaitForOutdatedPages(w fstree.Waiter, found *fstree.Entry) error {
	return n.pages.Load().waitForOutdatedPages(w, found)
}

// HasGrownFrom reports whether a call that began before a growth of the cached size may have ended at size.
func (n *Node) HasGrownFrom(size int64) bool { return n.pages.Load().hasGrownFrom(size) }

// GrowForCopy follows a read for copy_file_range from a version of size bytes. The next call would otherwise end at the cached size.
func (c *Cache) GrowForCopy(w fstree.Waiter, n *Node, size int64) error {
	w.GetContext()
	return c.resizeForReader(n, func() error {
		c.growSize(n, size)
		return nil
	})
}

// HasUndroppedPages reports whether the drop of any page is due.
func (c *Cache) HasUndroppedPages() bool { return c.undroppedReadCount.Load() > 0 }
