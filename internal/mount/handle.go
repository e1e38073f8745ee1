package mount

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/mount/fusedevice"
)

// handle is a descriptor of the volume.
type handle struct {
	file           atomic.Pointer[file]
	flags          uint32
	openerThreadID uint32
	// isClosed says that the latest call was a close. Duplicates may remain.
	isClosed atomic.Bool
	// isMapped says that the kernel has read pages for a mapping.
	isMapped atomic.Bool
	// lockedFileID is the file that lock calls have used, or zero.
	lockedFileID atomic.Uint64

	// record is nil if the descriptor cannot outlive a crash. It changes only
	// before the kernel knows the descriptor and at its release, under volume.mutex.
	record *descriptorRecord
	// lockManager.mutex guards lockCount.
	lockCount int

	// file.mutex guards these fields.
	// failureFile and failureCount identify the failures that need no report.
	failureFile  *file
	failureCount int
	// writerOwner is the lock owner, and thus the process, of the first write.
	writerOwner       uint64
	hasSeveralWriters bool

	passMutex sync.Mutex
	pass      readPass
}

// attachHandle requires v.mutex.
func (v *volume) attachHandle(threadID uint32, f *file, flags uint32) *handle {
	h := &handle{flags: flags, openerThreadID: threadID}
	h.file.Store(f)
	f.handles = append(f.handles, h)
	return h
}

// getOpenFile returns the shared state of a committed file, which it may add. It
// requires v.mutex.
func (v *volume) getOpenFile(key string, info *client.Info) *file {
	location := fileLocation{key, info.FileID}
	f := v.files[location]
	if f == nil {
		f = &file{volume: v, fileLocation: location, lastInfo: *info, mutex: newWaitMutex()}
		v.files[location] = f
	}
	return f
}

func (v *volume) openCommitted(r *request, current *snapshot, flags uint32, openedAt time.Duration) (descriptor, entry, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	h := v.attachHandle(r.Pid, v.getOpenFile(current.Key, &current.Info), flags)
	h.pass.start(current)
	h.pass.openedAt = openedAt
	return h, v.newEntry(current.Key, current.Info), nil
}

func (v *volume) openPending(r *request, key string, info client.Info, flags uint32) (descriptor, entry, error) {
	f := &file{
		volume: v, opener: r.Caller, isNew: info.Version == 0, sealed: make(chan struct{}),
		fileLocation: fileLocation{key, info.FileID}, mutex: newWaitMutex(), draft: newDraft(v), isPending: true,
	}
	f.isDirty.Store(true)
	if flags&unix.O_TRUNC != 0 {
		f.draft.keptSize = 0
		f.draft.markModified()
		if mode := dropPrivileges(info.Mode); !f.isNew && r.Uid != 0 && mode != info.Mode {
			f.draft.attributes.Mode, f.draft.mask = mode, f.draft.mask|client.SetMode
		}
	}
	f.draft.fence = v.locks.getFence(r.Pid)
	f.lastInfo = f.draft.getInfo(info)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.pendingFiles[key] = append(v.pendingFiles[key], f)
	return v.attachHandle(r.Pid, f, flags), v.newEntry(key, f.lastInfo), nil
}

func (v *volume) create(r *request, key string, attributes client.Attributes, flags uint32) (descriptor, entry, error) {
	if flags&unix.O_EXCL == 0 {
		return v.openPending(r, key, newInfo(attributes), flags)
	}
	// H25: only a commit decides which of two exclusive creators succeeds.
	created, err := v.add(r, key, attributes, nil)
	if err != nil {
		return nil, entry{}, err
	}
	return v.openCommitted(r, &snapshot{Object: client.Object{Key: key, Info: created.Info}}, flags, 0)
}

func (v *volume) open(r *request, key string, flags uint32) (descriptor, entry, error) {
	pending, isTruncating := v.findPendingFile(key), flags&unix.O_TRUNC != 0
	if pending != nil && !isTruncating && pending.isVisibleTo(r.Pid) {
		if h, err := v.joinPendingFile(r, key, pending, flags); h != nil || err != nil {
			return h, v.newEntry(key, pending.getPublishedInfo()), err
		}
	}
	var current *snapshot
	var err error
	openedAt := clock.Now()
	if isReadable(flags) && !isTruncating {
		current, err = v.fetchContent(r, key, nil)
	} else {
		current, err = v.fetch(r, key)
	}
	if err != nil {
		return nil, entry{}, err
	}
	info := current.Info
	if !current.Exists() {
		if pending == nil || !isTruncating {
			return nil, entry{}, unix.ENOENT
		}
		info = newInfo(pending.getPublishedInfo().Attributes)
	}
	if err := checkOpen(&r.Caller, key, &info, flags); err != nil {
		return nil, entry{}, err
	}
	if !isTruncating {
		return v.openCommitted(r, current, flags, openedAt)
	}
	// Earlier in-place writes must not land on top of the replacement.
	if err := v.findOpenFile(key, info.FileID).lockAndCommit(r); err != nil {
		return nil, entry{}, err
	}
	return v.openPending(r, key, info, flags)
}

