package mount

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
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
	mappers map[*handle]uint32
	// mappedOffsets has the offsets of the latest pages that mappings have got, and mappedDropCount
	// is pageRead.dropCount of the last.
	mappedOffsets   []int64
	mappedDropCount uint64
	// reads are unanswered, so the kernel has locked their pages.
	reads []byteRange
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
func (n *node) getPages() *pageCache {
	if n.pages.Load() == nil {
		n.pages.CompareAndSwap(nil, new(pageCache))
	}
	return n.pages.Load()
}

// pageRead is one READ request that fills the page cache.
type pageRead struct {
	byteRange
	fs     *fileSystem
	node   *node
	pages  *pageCache
	handle *handle
	read   readpass.Read
	// transfer is nil for a mapping.
	transfer *callers.Transfer
	threadID uint32
	// version is nil for uncommitted content.
	version *fstree.Record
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

func (fs *fileSystem) readPages(r *request, n *node, h *handle) error {
	read := &pageRead{fs: fs, node: n, pages: n.getPages(), handle: h, read: h.newRead(r), threadID: r.Pid}
	read.byteRange = byteRange{read.read.Start, read.read.End}
	read.hasDirectFlag = fusedevice.GetInput[fuse.ReadIn](r).Flags&unix.O_DIRECT != 0
	read.read.HasDirectFlag = read.hasDirectFlag
	read.pages.mutex.Lock()
	read.pages.reads = append(read.pages.reads, read.byteRange)
	read.pages.mutex.Unlock()
	err := read.fillReply(r)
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
	releaseData, replyEnd := r.ReleaseData, read.start+int64(len(r.Data))
	if read.transfer != nil && replyEnd < read.end {
		read.pages.addHolder(r.Pid)
	}
	r.ReleaseData = func() {
		if releaseData != nil {
			releaseData()
		}
		read.finish(err == nil, replyEnd)
	}
	return err
}

// inspectCaller sets p.transfer if r belongs to a transfer.
func (p *pageRead) inspectCaller(r *request) error {
	if !p.hasDirectFlag && p.handle.isSwitched.Swap(false) {
		// F_SETFL has cleared the flag.
		p.handle.isBypassing.Store(false)
	}
	if !fstree.CanTransfer(p.handle.flags) || p.handle.isBypassing.Load() {
		return nil
	}
	// Inspecting the caller may block.
	r.GetContext()
	call, err := callers.Inspect(r)
	transfer, isTransfer := call.GetTransfer()
	if err == nil && isTransfer {
		p.transfer = &transfer
	}
	return err
}

func (p *pageRead) fillReply(r *request) error {
	err := p.read.Begin(&p.handle.pass)
	if err == nil {
		err = p.inspectCaller(r)
	}
	if err != nil {
		return err
	}
	_, fileID := p.handle.file.Load().getLocation()
	if p.transfer == nil {
		p.addMapper(r, fileID)
		return p.readForMapping(r)
	}
	mayUsePages := p.switchDescriptors(fileID)
	transfer := describeTransfer(p.transfer)
	transfer.KernelSize = p.getKernelSize()
	p.read.SetTransfer(transfer)
	source, err := p.handle.readChosen(r, &p.read, func(current *clientcore.Object) (*clientcore.Object, error) {
		version, err := p.read.Choose(current)
		if err == nil && p.node.isMappedTo(&fstree.Entry{Info: version.Info}) {
			err = p.unpinForTransfer(r)
		}
		p.setVersion((*fstree.Record)(version), (*fstree.Record)(current))
		return version, err
	})
	if err != nil || len(r.Data) == 0 {
		return err
	}
	p.read.Finish(source, int64(len(r.Data)))
	for h, mayUse := range mayUsePages {
		if source.Version != nil {
			h.pass.NoteSharedPages(source.Version, p.start+int64(len(r.Data)), mayUse)
		}
	}
	return nil
}

// switchDescriptors precedes the read for a transfer, so that no call that begins after the read
// can use its pages. After a failure a descriptor depends on the dropping of the pages. The result
// has the node's readers, and says of each whether a call that has begun may use the pages.
func (p *pageRead) switchDescriptors(fileID uint64) map[*handle]bool {
	p.fs.nodes.requirePrivateNodes(p.node)
	_ = p.transfer.BypassPageCache(fileID)
	mayUsePages, byOpener := map[*handle]bool{p.handle: true}, make(map[uint32]bool)
	for _, h := range p.fs.nodes.getReaders(p.node, p.handle) {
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
func (t *nodeTable) getReaders(n *node, excluded *handle) (readers []*handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range n.openFiles {
		h, isHandle := open.Descriptor.(*handle)
		if isHandle && h != excluded && fstree.CanTransfer(open.flags) {
			readers = append(readers, h)
		}
	}
	return readers
}

func (p *pageRead) setVersion(version, current *fstree.Record) {
	p.version = version
	if version == current && !p.isPermanent {
		p.validUntil = p.fs.volume.store.Client.ReserveValidity(current.Key, current.Version)
	}
}

// waitForOtherContent returns once the pages of a version other than that of the reply
// have been dropped, so that the cache never holds two.
func (p *pageRead) waitForOtherContent(r *request) error {
	for {
		p.pages.mutex.Lock()
		served, hasPages := p.pages.served, len(p.pages.undropped) > 0
		p.pages.mutex.Unlock()
		hasVersions := served != nil && served.version != nil && p.version != nil
		if !hasPages || !hasVersions || served.version.Version == p.version.Version {
			return nil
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
	return p.fs.nodes.getSize(p.node)
}

// correctKernelSize precedes the reply. The kernel ends a transfer at its cached size,
// and pads a reply that ends earlier with zeros unless it lowers that size.
func (p *pageRead) correctKernelSize(r *request) error {
	kernelSize, replyEnd := p.getKernelSize(), p.start+int64(len(r.Data))
	if p.version != nil && p.version.Size > kernelSize {
		return p.fs.nodes.resizeForReader(p.node, func() error { return p.fs.growSizeDuringRead(r, p.node, p.version.Size) })
	}
	if p.transfer == nil {
		kernelSize = p.fs.nodes.getMaxSize(p.node)
	}
	if p.isPermanent && replyEnd < min(p.end, p.fs.nodes.getSize(p.node)) {
		// The fault repeats a failed read-ahead page by page. Zeros would replace its SIGBUS.
		if p.end-replyEnd >= pageSize && p.pages.takeNotification() {
			return unix.ESTALE
		}
		p.fs.nodes.setSize(p.node, replyEnd)
	}
	p.isShrinking = !p.isPermanent && replyEnd < min(p.end, kernelSize)
	if !p.isShrinking {
		return nil
	}
	return p.pages.beginShrink()
}

// growSizeDuringRead returns once the kernel has the size. The notification itself
// may go on waiting for the reply to r.
func (fs *fileSystem) growSizeDuringRead(r *request, n *node, size int64) error {
	var threadID atomic.Uint32
	var isDone atomic.Bool
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID.Store(uint32(unix.Gettid()))
		dropCount := n.getPages().dropCount.Load()
		fs.notifySize(n, size)
		isDone.Store(true)
		if n.getPages().dropCount.Load() != dropCount {
			// The page of r may have been dropped before the notification got its lock.
			fs.dropEmptyPage(n, size)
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

func (fs *fileSystem) growSize(n *node, size int64) {
	fs.notifySize(n, size)
	fs.dropEmptyPage(n, size)
}

// dropEmptyPage drops the page that notifySize leaves, for which the kernel
// would skip the read-ahead that correctKernelSize may fail.
func (fs *fileSystem) dropEmptyPage(n *node, size int64) {
	n.getPages().runDrop(func() { fs.server.InvalidatePages(n.id, size-1, 1) })
}

func (fs *fileSystem) notifySize(n *node, size int64) {
	n.getPages().runNotification(func() {
		n.getPages().recordGrowth(fs.nodes.getSize(n))
		fs.nodes.setSize(n, size)
		fs.server.GrowSize(n.id, size)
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
	p.repliedAt, p.lastHandleID = clock.Now(), p.fs.nodes.getLastID()
	p.pages.mutex.Lock()
	defer p.pages.mutex.Unlock()
	index := slices.Index(p.pages.reads, p.byteRange)
	p.pages.reads = slices.Delete(p.pages.reads, index, index+1)
	if isServed && p.transfer == nil && replyEnd > p.start {
		offsets := slices.Concat(p.pages.mappedOffsets, []int64{p.start})
		p.pages.mappedOffsets, p.pages.mappedDropCount = offsets[max(len(offsets)-maxMappedOffsets, 0):], p.dropCount
	}
	if !isServed || p.isPermanent {
		return
	}
	p.pages.undropped = append(p.pages.undropped, p)
	p.fs.undroppedReadCount.Add(1)
	p.pages.served, p.pages.servedEnd = p, max(p.pages.servedEnd, replyEnd)
	time.AfterFunc(max(p.validUntil-dropMargin-clock.Now(), minPageLifetime), func() { p.dropPages(replyEnd) })
}

func (p *pageRead) dropPages(replyEnd int64) {
	defer p.fs.undroppedReadCount.Add(-1)
	// The kernel drops the pages for each later open by itself.
	isReadable := func() bool { return p.fs.nodes.hasDescriptorUpTo(p.node, p.lastHandleID) }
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
		p.fs.nodes.setSize(p.node, replyEnd)
		p.pages.endShrink()
	}
	isDropped := isReadable()
	if isDropped {
		p.dropRange(p.byteRange)
	}
	p.pages.mutex.Lock()
	defer p.pages.mutex.Unlock()
	p.isFinished.Store(true)
	p.pages.undropped = slices.DeleteFunc(p.pages.undropped, func(other *pageRead) bool { return other == p })
	if isDropped && len(p.pages.undropped) == 0 {
		p.pages.servedEnd = 0
	}
}

func (p *pageRead) dropRange(whole byteRange) {
	p.pages.runDrop(func() {
		for _, part := range p.pages.excludeReads(whole) {
			p.fs.server.InvalidatePages(p.node.id, part.start, part.end-part.start)
		}
	})
}

// excludeReads returns the parts of whole that no unanswered read covers. The others
// have been dropped already, and a notification would wait for their new content.
func (c *pageCache) excludeReads(whole byteRange) []byteRange {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	parts := []byteRange{whole}
	for _, read := range c.reads {
		var remaining []byteRange
		for _, part := range parts {
			before := byteRange{part.start, min(part.end, read.start)}
			after := byteRange{max(part.start, read.end), part.end}
			remaining = append(remaining, before, after)
		}
		parts = slices.DeleteFunc(remaining, func(part byteRange) bool { return part.start >= part.end })
	}
	return parts
}

// waitForOutdatedPages precedes the reply to a stat that shows found, so that no later
// transfer uses older pages whose drop is late.
func (c *pageCache) waitForOutdatedPages(w waiter, found *fstree.Entry) error {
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
func (fs *fileSystem) canResizePages(n *node, size int64) bool {
	pages := n.getPages()
	pages.mutex.Lock()
	servedEnd, isReading := pages.servedEnd, len(pages.reads) > 0
	pages.mutex.Unlock()
	return size <= max(fs.nodes.getSize(n), 0) && size >= servedEnd && (!isReading || size >= fs.nodes.getMaxSize(n))
}

// dropAllPages waits for the node's unanswered reads.
func (fs *fileSystem) dropAllPages(w waiter, n *node) {
	pages := n.pages.Load()
	if pages != nil {
		w.GetContext()
		pages.runDrop(func() { fs.server.InvalidatePages(n.id, 0, 0) })
	}
}

// dropRestoredPages drops the pages that a previous worker has served.
func (fs *fileSystem) dropRestoredPages() {
	nodeIDs := make(map[uint64]bool)
	for _, open := range fs.nodes.getOpenFiles() {
		nodeIDs[open.node.id] = nodeIDs[open.node.id] || fstree.CanTransfer(open.flags)
	}
	for id, isReadable := range nodeIDs {
		if isReadable {
			fs.server.InvalidatePages(id, 0, 0)
		}
	}
}

func (t *nodeTable) getLastID() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastID
}

// hasDescriptorUpTo reports whether n has a readable descriptor with an ID of at most lastID.
func (t *nodeTable) hasDescriptorUpTo(n *node, lastID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(n.openFiles, func(open *openFile) bool {
		return open.id <= lastID && fstree.CanTransfer(open.flags)
	})
}
