package mount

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

// handle is a descriptor of the volume.
type handle struct {
	file           atomic.Pointer[file]
	flags          uint32
	openerThreadID uint32
	// isClosed says that the latest call was a close. Duplicates may remain.
	isClosed  atomic.Bool
	pageState kernelcache.PageState
	// lockedFileID is the file that lock calls have used, or zero.
	lockedFileID atomic.Uint64

	// record is nil if the descriptor cannot outlive a crash. It changes only
	// before the kernel knows the descriptor and at its release, under volume.mutex.
	record *descriptorRecord
	// volume.mutex guards node, which is nil until the kernel knows the descriptor.
	node *kernelcache.Node
	// locks changes only in RecordLocks, under volume.mutex.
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

	// file.mutex guards partial.
	partial *partialAppend

	pass readpass.Pass
}

func newHandle(threadID, flags uint32) *handle {
	return &handle{flags: flags, openerThreadID: threadID}
}

// attachHandle returns h. It requires volume.mutex.
func (f *file) attachHandle(h *handle) *handle {
	h.file.Store(f)
	f.handles = append(f.handles, h)
	if !f.isPending() {
		h.foreignLoss.Store(f.volume.unseenLosses[f.FileID])
	}
	return h
}

func (v *volume) openCommitted(
	r *request, at fstree.Address, current *fstree.Record, flags uint32, openedAt time.Duration,
) (fstree.Descriptor, fstree.Entry, error) {
	f, h := v.newCommittedFile(at, &current.Info), newHandle(r.Pid, flags)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	f = v.shareFile(f)
	h.pass.Start(current.GetObject(), f.applyWriteBufferSize(current.Info).Size, openedAt)
	f.attachHandle(h)
	return h, v.newEntry(at, current.Info), nil
}

func (v *volume) openPending(r *request, at fstree.Address, current *fstree.Record, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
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
	fence := v.store.Locks.GetFence(r)
	if fence.IsLost() {
		// The next holder would see the name or the truncation before its commit is refused.
		return nil, fstree.Entry{}, unix.ENOLCK
	}
	f := &file{
		volume: v, opener: r.Caller, isNew: info.Version == 0, sealed: make(chan struct{}),
		Address: at, mutex: fstree.NewWaitMutex(), writeBuffer: backend.NewWriteBuffer(v.store),
	}
	f.state.StartPrivate()
	f.isDirty.Store(true)
	if flags&unix.O_TRUNC != 0 {
		f.writeBuffer.KeptSize = 0
		f.writeBuffer.MarkModified()
		if f.isNew {
			f.writeBuffer.RecordTruncation(nil)
		} else {
			f.writeBuffer.RecordTruncation(current)
			f.openerProcessID = uint32(callers.ReadStatus(r.Pid).GetNumber("Tgid", 10))
			f.writeBuffer.DropPrivileges(&r.Caller, info.Mode)
		}
	}
	// An unlock may ask for a commit as soon as the file has its fence.
	f.mutex.TryLock()
	f.writeBuffer.Fence = f.writeBuffer.Fence.Add(fence, f)
	f.writeBuffer.IsImmediate = isImmediate
	f.lastInfo = f.writeBuffer.GetInfo(info)
	if f.writeBuffer.IsReplacement() {
		f.scheduleWriteBack()
	}
	v.mutex.Lock()
	v.pendingFiles[at.Key] = append(v.pendingFiles[at.Key], f)
	v.files[at.FileID] = append(v.files[at.FileID], f)
	v.noteRewrites(at.FileID)
	h, opened := f.attachHandle(newHandle(r.Pid, flags)), v.newEntry(at, f.lastInfo)
	v.mutex.Unlock()
	f.mutex.Unlock()
	if !isImmediate {
		return h, opened, nil
	}
	// A log is shared, so a later truncation would drop the appends of other descriptors.
	err := h.Sync(r)
	if err != nil {
		h.Release()
		return nil, fstree.Entry{}, err
	}
	return h, f.getPublishedEntry(), nil
}

