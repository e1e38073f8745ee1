package volume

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
func (h *Handle) endPass() { h.Pass.End() }

// interruptPass ends the pass at a lock call, and still refuses to mix two files.
func (h *Handle) interruptPass() { h.Pass.Interrupt() }

func (h *Handle) fetchCurrent(r *request, f *File) (*fstree.Record, error) {
	pass := h.Pass.GetState()
	known := (*fstree.Record)(pass.Version)
	current, err := f.resolve(r, func(w waiter, key string) (*fstree.Record, error) {
		return f.volume.Store.FetchContent(w, key, known)
	})
	if err == nil && pass.IsActive && known != nil && known.HasContent() && !known.IsComplete() && known.IsReplacedBy(current) {
		// The pass may outlast the nodes' history. After a failure, the read that needs the layout reports it.
		_ = h.getReader(known).HoldLayout(fstree.LazyContext{Waiter: r})
	}
	return current, err
}

func (h *Handle) getReader(version *fstree.Record) *clientcore.Reader {
	v := h.File.Load().volume
	return h.Pass.GetReader(version.GetObject(), func() *clientcore.Reader { return v.Store.Client.NewReader(v.Store.Context, *version.GetObject()) })
}

// newRead describes the READ request r.
func (h *Handle) newRead(r *request) readpass.Read {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	offset := int64(input.Offset)
	return readpass.Read{
		Range: readpass.Range{Start: offset, End: offset + int64(input.Size)}, Caller: Caller{r}, Locks: lockGrants{h.File.Load().volume},
		IsPageRead: input.ReadFlags&fuse.READ_LOCKOWNER == 0, HasDirectFlag: input.Flags&^h.flags&unix.O_DIRECT != 0,
	}
}

// Read implements fstree.Descriptor.
func (h *Handle) Read(r *request, _ *fuse.ReadIn) error {
	read := h.newRead(r)
	_, err := h.readDirectly(r, &read)
	return err
}

// ReadWithoutPages serves a request that bypasses the page cache.
func (h *Handle) ReadWithoutPages(r *request, cache *kernelcache.Cache, n *kernelcache.Node) error {
	read := h.newRead(r)
	read.IsAtFormerSize = n.HasGrownFrom(read.Start)
	source, err := h.readDirectly(r, &read)
	transfer := read.GetTransfer()
	if err != nil || transfer == nil || !transfer.IsLimitedBySize {
		return err
	}
	if source.Version != nil && source.Buffer == nil && source.Version.Size > transfer.KernelSize {
		return cache.GrowForCopy(r, n, source.Version.Size)
	}
	return nil
}

