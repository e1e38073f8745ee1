package volume

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The kernel splits a vectored asynchronous append after 256 buffers, and the first request equals that of a whole call. Only
// a later one can be recognized, because the cached size grows when the call returns. It lands behind the first or fails.

// minSplitAppendSize is the size of the shortest request that a further one can follow.
const minSplitAppendSize = 256

// asynchronousAppend is a request whose call may send another.
type asynchronousAppend struct {
	threadID uint32
	// end is the kernel's offset after the request.
	end int64
	// buffer has taken the data, and then had appendedSize bytes of appends. It is nil if the request has committed version.
	buffer       *backend.WriteBuffer
	appendedSize int
	version      clientcore.Version
}

// getVersion returns the committed version that ends with the request's data, or zero if none is known.
func (a *asynchronousAppend) getVersion() clientcore.Version {
	if a.buffer == nil {
		return a.version
	} else if a.appendedSize == 0 || a.appendedSize != len(a.buffer.Appended) || a.buffer.IsReplacement() {
		return 0
	}
	return a.buffer.CommittedVersion
}

// noteAsynchronousAppend follows a request that has succeeded. It requires f.mutex.
func (h *Handle) noteAsynchronousAppend(r *request, f *File, input *fuse.WriteIn) {
	if input.Size < minSplitAppendSize {
		return
	}
	h.lastAppend = &asynchronousAppend{threadID: r.Pid, end: int64(input.Offset) + int64(input.Size), buffer: f.WriteBuffer, version: f.GetPublishedInfo().Version}
	if f.WriteBuffer != nil {
		h.lastAppend.appendedSize = len(f.WriteBuffer.Appended)
	}
}

// joinAsynchronousAppend precedes the buffering of an asynchronous append that follows previous. If both belong to one call but not to
// one buffer, it returns ESTALE if other bytes may already lie between them. Otherwise it makes the commit depend on the end of the file,
// and adds O_DSYNC to input.Flags, so that a conflict fails this request and drops no buffered write. It requires f.mutex.
func (f *File) joinAsynchronousAppend(r *request, input *fuse.WriteIn, previous *asynchronousAppend) error {
	isSameBuffer := f.WriteBuffer != nil && f.WriteBuffer == previous.buffer
	if previous.threadID != r.Pid || previous.end != int64(input.Offset) || isSameBuffer && !mustCommitWriteBuffer(f, false) || f.IsUnlinked() {
		return nil
	}
	// The search takes time in proportion to the process's descriptors.
	r.GetContext()
	if _, fileID := f.GetLocation(); !callers.IsCachedSizeBelow(r.Pid, fileID, previous.end) {
		return nil
	} else if isSameBuffer {
		if err := f.commitOrKeepInPlace(r); err != nil {
			return err
		}
	}
	if f.WriteBuffer != nil {
		return unix.ESTALE
	}
	current, err := fstree.RequireExisting(f.resolve(r, f.volume.Store.Fetch))
	if err != nil {
		return fstree.StaleIfAbsent(err)
	} else if current.Version != previous.getVersion() {
		return unix.ESTALE
	}
	if err := f.prepareWriteBuffer(r, false); err != nil {
		return err
	}
	f.WriteBuffer.RequiredSize, f.WriteBuffer.HasRequiredSize = current.Size, true
	input.Flags |= unix.O_DSYNC
	return nil
}
