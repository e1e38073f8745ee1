package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	// maxPassIdleTime is the pause after which reads no longer continue a pass.
	maxPassIdleTime = time.Second
	// unknownPassEnd makes a read at any offset but zero continue the pass.
	unknownPassEnd = -1
)

// contentID changes when a file is replaced, and not when it is written in place.
type contentID struct {
	fileID     uint64
	generation clientcore.Version
}

func getContentID(info *clientcore.Info) contentID { return contentID{info.FileID, info.Generation} }

// isReplacedBy reports whether current is another file or replaced the whole content.
func (s *cachedRecord) isReplacedBy(current *cachedRecord) bool {
	return getContentID(&s.Info) != getContentID(&current.Info)
}

// cursor is the position of a pass: a run of contiguous reads. A pass stays on its
// content when that is replaced, like the body of a streamed GET.
type cursor struct {
	// version was current at the latest read, or at open before the first.
	version *cachedRecord
	// firstOffset is that of the first read, and end the offset after the latest, or zero.
	firstOffset, end int64
	lastReadAt       time.Duration
	isActive         bool
	// isFromPages says that the latest read went to the page cache.
	isFromPages bool
	// isFromBuffer says that the latest read included uncommitted changes, which version lacks.
	isFromBuffer bool
	// kernelSize is that of the latest transferRead.
	kernelSize int64
	// outdatedSize is an offset at which no read of this pass may end, or zero.
	outdatedSize int64
}

func (c *cursor) isContinuedAt(offset int64) bool {
	return offset > 0 && (offset == c.end || c.end == unknownPassEnd)
}

// chooseVersion returns the version that serves a read, given the current one. The time
// since requestedAt is the mount's own wait, during which the caller is not idle.
func (c *cursor) chooseVersion(current *cachedRecord, offset int64, requestedAt time.Duration) (*cachedRecord, error) {
	if c.version != nil && c.isContinuedAt(offset) && c.version.isReplacedBy(current) {
		switch {
		case c.isActive && requestedAt-c.lastReadAt < maxPassIdleTime && c.version.hasContent() && !c.isFromBuffer:
			current = c.version
		case c.isActive || offset < max(current.Size, c.version.Size):
			return nil, unix.ESTALE
		}
	}
	if !current.Exists() {
		return nil, unix.ESTALE
	}
	return current, nil
}

func (c *cursor) advance(version *cachedRecord, offset, length int64) {
	c.version = version
	if !c.isContinuedAt(offset) {
		c.firstOffset = offset
	}
	c.end, c.isActive = offset+length, length > 0
	if c.isActive {
		c.lastReadAt = clock.Now()
	}
}

// readPass is what a descriptor has seen of its file.
type readPass struct {
	cursor
	transfers cursorTable
	// threadReads is indexed by thread ID.
	threadReads map[uint32]threadRead
	// lostCallVersion is getOldestCallVersion of a worker that has crashed, or zero. It never changes.
	lostCallVersion clientcore.Version
	// reader serves a large readerVersion.
	reader        *clientcore.Reader
	readerVersion *cachedRecord
	// memorySize is the descriptor's part of readMemory.size.
	memorySize int64
	// openedAt is zero once a read has found the end.
	openedAt time.Duration
	// hasRead counts from the latest fstat.
	hasRead, hasStat, hasWritten bool
	// hasOutdatedTransfer says that a transfer has had an outdatedSize.
	hasOutdatedTransfer bool
	// reportedSize is the size that the caller has seen, and reportedContent the
	// content that it belongs to.
	reportedSize    int64
	reportedContent contentID
	reportedVersion clientcore.Version
	// reportedWriteBuffer, if not nil, has the uncommitted changes that reportedSize includes.
	reportedWriteBuffer *writeBuffer
	// otherSizes has those that the caller may use instead of reportedSize, until it reads.
	otherSizes []seenSize
}

func (p *readPass) start(version *cachedRecord) {
	p.version, p.reportedSize, p.reportedContent = version, version.Size, getContentID(&version.Info)
}

// choose is chooseVersion for a call that reads no more than length.
func (p *readPass) choose(current *cachedRecord, offset, length int64, requestedAt time.Duration) (*cachedRecord, error) {
	current, err := p.chooseVersion(current, offset, requestedAt)
	if err != nil {
		return nil, err
	}
	if !p.isContinuedAt(offset) {
		p.outdatedSize = 0
		if offset == 0 && !p.hasRead {
			p.outdatedSize = p.findOutdatedSize(current, length)
		}
	}
	// H28: a caller that stops at the old size would take a part for the whole.
	if offset+length == p.outdatedSize {
		p.hasRead = true
		return nil, unix.ESTALE
	}
	return current, nil
}