func (v *volume) Create(r *request, at fstree.Address, attributes clientcore.Attributes, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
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

func (v *volume) Open(r *request, at fstree.Address, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	pending, err := v.findPendingFile(r, at)
	if err != nil {
		return nil, fstree.Entry{}, err
	}
	if pending != nil {
		opened, found, err := v.reopenPending(r, pending, flags)
		if opened != nil || err != nil {
			return opened, found, err
		}
		// The commit of a new file may have adopted another creator's FileID.
		at = found.GetAddress()
	}
	isTruncating, fetch := flags&unix.O_TRUNC != 0, v.store.Fetch
	if isTruncating {
		// Earlier in-place writes must not land on top of the replacement.
		if err := v.findOpenFile(at.Key, at.FileID).lockAndCommit(r); err != nil {
			return nil, fstree.Entry{}, err
		}
	} else if fstree.IsReadable(flags) {
		fetch = v.store.FetchForReading
	}
	// A late unlink or rename would take the name from the file that the caller is about to write.
	hasUndecidedCommit := fstree.CanChangeFile(flags) && v.store.Undecided.HasKey(at.Key)
	if hasUndecidedCommit {
		if err := v.store.CancelUndecidedCommits(r, backend.CommitTarget{Key: at.Key}); err != nil {
			return nil, fstree.Entry{}, err
		}
	}
	key, openedAt := at.Key, clock.Now()
	current, err := fstree.RequireExisting(v.store.Resolve(r, &at, fetch))
	switch {
	case err != nil:
		return nil, fstree.Entry{}, err
	case at.Key != key && hasUndecidedCommit:
		// The kernel repeats the lookup.
		return nil, fstree.Entry{}, unix.ESTALE
	case at.Key != key:
		return v.Open(r, at, flags)
	}
	if err := v.store.CheckEffectiveOpen(r, &r.Caller, at, current.Info, flags); err != nil {
		return nil, fstree.Entry{}, err
	}
	if !isTruncating {
		return v.openCommitted(r, at, current, flags, openedAt)
	}
	return v.openPending(r, at, current, flags)
}

// reopenPending returns no descriptor if the caller must open the committed file.
func (v *volume) reopenPending(r *request, pending *file, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	found := pending.getPublishedEntry()
	switch isTruncating := flags&unix.O_TRUNC != 0; {
	case !isTruncating && pending.isVisibleTo(r.Pid):
		opened, err := v.joinPendingFile(r, found.GetAddress(), pending, flags)
		return opened, pending.getPublishedEntry(), err
	case isTruncating && flags&unix.O_APPEND == 0 && pending.isOpenedInSequenceWith(r.Pid):
		opened, err := v.truncateOwnRewrite(r, pending, flags)
		found = pending.getPublishedEntry()
		found.Size = 0
		return opened, found, err
	case isTruncating && found.Version == 0 && !found.IsUnlinked:
		err := v.store.CheckEffectiveOpen(r, &r.Caller, found.GetAddress(), found.Info, flags)
		if err != nil {
			return nil, found, err
		}
		return v.openPending(r, found.GetAddress(), &fstree.Record{Info: found.Info}, flags)
	}
	return nil, found, nil
}

// joinPendingFile returns nil if the caller must open the committed file. If the writer keeps pending
// open, that is committed so far, because every site must see what the caller is about to read.
func (v *volume) joinPendingFile(r *request, at fstree.Address, pending *file, flags uint32) (fstree.Descriptor, error) {
	isSecondCreator := fstree.IsWritable(flags) && pending.isNew
	isPending, err := pending.waitForWriter(r, r.Pid, isSecondCreator)
	if err != nil || !isPending && !pending.isUnlinked() {
		return nil, err
	}
	f, err := pending.lock(r)
	if err != nil {
		return nil, err
	}
	unlock := sync.OnceFunc(f.mutex.Unlock)
	defer unlock()
	if !f.isPending() || f.writeBuffer == nil {
		return nil, nil
	}
	info := f.writeBuffer.GetInfo(f.getPublishedInfo())
	if err := v.store.CheckEffectiveOpen(r, &r.Caller, at, info, flags); err != nil {
		return nil, err
	}
	if isSecondCreator || f.isUnlinked() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return f.attachHandle(newHandle(r.Pid, flags)), nil
	}
	unlock()
	// After any other failure the writer reports a loss.
	if err := f.commitInBackground(r, func(*backend.WriteBuffer) bool { return true }); fstree.IsTransient(err) {
		return nil, err
	}
	return nil, nil
}

// lockAndCommit is commitOrKeep for a caller without the mutex of f, which may be nil.
func (f *file) lockAndCommit(w waiter) error {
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

func (h *handle) Release() {
	f := h.file.Load()
	v := f.volume
	v.readMemory.Release(&h.pass)
	v.releaseRecord(h)
	v.mutex.Lock()
	f = h.file.Load()
	needsCommit := f.isDirty.Load() && len(f.handles) == 1
	if !needsCommit {
		v.detachHandle(h)
	}
	v.mutex.Unlock()
	if !needsCommit {
		return
	}
	// No caller waits for a release, so neither may the limit on requests.
	go v.store.RunInBackground("commit at release", func(w waiter) error {
		defer func() {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.detachHandle(h)
		}()
		f, _ := f.lock(fstree.BackgroundTask{Ctx: v.store.Context})
		if f == nil {
			return nil
		}
		defer f.mutex.Unlock()
		if f.isUnlinked() {
			f.clearWriteBuffer()
			return nil
		}
		return f.commit(w)
	})
}

// detachHandle requires v.mutex.
func (v *volume) detachHandle(h *handle) {
	f := h.file.Load()
	index := slices.Index(f.handles, h)
	f.handles = slices.Delete(f.handles, index, index+1)
	if len(f.handles) > 0 {
		return
	}
	fstree.RemoveFromIndex(v.files, f.FileID, f)
	if f.isUnlinked() && !f.isPending() {
		go v.store.DeleteTemporary(f.Key)
	}
	v.releaseUnusedHold(f.FileID)
}
