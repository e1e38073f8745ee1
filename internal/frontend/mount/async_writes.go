package mount

import (
	"errors"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// For a write through io_uring or io_submit, the kernel puts its cached size into two requests that look like the caller's own:
// a WRITE with RWF_APPEND has it as the offset, and fuse_direct_IO follows a failed extending write with a SETATTR of that size.
// Other sites may have changed the size at any time, so neither may become an unconditional mutation.

// failedExtensions has, by thread ID, the handle of the latest WRITE if that has failed to extend its file.
var failedExtensions [1 << 12]atomic.Uint64

func getFailedExtension(r *request) *atomic.Uint64 {
	return &failedExtensions[int(r.Pid)%len(failedExtensions)]
}

// writeAndNoteSize is writeFile, and relates the request to the kernel's cached size.
func (fs *fileServer) writeAndNoteSize(r *request) error {
	input := fusedevice.GetInput[fuse.WriteIn](r)
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil {
		return err
	}
	offset := int64(input.Offset)
	cachedSize, relation := fs.nodes.GetSize(open.Node), fs.nodes.RelateToCachedSize(open.Node, offset)
	if relation != kernelcache.NotCachedSize {
		r.CallState = volume.WriteAtCachedSize{IsUnknown: relation == kernelcache.PossiblyCachedSize}
	}
	err = fs.writeFile(r)
	if errors.Is(err, unix.ESTALE) && relation != kernelcache.NotCachedSize && cachedSize >= 0 && cachedSize != offset {
		fs.cache.ExcludeFormerSize(r, open, offset)
	}
	mayExtend := relation != kernelcache.NotCachedSize || offset+int64(input.Size) > cachedSize
	if failed := getFailedExtension(r); err != nil && mayExtend {
		failed.Store(input.Fh)
	} else if failed.Load() == input.Fh {
		failed.Store(0)
	}
	return err
}

// answerRollback serves a SETATTR that may be the kernel's truncation after a failed write, and changes nothing.
// It returns false for any other SETATTR.
func (t *target) answerRollback(r *request, input *fuse.SetAttrIn) (isDone bool, _ error) {
	const resizeFlags = fuse.FATTR_SIZE | fuse.FATTR_FH
	if input.Valid&resizeFlags != resizeFlags {
		return false, nil
	}
	followsFailure := getFailedExtension(r).CompareAndSwap(input.Fh, 0)
	call, err := callers.Inspect(r)
	if err == nil && call.UsesWritableDescriptor() {
		return false, nil
	}
	// A write may also fail without a request, or in an earlier worker. Only the size then tells the rollback from IORING_OP_FTRUNCATE.
	isRollback := err == nil && (call.IsSubmission() || call.IsAsynchronous() && followsFailure)
	mayBeCachedSize := t.fs.nodes.GetSize(t.node) < 0 || t.fs.nodes.RelateToCachedSize(t.node, int64(input.Size)) == kernelcache.RecentlyCachedSize
	if !isRollback && !followsFailure && !mayBeCachedSize {
		return false, nil
	}
	found, err := t.stat(r)
	if err != nil {
		return true, err
	} else if !isRollback && found.Size != int64(input.Size) {
		return true, unix.ESTALE
	}
	// The kernel takes over this size, so a repetition of the write starts at the current end.
	fillAttributes(&fusedevice.AddOutput[fuse.AttrOut](r).Attr, &found)
	t.fs.nodes.NoteResize(t.node, found.Size)
	return true, nil
}
