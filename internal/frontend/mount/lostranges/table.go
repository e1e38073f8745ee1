// Package lostranges keeps a reader from taking the bytes from before a dropped write in place for current ones.
//
// Each accepted write is recorded until its commit. If it is dropped instead, or its worker or mount ends first, reads of
// its range fail until that is overwritten, or for the descriptors that are opened after an fsync has reported the loss.
// See journal/bug-reads-after-dropped-writes.md.
package lostranges

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// maxChangeRecordCount is the number of records from which a Change widens one instead of adding another.
const maxChangeRecordCount = 8192

// Config describes a Table.
type Config struct {
	// PathPrefix begins the path of the file of records. A later mount with the same prefix continues the losses.
	PathPrefix string
	MountID    uint64
	// NewHandleID returns an ID above those of the descriptors that have been opened since the last crash, and below those of later ones.
	NewHandleID func() uint64
	// GetDropCount is that of the write-behind queue, or nil.
	GetDropCount func() uint64
	Logger       *slog.Logger
}

// Table has the uncommitted and the lost ranges of one mount. It is safe for concurrent use.
type Table struct {
	config Config
	// loadOnce delays the reading of the records until no previous worker changes them.
	loadOnce sync.Once
	// isEmpty lets most reads skip mutex. It is false if lost or queued has an entry.
	isEmpty atomic.Bool

	mutex   sync.Mutex
	storage storage
	// lost is indexed by FileID.
	lost map[uint64][]*record
	// queued has the changes that write-behind has accepted while its drop count was queuedDropCount.
	queued          map[*Change]bool
	queuedDropCount uint64
}

// Change is the recorded writes of one write buffer. A nil Change has none.
type Change struct {
	records []*record
	rootID  uint32
}

// Write describes a write in place to [Start, End).
type Write struct {
	FileID     uint64
	Start, End int64
	ThreadID   uint32
	// OnlyHandleID, unless it is zero, is the only descriptor that can have relied on the write.
	OnlyHandleID uint64
	// DescendantID is zero unless an ancestor of the writer holds the lock. OnlyHandleID then holds only if a lost lock fences
	// the writer's relatives, as after a crash, and not for the process DescendantID and its descendants, which can outlast that fence.
	DescendantID uint32
	// IsExempt says that no reader can be misled by the loss of the write.
	IsExempt bool
}

// New returns a table that reads its records at the first use.
func New(config Config) *Table {
	return &Table{
		config: config, storage: storage{path: fmt.Sprintf("%s.%016x%s", config.PathPrefix, config.MountID, fileSuffix)},
		lost: make(map[uint64][]*record), queued: make(map[*Change]bool),
	}
}

func (t *Table) lock() {
	t.TakeOver(nil)
	t.mutex.Lock()
	if len(t.queued) > 0 && t.config.GetDropCount() != t.queuedDropCount {
		for change := range t.queued {
			t.loseChange(change, false)
		}
		clear(t.queued)
	}
}

func (t *Table) unlock() {
	t.isEmpty.Store(len(t.lost) == 0 && len(t.queued) == 0)
	t.mutex.Unlock()
}

// TakeOver reads the records of the previous worker, unless the table has been used. buffered has, by FileID, an empty
// Change for each write buffer that has been handed over. All other uncommitted ranges are lost.
func (t *Table) TakeOver(buffered map[uint64]*Change) {
	t.loadOnce.Do(func() {
		t.mutex.Lock()
		defer t.unlock()
		used, err := t.storage.open(0)
		for _, stored := range used {
			fileID := stored.fileID.Load()
			if change := buffered[fileID]; change != nil && !stored.isLost {
				change.records = append(change.records, stored)
			} else if buffered != nil || stored.continueAfterCrash() {
				t.loseRecord(stored)
			} else {
				t.storage.removeRecord(stored)
			}
		}
		if err == nil && buffered == nil {
			err = t.importEarlierMounts()
		}
		if err != nil {
			t.config.Logger.Error("cannot read the records of lost writes", "path", t.storage.path, "error", err)
		}
	})
}

// importEarlierMounts continues the losses of the applications that have outlived a mount at the same path.
func (t *Table) importEarlierMounts() (result error) {
	for _, path := range t.storage.findEarlierFiles(filepath.Base(t.config.PathPrefix)) {
		err := visitFile(path, func(fileID uint64, fields recordFields) error {
			if !fields.continueAfterCrash() || !callers.IsThreadRunning(fields.rootID) {
				return nil
			}
			added, err := t.storage.addRecord(fileID, &fields)
			if err == nil {
				t.loseRecord(added)
			}
			return err
		})
		if err == nil {
			err = os.Remove(path)
		}
		result = errors.Join(result, err)
	}
	return result
}

// Close follows the mount's last commit. It keeps the file only if a later mount needs it.
func (t *Table) Close() {
	t.lock()
	defer t.unlock()
	for index := range t.storage.records {
		if stored := &t.storage.records[index]; stored.fileID.Load() != 0 && !stored.isSettled() {
			return
		}
	}
	if t.storage.file != nil {
		_ = os.Remove(t.storage.path)
	}
}

