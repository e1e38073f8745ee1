package mount

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// file is the state that the descriptors of one file share on this mount, or a pending file of one open.
type file struct {
	volume *volume
	// opener is the caller that opened a pending file, and isNew says that the
	// key was absent then.
	opener fuse.Caller
	isNew  bool
	// openerProcessID outlasts the thread of opener. It is zero for a new file.
	openerProcessID uint32
	// The phase of state changes under volume.mutex. Only the step to openfile.Sealed does not also need mutex.
	state openfile.Machine
	// sealed is closed at the end of the phase openfile.Private. It is nil if the file never had that.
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

	mutex       fstree.WaitMutex
	writeBuffer *backend.WriteBuffer
	// writers have been told that their changes of writeBuffer were accepted.
	writers    []writer
	rangeLimit openfile.RangeLimit
	// successor has taken over the handles, in the phase openfile.Merged.
	successor      *file
	writeBackTimer *time.Timer
	// readCommitEndedAt is the clock time at which the latest commitForRead ended.
	readCommitEndedAt time.Duration
	// failure is the cause of the phase openfile.Failed.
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
func (f *file) isUncommitted() bool { return f.isPending() && f.lastInfo.Version == 0 }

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

func (f *file) isPending() bool { return f.state.GetState().IsPending() }

// isUnlinked reports whether f lost its name before its first commit.
func (f *file) isUnlinked() bool { return f.state.GetState().Link == openfile.Temporary }

// handleEvent also wakes those who wait for the writer.
func (f *file) handleEvent(event openfile.Event) {
	if f.state.HandleEvent(event) {
		close(f.sealed)
	}
}

// isVisibleTo reports whether a thread may see the state of a pending file.
func (f *file) isVisibleTo(threadID uint32) bool {
	state := f.state.GetState()
	_, fileID := f.getLocation()
	isPublic, isInherited := !state.IsPending() || state.Audience == openfile.Everyone, state.Audience == openfile.Descendants
	openerID := cmp.Or(f.openerProcessID, f.opener.Pid)
	if f.isNew || isPublic || threadID == f.opener.Pid || callers.IsSameProcess(threadID, openerID) {
		return true
	}
	// A child that has not called exec has closed no descriptor, which is what sets isInherited.
	return callers.MayInheritFrom(threadID, openerID) && (isInherited || callers.MayShareFile(threadID, openerID, fileID))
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
	current, err := v.store.Resolve(w, &target, fetch)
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
	err := f.volume.store.FollowParent(w, &target)
	f.volume.moveOpenFiles(known.GetAddress(), target)
	return target.Key != known.Key, err
}

// endPending requires f.mutex.
func (f *file) endPending() {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.removePendingFile(f)
	if f.volume.findSharedFile(f.Key, f.FileID) != nil {
		f.handleEvent(openfile.FinishDuplicate)
	} else {
		f.handleEvent(openfile.FinishCommit)
	}
	f.volume.noteRewrites(f.FileID)
}

// getEntry returns the state with the write buffer applied. It requires f.mutex.
func (f *file) getEntry(w waiter) (fstree.Entry, error) {
	if err := f.joinExisting(w); err != nil {
		return fstree.Entry{}, err
	}
	result := f.getPublishedEntry()
	if !f.isPending() {
		var err error
		result, err = f.getCommittedEntry(w)
		if err != nil {
			return fstree.Entry{}, err
		}
	}
	if f.writeBuffer != nil {
		result.Info, result.WriteBuffer = f.writeBuffer.GetInfo(result.Info), f.writeBuffer
	}
	return result, nil
}

// getCommittedEntry returns the committed state, or the last one of a file that is gone.
func (f *file) getCommittedEntry(w waiter) (fstree.Entry, error) {
	current, err := f.resolve(w, f.volume.store.Fetch)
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
	if f.isPending() && f.getPublishedInfo().Version != 0 {
		// Another site may have removed the file that is being rewritten.
		_, err = f.resolve(r, f.volume.store.Fetch)
		if err != nil {
			return fstree.Entry{}, err
		}
	}
	return f.getEntry(r)
}
