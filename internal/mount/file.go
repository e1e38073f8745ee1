package mount

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
)

const (
	// writeBackDelay is how long in-place writes and appends stay uncommitted
	// without an fsync or close.
	writeBackDelay = 500 * time.Millisecond
	// Another descriptor waits this many intervals for a pending file's writer.
	// Counting intervals keeps a pause of this process from ending the wait.
	writerWaitCount, writerWaitInterval = 10, 100 * time.Millisecond
	// Within one process, only the intervals in which it is idle count, up to
	// maxWriterWaitCount in all: a busy one may just not have scheduled its writer.
	maxWriterWaitCount = 50
)

// file is the state that the descriptors of one file share on this mount.
//
// A file that was created or truncated at open is pending until its first
// commit. It is then a separate file for each such open, so that concurrent
// replacements neither mix nor show partial content.
type file struct {
	volume *volume
	// opener is the caller that opened a pending file, and isNew says that the
	// key was absent then.
	opener fuse.Caller
	isNew  bool
	// sealed is closed when a pending file can receive no more writes.
	sealed  chan struct{}
	isDirty atomic.Bool

	// volume.mutex guards these fields.
	fileLocation
	handles []*handle
	// lastInfo is the most recent state, or a pending file's state at open.
	lastInfo client.Info
	// committedGeneration identifies the file after a pending file's commit, which
	// may have kept the FileID of a file that appeared in the meantime.
	committedGeneration client.Version
	isSealed            bool
	// isShared says that other descriptors may use a pending file without waiting,
	// and isInherited that another process has had its descriptor.
	isShared, isInherited bool
	// isTemporary says that the file was unlinked before its first commit.
	isTemporary bool
	// isHeld says that the file is in the removed area with this mount's hold, and
	// isGone that it cannot get one.
	isHeld, isGone bool

	mutex     waitMutex
	draft     *draft
	isPending bool
	// successor is the file that took over the handles after a pending file's commit.
	successor      *file
	writeBackTimer *time.Timer
	// failure is the latest loss of written data. It is permanent if isPending.
	failure      error
	failureCount int
}

func (f *file) getLocation() (key string, id uint64) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.key, f.id
}

func (f *file) getPublishedInfo() client.Info {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.lastInfo
}

func (f *file) isUnlinked() bool {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.isTemporary
}

// isVisibleTo reports whether a thread may see the state of a pending file.
func (f *file) isVisibleTo(threadID uint32) bool {
	f.volume.mutex.Lock()
	isInherited := f.isInherited
	f.volume.mutex.Unlock()
	return f.isNew || isInherited || isSameProcess(threadID, f.opener.Pid)
}

// seal requires volume.mutex.
func (f *file) seal() {
	if f.sealed != nil && !f.isSealed {
		f.isSealed = true
		close(f.sealed)
	}
}

// waitForWriter gives the writer of a pending file time to close it. It returns
// true if the file stays open, so that the caller must use its uncommitted state.
func (f *file) waitForWriter(r *request, isImmediate bool) (bool, error) {
	var activity processActivity
	for count, idleCount := 0, 0; ; count++ {
		if count > 0 && (!isSameProcess(r.Pid, f.opener.Pid) || activity.isIdle(r.Pid)) {
			idleCount++
		}
		f.volume.mutex.Lock()
		f.isShared = f.isShared || isImmediate || idleCount == writerWaitCount || count == min(maxWriterWaitCount, int(f.volume.timeout/2/writerWaitInterval))
		isSealed, isShared := f.isSealed, f.isShared
		f.volume.mutex.Unlock()
		if isSealed {
			break
		}
		if isShared {
			return true, nil
		}
		if err := clock.SleepUnlessWoken(r.GetContext(), writerWaitInterval, f.sealed); err != nil {
			return false, err
		}
	}
	// The kernel has been told that a new file exists, so its commit must finish.
	if f.isNew {
		if err := f.mutex.lock(r); err != nil {
			return false, err
		}
		f.mutex.unlock()
	}
	return false, nil
}

// lock locks and returns f or its successor.
func (f *file) lock(w waiter) (*file, error) {
	for ; ; f = f.successor {
		if err := f.mutex.lock(w); err != nil {
			return nil, err
		}
		if f.successor == nil {
			return f, nil
		}
		f.mutex.unlock()
	}
}

// resolve returns the committed state of the file, wherever it has moved. If the
// file is gone it returns what is at its last key, and false.
func (f *file) resolve(w waiter, fetch func(key string) (*snapshot, error)) (*snapshot, bool, error) {
	v := f.volume
	for {
		key, id := f.getLocation()
		current, err := fetch(key)
		if err != nil {
			return nil, false, err
		}
		v.mutex.Lock()
		if current.Exists() && current.Generation == f.committedGeneration && current.FileID != f.id {
			v.relocateFile(f, f.key, current.FileID)
		}
		isSameFile := current.FileID == f.id
		if isSameFile {
			f.lastInfo = current.Info
		}
		v.mutex.Unlock()
		if isSameFile {
			return current, true, nil
		}
		target, err := v.findMovedFile(w, key, id)
		if err != nil || target == "" {
			return current, false, err
		}
		v.mutex.Lock()
		v.relocateFile(f, target, f.id)
		v.mutex.Unlock()
	}
}

