package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// handle is a descriptor of the volume.
type handle struct {
	file           atomic.Pointer[file]
	flags          uint32
	openerThreadID uint32
	// isClosed says that the latest call was a close. Duplicates may remain.
	isClosed atomic.Bool
	// isBypassing says that the descriptor cannot read the pages of a mapping.
	isBypassing atomic.Bool
	// isSwitched says that this depends on the O_DIRECT that the mount has set.
	isSwitched atomic.Bool
	// isStatWaiting says that its opener is in waitForOlderMappers.
	isStatWaiting atomic.Bool
	// lockedFileID is the file that lock calls have used, or zero.
	lockedFileID atomic.Uint64

	// record is nil if the descriptor cannot outlive a crash. It changes only
	// before the kernel knows the descriptor and at its release, under volume.mutex.
	record *descriptorRecord
	// volume.mutex guards node, which is nil until the kernel knows the descriptor.
	node *node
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
	if !f.isPrivate {
		h.foreignLoss.Store(f.volume.unseenLosses[f.fileID])
	}
	return h
}

func (v *volume) openCommitted(
	r *request, at address, current *cachedRecord, flags uint32, openedAt time.Duration,
) (descriptor, entry, error) {
	f, h := v.newCommittedFile(at, &current.Info), newHandle(r.Pid, flags)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	f = v.shareFile(f)
	h.pass.Start(current.getObject(), f.applyWriteBufferSize(current.Info).Size, openedAt)
	f.attachHandle(h)
	return h, v.newEntry(at, current.Info), nil
}

func (v *volume) openPending(r *request, at address, current *cachedRecord, flags uint32) (descriptor, entry, error) {
	info := current.Info
	at.fileID = info.FileID
	isImmediate := flags&unix.O_TRUNC != 0 && flags&unix.O_APPEND != 0
	if isImmediate {
		// Their later commits would undo this truncation.
		v.mutex.Lock()
		rewrites := v.findRewrites(at)
		v.mutex.Unlock()
		if err := commitFiles(r, rewrites); err != nil {
			return nil, entry{}, err
		}
	}
	fence := v.locks.GetFence(r)
	if fence.IsLost() {
		// The next holder would see the name or the truncation before its commit is refused.
		return nil, entry{}, unix.ENOLCK
	}
	f := &file{
		volume: v, opener: r.Caller, isNew: info.Version == 0, sealed: make(chan struct{}),
		address: at, mutex: newWaitMutex(), writeBuffer: newWriteBuffer(v), isPending: true, isPrivate: true,
	}
	f.isDirty.Store(true)
	if flags&unix.O_TRUNC != 0 {
		f.writeBuffer.keptSize = 0
		f.writeBuffer.markModified()
		if f.isNew {
			f.writeBuffer.recordTruncation(nil)
		} else {
			f.writeBuffer.recordTruncation(current)
			f.openerProcessID = uint32(callers.ReadStatus(r.Pid).GetNumber("Tgid", 10))
			f.writeBuffer.dropPrivileges(&r.Caller, info.Mode)
		}
	}
	// An unlock may ask for a commit as soon as the file has its fence.
	f.mutex.tryLock()
	f.writeBuffer.fence = f.writeBuffer.fence.Add(fence, f)
	f.writeBuffer.isImmediate = isImmediate
	f.lastInfo = f.writeBuffer.getInfo(info)
	if f.writeBuffer.isReplacement() {
		f.scheduleWriteBack()
	}
	v.mutex.Lock()
	v.pendingFiles[at.key] = append(v.pendingFiles[at.key], f)
	v.files[at.fileID] = append(v.files[at.fileID], f)
	v.noteRewrites(at.fileID)
	h, opened := f.attachHandle(newHandle(r.Pid, flags)), v.newEntry(at, f.lastInfo)
	v.mutex.Unlock()
	f.mutex.unlock()
	if !isImmediate {
		return h, opened, nil
	}
	// A log is shared, so a later truncation would drop the appends of other descriptors.
	err := h.sync(r)
	if err != nil {
		h.release()
		return nil, entry{}, err
	}
	return h, f.getPublishedEntry(), nil
}

func (v *volume) create(r *request, at address, attributes clientcore.Attributes, flags uint32) (descriptor, entry, error) {
	if flags&unix.O_EXCL == 0 {
		return v.openPending(r, at, &cachedRecord{Info: newInfo(attributes)}, flags)
	}
	// H25: only a commit decides which of two exclusive creators succeeds.
	created, err := v.add(r, at, attributes, nil)
	if err != nil {
		return nil, entry{}, err
	}
	current := &cachedRecord{Key: created.key, Info: created.Info}
	return v.openCommitted(r, created.getAddress(), current, flags, 0)
}

