package filelock

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
)

// Another mount deletes a session to take one of its locks, and removes it only from that file's tables. So if every
// table of a file still names a lost session, nobody has held a conflicting lock, and a new session can take its place.
//
// The recovery takes no lockedFile.mutex, because the holder of one may be waiting for a commit that waits for the recovery.
// Each file catches up in followSession.

// sessionEnd is what has become of the locks of a lost session.
type sessionEnd struct {
	// successor is nil if the session had no locks.
	successor *session
	// isKept has the IDs of the files whose tables name successor instead.
	isKept map[uint64]bool
	// lostLockers describes the other locks.
	lostLockers []Locker
}

// newEndedSession returns a session without an object, whose locks are lost.
func newEndedSession() *session {
	s := new(session)
	s.isLost.Store(true)
	s.end.Store(new(sessionEnd))
	return s
}

// recovery is the progress of recoverLocks. Manager.sessionMutex guards it.
type recovery struct {
	// sessionIDs has the lost session, and each successor that has been created for it.
	sessionIDs []uint64
	successor  *session
	// directories has lockedFile.directory by file ID.
	directories map[uint64]string
	// verdicts maps a file ID to true once its tables name successor, or to false if they cannot.
	verdicts sync.Map
}

// recoverInBackground repeats the recovery of the lost session s until it has ended.
func (m *Manager) recoverInBackground(s *session) {
	v := m.volume
	for m.session.Load() == s && s.end.Load() == nil {
		v.RunInBackground("take back lost locks", func(w waiter) error { return m.refreshSession(w, s) })
		if s.end.Load() == nil && clock.Sleep(v.Context, timeouts.LockSessionRenewal) != nil {
			return
		}
	}
}

// recoverLocks ends the mount's session, which is lost. After an error the next call continues.
func (m *Manager) recoverLocks(w waiter, lost *session) error {
	if m.recovery == nil {
		m.recovery = newRecovery(m, lost)
	}
	r := m.recovery
	fileIDs := slices.Collect(maps.Keys(r.directories))
	for isComplete := len(fileIDs) == 0; !isComplete; isComplete = !r.successor.isLost.Load() {
		if r.successor == nil || r.successor.isLost.Load() {
			successor, err := m.createSession(w)
			if err != nil {
				return err
			}
			r.successor, r.sessionIDs = successor, append(r.sessionIDs, successor.id)
			r.verdicts.Clear()
		}
		err := runConcurrently(w, fileIDs, func(w waiter, fileID uint64) error { return m.tables.takeBackFile(w, r, fileID) })
		if err == nil {
			// After a crash the object still exists, and so a commit of the previous worker could still apply.
			err = m.volume.deleteSession(w, lost)
		}
		if err != nil {
			return err
		}
	}
	end := &sessionEnd{successor: r.successor, isKept: make(map[uint64]bool)}
	for fileID, isKept := range r.verdicts.Range {
		end.isKept[fileID.(uint64)] = isKept.(bool)
	}
	m.recovery = nil
	m.endSession(lost, end)
	return nil
}

// newRecovery covers the files in which s has locks, or has freed one before its writes were committed.
func newRecovery(m *Manager, s *session) *recovery {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	directories := make(map[uint64]string)
	for _, f := range m.files {
		isLive := func(held lockRange) bool { return m.holders.live[held.holder] }
		if f.getTableSession() == s && (f.hasUnpublishedRelease.Load() || slices.ContainsFunc(f.locks, isLive)) {
			directories[f.id] = f.directory
		}
	}
	return &recovery{sessionIDs: []uint64{s.id}, directories: directories}
}

