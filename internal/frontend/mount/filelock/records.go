package filelock

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/base/codec"
)

// maxRecordedRanges bounds the locks of one descriptor that can be taken back after a crash.
const maxRecordedRanges = 8

// Record describes the locks of one descriptor. It has no pointers, so it can lie in memory that outlives the worker.
type Record struct {
	// Locker is that of the latest lock. RangeCount is zero without locks.
	Locker     Locker
	RangeCount int
	// sessionID is zero if the locks cannot be taken back.
	sessionID uint64
	// hasRanges says that the first RangeCount elements of ranges cover the locks. They are exact unless sessionID is zero.
	hasRanges bool
	ranges    [maxRecordedRanges]recordedRange
}

type recordedRange struct {
	owner, start, end    uint64
	isFlock, isExclusive bool
}

func (r recordedRange) toLockRange() lockRange {
	return lockRange{owner: r.owner, start: r.start, end: r.end, isFlock: r.isFlock, isExclusive: r.isExclusive}
}

// addRange widens a range of the same owner if r is full.
func (r *Record) addRange(held lockRange) {
	if r.RangeCount < maxRecordedRanges {
		r.ranges[r.RangeCount] = recordedRange{held.owner, held.start, held.end, held.isFlock, held.isExclusive}
		r.hasRanges = r.hasRanges || r.RangeCount == 0
		r.RangeCount++
		return
	}
	r.sessionID = 0
	for index := range r.ranges {
		if recorded := &r.ranges[index]; recorded.owner == held.owner && recorded.isFlock == held.isFlock {
			recorded.start, recorded.end = min(recorded.start, held.start), max(recorded.end, held.end)
			return
		}
	}
	r.hasRanges = false
}

// AsLost returns a copy whose locks cannot be taken back.
func (r *Record) AsLost() Record {
	lost := *r
	lost.sessionID = 0
	return lost
}

// RemoveRange applies an unlock to the result of AsLost. Locks with unknown ranges stay.
func (r *Record) RemoveRange(input *fuse.LkIn) {
	if !r.hasRanges {
		return
	}
	var locks []lockRange
	for _, recorded := range r.ranges[:r.RangeCount] {
		locks = append(locks, recorded.toLockRange())
	}
	*r = Record{Locker: r.Locker}
	for _, held := range removeRange(locks, new(getLockRange(input))) {
		r.addRange(held)
	}
}

// HasLock reports whether r is known to have the lock that input requests, in that mode.
func (r *Record) HasLock(input *fuse.LkIn) bool {
	if !r.hasRanges {
		return false
	}
	requested := getLockRange(input)
	var locks []lockRange
	for _, recorded := range r.ranges[:r.RangeCount] {
		if recorded.isExclusive == requested.isExclusive {
			locks = append(locks, recorded.toLockRange())
		}
	}
	return isCovered(locks, &requested)
}

// CodeRanges codes the ranges of the result of AsLost for a handover.
func (r *Record) CodeRanges(c *codec.Coder) {
	var ranges []recordedRange
	if r.hasRanges {
		ranges = r.ranges[:r.RangeCount]
	}
	codec.Slice(c, &ranges, func(c *codec.Coder, recorded *recordedRange) {
		codec.Each(c, codec.Uint, &recorded.owner, &recorded.start, &recorded.end)
		codec.Each(c, codec.Bool, &recorded.isFlock, &recorded.isExclusive)
	})
	if c.IsDecoding() && len(ranges) > 0 {
		r.hasRanges, r.RangeCount = true, copy(r.ranges[:], ranges)
	}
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
		if held.isClosing || held.sessionID != record.sessionID || held.holder.session.end.Load() != nil {
			record.sessionID = 0
		}
		locker := held.holder.Locker
		// One Locker stands for all locks of the descriptor.
		locker.IsProcessLock = locker.IsProcessLock && (record.RangeCount == 0 || record.Locker == locker)
		record.addRange(held)
		record.Locker = locker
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
		f.session, f.directory, f.isInTable = m.session.Load(), m.volume.getTableDirectory(directory), true
		m.files[f.id] = f
		m.fileCount.Add(1)
	}
	locks := f.locks
	for _, recorded := range record.ranges[:record.RangeCount] {
		held := recorded.toLockRange()
		held.sessionID, held.holder = record.sessionID, &lockHolder{Locker: record.Locker, descriptor: descriptor}
		locks = append(locks, held)
	}
	m.setLocks(f, locks)
}

// StartRecovery follows the last call of RestoreLocks.
func (m *Manager) StartRecovery() {
	if s := m.session.Load(); s != nil {
		go m.recoverInBackground(s)
	}
}
