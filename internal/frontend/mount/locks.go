package mount

import (
	"cmp"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

func (fs *fileSystem) newLockManager() *filelock.Manager {
	v := fs.volume
	return filelock.NewManager(&filelock.Volume{
		Context: v.store.Context, Client: v.store.Client, Timeout: v.store.Timeout,
		AccessPrefix: v.store.AccessPrefix, Commit: v.store.Commit, RunInBackground: v.store.RunInBackground,
		WaitForReleases: fs.waitForReleases, ReportLostLock: v.reportLostLock,
	})
}

// reportLostLock implements filelock.Volume.ReportLostLock.
func (v *volume) reportLostLock(locker filelock.Locker) {
	v.segments.InvalidateAll()
	v.store.Logger.Warn("lost a file lock; until it is unlocked or closed, callers that may rely on it get ENOLCK",
		"inode", locker.FileID, "pid", locker.ProcessID, "opener_pid", locker.OpenerProcessID)
}

// waitForReleases implements filelock.Volume.WaitForReleases.
func (fs *fileSystem) waitForReleases(w waiter) error {
	var nodeIDs []uint64
	for _, open := range fs.nodes.GetOpenFiles() {
		if h, isHandle := open.Descriptor.(*handle); isHandle && h.lockedFileID.Load() != 0 {
			nodeIDs = append(nodeIDs, open.Node.ID)
		}
	}
	return fs.cache.WaitForReleases(w, nodeIDs...)
}

// prepareLockCall returns the descriptor's handle and the ID of its file, which
// it commits first: a new file needs a cluster-wide identity, and writes must
// not outlast the lock that they were made under.
func (fs *fileSystem) prepareLockCall(r *request, input *fuse.LkIn) (*handle, uint64, error) {
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil {
		return nil, 0, err
	}
	h, isHandle := open.Descriptor.(*handle)
	if !isHandle {
		return nil, 0, unix.ENOLCK
	}
	h.interruptPass()
	f := h.file.Load()
	if f.isDirty.Load() && (input.Lk.Typ != unix.F_WRLCK || f.sealed != nil) {
		f, err = f.lock(r)
		if err != nil {
			return nil, 0, err
		}
		if input.Lk.Typ == unix.F_UNLCK {
			err = f.commitIfLinked(r)
		} else if !f.isUnlinked() {
			err = f.commitOrKeep(r)
		}
		f.mutex.Unlock()
	}
	if _, id := h.file.Load().getLocation(); err == nil {
		h.lockedFileID.CompareAndSwap(0, id)
	}
	return h, h.lockedFileID.Load(), err
}

func (fs *fileSystem) setLock(r *request) error {
	input := fusedevice.GetInput[fuse.LkIn](r)
	h, fileID, err := fs.prepareLockCall(r, input)
	switch {
	case input.Lk.Typ == unix.F_UNLCK && h != nil:
		// The lock is freed even if the writes under it have failed.
		return cmp.Or(err, fs.volume.store.Locks.Unlock(r, fileID, h))
	case err != nil:
		return err
	}
	err = fs.volume.store.Locks.Lock(r, fileID, h)
	if err == nil {
		fs.syncAppendOffsets(r, h)
	}
	return err
}

func (fs *fileSystem) getLock(r *request) error {
	h, fileID, err := fs.prepareLockCall(r, fusedevice.GetInput[fuse.LkIn](r))
	if err != nil {
		return err
	}
	return fs.volume.store.Locks.GetLock(r, fileID, h)
}

// commitOutdatedTruncation precedes a read or stat. If the caller has taken a lock since it truncated
// the file, an earlier holder may have written to it, which the uncommitted truncation would hide.
// The commit then keeps those writes, or fails with ESTALE.
func (h *handle) commitOutdatedTruncation(r *request) error {
	f := h.getVisibleFile(r)
	if !f.isDirty.Load() || f.writeBufferSize.keptSize.Load() != 0 {
		return nil
	}
	v := f.volume
	if !v.store.Locks.HasGrantAfter(r, 0) {
		return nil
	}
	f, err := f.lock(r)
	if err != nil {
		return err
	}
	defer f.mutex.Unlock()
	d := f.writeBuffer
	if d == nil || !d.IsReplacement() || f.isUnlinked() || !v.store.Locks.HasGrantAfter(r, d.Rewrite.GetTruncationTime()) || !isReadingForUpdate(r, d) {
		return nil
	}
	var current *fstree.Record
	if known := f.getPublishedEntry(); known.Version == 0 {
		current, err = v.store.Fetch(r, known.Key)
	} else {
		current, err = f.resolve(r, v.store.Fetch)
	}
	if err != nil || !current.Exists() {
		return err
	}
	if d.Rewrite.IsBaseCurrent(&current.Info) {
		return nil
	}
	// The lock orders the other changes after those of d, however recent these are.
	d.Rewrite.IsOrderedFirst = true
	return f.commitOrKeep(r)
}

// isReadingForUpdate reports whether the caller of a read or stat may base a write to d on the answer. Libraries
// also call fstat in the course of a plain rewrite, which must then neither commit in part nor fail.
func isReadingForUpdate(r *request, d *backend.WriteBuffer) bool {
	return namesDescriptor(r) || d.Size == 0
}

// CommitWrites implements filelock.Writer. The descriptors that wrote report a failed commit.
func (f *file) CommitWrites(w waiter, release filelock.Release) error {
	if !f.isDirty.Load() {
		return nil
	}
	if f.isPending() && release.Relation != filelock.HolderWriter {
		return nil
	} else if release.Relation == filelock.OtherWriter {
		err := f.commitInBackground(w, func(d *backend.WriteBuffer) bool { return !d.IsReplacement() })
		if err != nil && f.isDirty.Load() && (fstree.IsTransient(err) || w.GetContext().Err() != nil) {
			return err
		}
		return nil
	}
	err := waitForConcurrentRewrite(w, f, release)
	if err != nil {
		return err
	}
	f, err = f.lock(w)
	if err != nil {
		return err
	}
	defer f.mutex.Unlock()
	if !f.isUnlinked() {
		_ = f.commit(w)
	}
	return nil
}

// CommitWrites implements filelock.Descriptor.
func (h *handle) CommitWrites(w waiter, release filelock.Release) error {
	return h.file.Load().CommitWrites(w, release)
}

// GetDirectory implements filelock.Descriptor.
func (h *handle) GetDirectory(w waiter) (directory string, isLinked bool, _ error) {
	f := h.file.Load()
	if key, _ := f.getLocation(); backend.IsUnlinkedKey(key) {
		return "", false, nil
	}
	current, err := f.getCommittedEntry(w)
	return object.GetParent(current.Key), !current.IsUnlinked, err
}

// GetOpenerThreadID implements filelock.Descriptor.
func (h *handle) GetOpenerThreadID() uint32 { return h.openerThreadID }

// IsReadOnly implements filelock.Descriptor.
func (h *handle) IsReadOnly() bool { return !fstree.CanChangeFile(h.flags) }

// FindReadOnlyDescriptors implements filelock.Descriptor.
func (h *handle) FindReadOnlyDescriptors(r *request, processID uint32) ([]callers.Descriptor, error) {
	if !h.file.Load().volume.hasReadOnlyHandle(h.lockedFileID.Load()) {
		return nil, nil
	}
	call, err := callers.Inspect(r)
	if err != nil {
		return nil, err
	}
	return call.FindReadOnlyDescriptors(processID, TransactionDirectoryName)
}

func (v *volume) hasReadOnlyHandle(fileID uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.ContainsFunc(v.files[fileID], func(f *file) bool {
		return slices.ContainsFunc(f.handles, (*handle).IsReadOnly)
	})
}
