package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// callRetryInterval is the time between two attempts of finishCall.
const callRetryInterval = 100 * time.Millisecond

// endPass lets the next read see the current version at any offset.
func (h *handle) endPass() { h.pass.End() }

// interruptPass ends the pass at a lock call, and still refuses to mix two files.
func (h *handle) interruptPass() { h.pass.Interrupt() }

func (h *handle) fetchCurrent(r *request, f *file) (*fstree.Record, error) {
	pass := h.pass.GetState()
	known := (*fstree.Record)(pass.Version)
	current, err := f.resolve(r, func(w waiter, key string) (*fstree.Record, error) {
		return f.volume.store.FetchContent(w, key, known)
	})
	if err == nil && pass.IsActive && known != nil && known.HasContent() && !known.IsComplete() && known.IsReplacedBy(current) {
		// The pass may outlast the nodes' history. After a failure, the read that needs the layout reports it.
		_ = h.getReader(known).HoldLayout(fstree.LazyContext{Waiter: r})
	}
	return current, err
}

func (h *handle) getReader(version *fstree.Record) *clientcore.Reader {
	v := h.file.Load().volume
	return h.pass.GetReader(version.GetObject(), func() *clientcore.Reader { return v.store.Client.NewReader(v.store.Context, *version.GetObject()) })
}

// newRead describes the READ request r.
func (h *handle) newRead(r *request) readpass.Read {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	offset := int64(input.Offset)
	return readpass.Read{
		Range: readpass.Range{Start: offset, End: offset + int64(input.Size)}, Caller: caller{r}, Locks: lockGrants{h.file.Load().volume},
		IsPageRead: input.ReadFlags&fuse.READ_LOCKOWNER == 0, HasDirectFlag: input.Flags&^h.flags&unix.O_DIRECT != 0,
	}
}

func (h *handle) Read(r *request, _ *fuse.ReadIn) error {
	read := h.newRead(r)
	_, err := h.readDirectly(r, &read)
	return err
}

// readWithoutPages serves a request that bypasses the page cache.
func (fs *fileSystem) readWithoutPages(r *request, n *kernelcache.Node, h *handle) error {
	read := h.newRead(r)
	read.IsAtFormerSize = n.HasGrownFrom(read.Start)
	source, err := h.readDirectly(r, &read)
	transfer := read.GetTransfer()
	if err != nil || transfer == nil || !transfer.IsLimitedBySize {
		return err
	}
	if source.Version != nil && source.Buffer == nil && source.Version.Size > transfer.KernelSize {
		return fs.cache.GrowForCopy(r, n, source.Version.Size)
	}
	return nil
}

func (h *handle) readDirectly(r *request, read *readpass.Read) (source readpass.Source, err error) {
	err = h.commitOutdatedTruncation(r)
	if err == nil {
		err = read.Begin(&h.pass)
	}
	if err != nil {
		return source, err
	}
	if source.Version = read.GetLikelyCallVersion(); source.Version != nil {
		r.Data, err = h.readVersion(fstree.LazyContext{Waiter: r}, r, (*fstree.Record)(source.Version), read.Range)
	} else {
		source, err = h.readChosen(r, read, read.Choose)
	}
	if fstree.IsTransient(err) && read.GetTransfer() == nil {
		if version := read.GetCallVersion(); version != nil {
			source, err = readpass.Source{Version: version}, h.finishCall(r, (*fstree.Record)(version), read.Range)
		}
	}
	if err != nil {
		read.Fail()
		return source, err
	}
	read.Finish(source, int64(len(r.Data)))
	return source, nil
}

// finishCall serves a later request of a read. The kernel would turn its error into a short count, which means
// the end of the file to many programs. So it waits through signals and outages, until the caller is killed.
func (h *handle) finishCall(r *request, version *fstree.Record, requested readpass.Range) (err error) {
	stopped := r.BlockWithoutLimit()
	for {
		if r.ReleaseData != nil {
			r.ReleaseData()
			r.ReleaseData = nil
		}
		ctx, cancel := context.WithTimeout(h.file.Load().volume.store.Context, callRetryInterval)
		r.Data, err = h.readVersion(ctx, r, version, requested)
		if fstree.IsTransient(err) {
			_ = clock.SleepUnlessWoken(ctx, callRetryInterval, stopped)
		}
		cancel()
		select {
		case <-stopped:
			return err
		default:
		}
		if !fstree.IsTransient(err) || callers.IsExiting(r.Pid) {
			return err
		}
	}
}

// versionChooser returns the version that serves a request, given the current one.
type versionChooser = func(current *clientcore.Object) (*clientcore.Object, error)

// readChosen sets r.Data from the version that choose returns, and from the uncommitted changes of that version.
func (h *handle) readChosen(r *request, read *readpass.Read, choose versionChooser) (source readpass.Source, _ error) {
	f := h.getFileToRead(r, read.Start)
	if f.isDirty.Load() {
		isDone, err := h.readFromBuffer(r, f, read, choose, &source)
		if isDone || err != nil {
			return source, err
		}
		f = h.file.Load()
	}
	current, err := h.fetchCurrent(r, f)
	if err == nil {
		source.Version, err = choose(current.GetObject())
	}
	if err == nil {
		r.Data, err = h.readVersion(fstree.LazyContext{Waiter: r}, r, (*fstree.Record)(source.Version), read.Range)
	}
	return source, err
}