// endPass lets the next read see the current version at any offset.
func (h *handle) endPass() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.end, h.pass.isActive, h.pass.hasRead = 0, false, true
	h.pass.hasWritten, h.pass.transfers = true, cursorTable{}
}

// interruptPass ends the pass at a lock call, and still refuses to mix two files.
func (h *handle) interruptPass() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.isActive, h.pass.transfers = false, cursorTable{}
}

// stat moves a descriptor that has not read yet to the content that it reports, which
// a transfer or a mapping of that size will need.
func (h *handle) stat(r *request) (entry, error) {
	if err := h.commitOutdatedTruncation(r); err != nil {
		return entry{}, err
	}
	f := h.getVisibleFile(r)
	found, err := f.stat(r)
	if err != nil || !isReadable(h.flags) || f.isDirty.Load() {
		return found, err
	}
	h.passMutex.Lock()
	opened := h.pass.version
	isOutdated := opened != nil && h.pass.end == 0 && getContentID(&opened.Info) != getContentID(&found.Info)
	h.passMutex.Unlock()
	if !isOutdated {
		return found, nil
	}
	current, err := h.fetchCurrent(r, f)
	if err != nil {
		return entry{}, err
	}
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	if current.Exists() && h.pass.end == 0 {
		h.pass.version, found.Info = current, current.Info
	}
	return found, nil
}

// noteStat records a size that the caller may read exactly.
func (h *handle) noteStat(found *entry) {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	info := &found.Info
	if h.pass.hasRead {
		h.pass.otherSizes = nil
	}
	h.pass.reportedWriteBuffer = found.writeBuffer
	h.pass.reportedSize, h.pass.reportedContent, h.pass.hasRead = info.Size, getContentID(info), false
	h.pass.hasStat, h.pass.reportedVersion = true, info.Version
	if h.file.Load().isDirty.Load() {
		// The caller has seen changes that this version lacks.
		h.pass.reportedVersion++
	}
	h.recordPass()
}

// noteCommittedRewrite attributes the sizes that callers have seen of the write buffer of f to its commit.
func (f *file) noteCommittedRewrite(committed *clientcore.Info) {
	var readers []*handle
	f.volume.mutex.Lock()
	for _, other := range f.volume.files[f.fileID] {
		for _, h := range other.handles {
			if isReadable(h.flags) {
				readers = append(readers, h)
			}
		}
	}
	f.volume.mutex.Unlock()
	for _, h := range readers {
		h.passMutex.Lock()
		if h.pass.reportedWriteBuffer == f.writeBuffer {
			h.pass.reportedContent, h.pass.reportedWriteBuffer = getContentID(committed), nil
			h.recordPass()
		}
		h.passMutex.Unlock()
	}
}

// setReportedSize replaces the size at open with one that the caller saw earlier.
func (h *handle) setReportedSize(size int64) {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.reportedSize = size
	h.recordPass()
}

func (h *handle) hasSeenContent(info *clientcore.Info) bool {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	return h.pass.reportedContent == getContentID(info)
}

func (h *handle) hasSeenSize(size int64) bool {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	return h.pass.reportedSize == size
}

// isSizeHidden reports whether a size that is new to one of the thread's descriptors reaches
// only the kernel, which asks for the attributes in an access with X_OK.
func (v *volume) isSizeHidden(r *request, found *entry) bool {
	v.mutex.Lock()
	isNew := slices.ContainsFunc(v.files[found.FileID], func(f *file) bool {
		return slices.ContainsFunc(f.handles, func(h *handle) bool {
			return h.openerThreadID == r.Pid && isReadable(h.flags) && !h.hasSeenSize(found.Size)
		})
	})
	v.mutex.Unlock()
	if !isNew {
		return false
	}
	call, err := getCall(r)
	return err == nil && call.TestsAccess()
}

