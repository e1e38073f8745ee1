package volume

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// The kernel hides two things about a write: the flags RWF_APPEND and RWF_NOAPPEND,
// and whether it has split the call, which it does after 256 pages or buffers.

// InspectWrite returns whether r appends, and the length of its whole call, or zero
// if that is unknown.
func InspectWrite(r *request, input *fuse.WriteIn) (isAppend bool, callLength int64, _ error) {
	call, err := callers.Inspect(r)
	if err != nil {
		return false, 0, err
	}
	write, _ := call.GetWrite()
	return write.IsAppend(input.Flags), write.Length, nil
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
	err := f.writeToBuffer(r, appendOffset, data)
	if err != nil {
		f.recordUnbufferedLoss(h, err)
		return
	}
	f.addWriter(writer{h, lockOwner})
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