// readVersion returns the part of a range that lies inside version. It copies
// only a range that spans two of the reader's fetches.
func (h *handle) readVersion(ctx context.Context, r *request, version *fstree.Record, requested readpass.Range) ([]byte, error) {
	offset, length := requested.Start, min(requested.End, version.Size)-requested.Start
	if length <= 0 || offset+length <= int64(len(version.Data)) {
		return fstree.GetRange(version.Data, offset, max(length, 0)), nil
	}
	reader := h.getReader(version)
	reader.LimitReadAhead(h.file.Load().volume.readMemory.GetReadAheadLimit())
	data, release, err := reader.BorrowAt(ctx, offset, length)
	r.ReleaseData = release
	if err == nil && int64(len(data)) < length {
		data = r.GetBuffer(int(length))
		_, err = reader.ReadAtContext(ctx, data, offset)
	}
	return data, err
}

// readFromBuffer sets source, or returns false if the file has no uncommitted changes after all.
func (h *handle) readFromBuffer(r *request, f *file, read *readpass.Read, choose versionChooser, source *readpass.Source) (bool, error) {
	f, err := f.lock(r)
	if err != nil {
		return false, err
	}
	defer f.mergeAndUnlock(r)
	if f.failure != nil {
		return false, f.failure
	}
	if f.writeBuffer == nil {
		return false, nil
	}
	if err := f.joinExisting(r); err != nil {
		return false, err
	}
	base := &fstree.Record{}
	if !f.isPending() {
		base, err = h.fetchCurrent(r, f)
		if err != nil {
			return false, err
		}
		if _, id := f.getLocation(); base.FileID != id {
			// The write buffer belongs to a file that is gone, and its commit will fail.
			return false, nil
		}
	}
	isInPlace := func() bool { return !f.isPending() && !f.writeBuffer.IsReplacement() && !read.IsPageRead }
	if isInPlace() && !f.isUnlinked() && read.MayBeSplit() {
		// The call may send further requests, and a write buffer that commits between them leaves no version to continue on.
		err = f.commitForRead(r)
	} else {
		err = f.commitAppends(r, base.Size, read.End)
	}
	if err != nil || f.writeBuffer == nil {
		return false, err
	}
	if isInPlace() {
		base = (*fstree.Record)(read.GetBufferBase(f.writeBuffer, base.GetObject()))
		source.Version, err = choose(base.GetObject())
		if err != nil {
			return false, err
		}
		if source.Version != base.GetObject() {
			// The write buffer applies to the content that has replaced that of the pass.
			r.Data, err = h.readVersion(fstree.LazyContext{Waiter: r}, r, (*fstree.Record)(source.Version), read.Range)
			return true, err
		}
		source.Buffer = f.writeBuffer
	} else if !f.isPending() {
		// A descriptor that has not written is not torn by a local ftruncate to zero.
		isContinued, err := read.ChooseBesideReplacement(base.GetObject(), f.writeBuffer.IsReplacement())
		if isContinued || err != nil {
			return false, err
		}
	}
	r.Data, err = f.writeBuffer.Read(r, read.Start, read.GetLength(), base.Size, func(buffer []byte) error {
		data, err := h.readVersion(fstree.LazyContext{Waiter: r}, r, base, readpass.Range{Start: read.Start, End: read.Start + int64(len(buffer))})
		copy(buffer, data)
		return err
	})
	return true, err
}

// getVisibleFile returns the rewrite of the file of h that the caller sees, or else that file.
func (h *handle) getVisibleFile(r *request) *file {
	f := h.file.Load()
	rewrites := f.findRewrites()
	for _, rewrite := range rewrites {
		if rewrite.isOpenedInSequenceWith(r.Pid) {
			return rewrite
		}
	}
	if len(rewrites) > 0 && h.isUsedByAppender(r) {
		// The kernel has one size for the descriptor's reads and for the offset of its next append.
		return rewrites[len(rewrites)-1]
	}
	return f
}

// namesDescriptor is false for the request of a stat or fstat, and true for those of a read or lseek.
func namesDescriptor(r *request) bool {
	return r.Opcode != fusedevice.OpGetAttr || fusedevice.GetInput[fuse.GetAttrIn](r).Flags()&fuse.FUSE_GETATTR_FH != 0
}

// isUsedByAppender reports whether r came through h, and h appends.
func (h *handle) isUsedByAppender(r *request) bool {
	if !fstree.IsAppending(h.flags) {
		return false
	}
	if namesDescriptor(r) {
		return true
	}
	call, err := callers.Inspect(r)
	return err == nil && call.StatsWritableDescriptor()
}

// getFileToRead is getVisibleFile, except that a pass and a mapping keep their content.
func (h *handle) getFileToRead(r *request, offset int64) *file {
	visible, f := h.getVisibleFile(r), h.file.Load()
	if visible == f || r.Opcode != fusedevice.OpRead {
		return f
	}
	isPageRead := fusedevice.GetInput[fuse.ReadIn](r).ReadFlags&fuse.READ_LOCKOWNER == 0
	if isPageRead {
		call, _ := callers.Inspect(r)
		_, isTransfer := call.GetTransfer()
		if !isTransfer {
			return f
		}
	}
	if h.pass.IsContinuedAt(offset) {
		return f
	}
	h.pass.End()
	return visible
}

// limitReadMemory follows an open or a read of h.
func (fs *fileSystem) limitReadMemory(h *handle) {
	if memory := &fs.volume.readMemory; memory.Charge(&h.pass) {
		memory.EnforceLimit(fs.nodes.ListPasses, callers.IsThreadRunning)
	}
}
