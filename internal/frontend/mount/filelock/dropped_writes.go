package filelock

import "slices"

// CanReportLostWrites reports whether an unlock of the range from start may fail for the writes under a lost lock.
// After an error for its pending byte SQLite would never free its other ranges, whose unlock reports the loss instead.
func CanReportLostWrites(start uint64) bool {
	const sqlitePendingByte = 1 << 30
	return start != sqlitePendingByte
}

// RecordDrop precedes the drop of the changes of f, which may be nil. The next unlock of each lock whose
// release would have committed them fails, unless isReported then says that their writers have got the error.
func (f *Fence) RecordDrop(isReported func() bool) {
	if f == nil {
		return
	}
	f.giveUpLocksIfLost()
	m := f.manager
	m.mutex.Lock()
	holders := m.holders.listHolders()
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

// RestoreDrop is RecordDrop for a decoded descriptor whose changes were dropped. The handover format does not say
// under which locks they were made, so it applies to each one that the descriptor's opener may rely on.
func (m *Manager) RestoreDrop(openerThreadID uint32, isReported func() bool) {
	opener := m.processes.getProcess(openerThreadID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, holder := range m.holders.listHolders() {
		if !opener.isUnrelatedTo([]Locker{holder.Locker}) {
			holder.drops = append(holder.drops, isReported)
		}
	}
}

// transferDrops passes the drops of the holders in previous that granted has replaced to its holder. It requires Manager.mutex.
func transferDrops(previous []lockRange, granted *lockRange) {
	for _, held := range previous {
		if replaced := held.holder; replaced.rangeCount == 0 && held.hasSameOwner(granted) {
			granted.holder.drops, replaced.drops = append(granted.holder.drops, replaced.drops...), nil
		}
	}
}

// takeUnreportedDrops reports whether event, an unlock of a range of locks, must fail for a call of RecordDrop.
func (m *Manager) takeUnreportedDrops(locks []lockRange, event closeEvent) (isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, held := range locks {
		if holder := held.holder; holder.descriptor == event.descriptor || held.hasSameOwner(event.unlocked) {
			isFound = isFound || slices.ContainsFunc(holder.drops, func(isReported func() bool) bool { return !isReported() })
			holder.drops = nil
		}
	}
	return isFound
}