// takeBackFile records a verdict, unless it returns an error or r.successor is lost.
func (t *tableStore) takeBackFile(w waiter, r *recovery, fileID uint64) error {
	turn := newTableTurn(t.volume)
	defer turn.finish()
	for _, hasVerdict := r.verdicts.Load(fileID); !hasVerdict && !r.successor.isLost.Load(); {
		tables, err := t.newTableSet(w, r.directories[fileID])
		if err == nil {
			tables.queueKey = getInternalKey(queueArea, r.directories[fileID], fileID)
			err = t.fetchTables(w, fileID, tables)
		}
		isKept := err == nil && !slices.ContainsFunc(tables.current, func(table *storedTable) bool {
			return !table.replaceSessions(r.sessionIDs, r.successor.id)
		})
		if isKept {
			err = t.commitTables(w, fileID, r.successor, tables, turn)
		}
		if err == nil {
			r.verdicts.Store(fileID, isKept)
			return nil
		} else if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
	return nil
}

// endSession completes end, and applies it to the holders and the fences.
func (m *Manager) endSession(lost *session, end *sessionEnd) {
	m.mutex.Lock()
	for holder := range m.holders.live {
		if !end.isKept[holder.FileID] {
			end.lostLockers = append(end.lostLockers, holder.Locker)
		}
	}
	for _, f := range m.files {
		if f.getTableSession() == lost && f.hasUnpublishedRelease.Load() && !end.isKept[f.id] {
			end.lostLockers = append(end.lostLockers, f.listReleasedLockers()...)
		}
	}
	lost.end.Store(end)
	for holder := range m.holders.live {
		m.holders.followHolderSession(holder)
	}
	m.mutex.Unlock()
	for _, fence := range m.listFences() {
		fence.giveUpLocksIfLost()
	}
	if end.successor != nil {
		m.session.Store(end.successor)
		if end.successor.isLost.Load() {
			go m.recoverInBackground(end.successor)
		}
	}
	for fileID := range end.isKept {
		go m.updateFile(fileID)
	}
}

// followHolderSession applies the end of a live holder's session.
func (h *holderSet) followHolderSession(holder *lockHolder) {
	for end := holder.session.end.Load(); end != nil; end = holder.session.end.Load() {
		if !end.isKept[holder.FileID] {
			h.markLost(holder)
			return
		}
		holder.formerSession, holder.session = holder.session, end.successor
	}
}

// giveUpLocksIfLost loses the locks that were taken back, if the buffered changes of f will be dropped and may have
// been made under them. Their holders could otherwise commit the rest of an update whose beginning is missing.
func (f *Fence) giveUpLocksIfLost() {
	m := f.manager
	if !f.IsLost() {
		return
	}
	m.mutex.Lock()
	holders := slices.DeleteFunc(slices.Collect(maps.Keys(m.holders.live)), func(holder *lockHolder) bool {
		return holder.formerSession == nil
	})
	m.mutex.Unlock()
	f.mutex.Lock()
	holders = slices.DeleteFunc(holders, func(holder *lockHolder) bool { return f.isUnrelatedTo([]Locker{holder.Locker}) })
	f.mutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, holder := range holders {
		if m.holders.live[holder] {
			holder.session = holder.formerSession
			m.holders.markLost(holder)
			go m.updateFile(holder.FileID)
		}
	}
}

// updateFile makes a file without calls follow its session.
func (m *Manager) updateFile(fileID uint64) {
	m.volume.RunInBackground("update locks", func(w waiter) error {
		return m.withLockedFile(w, fileID, func(*lockedFile) error { return nil })
	})
}

// getTableSession returns the session that the tables of f may name. It requires either mutex.
func (f *lockedFile) getTableSession() *session {
	s := f.session
	for s != nil {
		end := s.end.Load()
		if end == nil || !end.isKept[f.id] {
			break
		}
		s = end.successor
	}
	return s
}

// followSession applies the recoveries since its last call. It requires f.mutex.
func (m *Manager) followSession(f *lockedFile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	f.session = f.getTableSession()
	if f.session != nil && f.session.end.Load() != nil {
		f.isInTable, f.isDelegated = false, false
		f.hasUnpublishedRelease.Store(false)
	}
	isOutdated := func(held lockRange) bool { return held.sessionID != held.holder.session.id }
	if slices.ContainsFunc(f.locks, isOutdated) {
		f.locks, f.isPublished = slices.Clone(f.locks), false
		for index := range f.locks {
			f.locks[index].sessionID = f.locks[index].holder.session.id
		}
		recordLocks(nil, f.locks)
	}
}
