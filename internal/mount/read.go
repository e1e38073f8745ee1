package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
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
	generation client.Version
}

func getContentID(info *client.Info) contentID { return contentID{info.FileID, info.Generation} }

// isReplacedBy reports whether current is another file or replaced the whole content.
func (s *snapshot) isReplacedBy(current *snapshot) bool {
	return getContentID(&s.Info) != getContentID(&current.Info)
}

// readPass is a run of contiguous reads. It stays on its file when that is
// replaced, like the body of a streamed GET.
type readPass struct {
	// version was current at the latest read, or at open before the first.
	version *snapshot
	// reader serves a large readerVersion.
	reader        *client.Reader
	readerVersion *snapshot
	// end is the offset after the latest read, or zero.
	end        int64
	lastReadAt time.Duration
	// openedAt is zero once a read has found the end.
	openedAt time.Duration
	isActive bool
	hasRead  bool
	// reportedSize is the size that the caller has seen, and reportedContent the
	// content that it belongs to.
	reportedSize    int64
	reportedContent contentID
	// outdatedSize is an offset at which no read of this pass may end, or zero.
	outdatedSize int64
}

func (p *readPass) start(version *snapshot) {
	p.version, p.reportedSize, p.reportedContent = version, version.Size, getContentID(&version.Info)
}

// choose returns the version that serves a read, given the current one.
func (p *readPass) choose(current *snapshot, offset, length int64) (*snapshot, error) {
	isContinuing := offset > 0 && (offset == p.end || p.end == unknownPassEnd)
	if p.version != nil && isContinuing && p.version.isReplacedBy(current) {
		switch {
		case p.isActive && clock.Now()-p.lastReadAt < maxPassIdleTime:
			current = p.version
		case p.isActive || offset < current.Size:
			return nil, unix.ESTALE
		}
	}
	if !current.Exists() {
		return nil, unix.ESTALE
	}
	if !isContinuing {
		p.outdatedSize = 0
		if offset == 0 && getContentID(&current.Info) != p.reportedContent && current.Size > p.reportedSize && !p.hasRead {
			p.outdatedSize = p.reportedSize
		}
	}
	p.hasRead = true
	// H28: a caller that stops at the old size would take a part for the whole.
	if offset+length == p.outdatedSize {
		return nil, unix.ESTALE
	}
	return current, nil
}

// chooseForMapping keeps a mapping on the file that it was made from: the one
// that the descriptor last read, unless fstat has shown the current one since.
func (p *readPass) chooseForMapping(current *snapshot) (*snapshot, error) {
	if mapped := p.version; mapped != nil && mapped.isReplacedBy(current) {
		if !mapped.hasContent() && p.end == unknownPassEnd {
			return nil, unix.ESTALE
		}
		if mapped.hasContent() && (p.reportedContent == getContentID(&mapped.Info) || p.reportedContent.generation != current.Generation) {
			return mapped, nil
		}
	}
	if !current.Exists() {
		return nil, unix.ESTALE
	}
	p.version = current
	return current, nil
}

func (p *readPass) advance(version *snapshot, offset int64, length int) {
	if length > 0 || offset == 0 || p.version == nil {
		p.version = version
	}
	p.end, p.isActive = offset+int64(length), length > 0
	if p.isActive {
		p.lastReadAt = clock.Now()
	}
}

// endPass lets the next read see the current version at any offset.
func (h *handle) endPass() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.end, h.pass.isActive, h.pass.hasRead = 0, false, true
}

// interruptPass ends the pass at a lock call, and still refuses to mix two files.
func (h *handle) interruptPass() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.isActive = false
}

// noteStat records a size that the caller may read exactly.
func (h *handle) noteStat(info *client.Info) {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.reportedSize, h.pass.reportedContent, h.pass.hasRead = info.Size, getContentID(info), false
	h.recordPass()
}

func (h *handle) closeReader() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	if h.pass.reader != nil {
		_ = h.pass.reader.Close()
	}
}

