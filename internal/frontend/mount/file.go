package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

const (
	writeBackDelay = openfile.WriteBackInterval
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
	// openerProcessID outlasts the thread of opener. It is zero for a new file.
	openerProcessID uint32
	// sealed is closed when a pending file can receive no more writes.
	sealed  chan struct{}
	isDirty atomic.Bool
	// mayHaveRewrites is false if findRewrites would find none.
	mayHaveRewrites atomic.Bool
	// writeBufferSize describes writeBuffer to those who cannot wait for mutex.
	writeBufferSize writeBufferSize
	// isAbandoned says that the next holder of mutex must drop writeBuffer.
	isAbandoned atomic.Bool
	// cancelWriteBack ends the latest write-back.
	cancelWriteBack atomic.Pointer[context.CancelFunc]
	// unsyncedRecord is the entry in volume.unsynced, or nil. Changing it requires both mutexes.
	unsyncedRecord *atomic.Uint64

	// volume.mutex guards these fields.
	fstree.Address
	handles []*handle
	// These back handles and the list in volume.files while each has one element.
	handleStorage [1]*handle
	indexStorage  [1]*file
	// lastInfo is the most recent state, or a pending file's state at open.
	lastInfo clientcore.Info
	// isPrivate is isPending for a caller without f.mutex.
	isPrivate bool
	isSealed  bool
	// isShared says that other descriptors may use a pending file without waiting,
	// isInherited that another process has had its descriptor, and isRedirected that one has written to it.
	isShared, isInherited, isRedirected bool
	// isTemporary says that the file was unlinked before its first commit.
	isTemporary bool
	// isDuplicate says that the file has ceased to be pending, and has yet to hand its descriptors
	// over to the shared one. Changing it requires both mutexes.
	isDuplicate bool
	// isGone says that the file was removed and cannot get a hold.
	isGone bool

	mutex       fstree.WaitMutex
	writeBuffer *writeBuffer
	isPending   bool
	// successor is the file that took over the handles after a pending file's commit.
	successor      *file
	writeBackTimer *time.Timer
	// readCommitEndedAt is the clock time at which the latest commitForRead ended.
	readCommitEndedAt time.Duration
	// failure is the permanent failure of a pending file.
	failure error
}

func (f *file) getLocation() (key string, id uint64) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.Key, f.FileID
}

// getPublishedEntry returns the address and lastInfo.
func (f *file) getPublishedEntry() fstree.Entry {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.volume.newEntry(f.Address, f.lastInfo)
}

// isUncommitted reports whether no commit has created the file. It requires volume.mutex.
func (f *file) isUncommitted() bool { return f.isPrivate && f.lastInfo.Version == 0 }

func (f *file) getPublishedInfo() clientcore.Info {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.lastInfo
}

// publishIfNewer requires volume.mutex.
func (f *file) publishIfNewer(committed *clientcore.Info) {
	if committed.Version > f.lastInfo.Version {
		f.lastInfo = *committed
	}
}

func (f *file) isUnlinked() bool {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.isTemporary
}

// isVisibleTo reports whether a thread may see the state of a pending file.
func (f *file) isVisibleTo(threadID uint32) bool {
	f.volume.mutex.Lock()
	isPublic, isInherited, fileID := !f.isPrivate || f.isRedirected, f.isInherited, f.FileID
	f.volume.mutex.Unlock()
	openerID := cmp.Or(f.openerProcessID, f.opener.Pid)
	if f.isNew || isPublic || threadID == f.opener.Pid || callers.IsSameProcess(threadID, openerID) {
		return true
	}
	// A child that has not called exec has closed no descriptor, which is what sets isInherited.
	return callers.MayInheritFrom(threadID, openerID) && (isInherited || callers.MayShareFile(threadID, openerID, fileID))
}

// noteRedirection follows a write by a thread. The redirected output of a child is visible on
// this mount, as it is after a shell's redirection. It requires f.mutex.
func (f *file) noteRedirection(threadID uint32) {
	if f.isPending && f.isInherited && !f.isRedirected && !callers.IsSameProcess(threadID, f.opener.Pid) {
		f.volume.mutex.Lock()
		defer f.volume.mutex.Unlock()
		f.isRedirected = true
	}
}