func (f *file) resolveInfo(w waiter) (*snapshot, bool, error) {
	return f.resolve(w, func(key string) (*snapshot, error) { return f.volume.fetch(w, key) })
}

// relocateFile enters f in v.files, unless another file is there. It requires v.mutex.
func (v *volume) relocateFile(f *file, key string, id uint64) {
	if v.files[f.fileLocation] == f {
		delete(v.files, f.fileLocation)
	}
	if f.fileLocation = (fileLocation{key, id}); v.files[f.fileLocation] == nil && len(f.handles) > 0 {
		v.files[f.fileLocation] = f
	}
}

// removePendingFile requires v.mutex.
func (v *volume) removePendingFile(f *file) {
	if files := slices.DeleteFunc(v.pendingFiles[f.key], func(other *file) bool { return other == f }); len(files) > 0 {
		v.pendingFiles[f.key] = files
	} else {
		delete(v.pendingFiles, f.key)
	}
}

// joinExisting turns a file that was created without O_TRUNC into in-place writes
// if another mount has created it too. It requires f.mutex.
func (f *file) joinExisting(w waiter) error {
	if !f.isPending || f.failure != nil || f.draft.isReplacement() || f.isUnlinked() {
		return nil
	}
	key, _ := f.getLocation()
	current, err := f.volume.fetch(w, key)
	if err != nil || !current.Exists() {
		return err
	}
	if err := checkOpen(&f.opener, key, &current.Info, unix.O_WRONLY); err != nil {
		return err
	}
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.removePendingFile(f)
	f.seal()
	f.isPending, f.lastInfo = false, current.Info
	f.volume.relocateFile(f, key, current.FileID)
	return nil
}

// getEntry returns the state with the draft applied. It requires f.mutex.
func (f *file) getEntry(w waiter) (entry, error) {
	if err := f.joinExisting(w); err != nil {
		return entry{}, err
	}
	result := f.volume.newEntry("file", f.getPublishedInfo())
	if !f.isPending {
		var err error
		if result, err = f.getCommittedEntry(w); err != nil {
			return entry{}, err
		}
	}
	if f.draft != nil {
		result.Info = f.draft.getInfo(result.Info)
	}
	result.isUnlinked = result.isUnlinked || f.isUnlinked()
	return result, nil
}

// getCommittedEntry describes what a read would return. A replaced file keeps
// its inode number, so that a program can tell that it is not the one at the path.
func (f *file) getCommittedEntry(w waiter) (entry, error) {
	current, isSameFile, err := f.resolveInfo(w)
	if err != nil {
		return entry{}, err
	}
	result := f.volume.newEntry(current.Key, current.Info)
	if !isSameFile {
		last := f.getPublishedInfo()
		if !current.Exists() {
			result.Info = last
		}
		result.FileID, result.Mode = last.FileID, last.Mode
	}
	result.isUnlinked = !isSameFile || isTemporaryKey(current.Key) || isRemovedKey(current.Key)
	return result, nil
}

func (f *file) stat(r *request) (entry, error) {
	if !f.isDirty.Load() {
		return f.getCommittedEntry(r)
	}
	f, err := f.lock(r)
	if err != nil {
		return entry{}, err
	}
	defer f.mutex.unlock()
	return f.getEntry(r)
}

// update commits a change at once, unless the caller's process has the file open
// for writing: then the change shares the commit of its close.
func (f *file) update(r *request, edit editor) (entry, error) {
	f, err := f.lock(r)
	if err != nil {
		return entry{}, err
	}
	defer f.mutex.unlock()
	current, err := f.getEntry(r)
	if err != nil {
		return entry{}, err
	}
	update, err := edit(&current)
	if err != nil {
		return entry{}, err
	}
	if err := f.prepareDraft(r, update.isResize); err != nil {
		return entry{}, err
	}
	if err := f.draft.applyChange(r, &update); err != nil {
		return entry{}, f.failDraft(err)
	}
	if current.Info = f.draft.getInfo(current.Info); update.isResize {
		current.Size = update.size
	}
	if update.isConditional || !f.hasWriter(r.Pid) {
		return current, f.commit(r)
	}
	return current, nil
}

func (f *file) hasWriter(threadID uint32) bool {
	f.volume.mutex.Lock()
	handles := slices.Clone(f.handles)
	f.volume.mutex.Unlock()
	return slices.ContainsFunc(handles, func(h *handle) bool {
		return isWritable(h.flags) && !h.isClosed.Load() && isSameProcess(threadID, h.openerThreadID)
	})
}

// prepareDraft makes f.draft ready for a change. It requires f.mutex.
func (f *file) prepareDraft(r *request, isPositional bool) error {
	if f.isPending && f.failure != nil {
		return f.failure
	}
	fence := f.volume.locks.getFence(r.Pid)
	if f.draft != nil && (isPositional && len(f.draft.appended) > 0 || f.draft.isFull() || !fence.isCompatibleWith(f.draft.fence)) {
		if err := f.commitInPlace(r); err != nil {
			return err
		}
	}
	if f.draft == nil {
		f.draft = newDraft(f.volume)
		f.isDirty.Store(true)
		f.recordHandles()
	}
	if fence != nil {
		f.draft.fence = fence
	}
	if f.writeBackTimer == nil {
		f.writeBackTimer = time.AfterFunc(writeBackDelay, func() { f.volume.runInBackground("write back", f.writeBack) })
	}
	return f.draft.checkMemory()
}