// joinPendingFile returns nil if the file has been committed meanwhile.
func (v *volume) joinPendingFile(r *request, key string, pending *file, flags uint32) (descriptor, error) {
	isPending, err := pending.waitForWriter(r, isWritable(flags) && pending.isNew)
	if err != nil || !isPending {
		return nil, err
	}
	f, err := pending.lock(r)
	if err != nil {
		return nil, err
	}
	defer f.mutex.unlock()
	if !f.isPending || f.draft == nil {
		return nil, nil
	}
	info := f.draft.getInfo(f.getPublishedInfo())
	if err := checkOpen(&r.Caller, key, &info, flags); err != nil {
		return nil, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.attachHandle(r.Pid, f, flags), nil
}

// lockAndCommit commits the draft of f, which may be nil. A failure is also
// reported to the descriptors that wrote.
func (f *file) lockAndCommit(w waiter) error {
	if f == nil || !f.isDirty.Load() {
		return nil
	}
	f, err := f.lock(w)
	if err != nil {
		return err
	}
	defer f.mutex.unlock()
	return f.commit(w)
}

// watchFailures makes later failures of f count for this descriptor.
func (h *handle) watchFailures(f *file) {
	if h.failureFile != f {
		h.failureFile, h.failureCount = f, f.failureCount
	}
}

// takeFailure returns, once, a loss of data since the descriptor's first write.
func (h *handle) takeFailure(f *file) error {
	if f.isPending || h.failureFile == f && h.failureCount != f.failureCount {
		h.failureCount = f.failureCount
		return f.failure
	}
	return nil
}

func (h *handle) write(r *request, input *fuse.WriteIn, data []byte) error {
	f, err := h.file.Load().lock(r)
	if err != nil {
		return err
	}
	defer f.mutex.unlock()
	h.watchFailures(f)
	h.isClosed.Store(false)
	h.hasSeveralWriters = h.hasSeveralWriters || h.writerOwner != 0 && h.writerOwner != input.LockOwner
	h.writerOwner = input.LockOwner
	h.endPass()
	isAppend := input.Flags&unix.O_APPEND != 0
	if err := f.prepareDraft(r, !isAppend); err != nil {
		return err
	}
	if h.record != nil {
		// The descriptor may have joined f after its draft began.
		h.record.isDirty.Store(true)
	}
	if isAppend {
		err = f.draft.append(r, data)
	} else {
		err = f.draft.write(r, int64(input.Offset), data)
	}
	if err != nil {
		return f.failDraft(err)
	}
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		if mode := f.draft.getInfo(f.getPublishedInfo()).Mode; dropPrivileges(mode) != mode {
			f.draft.attributes.Mode, f.draft.mask = dropPrivileges(mode), f.draft.mask|client.SetMode
		}
	}
	if input.Flags&unix.O_DSYNC != 0 {
		return h.commitLocked(r, f)
	}
	return nil
}

func (h *handle) stat(r *request) (entry, error) { return h.file.Load().stat(r) }

func (h *handle) update(r *request, edit editor) (entry, error) {
	f, err := h.file.Load().lock(r)
	if err != nil {
		return entry{}, err
	}
	h.watchFailures(f)
	f.mutex.unlock()
	if r.Opcode == fusedevice.OpSetAttr && fusedevice.GetInput[fuse.SetAttrIn](r).Valid&fuse.FATTR_FH != 0 {
		// Only ftruncate names its descriptor. Other changes may come from any process.
		h.endPass()
	}
	return f.update(r, edit)
}

func (h *handle) commitLocked(r *request, f *file) error {
	if f.isUnlinked() {
		return nil
	}
	err := f.commit(r)
	if failure := h.takeFailure(f); failure != nil {
		return failure
	}
	return err
}

func (h *handle) sync(r *request) error {
	f, err := h.file.Load().lock(r)
	if err != nil {
		return convertLockError(err)
	}
	defer f.mutex.unlock()
	return h.commitLocked(r, f)
}

// convertLockError covers a close or fsync that timed out behind another commit,
// which may contain this descriptor's writes.
func convertLockError(err error) error {
	return errors.Join(client.ErrUnknownOutcome, err)
}

// flush commits on every close with changes (H27), except when a forked child
// closes its copy of a replacement that it has not written to.
func (h *handle) flush(r *request, lockOwner uint64) error {
	if !canChangeFile(h.flags) {
		return nil
	}
	f, err := h.file.Load().lock(r)
	if err != nil {
		return convertLockError(err)
	}
	defer f.mutex.unlock()
	hasWritten := h.hasSeveralWriters || h.writerOwner == lockOwner
	if f.isPending && !hasWritten && !isSameProcess(r.Pid, h.openerThreadID) && isThreadRunning(h.openerThreadID) {
		f.volume.mutex.Lock()
		defer f.volume.mutex.Unlock()
		f.isInherited = true
		return nil
	}
	h.isClosed.Store(true)
	return h.commitLocked(r, f)
}

func (h *handle) release() {
	h.closeReader()
	f := h.file.Load()
	v := f.volume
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
			f.clearDraft()
			return nil
		}
		return f.commit(w)
	})
}

// detachHandle requires v.mutex.
func (v *volume) detachHandle(h *handle) {
	f := h.file.Load()
	index := slices.Index(f.handles, h)
	if f.handles = slices.Delete(f.handles, index, index+1); len(f.handles) > 0 || v.files[f.fileLocation] != f {
		return
	}
	delete(v.files, f.fileLocation)
	if f.isTemporary {
		go v.deleteTemporary(f.key)
	} else if f.isHeld {
		go v.releaseHold(f.key)
	}
}
