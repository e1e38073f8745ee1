package writebehind

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A drop affects the files that it changes, and every directory above them. An ID is a FileID or the hash of a directory's key.
const (
	// maxSegmentLength bounds the IDs of one batch.
	maxSegmentLength = 4 * maxBatchKeyCount
	// maxLostCount bounds the IDs of all drops. Beyond it everything counts as affected.
	maxLostCount = 1 << 18
)

// idList has its IDs written before its length, so a crash leaves a valid list.
type idList[Array any] struct {
	length atomic.Int64
	ids    Array
}

// LossMemory outlives the process that uses it. Workers of different releases share it, so its layout is a part of the handover format.
type LossMemory struct {
	// isUnreported says that no fsync has reported the latest drop.
	isUnreported, hasOverflowed atomic.Bool
	// dropCount makes the reports of earlier drops void.
	dropCount atomic.Uint64
	// pending has the IDs of each batch.
	pending [maxBatchCount]idList[[maxSegmentLength]uint64]
	// lost has a zero for a file that has been rewritten since. It also has the results of getReportID.
	lost idList[[maxLostCount]uint64]
}

// MapLossMemory returns the memory in file, which may be empty.
func MapLossMemory(file *os.File) (*LossMemory, error) {
	const size = int(unsafe.Sizeof(LossMemory{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, fmt.Errorf("resize the loss records to %d bytes: %w", size, err)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of loss records: %w", size, err)
	}
	return (*LossMemory)(unsafe.Pointer(&mapping[0])), nil
}

// lossSegment lists what a drop of one batch would affect.
type lossSegment struct {
	index    int
	list     *idList[[maxSegmentLength]uint64]
	isListed map[uint64]bool
}

// getLength takes a segment that may be nil.
func (s *lossSegment) getLength() int {
	if s == nil {
		return 0
	}
	return len(s.isListed)
}

func (s *lossSegment) addIDs(ids []uint64) {
	for _, id := range ids {
		if !s.isListed[id] {
			s.list.ids[len(s.isListed)], s.isListed[id] = id, true
		}
	}
	s.list.length.Store(int64(len(s.isListed)))
}

// listAffectedIDs may repeat an ID.
func listAffectedIDs(e *evaluation) (ids []uint64) {
	ids = slices.Clone(e.ancestorIDs)
	isListed := make(map[string]bool)
	for _, added := range e.steps {
		if added.result == nil {
			continue
		}
		key := added.mutation.Key
		for _, changed := range []*state{added.result, e.bases[key]} {
			if changed != nil && changed.object.Exists() {
				ids = append(ids, changed.object.FileID)
			}
		}
		ids = appendDirectoryIDs(ids, key, isListed)
	}
	return ids
}

// appendDirectoryIDs appends the ID of each directory at or above key that is not yet in isListed.
func appendDirectoryIDs(ids []uint64, key string, isListed map[string]bool) []uint64 {
	if !object.IsDirectory(key) {
		key = object.GetParent(key)
	}
	for ; !isInternalKey(key) && !isListed[key]; key = object.GetParent(key) {
		ids, isListed[key] = append(ids, xxh3.HashString(key)), true
	}
	return ids
}

// lossTable keeps memory current. Queue.mutex guards it.
type lossTable struct {
	memory *LossMemory
	// lostIndexes has the index of each ID in memory.lost.
	lostIndexes map[uint64]int64
	isOpen      [maxBatchCount]bool
}

// restore reads memory, and reports whether it had pending changes, which count as dropped.
func (t *lossTable) restore() (hadPendingChanges bool) {
	t.lostIndexes = make(map[uint64]int64)
	for index, id := range t.memory.lost.ids[:t.memory.lost.length.Load()] {
		if id != 0 {
			t.lostIndexes[id] = int64(index)
		}
	}
	for index := range t.memory.pending {
		hadPendingChanges = hadPendingChanges || t.memory.pending[index].length.Load() > 0
		t.closeSegment(&lossSegment{index: index, list: &t.memory.pending[index]}, true)
	}
	// The previous worker may also have crashed before it had fenced its own predecessor.
	return hadPendingChanges || t.isUnreported()
}

// openSegment requires fewer than maxBatchCount open ones.
func (t *lossTable) openSegment() *lossSegment {
	index := 0
	for t.isOpen[index] {
		index++
	}
	t.isOpen[index] = true
	return &lossSegment{index: index, list: &t.memory.pending[index], isListed: make(map[uint64]bool)}
}

func (t *lossTable) closeSegment(s *lossSegment, isDropped bool) {
	if ids := s.list.ids[:s.list.length.Load()]; isDropped && len(ids) > 0 {
		t.memory.isUnreported.Store(true)
		t.memory.dropCount.Add(1)
		for _, id := range ids {
			t.addLostID(id)
		}
	}
	s.list.length.Store(0)
	t.isOpen[s.index] = false
}

func (t *lossTable) addLostID(id uint64) {
	lost := &t.memory.lost
	if t.isListed(id) {
		return
	} else if lost.length.Load() == maxLostCount {
		t.memory.hasOverflowed.Store(true)
		return
	}
	t.lostIndexes[id] = lost.length.Load()
	lost.ids[t.lostIndexes[id]] = id
	lost.length.Add(1)
}

// followMoves makes the directories at and above the new key of each affected object that mutations move affected too.
func (t *lossTable) followMoves(mutations []clientcore.Mutation) {
	isAffected, isListed := make(map[uint64]bool), make(map[string]bool)
	for index := range mutations {
		if mutation := mutations[index].GetWireMutation(); mutation.Kind == object.Delete && mutation.FileID != 0 {
			isAffected[mutation.FileID] = t.isAffected(mutation.Key, mutation.FileID)
		}
	}
	for index := range mutations {
		if mutation := mutations[index].GetWireMutation(); mutation.Kind == object.Put && isAffected[mutation.FileID] {
			for _, id := range appendDirectoryIDs(nil, mutation.Key, isListed) {
				t.addLostID(id)
			}
		}
	}
}

// forgetFile follows a rewrite.
func (t *lossTable) forgetFile(fileID uint64) {
	if index, isListed := t.lostIndexes[fileID]; isListed {
		t.memory.lost.ids[index] = 0
		delete(t.lostIndexes, fileID)
	}
}

func (t *lossTable) isAffected(key string, fileID uint64) bool {
	isDirectory := key == "" || object.IsDirectory(key)
	return t.isListed(fileID) || isDirectory && t.isListed(xxh3.HashString(key)) || t.memory.hasOverflowed.Load()
}

// The process that gets the first report may not be the one whose changes were dropped. So an affected directory
// also refuses changes, such as a marker of completion, until an fsync in it, of it or of an ancestor has failed.

// getReportID stands for a report of the latest drop in directory, or with isRecursive in its whole tree.
func (t *lossTable) getReportID(directory string, isRecursive bool) uint64 {
	seed := 2 * t.memory.dropCount.Load()
	if isRecursive {
		seed++
	}
	return xxh3.HashStringSeed(directory, seed)
}

// isUnreportedAt reports whether the directory that holds key, which is no internal one, has a loss without a report.
func (t *lossTable) isUnreportedAt(key string) bool {
	directory := object.GetParent(key)
	if !t.hasLoss() || isInternalKey(key) || !t.isListed(xxh3.HashString(directory)) || t.isListed(t.getReportID(directory, false)) {
		return false
	}
	for ; !t.isListed(t.getReportID(directory, true)); directory = object.GetParent(directory) {
		if directory == "" {
			return true
		}
	}
	return false
}

// markReportedAt follows a failed fsync of key.
func (t *lossTable) markReportedAt(key string) {
	isDirectory := key == "" || object.IsDirectory(key)
	if !isDirectory {
		key = object.GetParent(key)
	}
	if t.isListed(xxh3.HashString(key)) {
		t.addLostID(t.getReportID(key, isDirectory))
	}
}

// refusesChange reports whether mutations must wait for the report of a loss.
func (t *lossTable) refusesChange(mutations []clientcore.Mutation) bool {
	return t.isUnreported() || t.hasLoss() && slices.ContainsFunc(mutations, func(mutation clientcore.Mutation) bool { return t.isUnreportedAt(mutation.GetKey()) })
}

func (t *lossTable) isListed(id uint64) bool {
	_, isListed := t.lostIndexes[id]
	return isListed
}

func (t *lossTable) hasLoss() bool      { return len(t.lostIndexes) > 0 }
func (t *lossTable) isUnreported() bool { return t.memory.isUnreported.Load() }
func (t *lossTable) markReported()      { t.memory.isUnreported.Store(false) }