// noteIndirectStat is noteStat for a descriptor that the thread has inherited, and for its
// own on other nodes of the file: a server that caches descriptors keeps one if stat shows
// the same inode number.
func (v *volume) noteIndirectStat(r *request, subject *target, found *entry) error {
	if subject.node.tree != tree(v) || subject.node.fileType != unix.S_IFREG {
		return nil
	}
	v.notePathStat(r, found)
	err := subject.noteInheritedStat(r, found)
	if err != nil || subject.open.getFile() != nil && subject.open.descriptor.(*handle).openerThreadID == r.Pid {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[found.FileID] {
		for _, h := range f.handles {
			if h.openerThreadID == r.Pid {
				h.noteStat(found)
			}
		}
	}
	return nil
}

// noteInheritedStat is noteStat for each descriptor of the node that an fstat by another
// process may have used. The request does not name it.
func (t *target) noteInheritedStat(r *request, found *entry) error {
	if t.open == nil {
		return nil
	}
	for _, h := range t.fs.nodes.getReaders(t.node, nil) {
		if h.openerThreadID == r.Pid || h.hasSeenContent(&found.Info) && h.hasSeenSize(found.Size) {
			continue
		}
		call, err := getCall(r)
		if err != nil || !call.StatsDescriptor() {
			return err
		}
		if t.open.descriptor == descriptor(h) || mayInheritFrom(r.Pid, h.openerThreadID) && !t.isOnlyDescriptor(r, found) {
			h.noteStat(found)
		}
	}
	return nil
}

// isOnlyDescriptor reports whether the caller has opened t.open, and has no other descriptor of the file.
func (t *target) isOnlyDescriptor(r *request, found *entry) bool {
	h, isHandle := t.open.descriptor.(*handle)
	return isHandle && h.openerThreadID == r.Pid && callers.CountDescriptors(r.Pid, found.FileID) == 1
}

func (h *handle) closeReader() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	if h.pass.reader != nil {
		_ = h.pass.reader.Close()
	}
	h.setMemorySize(0)
}

func (h *handle) fetchCurrent(r *request, f *file) (*cachedRecord, error) {
	h.passMutex.Lock()
	known, isActive := h.pass.version, h.pass.isActive
	h.passMutex.Unlock()
	current, err := f.resolve(r, func(w waiter, key string) (*cachedRecord, error) {
		return f.volume.fetchContent(w, key, known)
	})
	if err == nil && isActive && known != nil && known.hasContent() && !known.isComplete() && known.isReplacedBy(current) {
		// The pass may outlast the nodes' history. After a failure, the read that needs the layout reports it.
		_ = h.getReader(known).HoldLayout(lazyContext{r})
	}
	return current, err
}

func (h *handle) getReader(version *cachedRecord) *clientcore.Reader {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	if h.pass.readerVersion == nil || h.pass.readerVersion.Version != version.Version {
		// Concurrent reads may still use the previous reader, whose read-ahead is bounded.
		v := h.file.Load().volume
		h.pass.reader, h.pass.readerVersion = v.client.NewReader(v.ctx, *version.getObject()), version
	}
	return h.pass.reader
}

func (h *handle) read(r *request, input *fuse.ReadIn) error {
	if err := h.commitOutdatedTruncation(r); err != nil {
		return err
	}
	offset, length := int64(input.Offset), int64(input.Size)
	requestedAt := clock.Now()
	h.passMutex.Lock()
	endsAtOutdatedSize := h.pass.isContinuedAt(offset) && offset+length == h.pass.outdatedSize
	h.passMutex.Unlock()
	if endsAtOutdatedSize {
		// H28 also applies to a later request of one call, for which readInCall does not call choose.
		return unix.ESTALE
	}
	source, err := h.readInCall(r, offset, length, func(current *cachedRecord) (*cachedRecord, error) {
		if version := h.getContinuedVersion(offset); version != nil && version.isReplacedBy(current) {
			h.expirePassAfterLock(r)
		}
		h.passMutex.Lock()
		defer h.passMutex.Unlock()
		return h.pass.choose(current, offset, length, requestedAt)
	})
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	if err != nil {
		if h.pass.lastReadAt < requestedAt {
			// The caller may repeat the read, and has not been idle.
			h.pass.lastReadAt += clock.Now() - requestedAt
		}
		return err
	}
	h.pass.recordThreadRead(r, byteRange{offset, offset + length}, source, false)
	if source.version == nil {
		return nil
	}
	if len(r.Data) == 0 && h.pass.openedAt != 0 && source.version.isComplete() {
		h.pass.openedAt = 0
	}
	h.pass.advance(source.version, offset, int64(len(r.Data)))
	h.pass.hasRead, h.pass.isFromBuffer = true, source.writeBuffer != nil
	h.recordPass()
	return nil
}

// versionChooser returns the version that serves a request, given the current one.
type versionChooser func(current *cachedRecord) (*cachedRecord, error)