// seal requires volume.mutex.
func (f *file) seal() {
	if f.sealed != nil && !f.isSealed {
		f.isSealed = true
		close(f.sealed)
	}
}

// isWriterDelayed reports whether the mount may be delaying the writer of a pending file, in a
// request or behind another's on a kernel lock. Overload must not expose partial content.
func (f *file) isWriterDelayed(callerThreadID uint32) bool {
	v := f.volume
	if v.overload.isActive() {
		return true
	} else if f.isNew {
		return false
	}
	v.mutex.Lock()
	// The kernel locks the inode during each write that extends it, whichever thread makes that.
	isWriting := func(other *file) bool { return !other.isSealed && other.mutex.IsLocked() }
	hasWrite := f.mutex.IsLocked() || slices.ContainsFunc(v.files[f.FileID], isWriting)
	v.mutex.Unlock()
	return hasWrite ||
		callerThreadID != f.opener.Pid && strings.HasPrefix(callers.ReadStatus(f.opener.Pid).GetText("State"), "D")
}

// waitForWriter gives the writer of a pending file time to close it. It returns
// true if the file stays open, so that the caller must use its uncommitted state.
func (f *file) waitForWriter(r waiter, threadID uint32, isImmediate bool) (bool, error) {
	var activity callers.ProcessActivity
	for count, idleCount := 0, 0; ; count++ {
		if count > 0 && f.isWriterDelayed(threadID) {
			count, idleCount = 0, 0
		}
		if count > 0 && f.volume.pause.isActive() {
			// A deferred writer is not idle.
			count--
		} else if count > 0 && (!callers.IsSameProcess(threadID, f.opener.Pid) || activity.IsIdle(threadID)) {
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
		return f.waitForCommit(r)
	}
	return false, nil
}

// waitForCommit waits for a commit in flight, and reports whether f is still pending under its name.
func (f *file) waitForCommit(w waiter) (isPending bool, _ error) {
	if err := f.mutex.Lock(w); err != nil {
		return false, err
	}
	defer f.mutex.Unlock()
	return f.isPending && f.writeBuffer != nil && !f.isUnlinked(), nil
}

// lock locks and returns f or its successor.
func (f *file) lock(w waiter) (*file, error) {
	for ; ; f = f.successor {
		if err := f.mutex.Lock(w); err != nil {
			return nil, err
		}
		if f.successor == nil {
			f.dropAbandonedBuffer()
			return f, nil
		}
		f.mutex.Unlock()
	}
}

// resolve returns the committed state of the file, wherever it has moved. That is
// absent if the file is gone.
func (f *file) resolve(w waiter, fetch fstree.FetchFunction) (*fstree.Record, error) {
	v := f.volume
	v.mutex.Lock()
	source := f.Address
	v.mutex.Unlock()
	target := source
	current, err := v.resolve(w, &target, fetch)
	if err != nil || !current.Exists() {
		return current, err
	}
	// A pending file and the file that it will join move together.
	v.moveOpenFiles(source, target)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	f.lastInfo = current.Info
	return current, nil
}

// followParent relocates an uncommitted file after a rename of its directory. It returns
// ENOENT if the directory is gone.
func (f *file) followParent(w waiter) (isMoved bool, _ error) {
	known := f.getPublishedEntry()
	target := known.GetAddress()
	err := f.volume.followParent(w, &target)
	f.volume.moveOpenFiles(known.GetAddress(), target)
	return target.Key != known.Key, err
}

// adoptExisting gives an uncommitted file the identity of the file that another
// creator has committed under its name, if there is one. It requires f.mutex.
func (f *file) adoptExisting(w waiter) error {
	v := f.volume
	known := f.getPublishedEntry()
	if known.Version != 0 || known.IsUnlinked {
		return nil
	}
	current, err := v.fetch(w, known.Key)
	if err != nil || !current.Exists() {
		return err
	}
	isMoved, err := f.followParent(w)
	switch {
	case errors.Is(err, unix.ENOENT):
		// The commit reports that.
		return nil
	case err != nil:
		return err
	case isMoved:
		return f.adoptExisting(w)
	}
	if current.FileID == known.FileID {
		v.noteCreation(known.GetAddress(), &current.Info)
		return nil
	}
	err = f.checkAdoption(w, known, current.Info)
	if err == nil {
		err = f.checkAdoptedContent(w, known.Key)
	}
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	f.lastInfo = current.Info
	v.relocateFile(f, fstree.Address{Key: f.Key, FileID: current.FileID, Ancestors: f.Ancestors})
	return nil
}

// checkAdoption tests whether the creator of requested may use the file info instead. Its open
// has reported an owner and a mode, so the data must not reach a user whom those exclude.
func (f *file) checkAdoption(w waiter, requested fstree.Entry, info clientcore.Info) error {
	v := f.volume
	existing := v.newEntry(requested.GetAddress(), info)
	err := v.inheritAccess(w, requested.GetAddress(), &existing.Attributes)
	if err != nil {
		return err
	}
	if existing.UID != f.opener.Uid &&
		(f.writeBuffer.mask&object.SetAccess != 0 || permission.IsWiderAccess(&existing, &requested)) {
		return unix.EACCES
	}
	v.mutex.Lock()
	hasReader := slices.ContainsFunc(f.handles, func(h *handle) bool { return fstree.IsReadable(h.flags) })
	v.mutex.Unlock()
	if hasReader {
		return permission.CheckOpen(&f.opener, existing.Key, &existing.Info, unix.O_RDWR)
	}
	return permission.CheckOpen(&f.opener, existing.Key, &existing.Info, unix.O_WRONLY)
}

// noteCreation makes the pending files of the uncommitted file at stand for the object info.
func (v *volume) noteCreation(at fstree.Address, info *clientcore.Info) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range slices.Clone(v.files[at.FileID]) {
		if f.isUncommitted() && f.Key == at.Key {
			f.lastInfo = *info
			v.relocateFile(f, fstree.Address{Key: at.Key, FileID: info.FileID, Ancestors: at.Ancestors})
		}
	}
}