// AddWrite precedes the acceptance of write, and returns change with it. After EBUSY the write must be refused.
func (t *Table) AddWrite(change *Change, write Write) (*Change, error) {
	if t.IsAffected(write.FileID, write.Start, write.End) {
		// A drop of this write would expose the bytes from before the lost one.
		write.IsExempt, write.OnlyHandleID = false, 0
	}
	if write.IsExempt {
		return change, nil
	} else if change == nil {
		change = new(Change)
	}
	if change.rootID == 0 {
		change.rootID = findApplicationRoot(write.ThreadID)
	}
	t.lock()
	defer t.unlock()
	var last *record
	if count := len(change.records); count > 0 {
		last = change.records[count-1]
	}
	isAdjacent := last != nil && write.Start <= last.end && write.End >= last.start && write.OnlyHandleID == last.onlyHandleID && write.DescendantID == last.descendantID
	if !isAdjacent && (last == nil || len(change.records) < maxChangeRecordCount && t.storage.getUsedCount() < maxRecordCount/2) {
		added, err := t.addRecord(write.FileID, &recordFields{
			start: write.Start, end: write.End, onlyHandleID: write.OnlyHandleID, rootID: change.rootID, descendantID: write.DescendantID,
		})
		if err != nil {
			t.config.Logger.Error("refusing a write in place", "error", err)
			return change, unix.EBUSY
		}
		change.records = append(change.records, added)
		return change, nil
	}
	last.start, last.end = min(last.start, write.Start), max(last.end, write.End)
	if last.onlyHandleID != write.OnlyHandleID || last.descendantID != write.DescendantID {
		last.onlyHandleID = 0
	}
	return change, nil
}

// addRecord makes room by merging the lost ranges of each file, so that no number of losses refuses the writes of others.
func (t *Table) addRecord(fileID uint64, fields *recordFields) (*record, error) {
	added, err := t.storage.addRecord(fileID, fields)
	if err == nil {
		return added, nil
	}
	for lostID, records := range t.lost {
		var merged *record
		t.setLost(lostID, slices.DeleteFunc(records, func(lost *record) bool {
			if merged == nil && !lost.isSettled() {
				merged = lost
				return false
			} else if !lost.isSettled() {
				merged.start, merged.end = min(merged.start, lost.start), max(merged.end, lost.end)
				merged.firstExemptID, merged.onlyHandleID = 0, 0
			}
			t.storage.removeRecord(lost)
			return true
		}))
	}
	return t.storage.addRecord(fileID, fields)
}

func (t *Table) setLost(fileID uint64, records []*record) {
	if len(records) == 0 {
		delete(t.lost, fileID)
	} else {
		t.lost[fileID] = records
	}
}

// Overwrite ends the losses in [start, end), which reads now find newer bytes in.
func (t *Table) Overwrite(fileID uint64, start, end int64) {
	if t.IsEmpty() {
		return
	}
	t.lock()
	defer t.unlock()
	var kept []*record
	for _, lost := range t.lost[fileID] {
		switch {
		case !lost.overlaps(start, end):
		case lost.start >= start && lost.end <= end:
			t.storage.removeRecord(lost)
			continue
		case lost.start >= start:
			lost.start = end
		case lost.end <= end:
			lost.end = start
		default:
			upper := lost.recordFields
			upper.start = end
			// Without a second record, the overwritten bytes stay unreadable too.
			if added, err := t.storage.addRecord(fileID, &upper); err == nil {
				kept, lost.end = append(kept, added), start
			}
		}
		kept = append(kept, lost)
	}
	t.setLost(fileID, kept)
}

// Truncate follows the commit of a truncation to size.
func (t *Table) Truncate(fileID uint64, size int64) { t.Overwrite(fileID, size, math.MaxInt64) }

// Lose precedes the dropping of the bytes of change.
func (t *Table) Lose(change *Change, isLockLost bool) {
	if change != nil {
		t.lock()
		defer t.unlock()
		t.loseChange(change, isLockLost)
	}
}

func (t *Table) loseChange(change *Change, isLockLost bool) {
	for _, lost := range change.records {
		if lost.descendantID != 0 && !isLockLost {
			lost.onlyHandleID = 0
		}
		t.loseRecord(lost)
	}
	change.records = nil
}

func (t *Table) loseRecord(lost *record) {
	fileID := lost.fileID.Load()
	lost.isLost, t.lost[fileID] = true, append(t.lost[fileID], lost)
}

// Enqueue follows the acceptance of change by write-behind, whose drop count was dropCount before that.
// The change is lost if that count rises before Release.
func (t *Table) Enqueue(change *Change, dropCount uint64) {
	t.lock()
	defer t.unlock()
	if dropCount != t.config.GetDropCount() {
		t.loseChange(change, false)
	} else {
		t.queued[change], t.queuedDropCount = true, dropCount
	}
}

// Release follows the commit of change, or Lose.
func (t *Table) Release(change *Change) {
	if change == nil {
		return
	}
	t.lock()
	defer t.unlock()
	for _, committed := range change.records {
		t.storage.removeRecord(committed)
	}
	change.records = nil
	delete(t.queued, change)
}
