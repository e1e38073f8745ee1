package volume

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// Handle is a descriptor of the volume.
type Handle struct {
	File           atomic.Pointer[File]
	flags          uint32
	OpenerThreadID uint32
	// isClosed says that the latest call was a close. Duplicates may remain.
	isClosed  atomic.Bool
	pageState kernelcache.PageState
	// LockedFileID is the file that lock calls have used, or zero.
	LockedFileID atomic.Uint64

	// record is nil if the descriptor cannot outlive a crash. It changes only
	// before the kernel knows the descriptor and at its release, under Volume.mutex.
	record *descriptorRecord
	// Volume.mutex guards node, which is nil until the kernel knows the descriptor.
	Node *kernelcache.Node
	// locks changes only in RecordLocks, under Volume.mutex.
	locks *filelock.Record

	// loss is permanent once changes made through the descriptor have been dropped.
	// foreignLoss is the latest loss in the file since the descriptor's last fsync.
	loss, foreignLoss atomic.Pointer[dataLoss]
	// hasBufferedChanges says that the descriptor is among the writers of the write buffer.
	hasBufferedChanges atomic.Bool
	// lastLockOwner identifies the process of the latest write.
	lastLockOwner atomic.Uint64
	// hasUnacknowledgedCommit says that changes made through the descriptor since its last
	// successful fsync or close have been applied, or may have been.
	hasUnacknowledgedCommit atomic.Bool

	// File.mutex guards partial and lastAppend.
	partial    *partialAppend
	lastAppend *asynchronousAppend

	Pass readpass.Pass
}

func newHandle(threadID, flags uint32) *Handle {
	return &Handle{flags: flags, OpenerThreadID: threadID}
}

// attachHandle returns h. It requires Volume.mutex.
func (f *File) attachHandle(h *Handle) *Handle {
	h.File.Store(f)
	f.Handles = append(f.Handles, h)
	if !f.isPending() {
		h.foreignLoss.Store(f.volume.losses.unseenLosses[f.FileID])
	}
	return h
}

func (v *Volume) openCommitted(
	r *request, at fstree.Address, current *fstree.Record, flags uint32, openedAt time.Duration,
) (fstree.Descriptor, fstree.Entry, error) {
	f, h := newCommittedFile(v, at, &current.Info), newHandle(r.Pid, flags)
	var err error
	f.Address, err = v.lockCommonAddress(r, at)
	if err != nil {
		return nil, fstree.Entry{}, err
	}
	defer v.mutex.Unlock()
	f = v.shareFile(f)
	h.Pass.Start(current.GetObject(), f.applyWriteBufferSize(current.Info).Size, openedAt)
	f.attachHandle(h)
	return h, v.NewEntry(at, current.Info), nil
}

func (v *Volume) openPending(r *request, at fstree.Address, current *fstree.Record, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	info := current.Info
	at.FileID = info.FileID
	isImmediate := flags&unix.O_TRUNC != 0 && flags&unix.O_APPEND != 0
	if isImmediate {
		// Their later commits would undo this truncation.
		v.mutex.Lock()
		rewrites := v.findRewrites(at)
		v.mutex.Unlock()
		if err := commitFiles(r, rewrites); err != nil {
			return nil, fstree.Entry{}, err
		}
	}
	fence := v.Store.Locks.GetFence(r)
	if fence.IsLost() {
		// The next holder would see the name or the truncation before its commit is refused.
		return nil, fstree.Entry{}, unix.ENOLCK
	}
	f := &File{
		volume: v, opener: r.Caller, IsNew: info.Version == 0, sealed: make(chan struct{}),
		Address: at, mutex: fstree.NewWaitMutex(), WriteBuffer: backend.NewWriteBuffer(v.Store),
	}
	f.state.StartPrivate()
	f.isDirty.Store(true)
	if flags&unix.O_TRUNC != 0 {
		f.WriteBuffer.KeptSize = 0
		f.WriteBuffer.MarkModified()
		if f.IsNew {
			f.WriteBuffer.RecordTruncation(nil)
		} else {
			f.WriteBuffer.RecordTruncation(current)
			f.openerProcessID = callers.GetProcessID(r.Pid)
			f.WriteBuffer.DropPrivileges(&r.Caller, info.Mode)
		}
	}
	// An unlock may ask for a commit as soon as the file has its fence.
	f.mutex.TryLock()
	f.WriteBuffer.Fence = f.WriteBuffer.Fence.Add(fence, f)
	f.WriteBuffer.IsImmediate = isImmediate
	f.lastInfo = f.WriteBuffer.GetInfo(info)
	if f.WriteBuffer.IsReplacement() {
		f.scheduleWriteBack()
	}
	common, err := v.lockCommonAddress(r, at)
	if err != nil {
		f.clearWriteBuffer()
		f.mutex.Unlock()
		return nil, fstree.Entry{}, err
	}
	f.Address = common
	v.addPendingFile(f.Key, f)
	v.files[at.FileID] = append(v.files[at.FileID], f)
	v.noteRewrites(at.FileID)
	h, opened := f.attachHandle(newHandle(r.Pid, flags)), v.NewEntry(at, f.lastInfo)
	v.mutex.Unlock()
	f.mutex.Unlock()
	if !isImmediate {
		return h, opened, nil
	}
	// A log is shared, so a later truncation would drop the appends of other descriptors.
	err = h.Sync(r)
	if err != nil {
		h.Release()
		return nil, fstree.Entry{}, err
	}
	return h, f.getPublishedEntry(), nil
}

