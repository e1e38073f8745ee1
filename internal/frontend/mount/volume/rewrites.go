package volume

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// A rewrite is private to its descriptor until its first commit. This file has the exceptions:
// the calls on other descriptors that would otherwise lose data or miss their own writes.

// maxConcurrentCreations bounds the commits of one call of CommitNewFiles.
const maxConcurrentCreations = 64

// IsOpenedInSequenceWith reports whether the thread opened f and is its process's only one.
// A runtime with several threads may run concurrent rewrites on one of them.
func (f *File) IsOpenedInSequenceWith(threadID uint32) bool {
	return f.opener.Pid == threadID && callers.ReadStatus(threadID).GetNumber("Threads", 10) == 1
}

// FindRewrites returns the pending files that will replace the content of f, oldest first, and then
// the duplicates whose commit in mergeAndUnlock has failed.
func (f *File) FindRewrites() []*File {
	if !f.mayHaveRewrites.Load() {
		return nil
	}
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	rewrites := v.findRewrites(f.Address)
	for _, other := range v.files[f.FileID] {
		if other != f && other.state.GetState().Phase == openfile.Duplicate {
			rewrites = append(rewrites, other)
		}
	}
	f.mayHaveRewrites.Store(len(rewrites) > 0)
	return rewrites
}

// findRewrites returns the pending files of the file at, oldest first. It requires v.mutex.
func (v *Volume) findRewrites(at fstree.Address) []*File {
	return slices.DeleteFunc(slices.Clone(v.pendingFiles[at.Key]), func(other *File) bool { return other.FileID != at.FileID })
}

// noteRewrites follows an addition to v.files[fileID], or the end of a pending file. It requires v.mutex.
func (v *Volume) noteRewrites(fileID uint64) {
	files := v.files[fileID]
	for _, f := range files {
		f.mayHaveRewrites.Store(!f.isPending() && len(files) > 1)
	}
}

// commitRewrites precedes a write to f or a change of its size, which their later commit would drop. Their descriptors
// then share f. An append has no offset that could depend on a rewrite, so it proceeds if one has been dropped.
func (f *File) commitRewrites(w waiter, isAppend bool) error {
	for _, rewrite := range f.FindRewrites() {
		if err := rewrite.lockAndCommit(w); err != nil && (!isAppend || !errors.Is(err, unix.ESTALE)) {
			return err
		}
	}
	return nil
}

func commitFiles(w waiter, files []*File) error {
	for _, f := range files {
		err := f.lockAndCommit(w)
		if err != nil {
			return err
		}
	}
	return nil
}

// CommitNewFiles makes the names of files durable. Their writers share one interval for closing
// them first, so that a put beside the call stays one commit.
func CommitNewFiles(r *request, files []*File) error {
	errs, deadline := make([]error, len(files)), clock.Now()+WriterWaitInterval
	var group sync.WaitGroup
	task, slots := fstree.BackgroundTask{Ctx: r.GetContext()}, make(chan struct{}, maxConcurrentCreations)
	for index, f := range files {
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			errs[index] = waitForSeal(task, f, r.Pid, deadline)
			if errs[index] == nil {
				errs[index] = f.CommitInBackground(task, func(*backend.WriteBuffer) bool { return f.isPending() && !f.IsUnlinked() })
			}
			if errors.Is(errs[index], unix.ESTALE) || errors.Is(errs[index], unix.EACCES) {
				// Another creator has committed the name, and the writer reports its own loss.
				errs[index] = nil
			}
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}

// truncateOwnRewrite serves a second open with O_TRUNC. It returns nil if pending has been committed.
func (v *Volume) truncateOwnRewrite(r *request, pending *File, flags uint32) (fstree.Descriptor, error) {
	f, err := pending.lock(r)
	if err != nil {
		return nil, err
	}
	defer f.mutex.Unlock()
	if !f.isPending() || f.WriteBuffer == nil || len(f.WriteBuffer.Appended) > 0 {
		return nil, f.commitIfLinked(r)
	}
	found := f.getPublishedEntry()
	err = v.Store.CheckEffectiveOpen(r, &r.Caller, found.GetAddress(), f.WriteBuffer.GetInfo(found.Info), flags)
	if err != nil {
		return nil, err
	}
	truncated, err := f.resolveTruncated(r)
	if err != nil {
		return nil, err
	}
	err = f.WriteBuffer.Truncate(r, 0)
	if err != nil {
		return nil, f.failWriteBuffer(err)
	}
	f.WriteBuffer.RecordTruncation(truncated)
	f.writeBufferSize.publish(f.WriteBuffer)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return f.attachHandle(newHandle(r.Pid, flags)), nil
}

// HasOnlyLockedTruncation reports whether the caller holds a lock, and h has emptied a file and written nothing to it yet.
func (h *Handle) HasOnlyLockedTruncation(r *request) bool {
	f := h.File.Load()
	if !f.isDirty.Load() || f.writeBufferSize.keptSize.Load() != 0 || f.writeBufferSize.size.Load() > 0 ||
		!f.volume.Store.Locks.HasGrantAfter(r, 0) {
		return false
	}
	f, err := f.lock(r)
	if err != nil {
		return false
	}
	defer f.mutex.Unlock()
	d := f.WriteBuffer
	return d != nil && d.IsReplacement() && d.Size == 0 && d.Rewrite.Base.Size > 0 && d.Fence != nil && slices.Contains(f.getRewriters(), h)
}

// getRewriters returns the open descriptors that are making a rewrite of f. It returns none if the write buffer is no
// rewrite, or its commit has started. It requires f.mutex.
func (f *File) getRewriters() (handles []*Handle) {
	switch d := f.WriteBuffer; {
	case d == nil || len(d.Appended) > 0:
	case f.state.GetState().Phase == openfile.Private:
		f.volume.mutex.Lock()
		handles = slices.Clone(f.Handles)
		f.volume.mutex.Unlock()
	case !f.isPending() && d.IsReplacement():
		for _, changing := range f.writers {
			handles = append(handles, changing.handle)
		}
	}
	return slices.DeleteFunc(handles, func(h *Handle) bool { return !fstree.IsWritable(h.flags) || h.isClosed.Load() })
}

// isRewrittenByOther reports whether f has an open rewrite, and the thread neither belongs to its writer nor descends
// from it. Such a caller must not commit the rewrite, except in the cases of docs/mount-writes.md. It requires f.mutex.
func (f *File) isRewrittenByOther(threadID uint32) bool {
	rewriters := f.getRewriters()
	return len(rewriters) > 0 && !slices.ContainsFunc(rewriters, func(h *Handle) bool {
		return fstree.IsAppending(h.flags) || callers.MayInheritFrom(threadID, cmp.Or(f.openerProcessID, h.OpenerThreadID))
	})
}

// hasSecondWriter reports whether another descriptor than the one that began the rewrite of f has written to its
// buffer. That write is due like any in place. It requires f.mutex.
func (f *File) hasSecondWriter() bool {
	rewriters := f.getRewriters()
	return len(rewriters) > 0 && slices.ContainsFunc(f.writers, func(other writer) bool {
		return other.handle != rewriters[0] && other.lockOwner != openerProcess && (!f.isPending() || other.handle.flags&unix.O_TRUNC == 0)
	})
}

// sharesRewriteOfOther reports whether the buffer that the descriptors of f share holds nothing but the rewrite of
// another process than the thread's. It requires f.mutex.
func (f *File) sharesRewriteOfOther(threadID uint32) bool {
	return !f.isPending() && f.isRewrittenByOther(threadID) && !f.hasSecondWriter()
}
