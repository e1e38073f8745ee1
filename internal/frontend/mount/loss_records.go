package mount

import (
	"errors"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsyncedFiles bounds the files with a write buffer or an unseen loss. An entry takes
	// memory only once it has been used.
	maxUnsyncedFiles = 1 << 22
	// maxUnseenLosses bounds volume.unseenLosses.
	maxUnseenLosses = 1 << 18
)

var errWorkerCrashed = errors.New("the mount's worker crashed")

// unsyncedFileTable lies in memory that the supervisor keeps. It has the FileIDs whose next
// fsync must fail after a crash of the worker. A free entry is zero.
type unsyncedFileTable struct {
	usedCount atomic.Int64
	fileIDs   [maxUnsyncedFiles]atomic.Uint64
}

// unsyncedFiles allocates the entries of table, which is nil without a supervisor. volume.mutex guards it.
type unsyncedFiles struct {
	table *unsyncedFileTable
	free  []*atomic.Uint64
}

func (u *unsyncedFiles) isFull() bool {
	return u.table != nil && int(u.table.usedCount.Load())-len(u.free) >= maxUnsyncedFiles-maxUnseenLosses
}

// addEntry returns nil if there is no table.
func (u *unsyncedFiles) addEntry(fileID uint64) (added *atomic.Uint64) {
	if last := len(u.free) - 1; last >= 0 {
		added, u.free = u.free[last], u.free[:last]
	} else if u.table != nil {
		added = &u.table.fileIDs[u.table.usedCount.Add(1)-1]
	} else {
		return nil
	}
	added.Store(fileID)
	return added
}

func (u *unsyncedFiles) removeEntry(removed *atomic.Uint64) {
	if removed != nil {
		removed.Store(0)
		u.free = append(u.free, removed)
	}
}

// restoreLosses turns the previous worker's entries into unseen losses, and continues table.
// It precedes the restoration of descriptors.
func (v *volume) restoreLosses(table *unsyncedFileTable) {
	v.unsynced.table, v.unseenLosses = table, make(map[uint64]*dataLoss)
	for index := range table.usedCount.Load() {
		record := &table.fileIDs[index]
		if fileID := record.Load(); fileID != 0 && v.unseenLosses[fileID] == nil {
			v.unseenLosses[fileID] = &dataLoss{cause: errWorkerCrashed, record: record}
		} else {
			v.unsynced.removeEntry(record)
		}
	}
}

// recordDecodedLosses fills the empty table of a worker that has decoded its predecessor's state.
func (v *volume) recordDecodedLosses() {
	for fileID, loss := range v.unseenLosses {
		loss.record = v.unsynced.addEntry(fileID)
	}
	for _, f := range v.getOpenFiles() {
		if f.writeBuffer != nil {
			f.unsyncedRecord = v.unsynced.addEntry(f.FileID)
		}
	}
}

// recordUnsynced precedes a change of f.WriteBuffer. It requires f.mutex.
func (f *file) recordUnsynced() error {
	if f.unsyncedRecord != nil || f.volume.unsynced.table == nil {
		return nil
	}
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.unsynced.isFull() {
		return unix.EBUSY
	}
	f.unsyncedRecord = v.unsynced.addEntry(f.FileID)
	return nil
}

// addUnseenLoss requires v.mutex.
func (v *volume) addUnseenLoss(fileID uint64, loss *dataLoss) {
	loss.record = v.unsynced.addEntry(fileID)
	v.removeUnseenLoss(fileID)
	if v.unseenLosses == nil {
		v.unseenLosses = make(map[uint64]*dataLoss)
	}
	for evictedID := range v.unseenLosses {
		if len(v.unseenLosses) < maxUnseenLosses {
			break
		}
		v.store.Logger.Error("too many files have lost writes that no fsync has reported; forgetting one", "inode", evictedID)
		v.removeUnseenLoss(evictedID)
	}
	v.unseenLosses[fileID] = loss
}

// removeUnseenLoss requires v.mutex.
func (v *volume) removeUnseenLoss(fileID uint64) {
	if loss := v.unseenLosses[fileID]; loss != nil {
		v.unsynced.removeEntry(loss.record)
		delete(v.unseenLosses, fileID)
	}
}
