package filelock

import (
	"maps"
	"slices"
)

// CanReportLostWrites reports whether an unlock of the range from start may fail for the writes under a lost lock.
// After an error for its pending byte SQLite would never free its other ranges, whose unlock reports the loss instead.
func CanReportLostWrites(start uint64) bool {
	const sqlitePendingByte = 1 << 30
	return start != sqlitePendingByte
}

// RecordDrop precedes the drop of the changes of f, which is lost. The next unlock of each lost lock whose
// release would have committed them fails, unless isReported then says that their writers have got the error.
func (f *Fence) RecordDrop(isReported func() bool) {
	f.giveUpLocksIfLost()
	m := f.manager
	m.mutex.Lock()
	holders := slices.Collect(maps.Keys(m.holders.lost))
	m.mutex.Unlock()
	holders = slices.DeleteFunc(holders, func(holder *lockHolder) bool {
		relation, _ := f.getRelation(holder, holder.releaser.Load())
		return relation == OtherWriter
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, holder := range holders {
		holder.drops = append(slices.DeleteFunc(holder.drops, func(isReported func() bool) bool { return isReported() }), isReported)
	}
}

// takeUnreportedDrops reports whether the unlock of a range of locks through descriptor must fail for a call of RecordDrop.
func (m *Manager) takeUnreportedDrops(locks []lockRange, descriptor Descriptor) (isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, held := range locks {
		if holder := held.holder; holder.descriptor == descriptor {
			isFound = isFound || slices.ContainsFunc(holder.drops, func(isReported func() bool) bool { return !isReported() })
			holder.drops = nil
		}
	}
	return isFound
}
