package volume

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
	"tierstore.example/tierstore/internal/frontend/mount/lostranges"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
)

// File is the state that the descriptors of one file share on this mount, or a pending file of one open.
type File struct {
	volume *Volume
	// opener is the caller that opened a pending file, and IsNew says that the
	// key was absent then.
	opener fuse.Caller
	IsNew  bool
	// openerProcessID outlasts the thread of opener. It is zero for a new file.
	openerProcessID uint32
	// The phase of state changes under Volume.mutex. Only the step to openfile.Sealed does not also need mutex.
	state openfile.Machine
	// sealed is closed at the end of the phase openfile.Private. It is nil if the file never had that.
	sealed  chan struct{}
	isDirty atomic.Bool
	// mayHaveRewrites is false if FindRewrites would find none.
	mayHaveRewrites atomic.Bool
	// writeBufferSize describes WriteBuffer to those who cannot wait for mutex.
	writeBufferSize writeBufferSize
	// isAbandoned says that the next holder of mutex must drop WriteBuffer.
	isAbandoned atomic.Bool
	// cancelWriteBack ends the latest write-back.
	cancelWriteBack atomic.Pointer[context.CancelFunc]
	// unsyncedRecord is the entry in lossTable.unsynced, or nil. Changing it requires both mutexes.
	unsyncedRecord *atomic.Uint64

	// Volume.mutex guards these fields.
	fstree.Address
	Handles []*Handle
	// These back handles and the list in Volume.files while each has one element.
	handleStorage [1]*Handle
	indexStorage  [1]*File
	// lastInfo is the most recent state, or a pending file's state at open.
	lastInfo clientcore.Info

	mutex       fstree.WaitMutex
	WriteBuffer *backend.WriteBuffer
	// writers have been told that their changes of WriteBuffer were accepted.
	writers    []writer
	rangeLimit openfile.RangeLimit
	// detached is a commit of WriteBuffer whose caller has stopped waiting. No use of WriteBuffer may precede its result.
	detached *detachedCommit
	// changedRanges records the writes in place of WriteBuffer.
	changedRanges *lostranges.Change
	// successor has taken over the handles, in the phase openfile.Merged.
	successor      *File
	writeBackTimer *time.Timer
	// readCommitEndedAt is the clock time at which the latest commitForRead ended.
	readCommitEndedAt time.Duration
	// failure is the cause of the phase openfile.Failed.
	failure error
}

// GetLocation returns the key under which the file was last seen, and its FileID.
func (f *File) GetLocation() (key string, id uint64) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.Key, f.FileID
}

// getPublishedEntry returns the address and lastInfo.
func (f *File) getPublishedEntry() fstree.Entry {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.volume.NewEntry(f.Address, f.lastInfo)
}

// isUncommitted reports whether no commit has created the file. It requires Volume.mutex.
func (f *File) isUncommitted() bool { return f.isPending() && f.lastInfo.Version == 0 }

// GetPublishedInfo returns the latest known committed state, or that of a pending file at its open.
func (f *File) GetPublishedInfo() clientcore.Info {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.lastInfo
}

// publishIfNewer requires Volume.mutex.
func (f *File) publishIfNewer(committed *clientcore.Info) {
	if committed.Version > f.lastInfo.Version {
		f.lastInfo = *committed
	}
}

func (f *File) isPending() bool { return f.state.GetState().IsPending() }

// IsUnlinked reports whether f lost its name before its first commit.
func (f *File) IsUnlinked() bool { return f.state.GetState().Link == openfile.Temporary }

// handleEvent also wakes those who wait for the writer.
func (f *File) handleEvent(event openfile.Event) {
	if f.state.HandleEvent(event) {
		close(f.sealed)
	}
}

// IsVisibleTo reports whether a thread may see the state of a pending file.
func (f *File) IsVisibleTo(threadID uint32) bool {
	state := f.state.GetState()
	_, fileID := f.GetLocation()
	isPublic, isInherited := !state.IsPending() || state.Audience == openfile.Everyone, state.Audience == openfile.Descendants
	openerID := cmp.Or(f.openerProcessID, f.opener.Pid)
	if f.IsNew || isPublic || threadID == f.opener.Pid || callers.IsSameProcess(threadID, openerID) {
		return true
	}
	// A child that has not called exec has closed no descriptor, which is what sets isInherited.
	return callers.MayInheritFrom(threadID, openerID) && (isInherited || callers.MayShareFile(threadID, openerID, fileID))
}

// lock locks and returns f or its successor.
func (f *File) lock(w waiter) (*File, error) {
	for ; ; f = f.successor {
		if err := f.mutex.Lock(w); err != nil {
			return nil, err
		}
		if err := f.awaitDetachedCommit(w); err != nil {
			f.mutex.Unlock()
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
func (f *File) resolve(w waiter, fetch fstree.FetchFunction) (*fstree.Record, error) {
	v := f.volume
	v.mutex.Lock()
	source := f.Address
	v.mutex.Unlock()
	target := source
	current, err := v.Store.Resolve(w, &target, fetch)
	if err != nil || !current.Exists() {
		return current, err
	}
	// A pending file and the file that it will join move together.
	v.MoveOpenFiles(source, target)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(f.Handles) == 0 && f.Key == source.Key && target.Key != source.Key {
		// A call by path still uses f, which has left Volume.files with its last descriptor.
		v.relocateFile(f, target)
	}
	f.lastInfo = current.Info
	return current, nil
}

// followParent relocates an uncommitted file after a rename of its directory. It returns
// ENOENT if the directory is gone.
func (f *File) followParent(w waiter) (isMoved bool, _ error) {
	known := f.getPublishedEntry()
	target := known.GetAddress()
	err := f.volume.Store.FollowParent(w, &target)
	f.volume.MoveOpenFiles(known.GetAddress(), target)
	return target.Key != known.Key, err
}

// endPending requires f.mutex.
func (f *File) endPending() {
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
func (f *File) getEntry(w waiter) (fstree.Entry, error) {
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
	if f.WriteBuffer != nil {
		result.Info, result.WriteBuffer = f.WriteBuffer.GetInfo(result.Info), f.WriteBuffer
	}
	return result, nil
}

// getCommittedEntry returns the committed state, or the last one of a file that is gone.
func (f *File) getCommittedEntry(w waiter) (fstree.Entry, error) {
	current, err := f.resolve(w, f.volume.Store.Fetch)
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

// Stat returns the current state with the uncommitted changes.
func (f *File) Stat(r *request) (fstree.Entry, error) {
	if !f.isDirty.Load() {
		return f.getCommittedEntry(r)
	}
	f, err := f.lock(r)
	if err != nil {
		return fstree.Entry{}, err
	}
	defer f.mergeAndUnlock(r)
	if f.isPending() && f.GetPublishedInfo().Version != 0 {
		// Another site may have removed the file that is being rewritten.
		_, err = f.resolve(r, f.volume.Store.Fetch)
		if err != nil {
			return fstree.Entry{}, err
		}
	}
	return f.getEntry(r)
}