// Create implements fstree.Tree.
func (v *Volume) Create(r *request, at fstree.Address, attributes clientcore.Attributes, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	if flags&unix.O_EXCL == 0 {
		return v.openPending(r, at, &fstree.Record{Info: fstree.NewInfo(attributes)}, flags)
	}
	// H25: only a commit decides which of two exclusive creators succeeds.
	created, err := v.Add(r, at, attributes, nil)
	if err != nil {
		return nil, fstree.Entry{}, err
	}
	current := &fstree.Record{Key: created.Key, Info: created.Info}
	return v.openCommitted(r, created.GetAddress(), current, flags, 0)
}

// Open implements fstree.Tree.
func (v *Volume) Open(r *request, at fstree.Address, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	pending, err := v.findPendingFile(r, at)
	if err != nil {
		return nil, fstree.Entry{}, err
	} else if backend.IsTemporaryKey(at.Key) || pending != nil && pending.IsUnlinked() {
		return v.reopenTemporary(r, at, pending, flags)
	}
	return v.openExisting(r, at, pending, flags)
}

// openExisting takes the result of findPendingFile for at.
func (v *Volume) openExisting(r *request, at fstree.Address, pending *File, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	if pending != nil {
		opened, found, err := v.reopenPending(r, pending, flags)
		if opened != nil || err != nil {
			return opened, found, err
		}
		// The commit of a new file may have adopted another creator's FileID.
		at = found.GetAddress()
	}
	isTruncating, fetch := flags&unix.O_TRUNC != 0, v.Store.Fetch
	if isTruncating {
		// Earlier in-place writes must not land on top of the replacement.
		if err := v.findOpenFile(at.Key, at.FileID).lockAndCommit(r); err != nil {
			return nil, fstree.Entry{}, err
		}
	} else if fstree.IsReadable(flags) {
		fetch = v.Store.FetchForReading
	}
	// A late unlink or rename would take the name from the file that the caller is about to write.
	hasUndecidedCommit := fstree.CanChangeFile(flags) && v.Store.Undecided.HasKey(at.Key)
	if hasUndecidedCommit {
		if err := v.Store.CancelUndecidedCommits(r, backend.CommitTarget{Key: at.Key}); err != nil {
			return nil, fstree.Entry{}, err
		}
	}
	key, openedAt := at.Key, clock.Now()
	var err error
	current := backend.GetCallFile(r, at)
	if current == nil || pending != nil {
		current, err = fstree.RequireExisting(v.Store.Resolve(r, &at, fetch))
	}
	switch {
	case err != nil:
		return nil, fstree.Entry{}, err
	case at.Key != key && hasUndecidedCommit:
		// The kernel repeats the lookup.
		return nil, fstree.Entry{}, unix.ESTALE
	case at.Key != key:
		return v.Open(r, at, flags)
	}
	if err := v.Store.CheckEffectiveOpen(r, &r.Caller, at, current.Info, flags); err != nil {
		return nil, fstree.Entry{}, err
	}
	if !isTruncating {
		return v.openCommitted(r, at, current, flags, openedAt)
	}
	return v.openPending(r, at, current, flags)
}

