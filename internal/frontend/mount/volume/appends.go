package volume

import (
	"errors"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// The kernel hides two things about a write: the flags RWF_APPEND and RWF_NOAPPEND,
// and whether it has split the call, which it does after 256 pages or buffers.

// WriteAtCachedSize is the CallState of a WRITE request whose offset is the kernel's cached size.
type WriteAtCachedSize struct {
	// IsUnknown says that only the kernel can tell whether the offset is that size.
	IsUnknown bool
}

// writePosition is where a request writes.
type writePosition struct {
	// offset may be appendOffset.
	offset int64
	// callLength is the length of an append that must stay whole, or zero.
	callLength int64
	// mayAppend says that the call may have RWF_APPEND, so offset is right only if it is the end of the file.
	mayAppend bool
	// isAsynchronousAppend says that the call is an append of unknown length.
	isAsynchronousAppend bool
}

// inspectWrite finds the position of r from its caller's system call.
func inspectWrite(r *request, f *File, input *fuse.WriteIn) (position writePosition, _ error) {
	call, err := callers.Inspect(r)
	if err != nil {
		return position, err
	}
	write, _ := call.GetWrite()
	switch {
	case !write.IsAppend(input.Flags):
		cached, isAtCachedSize := r.CallState.(WriteAtCachedSize)
		position = writePosition{offset: int64(input.Offset), mayAppend: isAtCachedSize && call.IsAsynchronous()}
		if position.mayAppend && cached.IsUnknown {
			// The search takes time in proportion to the process's descriptors.
			r.GetContext()
			_, fileID := f.GetLocation()
			position.mayAppend = callers.MayHaveCachedSize(r.Pid, fileID, position.offset)
		}
		return position, nil
	case call.IsAsynchronous() && int(input.Size) > fusedevice.MaxTransferSize-os.Getpagesize():
		// Nothing tells whether more requests of the call follow, so other appends could land between them.
		return position, unix.EMSGSIZE
	case write.Length > backend.MaxAppendSize:
		return writePosition{offset: appendOffset}, nil
	}
	return writePosition{offset: appendOffset, callLength: write.Length, isAsynchronousAppend: call.IsAsynchronous()}, nil
}

// requireEndAt returns ESTALE unless the file ends at offset, and makes the commit of f.WriteBuffer depend on that. It requires f.mutex.
func (f *File) requireEndAt(r *request, offset int64) error {
	d := f.WriteBuffer
	if d.KeptSize != backend.NotTruncated || f.IsUnlinked() {
		return nil
	}
	baseSize := d.RequiredSize
	if !d.HasRequiredSize {
		if _, err := f.getEntry(r); err != nil {
			return err
		}
		baseSize = f.GetPublishedInfo().Size
	}
	if max(baseSize, d.Size) != offset {
		return unix.ESTALE
	}
	d.RequiredSize, d.HasRequiredSize = baseSize, true
	return nil
}

// partialAppend is the first requests of a split call. They stay out of the write buffer, so
// that no commit takes them without the rest.
type partialAppend struct {
	data       []byte
	threadID   uint32
	lockOwner  uint64
	callLength int64
}

// collectAppend returns the data of the whole call, or nil if more is to come. It
// requires File.mutex.
func (h *Handle) collectAppend(r *request, lockOwner uint64, data []byte, callLength int64) []byte {
	if h.partial == nil && int64(len(data)) >= callLength {
		return data
	}
	if h.partial == nil {
		h.partial = &partialAppend{make([]byte, 0, callLength), r.Pid, lockOwner, callLength}
		h.File.Load().volume.Store.DirtyMemory.Add(callLength)
	}
	h.partial.data = append(h.partial.data, data...)
	if int64(len(h.partial.data)) < callLength {
		return nil
	}
	return h.takePartialAppend()
}

func (h *Handle) takePartialAppend() []byte {
	data := h.partial.data
	h.File.Load().volume.Store.DirtyMemory.Add(-h.partial.callLength)
	h.partial = nil
	return data
}

// endShortAppend is endPartialAppend for a close or an fsync, which another thread may make between two requests of
// the call. It requires f.mutex.
func (h *Handle) endShortAppend(r *request, f *File) error {
	if h.partial != nil && h.partial.threadID != r.Pid {
		call, err := callers.GetCall(h.partial.threadID, func() { r.GetContext() })
		if errors.Is(err, unix.ETIMEDOUT) {
			// The thread has not blocked, so it may be on either side of the call's end.
			return unix.EBUSY
		}
		if write, writeErr := call.GetWrite(); err == nil && writeErr == nil && write.Length == h.partial.callLength {
			return nil
		}
	}
	h.endPartialAppend(r, f)
	return nil
}

// endPartialAppend adds to the write buffer what remains of a call that has returned a short
// count. It requires f.mutex.
func (h *Handle) endPartialAppend(r *request, f *File) {
	if h.partial == nil {
		return
	}
	lockOwner := h.partial.lockOwner
	data := h.takePartialAppend()
	if h.loss.Load() != nil {
		return
	}
	err := f.writeToBuffer(r, writePosition{offset: appendOffset}, data)
	if err != nil {
		f.recordUnbufferedLoss(h, err)
		return
	}
	f.addWriter(writer{h, lockOwner})
}

// dropPartialAppend serves the release of a descriptor that was closed during an append, which then returned a short count.
func (h *Handle) dropPartialAppend() {
	f := h.File.Load()
	f.volume.mutex.Lock()
	hasPartialAppend := h.partial != nil
	if hasPartialAppend {
		h.takePartialAppend()
	}
	f.volume.mutex.Unlock()
	if hasPartialAppend {
		f.publishLoss(unix.EBADF)
	}
}

// commitAppends precedes a read that ends at end. An append has no offset before its
// commit, because another site's may come first. It requires f.mutex.
func (f *File) commitAppends(r *request, baseSize, end int64) error {
	d := f.WriteBuffer
	if len(d.Appended) == 0 || end <= max(baseSize, d.Size) || f.IsUnlinked() {
		return nil
	}
	return f.commitForRead(r)
}

// commitForRead requires f.mutex.
func (f *File) commitForRead(r *request) error {
	defer func() { f.readCommitEndedAt = clock.Now() }()
	return f.commitOrKeepInPlace(r)
}

// lockForWrite is lock for a write. One that has waited for a read's commit yields to that reader's
// next call, which would otherwise find another append to commit, and never the end of the file.
func (f *File) lockForWrite(r *request) (*File, error) {
	const yieldTime = 10 * time.Millisecond
	requestedAt := clock.Now()
	f, err := f.lock(r)
	if err != nil || f.readCommitEndedAt <= requestedAt {
		return f, err
	}
	f.mutex.Unlock()
	if err := clock.Sleep(r.GetContext(), yieldTime); err != nil {
		return nil, err
	}
	return f.lock(r)
}