func (v *volume) open(r *request, at address, flags uint32) (descriptor, entry, error) {
	pending, err := v.findPendingFile(r, at)
	if err != nil {
		return nil, entry{}, err
	}
	if pending != nil {
		opened, found, err := v.reopenPending(r, pending, flags)
		if opened != nil || err != nil {
			return opened, found, err
		}
		// The commit of a new file may have adopted another creator's FileID.
		at = found.getAddress()
	}
	isTruncating, fetch := flags&unix.O_TRUNC != 0, v.fetch
	if isTruncating {
		// Earlier in-place writes must not land on top of the replacement.
		if err := v.findOpenFile(at.key, at.fileID).lockAndCommit(r); err != nil {
			return nil, entry{}, err
		}
	} else if isReadable(flags) {
		fetch = v.fetchForReading
	}
	// A late unlink or rename would take the name from the file that the caller is about to write.
	hasUndecidedCommit := canChangeFile(flags) && v.undecided.hasKey(at.key)
	if hasUndecidedCommit {
		if err := v.cancelUndecidedCommits(r, commitTarget{key: at.key}); err != nil {
			return nil, entry{}, err
		}
	}
	key, openedAt := at.key, clock.Now()
	current, err := requireExisting(v.resolve(r, &at, fetch))
	switch {
	case err != nil:
		return nil, entry{}, err
	case at.key != key && hasUndecidedCommit:
		// The kernel repeats the lookup.
		return nil, entry{}, unix.ESTALE
	case at.key != key:
		return v.open(r, at, flags)
	}
	if err := v.checkEffectiveOpen(r, &r.Caller, at, current.Info, flags); err != nil {
		return nil, entry{}, err
	}
	if !isTruncating {
		return v.openCommitted(r, at, current, flags, openedAt)
	}
	return v.openPending(r, at, current, flags)
}

// reopenPending returns no descriptor if the caller must open the committed file.
func (v *volume) reopenPending(r *request, pending *file, flags uint32) (descriptor, entry, error) {
	found := pending.getPublishedEntry()
	switch isTruncating := flags&unix.O_TRUNC != 0; {
	case !isTruncating && pending.isVisibleTo(r.Pid):
		opened, err := v.joinPendingFile(r, found.getAddress(), pending, flags)
		return opened, pending.getPublishedEntry(), err
	case isTruncating && flags&unix.O_APPEND == 0 && pending.isOpenedInSequenceWith(r.Pid):
		opened, err := v.truncateOwnRewrite(r, pending, flags)
		found = pending.getPublishedEntry()
		found.Size = 0
		return opened, found, err
	case isTruncating && found.Version == 0 && !found.isUnlinked:
		err := v.checkEffectiveOpen(r, &r.Caller, found.getAddress(), found.Info, flags)
		if err != nil {
			return nil, found, err
		}
		return v.openPending(r, found.getAddress(), &cachedRecord{Info: found.Info}, flags)
	}
	return nil, found, nil
}

// joinPendingFile returns nil if the caller must open the committed file. If the writer keeps pending
// open, that is committed so far, because every site must see what the caller is about to read.
func (v *volume) joinPendingFile(r *request, at address, pending *file, flags uint32) (descriptor, error) {
	isSecondCreator := isWritable(flags) && pending.isNew
	isPending, err := pending.waitForWriter(r, r.Pid, isSecondCreator)
	if err != nil || !isPending && !pending.isUnlinked() {
		return nil, err
	}
	f, err := pending.lock(r)
	if err != nil {
		return nil, err
	}
	unlock := sync.OnceFunc(f.mutex.unlock)
	defer unlock()
	if !f.isPending || f.writeBuffer == nil {
		return nil, nil
	}
	info := f.writeBuffer.getInfo(f.getPublishedInfo())
	if err := v.checkEffectiveOpen(r, &r.Caller, at, info, flags); err != nil {
		return nil, err
	}
	if isSecondCreator || f.isUnlinked() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return f.attachHandle(newHandle(r.Pid, flags)), nil
	}
	unlock()
	// After any other failure the writer reports a loss.
	if err := f.commitInBackground(r, func(*writeBuffer) bool { return true }); isTransient(err) {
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
	defer f.mutex.unlock()
	return f.commitOrKeep(w)
}

func (h *handle) release() {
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
	go v.runInBackground("commit at release", func(w waiter) error {
		defer func() {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.detachHandle(h)
		}()
		f, _ := f.lock(backgroundTask{v.ctx})
		if f == nil {
			return nil
		}
		defer f.mutex.unlock()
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
	removeFromIndex(v.files, f.fileID, f)
	if f.isTemporary && !f.isPrivate {
		go v.deleteTemporary(f.key)
	}
	v.releaseUnusedHold(f.fileID)
}
