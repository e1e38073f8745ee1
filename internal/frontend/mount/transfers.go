package mount

import (
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// A descriptor remembers the position of a transfer for at least cursorLifetime, or
// until maxCursorCount others have started.
const maxCursorCount, cursorLifetime = 4096, time.Minute

var (
	pageSize = int64(os.Getpagesize())
	// transferReadSize is the most that the kernel reads for one write to a socket.
	transferReadSize = 16 * pageSize
)

type cursorMap map[callers.Output]cursor

// cursorTable has a pass for each destination, because a server sends one descriptor
// to many sockets at a time.
type cursorTable struct {
	recent, older cursorMap
	// recentSize and olderSize are the memory of the versions, of which newestVersion is the last.
	recentSize, olderSize int64
	newestVersion         clientcore.Version
	rotatedAt             time.Duration
}

func (t *cursorTable) getCursor(output callers.Output) cursor {
	found, isFound := t.recent[output]
	if !isFound {
		return t.older[output]
	}
	return found
}

func (t *cursorTable) setCursor(output callers.Output, position cursor) {
	t.expireCursors()
	if t.recent == nil {
		t.recent, t.rotatedAt = make(cursorMap), clock.Now()
	}
	t.recent[output] = position
	if position.version.Version > t.newestVersion {
		t.newestVersion = position.version.Version
		t.recentSize += position.version.getMemorySize()
	}
}

func (t *cursorTable) expireCursors() {
	if len(t.recent) >= maxCursorCount || clock.Now()-t.rotatedAt > cursorLifetime {
		*t = cursorTable{older: t.recent, olderSize: t.recentSize, rotatedAt: clock.Now()}
	}
}

// transferRead is the part of a READ request that a transfer has asked for.
type transferRead struct {
	byteRange
	output callers.Output
	// call is the range of the whole system call.
	call       byteRange
	isPageRead bool
	// isAtFormerSize says that the kernel's cached size has grown from start.
	isAtFormerSize bool
	// kernelSize, unless zero, is the cached size at which the kernel will end the call.
	kernelSize int64
	// requestedAt is the clock time at which the request arrived.
	requestedAt time.Duration
}

// newTransferRead assumes that the call starts with this request, unless needsCallOffset.
func newTransferRead(transfer *callers.Transfer, requested byteRange, needsCallOffset bool) transferRead {
	read := transferRead{byteRange: requested, call: byteRange{requested.start, clientcore.MaxObjectSize}}
	if needsCallOffset {
		offset, err := transfer.GetOffset()
		if err == nil && offset >= 0 && offset < requested.end {
			read.call.start = offset
		}
	}
	read.output = transfer.GetOutput()
	read.call.end = read.call.start + int64(min(uint64(transfer.Length), clientcore.MaxObjectSize))
	read.start, read.end = max(read.start, read.call.start), min(read.end, read.call.end)
	return read
}

// isResumedBy reports whether read continues c. The kernel discards what a full socket
// does not take, and reads more pages than a pipe takes.
func (c *cursor) isResumedBy(read *transferRead) bool {
	if read.start <= c.firstOffset || read.start > c.end {
		return false
	}
	isUnsent := read.output.IsSocket && (c.isFromPages || c.end-read.start <= transferReadSize)
	isAtLimit := read.start == c.kernelSize || c.isFromPages && (read.start%pageSize == 0 || read.isAtFormerSize)
	return read.start == c.end || read.call.end >= c.end && (isUnsent || isAtLimit)
}

// chooseForTransfer is choose and advance for a transfer.
func (p *readPass) chooseForTransfer(current *cachedRecord, read *transferRead) (*cachedRecord, error) {
	position := p.transfers.getCursor(read.output)
	if position.isResumedBy(read) {
		position.end = read.start
	} else {
		position = p.cursor
	}
	version, err := position.chooseVersion(current, read.start, read.requestedAt)
	if err != nil {
		return nil, err
	}
	if !position.isContinuedAt(read.start) {
		version, position.outdatedSize = p.startTransfer(current, read)
	}
	if read.call.end == position.outdatedSize {
		return nil, unix.ESTALE
	}
	// A transfer reads the end of the file before its caller does, so that ends no pass.
	length := min(read.end, version.Size) - read.start
	if length > 0 {
		position.advance(version, read.start, length)
		position.isFromPages, position.kernelSize = read.isPageRead, read.kernelSize
		p.transfers.setCursor(read.output, position)
		p.cursor, p.hasRead = position, true
	}
	return version, nil
}

// startTransfer applies H28 to a caller that sends exactly the size that it has seen.
// Right after its open it gets that version. Otherwise it must not end at outdatedSize.
func (p *readPass) startTransfer(current *cachedRecord, read *transferRead) (_ *cachedRecord, outdatedSize int64) {
	if read.start != 0 || getContentID(&current.Info) == p.reportedContent || current.Size == p.reportedSize {
		return current, 0
	}
	isJustOpened := !p.hasRead && p.openedAt != 0 && read.requestedAt-p.openedAt < maxPassIdleTime && p.version.hasContent()
	if isJustOpened && read.call.end == p.reportedSize && p.version.Size == p.reportedSize &&
		p.version.Version >= p.reportedVersion {
		return p.version, 0
	}
	if current.Size < p.reportedSize || p.hasWritten {
		return current, 0
	}
	p.hasOutdatedTransfer = true
	return current, p.reportedSize
}

// readForTransfer serves a descriptor that has been switched to O_DIRECT.
func (fs *fileSystem) readForTransfer(r *request, n *node, h *handle, transfer *callers.Transfer) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	offset, length := int64(input.Offset), int64(input.Size)
	h.passMutex.Lock()
	needsCallOffset := h.pass.hasOutdatedTransfer
	h.passMutex.Unlock()
	read := newTransferRead(transfer, byteRange{offset, offset + length}, needsCallOffset)
	read.isAtFormerSize, read.requestedAt = n.pages.Load().hasGrownFrom(read.start), clock.Now()
	if transfer.IsLimitedBySize {
		read.kernelSize, _ = transfer.GetInputSize()
	}
	source, err := h.readInCall(r, offset, length, func(current *cachedRecord) (*cachedRecord, error) {
		current = n.pages.Load().getSharedVersion(r, h, offset, current)
		h.passMutex.Lock()
		version, err := h.pass.chooseForTransfer(current, &read)
		h.recordPass()
		h.passMutex.Unlock()
		return version, err
	})
	if err != nil {
		return err
	}
	if transfer.IsLimitedBySize && source.version != nil && source.writeBuffer == nil && source.version.Size > read.kernelSize {
		r.GetContext()
		fs.growSize(n, source.version.Size)
	}
	h.finishTransferRead(r, &read, source)
	return nil
}