func (h *handle) fetchCurrent(r *request, f *file) (*snapshot, error) {
	h.passMutex.Lock()
	known := h.pass.version
	h.passMutex.Unlock()
	current, _, err := f.resolve(r, func(key string) (*snapshot, error) { return f.volume.fetchContent(r, key, known) })
	return current, err
}

func (h *handle) read(r *request, input *fuse.ReadIn) error {
	offset, length := int64(input.Offset), int64(input.Size)
	isPageRead := input.ReadFlags&fuse.READ_LOCKOWNER == 0
	if isPageRead {
		h.isMapped.Store(true)
	}
	f := h.file.Load()
	if f.isDirty.Load() {
		if isDone, err := h.readDraft(r, f, offset, length); isDone || err != nil {
			return err
		}
		f = h.file.Load()
	}
	current, err := h.fetchCurrent(r, f)
	if err != nil {
		return err
	}
	h.passMutex.Lock()
	if isPageRead {
		current, err = h.pass.chooseForMapping(current)
		h.recordPass()
	} else {
		current, err = h.pass.choose(current, offset, length)
	}
	h.passMutex.Unlock()
	if err != nil {
		return err
	}
	if r.Data, err = h.readVersion(r, current, offset, length); err != nil {
		return err
	}
	if !isPageRead {
		h.passMutex.Lock()
		defer h.passMutex.Unlock()
		if len(r.Data) == 0 && h.pass.openedAt != 0 && current.isComplete() {
			f.volume.validity.readTime.addSample(clock.Now() - h.pass.openedAt)
			h.pass.openedAt = 0
		}
		h.pass.advance(current, offset, len(r.Data))
		h.recordPass()
	}
	return nil
}

// readVersion returns the part of a range that lies inside version. It copies
// only a range that spans two of the reader's fetches.
func (h *handle) readVersion(r *request, version *snapshot, offset, length int64) ([]byte, error) {
	if length = min(length, version.Size-offset); length <= 0 || offset+length <= int64(len(version.Data)) {
		return getRange(version.Data, offset, max(length, 0)), nil
	}
	v, ctx := h.file.Load().volume, lazyContext{r}
	h.passMutex.Lock()
	if h.pass.readerVersion == nil || h.pass.readerVersion.Version != version.Version {
		// Concurrent reads may still use the previous reader, whose read-ahead is bounded.
		h.pass.reader, h.pass.readerVersion = v.client.NewReader(v.ctx, version.Object), version
	}
	reader := h.pass.reader
	h.passMutex.Unlock()
	data, release, err := reader.BorrowAt(ctx, offset, length)
	if r.ReleaseData = release; err == nil && int64(len(data)) < length {
		data = r.GetBuffer(int(length))
		_, err = reader.ReadAtContext(ctx, data, offset)
	}
	return data, err
}

// readDraft returns false if the file has no uncommitted changes after all.
func (h *handle) readDraft(r *request, f *file, offset, length int64) (bool, error) {
	f, err := f.lock(r)
	if err != nil {
		return false, err
	}
	defer f.mutex.unlock()
	if f.isPending && f.failure != nil {
		return false, f.failure
	}
	if f.draft == nil {
		return false, nil
	}
	if err := f.joinExisting(r); err != nil {
		return false, err
	}
	base := &snapshot{}
	if !f.isPending {
		if base, err = h.fetchCurrent(r, f); err != nil {
			return false, err
		}
		if _, id := f.getLocation(); base.FileID != id {
			// The draft belongs to a file that is gone, and its commit will fail.
			return false, nil
		}
		h.passMutex.Lock()
		// A descriptor that has not written is not torn by a local ftruncate to zero.
		isTorn := f.draft.isReplacement() && h.pass.isActive && offset == h.pass.end
		if !isTorn {
			h.pass.version, h.pass.end, h.pass.isActive = base, 0, false
			h.recordPass()
		}
		h.passMutex.Unlock()
		if isTorn {
			return false, nil
		}
	}
	r.Data, err = f.draft.read(r, offset, length, base.Size, func(buffer []byte) error {
		data, err := h.readVersion(r, base, offset, int64(len(buffer)))
		copy(buffer, data)
		return err
	})
	return true, err
}