// reopenPending returns no descriptor if the caller must open the committed file.
func (v *Volume) reopenPending(r *request, pending *File, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	found := pending.getPublishedEntry()
	switch isTruncating := flags&unix.O_TRUNC != 0; {
	case !isTruncating && pending.IsVisibleTo(r.Pid):
		opened, err := v.joinPendingFile(r, found.GetAddress(), pending, flags)
		return opened, pending.getPublishedEntry(), err
	case isTruncating && flags&unix.O_APPEND == 0 && pending.IsOpenedInSequenceWith(r.Pid):
		opened, err := v.truncateOwnRewrite(r, pending, flags)
		found = pending.getPublishedEntry()
		found.Size = 0
		return opened, found, err
	case isTruncating && found.Version == 0 && !found.IsUnlinked:
		err := v.Store.CheckEffectiveOpen(r, &r.Caller, found.GetAddress(), found.Info, flags)
		if err != nil {
			return nil, found, err
		}
		return v.openPending(r, found.GetAddress(), &fstree.Record{Info: found.Info}, flags)
	}
	return nil, found, nil
}

// joinPendingFile returns nil if the caller must open the committed file. If the writer keeps pending
// open, that is committed so far, because every site must see what the caller is about to read.
func (v *Volume) joinPendingFile(r *request, at fstree.Address, pending *File, flags uint32) (fstree.Descriptor, error) {
	isSecondCreator := fstree.IsWritable(flags) && pending.IsNew
	isPending, err := pending.WaitForWriter(r, r.Pid, isSecondCreator)
	if err != nil || !isPending && !pending.IsUnlinked() {
		return nil, err
	}
	f, err := pending.lock(r)
	if err != nil {
		return nil, err
	}
	unlock := sync.OnceFunc(f.mutex.Unlock)
	defer unlock()
	if !f.isPending() || f.WriteBuffer == nil {
		return nil, nil
	}
	info := f.WriteBuffer.GetInfo(f.GetPublishedInfo())
	if err := v.Store.CheckEffectiveOpen(r, &r.Caller, at, info, flags); err != nil {
		return nil, err
	}
	if isSecondCreator || f.IsUnlinked() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return f.attachHandle(newHandle(r.Pid, flags)), nil
	}
	unlock()
	// After any other failure the writer reports a loss.
	if err := f.CommitInBackground(r, func(*backend.WriteBuffer) bool { return true }); fstree.IsTransient(err) {
		return nil, err
	}
	return nil, nil
}

// lockAndCommit is commitOrKeep for a caller without the mutex of f, which may be nil.
func (f *File) lockAndCommit(w waiter) error {
	if f == nil || !f.isDirty.Load() {
		return nil
	}
	f, err := f.lock(w)
	if err != nil {
		return err
	}
	defer f.mutex.Unlock()
	return f.commitOrKeep(w)
}

// Release implements fstree.Descriptor.
func (h *Handle) Release() {
	f := h.File.Load()
	v := f.volume
	v.ReadMemory.Release(&h.Pass)
	releaseRecord(v, h)
	h.dropPartialAppend()
	v.mutex.Lock()
	f = h.File.Load()
	needsCommit := f.isDirty.Load() && len(f.Handles) == 1
	if !needsCommit {
		v.detachHandle(h)
	}
	v.mutex.Unlock()
	if !needsCommit {
		return
	}
	// No caller waits for a release, so neither may the limit on requests.
	go v.Store.RunInBackground("commit at release", func(w waiter) error {
		defer func() {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.detachHandle(h)
		}()
		f, _ := f.lock(fstree.BackgroundTask{Ctx: v.Store.Context})
		if f == nil {
			return nil
		}
		defer f.mutex.Unlock()
		if f.IsUnlinked() {
			f.clearWriteBuffer()
			return nil
		}
		return f.commit(w)
	})
}

// detachHandle requires v.mutex.
func (v *Volume) detachHandle(h *Handle) {
	f := h.File.Load()
	index := slices.Index(f.Handles, h)
	f.Handles = slices.Delete(f.Handles, index, index+1)
	if len(f.Handles) > 0 {
		return
	}
	fstree.RemoveFromIndex(v.files, f.FileID, f)
	if f.IsUnlinked() && !f.isPending() {
		go v.Store.DeleteTemporary(f.Key)
	}
	v.Removed.releaseUnusedHold(f.FileID)
}