// getSharedVersion returns current, unless the call of r has begun on the pages of another descriptor's transfer,
// and the file has since been written in place. c may be nil.
func (c *pageCache) getSharedVersion(r *request, h *handle, offset int64, current *cachedRecord) *cachedRecord {
	if c == nil || offset == 0 || h.getPreviousRead(r.Pid, offset).version != nil {
		return current
	}
	c.mutex.Lock()
	served := c.served
	c.mutex.Unlock()
	if served == nil || served.transfer == nil || served.threadID == r.Pid || served.version == nil ||
		served.version.Version == current.Version || served.version.isReplacedBy(current) || !served.version.hasContent() {
		return current
	}
	if isContinued, _ := continuesCall(r, offset); isContinued {
		return served.version
	}
	return current
}

// finishTransferRead moves the cursor of the destination to the end of r.Data.
func (h *handle) finishTransferRead(r *request, read *transferRead, source readSource) {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.recordThreadRead(r, read.byteRange, source, true)
	if source.version == nil || len(r.Data) == 0 {
		return
	}
	position := h.pass.transfers.getCursor(read.output)
	if position.version != nil && position.firstOffset < read.start {
		position.end = read.start
	}
	position.advance(source.version, read.start, int64(len(r.Data)))
	position.isFromPages, position.isFromBuffer, position.kernelSize = false, source.writeBuffer != nil, read.kernelSize
	h.pass.transfers.setCursor(read.output, position)
	h.pass.cursor = position
	h.recordPass()
}

func (p *pageRead) chooseForTransfer(current *cachedRecord) (*cachedRecord, error) {
	h, read := p.handle, newTransferRead(p.transfer, p.byteRange, true)
	read.isPageRead, read.kernelSize, read.requestedAt = true, p.getKernelSize(), p.requestedAt
	p.pages.mutex.Lock()
	served := p.pages.served
	p.pages.mutex.Unlock()
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	defer h.recordPass()
	isUnderWay := read.call.start < read.start || read.start > 0 && read.output.IsSocket && !h.pass.hasRead
	if served != nil && served.version != nil && isUnderWay && h.pass.transfers.getCursor(read.output).version == nil {
		// The transfer has begun on pages that another descriptor asked for.
		h.pass.cursor = cursor{version: served.version, end: read.start, lastReadAt: served.repliedAt, isActive: true}
	}
	if read.call.start < read.start && p.hasDirectFlag {
		earlier, lost := h.pass.threadReads[p.threadID], h.pass.lostCallVersion
		if earlier.version == nil && lost != 0 && lost != current.Version {
			return nil, unix.ESTALE
		} else if earlier.isTransfer && read.start <= earlier.end && earlier.canContinue() && !earlier.version.isReplacedBy(current) {
			// A pass follows in-place writes, but one call does not.
			current = earlier.version
		}
	}
	previous := h.pass.transfers.getCursor(read.output)
	if p.hasDirectFlag && previous.isFromPages && previous.version.hasContent() {
		if previous.version.isReplacedBy(current) {
			// The same call asks again, if its pages were dropped before it used them.
			current = previous.version
		}
	}
	return h.pass.chooseForTransfer(current, &read)
}
