package filelock

import "slices"

// A drop marks the bytes that are locked at that time, by each holder whose release would have committed the changes.
// A mark ends when its owner frees its byte, and an unlock fails if it ends one. Later locks, which replace, merge
// and split the ranges of an owner, neither gain nor lose marks.

// droppedWrite has the marks of one drop in one file.
type droppedWrite struct {
	ranges []lockRange
	// isReported says that the writers have got the error from another call. It must not block.
	isReported func() bool
}

// CanDeferUnlockError reports whether an unlock of the range from start leaves its error to the unlock of its owner's
// other ranges, if there are any. After an error for its pending byte SQLite would never free those.
func CanDeferUnlockError(start uint64) bool {
	const sqlitePendingByte = 1 << 30
	return start == sqlitePendingByte
}

// RecordDrop precedes the drop of the changes of f, which may be nil. It takes droppedWrite.isReported.
func (f *Fence) RecordDrop(isReported func() bool) {
	if f == nil {
		return
	}
	f.giveUpLocksIfLost()
	f.manager.markLocks(isReported, func(holder *lockHolder) bool {
		relation, _ := f.getRelation(holder, holder.releaser.Load())
		return relation != OtherWriter
	})
}

// RestoreDrop is RecordDrop for a decoded descriptor whose changes were dropped. The handover format does not say
// under which locks they were made, so it applies to each one that the descriptor's opener may rely on.
func (m *Manager) RestoreDrop(openerThreadID uint32, isReported func() bool) {
	opener := m.processes.getProcess(openerThreadID)
	m.markLocks(isReported, func(holder *lockHolder) bool { return !opener.isUnrelatedTo([]Locker{holder.Locker}) })
}

// RecordUnattributedDrop marks every lock, for dropped changes whose writers are unknown.
func (m *Manager) RecordUnattributedDrop() {
	m.markLocks(func() bool { return false }, func(*lockHolder) bool { return true })
}

// markLocks marks the locks of each holder for which isAffected, which may read /proc, returns true.
func (m *Manager) markLocks(isReported func() bool, isAffected func(*lockHolder) bool) {
	m.mutex.Lock()
	locks := make(map[*lockedFile][]lockRange, len(m.files))
	for _, f := range m.files {
		locks[f] = slices.Clone(f.locks)
	}
	m.mutex.Unlock()
	for f, ranges := range locks {
		m.addDrop(f, droppedWrite{slices.DeleteFunc(ranges, func(held lockRange) bool { return !isAffected(held.holder) }), isReported})
	}
}

func (m *Manager) addDrop(f *lockedFile, added droppedWrite) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	f.drops = slices.DeleteFunc(append(f.drops, added), droppedWrite.isVoid)
}

func (d droppedWrite) isVoid() bool { return len(d.ranges) == 0 || d.isReported() }

// endMarks follows the application of events to the locks of f. It requires f.mutex.
func (m *Manager) endMarks(f *lockedFile, events []closeEvent) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, event := range events {
		for index := range f.drops {
			drop := &f.drops[index]
			if event.isFailedBy(drop) {
				event.hasEndedMark.Store(true)
			}
			drop.ranges = event.applyTo(drop.ranges)
		}
		f.drops = slices.DeleteFunc(f.drops, droppedWrite.isVoid)
	}
}

// isFailedBy reports whether e is an unlock that must fail for drop.
func (e closeEvent) isFailedBy(drop *droppedWrite) bool {
	if e.unlocked == nil || drop.isVoid() {
		return false
	}
	isOwn := func(marked lockRange) bool {
		return marked.owner == e.unlocked.owner && marked.isFlock == e.unlocked.isFlock
	}
	if CanDeferUnlockError(e.unlocked.start) && slices.ContainsFunc(e.applyTo(drop.ranges), isOwn) {
		return false
	}
	return slices.ContainsFunc(drop.ranges, func(marked lockRange) bool { return isOwn(marked) && marked.overlaps(e.unlocked) })
}