// joinExisting turns a file that was created without O_TRUNC into in-place writes
// if another mount has created it too. It requires f.mutex.
func (f *file) joinExisting(w waiter) error {
	if !f.isPending || f.writeBuffer == nil || f.writeBuffer.isReplacement() || f.isUnlinked() {
		return nil
	}
	err := f.adoptExisting(w)
	if err == nil && f.getPublishedInfo().Version != 0 {
		f.endPending()
	}
	return err
}

// endPending requires f.mutex.
func (f *file) endPending() {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.removePendingFile(f)
	f.seal()
	f.isDuplicate = slices.ContainsFunc(f.volume.files[f.FileID], func(other *file) bool {
		return other.Key == f.Key && !other.isPrivate
	})
	f.isPending, f.isPrivate = false, false
	f.volume.noteRewrites(f.FileID)
}

// getEntry returns the state with the write buffer applied. It requires f.mutex.
func (f *file) getEntry(w waiter) (fstree.Entry, error) {
	if err := f.joinExisting(w); err != nil {
		return fstree.Entry{}, err
	}
	result := f.getPublishedEntry()
	if !f.isPending {
		var err error
		result, err = f.getCommittedEntry(w)
		if err != nil {
			return fstree.Entry{}, err
		}
	}
	if f.writeBuffer != nil {
		result.Info, result.WriteBuffer = f.writeBuffer.getInfo(result.Info), f.writeBuffer
	}
	return result, nil
}

// getCommittedEntry returns the committed state, or the last one of a file that is gone.
func (f *file) getCommittedEntry(w waiter) (fstree.Entry, error) {
	current, err := f.resolve(w, f.volume.fetch)
	if err != nil {
		return fstree.Entry{}, err
	}
	result := f.getPublishedEntry()
	if current.Exists() {
		result.Info = current.Info
	} else {
		result.IsUnlinked = true
	}
	return result, nil
}

func (f *file) stat(r *request) (fstree.Entry, error) {
	if !f.isDirty.Load() {
		return f.getCommittedEntry(r)
	}
	f, err := f.lock(r)
	if err != nil {
		return fstree.Entry{}, err
	}
	defer f.mergeAndUnlock(r)
	if f.isPending && f.getPublishedInfo().Version != 0 {
		// Another site may have removed the file that is being rewritten.
		_, err = f.resolve(r, f.volume.fetch)
		if err != nil {
			return fstree.Entry{}, err
		}
	}
	return f.getEntry(r)
}
