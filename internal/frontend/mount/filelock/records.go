package filelock

// maxRecordedRanges bounds the locks of one descriptor that can be taken back after a crash.
const maxRecordedRanges = 8

// Record describes the locks of one descriptor. It has no pointers, so it can lie in memory that outlives the worker.
type Record struct {
	// Locker is that of the latest of the RangeCount locks.
	Locker     Locker
	RangeCount int
	// sessionID is zero if the locks cannot be taken back.
	sessionID uint64
	ranges    [maxRecordedRanges]recordedRange
}

type recordedRange struct {
	owner, start, end    uint64
	isFlock, isExclusive bool
}

// recordLocks follows the replacement of previous by locks. It requires Manager.mutex.
func recordLocks(previous, locks []lockRange) {
	records := make(map[Descriptor]Record)
	for _, held := range previous {
		records[held.holder.descriptor] = Record{}
	}
	for _, held := range locks {
		record := records[held.holder.descriptor]
		if record.RangeCount == 0 {
			record.sessionID = held.sessionID
		}
		// The next worker would not know the descriptors whose close frees a lock with isClosing.
		if record.RangeCount >= maxRecordedRanges || held.isClosing || held.sessionID != record.sessionID ||
			held.holder.session.end.Load() != nil {
			record.sessionID = 0
		} else {
			record.ranges[record.RangeCount] = recordedRange{held.owner, held.start, held.end, held.isFlock, held.isExclusive}
		}
		record.Locker, record.RangeCount = held.holder.Locker, record.RangeCount+1
		records[held.holder.descriptor] = record
	}
	for descriptor, record := range records {
		descriptor.RecordLocks(&record)
	}
}

// CanRestore reports whether RestoreLocks accepts record.
func (m *Manager) CanRestore(record *Record) bool {
	s := m.session.Load()
	return record.sessionID != 0 && (s == nil || s.id == record.sessionID)
}

// RestoreLocks gives descriptor the locks that it had when the previous worker crashed. They are in doubt until the
// recovery that StartRecovery begins has taken them back or lost them. directory is the key of the file's directory.
func (m *Manager) RestoreLocks(record Record, descriptor Descriptor, directory string) {
	if m.session.Load() == nil {
		s := m.volume.newSession(record.sessionID)
		s.isLost.Store(true)
		m.session.Store(s)
	}
	f := m.files[record.Locker.FileID]
	if f == nil {
		f = m.volume.newLockedFile(record.Locker.FileID)
		f.session, f.directory, f.isInTable = m.session.Load(), directory, true
		m.files[f.id] = f
		m.fileCount.Add(1)
	}
	locks := f.locks
	for _, recorded := range record.ranges[:record.RangeCount] {
		locks = append(locks, lockRange{
			sessionID: record.sessionID, owner: recorded.owner, start: recorded.start, end: recorded.end,
			isFlock: recorded.isFlock, isExclusive: recorded.isExclusive,
			holder: &lockHolder{Locker: record.Locker, descriptor: descriptor},
		})
	}
	m.setLocks(f, locks)
}

// StartRecovery follows the last call of RestoreLocks.
func (m *Manager) StartRecovery() {
	if s := m.session.Load(); s != nil {
		go m.recoverInBackground(s)
	}
}
