package volume

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

const (
	// TransactionDirectoryName is the directory of views in the root.
	TransactionDirectoryName = ".txn"
)

// ReportLostLock implements filelock.Volume.ReportLostLock.
func (v *Volume) ReportLostLock(locker filelock.Locker) {
	v.Segments.InvalidateAll()
	v.Store.Logger.Warn("lost a file lock; until it is unlocked or closed, callers that may rely on it get ENOLCK",
		"inode", locker.FileID, "pid", locker.ProcessID, "opener_pid", locker.OpenerProcessID)
}

// PrepareLockCall returns the ID of the file to lock, which it commits first: a new file needs a cluster-wide
// identity, and writes must not outlast the lock that they were made under. lockType is that of the request.
func (h *Handle) PrepareLockCall(r *request, lockType uint32) (fileID uint64, err error) {
	h.interruptPass()
	f := h.File.Load()
	if f.isDirty.Load() && (lockType != unix.F_WRLCK || f.sealed != nil) {
		f, err = f.lock(r)
		if err != nil {
			// An unlock frees the lock even after an error.
			return h.LockedFileID.Load(), err
		}
		switch {
		case f.IsUnlinked() || f.sharesRewriteOfOther(r.Pid):
		case lockType == unix.F_UNLCK:
			err = f.commit(r)
		default:
			err = f.commitOrKeep(r)
		}
		f.mutex.Unlock()
	}
	if err == nil && lockType != unix.F_UNLCK && h.LockedFileID.Load() == 0 {
		f = h.File.Load()
		if err = checkCommittedIdentity(r, f); err == nil {
			_, id := f.GetLocation()
			h.LockedFileID.CompareAndSwap(0, id)
		}
	}
	return h.LockedFileID.Load(), err
}

// checkCommittedIdentity follows the commit of f. It returns an error if the creation of f has been dropped. Other
// mounts may then have another file at its path, so a lock on its FileID would exclude nobody.
func checkCommittedIdentity(w waiter, f *File) error {
	if f.isPending() {
		locked, err := f.lock(w)
		if err != nil {
			return err
		}
		defer locked.mutex.Unlock()
		return locked.failure
	}
	queue := f.volume.Store.Client.Queue
	if queue == nil {
		return nil
	}
	if err := queue.Drain(fstree.LazyContext{Waiter: w}); err != nil || queue.GetDropCount() == 0 {
		return err
	}
	current, err := f.resolve(w, f.volume.Store.Fetch)
	if err == nil && !current.Exists() {
		return unix.ESTALE
	}
	return err
}

// commitOutdatedTruncation precedes a read or stat. If the caller has taken a lock since it truncated
// the file, an earlier holder may have written to it, which the uncommitted truncation would hide.
// The commit then keeps those writes, or fails with ESTALE.
func (h *Handle) commitOutdatedTruncation(r *request) error {
	f := h.getVisibleFile(r)
	if !f.isDirty.Load() || f.writeBufferSize.keptSize.Load() != 0 {
		return nil
	}
	v := f.volume
	if !v.Store.Locks.HasGrantAfter(r, 0) {
		return nil
	}
	f, err := f.lock(r)
	if err != nil {
		return err
	}
	defer f.mutex.Unlock()
	d := f.WriteBuffer
	if d == nil || !d.IsReplacement() || f.IsUnlinked() || !v.Store.Locks.HasGrantAfter(r, d.Rewrite.GetTruncationTime()) || !isReadingForUpdate(r, d) {
		return nil
	}
	var current *fstree.Record
	if known := f.getPublishedEntry(); known.Version == 0 {
		current, err = v.Store.Fetch(r, known.Key)
	} else {
		current, err = f.resolve(r, v.Store.Fetch)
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
func (f *File) CommitWrites(w waiter, release filelock.Release) error {
	if !f.isDirty.Load() {
		return nil
	}
	if f.isPending() && release.Relation != filelock.HolderWriter {
		return nil
	} else if release.Relation == filelock.OtherWriter {
		err := f.CommitInBackground(w, func(d *backend.WriteBuffer) bool { return !d.IsReplacement() })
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
	if !f.IsUnlinked() && (release.Relation == filelock.HolderWriter || !f.sharesRewriteOfOther(release.ProcessID)) {
		if err := f.commit(w); err != nil && release.OnDrop != nil {
			release.OnDrop()
		}
	}
	return nil
}

// IsCreating implements filelock.Writer.
func (f *File) IsCreating() bool { return f.IsNew && f.isPending() }

// CommitWrites implements filelock.Descriptor.
func (h *Handle) CommitWrites(w waiter, release filelock.Release) error {
	f := h.File.Load()
	if f.isDirty.Load() && !f.isPending() {
		// The shared buffer may hold another process's rewrite. Its fence tells whether that belongs to the holder.
		release.Relation = filelock.GroupWriter
	}
	return f.CommitWrites(w, release)
}

// GetDirectory implements filelock.Descriptor.
func (h *Handle) GetDirectory(w waiter) (directory string, isLinked bool, _ error) {
	f := h.File.Load()
	if key, _ := f.GetLocation(); backend.IsUnlinkedKey(key) {
		return "", false, nil
	}
	current, err := f.getCommittedEntry(w)
	return object.GetParent(current.Key), !current.IsUnlinked, err
}

// HasLock reports whether the lock that input requests has been granted through h.
func (h *Handle) HasLock(input *fuse.LkIn) bool {
	v := h.File.Load().volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return h.locks != nil && h.locks.HasLock(input)
}

// HasLock is Handle.HasLock for a lock that is lost.
func (d *LostDescriptor) HasLock(input *fuse.LkIn) bool {
	d.volume.mutex.Lock()
	defer d.volume.mutex.Unlock()
	return d.locks.HasLock(input)
}

// GetOpenerThreadID implements filelock.Descriptor.
func (h *Handle) GetOpenerThreadID() uint32 { return h.OpenerThreadID }

// GetOpenedInode implements filelock.Descriptor.
func (h *Handle) GetOpenedInode() uint64 {
	if h.Node == nil {
		return 0
	}
	return h.Node.FileID
}

// IsReadOnly implements filelock.Descriptor.
func (h *Handle) IsReadOnly() bool { return !fstree.CanChangeFile(h.flags) }

// FindReadOnlyDescriptors implements filelock.Descriptor.
func (h *Handle) FindReadOnlyDescriptors(r *request, processID uint32) ([]callers.Descriptor, error) {
	if !hasReadOnlyHandle(h.File.Load().volume, h.LockedFileID.Load()) {
		return nil, nil
	}
	call, err := callers.Inspect(r)
	if err != nil {
		return nil, err
	}
	return call.FindReadOnlyDescriptors(processID, TransactionDirectoryName)
}

func hasReadOnlyHandle(v *Volume, fileID uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.ContainsFunc(v.files[fileID], func(f *File) bool {
		return slices.ContainsFunc(f.Handles, (*Handle).IsReadOnly)
	})
}

// lockGrants implements readpass.Locks.
type lockGrants struct{ volume *Volume }

// HasGrantAfter ignores a grant whose reply is still waiting for loads.
func (g lockGrants) HasGrantAfter(c readpass.Caller, since time.Duration) bool {
	return g.volume.RepliedGrantAt.Load() > int64(since) && g.volume.Store.Locks.HasGrantAfter(c.(Caller).Request, since)
}