func (h *Handle) readDirectly(r *request, read *readpass.Read) (source readpass.Source, err error) {
	err = h.commitOutdatedTruncation(r)
	if err == nil {
		err = read.Begin(&h.Pass)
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
func (h *Handle) finishCall(r *request, version *fstree.Record, requested readpass.Range) (err error) {
	stopped := r.BlockWithoutLimit()
	for {
		if r.ReleaseData != nil {
			r.ReleaseData()
			r.ReleaseData = nil
		}
		ctx, cancel := context.WithTimeout(h.File.Load().volume.Store.Context, callRetryInterval)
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
func (h *Handle) readChosen(r *request, read *readpass.Read, choose versionChooser) (source readpass.Source, _ error) {
	f := h.getFileToRead(r, read.Start)
	if f.isDirty.Load() {
		isDone, err := h.readFromBuffer(r, f, read, choose, &source)
		if isDone || err != nil {
			return source, err
		}
		f = h.File.Load()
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
func (h *Handle) readVersion(ctx context.Context, r *request, version *fstree.Record, requested readpass.Range) ([]byte, error) {
	offset, length := requested.Start, min(requested.End, version.Size)-requested.Start
	if length <= 0 || offset+length <= int64(len(version.Data)) {
		return fstree.GetRange(version.Data, offset, max(length, 0)), nil
	}
	reader := h.getReader(version)
	reader.LimitReadAhead(h.File.Load().volume.ReadMemory.GetReadAheadLimit())
	data, release, err := reader.BorrowAt(ctx, offset, length)
	r.ReleaseData = release
	if err == nil && int64(len(data)) < length {
		data = r.GetBuffer(int(length))
		_, err = reader.ReadAtContext(ctx, data, offset)
	}
	return data, err
}

// readFromBuffer sets source, or returns false if the file has no uncommitted changes after all.
func (h *Handle) readFromBuffer(r *request, f *File, read *readpass.Read, choose versionChooser, source *readpass.Source) (bool, error) {
	f, err := f.lock(r)
	if err != nil {
		return false, err
	}
	defer f.mergeAndUnlock(r)
	if f.failure != nil {
		return false, f.failure
	}
	if f.WriteBuffer == nil {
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
		if _, id := f.GetLocation(); base.FileID != id {
			// The write buffer belongs to a file that is gone, and its commit will fail.
			return false, nil
		}
	}
	isInPlace := func() bool { return !f.isPending() && !f.WriteBuffer.IsReplacement() && !read.IsPageRead }
	if isInPlace() && !f.IsUnlinked() && read.MayBeSplit() {
		// The call may send further requests, and a write buffer that commits between them leaves no version to continue on.
		err = f.commitForRead(r)
	} else {
		err = f.commitAppends(r, base.Size, read.End)
	}
	if err != nil || f.WriteBuffer == nil {
		return false, err
	}
	if isInPlace() {
		base = (*fstree.Record)(read.GetBufferBase(f.WriteBuffer, base.GetObject()))
		source.Version, err = choose(base.GetObject())
		if err != nil {
			return false, err
		}
		if source.Version != base.GetObject() {
			// The write buffer applies to the content that has replaced that of the pass.
			r.Data, err = h.readVersion(fstree.LazyContext{Waiter: r}, r, (*fstree.Record)(source.Version), read.Range)
			return true, err
		}
		source.Buffer = f.WriteBuffer
	} else if !f.isPending() {
		// A descriptor that has not written is not torn by a local ftruncate to zero.
		var replacement readpass.Replacement
		if d := f.WriteBuffer; d.IsReplacement() {
			replacement = readpass.Replacement{Buffer: d, TruncatedAt: d.Rewrite.GetTruncationTime()}
		}
		isContinued, err := read.ChooseBesideReplacement(base.GetObject(), replacement)
		if isContinued || err != nil {
			return false, err
		}
	}
	r.Data, err = f.WriteBuffer.Read(r, read.Start, read.GetLength(), base.Size, func(buffer []byte) error {
		data, err := h.readVersion(fstree.LazyContext{Waiter: r}, r, base, readpass.Range{Start: read.Start, End: read.Start + int64(len(buffer))})
		copy(buffer, data)
		return err
	})
	return true, err
}

// getVisibleFile returns the rewrite of the file of h that the caller sees, or else that file.
func (h *Handle) getVisibleFile(r *request) *File {
	f := h.File.Load()
	rewrites := f.FindRewrites()
	for _, rewrite := range rewrites {
		if rewrite.IsOpenedInSequenceWith(r.Pid) {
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
func (h *Handle) isUsedByAppender(r *request) bool {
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
func (h *Handle) getFileToRead(r *request, offset int64) *File {
	visible, f := h.getVisibleFile(r), h.File.Load()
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
	if h.Pass.IsContinuedAt(offset) {
		return f
	}
	h.Pass.End()
	return visible
}

// Stat implements fstree.Descriptor.
func (h *Handle) Stat(r *request) (fstree.Entry, error) {
	if err := h.commitOutdatedTruncation(r); err != nil {
		return fstree.Entry{}, err
	}
	return h.getVisibleFile(r).Stat(r)
}

// FollowStat moves a descriptor that is between two passes to the content that its fstat shows. It updates found.
func (h *Handle) FollowStat(r *request, found *fstree.Entry) error {
	if found.WriteBuffer != nil || !fstree.IsReadable(h.flags) || !h.Pass.IsBehind(&found.Info) {
		return nil
	}
	current, err := h.fetchCurrent(r, h.File.Load())
	if err != nil || !current.Exists() {
		return err
	}
	h.Pass.MoveTo(current.GetObject())
	found.Info = current.Info
	return found.ResolveAccess(r)
}

// VisitReaders calls visit, which must not block, for each readable handle of a file.
func (v *Volume) VisitReaders(fileID uint64, visit func(*Handle)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[fileID] {
		for _, h := range f.Handles {
			if fstree.IsReadable(h.flags) {
				visit(h)
			}
		}
	}
}