// readChosen sets r.Data from the version that choose returns, and from the uncommitted changes of that version.
func (h *handle) readChosen(r *request, offset, length int64, choose versionChooser) (readSource, error) {
	f := h.getFileToRead(r, offset)
	if f.isDirty.Load() {
		var source readSource
		isDone, err := h.readFromBuffer(r, f, byteRange{offset, offset + length}, choose, &source)
		if isDone || err != nil {
			return source, err
		}
		f = h.file.Load()
	}
	version, err := h.fetchCurrent(r, f)
	if err == nil {
		version, err = choose(version)
	}
	if err == nil {
		r.Data, err = h.readVersion(r, version, offset, length)
	}
	return readSource{version: version}, err
}

// readVersion returns the part of a range that lies inside version. It copies
// only a range that spans two of the reader's fetches.
func (h *handle) readVersion(r *request, version *cachedRecord, offset, length int64) ([]byte, error) {
	length = min(length, version.Size-offset)
	if length <= 0 || offset+length <= int64(len(version.Data)) {
		return getRange(version.Data, offset, max(length, 0)), nil
	}
	v, ctx := h.file.Load().volume, lazyContext{r}
	reader := h.getReader(version)
	reader.LimitReadAhead(v.getReadAheadLimit())
	data, release, err := reader.BorrowAt(ctx, offset, length)
	r.ReleaseData = release
	if err == nil && int64(len(data)) < length {
		data = r.GetBuffer(int(length))
		_, err = reader.ReadAtContext(ctx, data, offset)
	}
	return data, err
}

// readFromBuffer sets source, or returns false if the file has no uncommitted changes after all.
func (h *handle) readFromBuffer(r *request, f *file, requested byteRange, choose versionChooser, source *readSource) (bool, error) {
	offset, length, requestedAt := requested.start, requested.end-requested.start, clock.Now()
	f, err := f.lock(r)
	if err != nil {
		return false, err
	}
	defer f.mergeAndUnlock(r)
	if f.isPending && f.failure != nil {
		return false, f.failure
	}
	if f.writeBuffer == nil {
		return false, nil
	}
	if err := f.joinExisting(r); err != nil {
		return false, err
	}
	base := &cachedRecord{}
	if !f.isPending {
		base, err = h.fetchCurrent(r, f)
		if err != nil {
			return false, err
		}
		if _, id := f.getLocation(); base.FileID != id {
			// The write buffer belongs to a file that is gone, and its commit will fail.
			return false, nil
		}
	}
	isPageRead := r.Opcode != fusedevice.OpRead || fusedevice.GetInput[fuse.ReadIn](r).ReadFlags&fuse.READ_LOCKOWNER == 0
	if !f.isPending && !f.writeBuffer.isReplacement() && !f.isUnlinked() && !isPageRead && maySplitCall(r, length) {
		// The call may send further requests, and a write buffer that commits between them leaves no version to continue on.
		err = f.commitForRead(r)
	} else {
		err = f.commitAppends(r, base.Size, offset+length)
	}
	if err != nil || f.writeBuffer == nil {
		return false, err
	}
	if !f.isPending && !f.writeBuffer.isReplacement() && !isPageRead {
		base = h.getCallBase(r, f.writeBuffer, base, offset)
		source.version, err = choose(base)
		if err != nil {
			return false, err
		}
		if source.version != base {
			// The write buffer applies to the content that has replaced that of the pass.
			r.Data, err = h.readVersion(r, source.version, offset, length)
			return true, err
		}
		source.writeBuffer = f.writeBuffer
	} else if !f.isPending {
		if f.writeBuffer.isReplacement() && h.getContinuedVersion(offset) != nil {
			h.expirePassAfterLock(r)
		}
		h.passMutex.Lock()
		// A descriptor that has not written is not torn by a local ftruncate to zero.
		isTorn := f.writeBuffer.isReplacement() && h.pass.isActive && offset == h.pass.end
		isIdle := requestedAt-h.pass.lastReadAt >= maxPassIdleTime
		if !isTorn {
			h.pass.version, h.pass.end, h.pass.isActive = base, 0, false
			h.recordPass()
		}
		h.passMutex.Unlock()
		if isTorn && isIdle && !isPageRead {
			return false, unix.ESTALE
		} else if isTorn {
			return false, nil
		}
	}
	r.Data, err = f.writeBuffer.read(r, offset, length, base.Size, func(buffer []byte) error {
		data, err := h.readVersion(r, base, offset, int64(len(buffer)))
		copy(buffer, data)
		return err
	})
	return true, err
}
