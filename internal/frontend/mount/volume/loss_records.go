package volume

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/lostranges"
)

const (
	// maxUnsyncedFiles bounds the files with a write buffer or an unseen loss. An entry takes
	// memory only once it has been used.
	maxUnsyncedFiles = 1 << 22
	// maxUnseenLosses bounds lossTable.unseenLosses.
	maxUnseenLosses = 1 << 18
)

var errWorkerCrashed = errors.New("the mount's worker crashed")

// unsyncedFileTable lies in memory that the supervisor keeps. It has the FileIDs whose next
// fsync must fail after a crash of the worker. A free entry is zero.
type unsyncedFileTable struct {
	usedCount atomic.Int64
	fileIDs   [maxUnsyncedFiles]atomic.Uint64
}

// unsyncedFiles allocates the entries of table, which is nil without a supervisor. Volume.mutex guards it.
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

// lossTable has the losses that a later fsync must report. Volume.mutex guards it.
type lossTable struct {
	logger *slog.Logger
	// unseenLosses has, by FileID, the latest loss if no fsync has reported it.
	unseenLosses map[uint64]*dataLoss
	unsynced     unsyncedFiles
	// ranges has its own mutex.
	ranges *lostranges.Table
}

// restoreLosses turns the previous worker's entries into unseen losses, and continues table.
// It precedes the restoration of descriptors.
func (t *lossTable) restoreLosses(table *unsyncedFileTable) {
	t.unsynced.table, t.unseenLosses = table, make(map[uint64]*dataLoss)
	for index := range table.usedCount.Load() {
		record := &table.fileIDs[index]
		if fileID := record.Load(); fileID != 0 && t.unseenLosses[fileID] == nil {
			t.unseenLosses[fileID] = &dataLoss{cause: errWorkerCrashed, record: record}
		} else {
			t.unsynced.removeEntry(record)
		}
	}
}

// recordDecodedLosses fills the empty table of a worker that has decoded its predecessor's state.
func recordDecodedLosses(v *Volume) {
	takeOverRanges(v)
	for fileID, loss := range v.losses.unseenLosses {
		loss.record = v.losses.unsynced.addEntry(fileID)
	}
	for _, f := range v.GetOpenFiles() {
		if f.WriteBuffer != nil {
			f.unsyncedRecord = v.losses.unsynced.addEntry(f.FileID)
		}
	}
}

// recordUnsynced precedes a change of f.WriteBuffer. It requires f.mutex.
func (f *File) recordUnsynced() error {
	if f.unsyncedRecord != nil || f.volume.losses.unsynced.table == nil {
		return nil
	}
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.losses.unsynced.isFull() {
		return unix.EBUSY
	}
	f.unsyncedRecord = v.losses.unsynced.addEntry(f.FileID)
	return nil
}

// addUnseenLoss requires Volume.mutex.
func (t *lossTable) addUnseenLoss(fileID uint64, loss *dataLoss) {
	loss.record = t.unsynced.addEntry(fileID)
	t.removeUnseenLoss(fileID)
	if t.unseenLosses == nil {
		t.unseenLosses = make(map[uint64]*dataLoss)
	}
	for evictedID := range t.unseenLosses {
		if len(t.unseenLosses) < maxUnseenLosses {
			break
		}
		t.logger.Error("too many files have lost writes that no fsync has reported; forgetting one", "inode", evictedID)
		t.removeUnseenLoss(evictedID)
	}
	t.unseenLosses[fileID] = loss
}

// removeUnseenLoss requires Volume.mutex.
func (t *lossTable) removeUnseenLoss(fileID uint64) {
	if loss := t.unseenLosses[fileID]; loss != nil {
		t.unsynced.removeEntry(loss.record)
		delete(t.unseenLosses, fileID)
	}
}
