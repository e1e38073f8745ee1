package filelock

import (
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// A lock is missing from its file table if it was taken before the cluster reached protocol.V5, or by a predecessor
// of an earlier release. It would then get a second holder after a rename, and could not be taken back.

// maintainFileTables adds such locks until s is lost.
func (m *Manager) maintainFileTables(s *session) {
	v := m.volume
	for !s.isLost.Load() {
		if fileIDs := m.listFilesOutsideFileTables(s); len(fileIDs) > 0 {
			hasFileTables := false
			v.RunInBackground("read the cluster's version", func(w waiter) (err error) {
				hasFileTables, err = m.tables.checkFileTables(w)
				return err
			})
			if hasFileTables {
				// Each file is a task of its own, because a handover waits for the running ones.
				_ = runConcurrently(contextWaiter{v.Context}, fileIDs, func(_ waiter, fileID uint64) error {
					v.RunInBackground("add locks to their file table", func(w waiter) error { return m.completeFileTable(w, fileID) })
					return nil
				})
			}
		}
		if clock.Sleep(v.Context, timeouts.LockSessionRenewal) != nil {
			return
		}
	}
}

func (m *Manager) listFilesOutsideFileTables(s *session) (fileIDs []uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, f := range m.files {
		if !f.isInFileTable && len(f.locks) > 0 && f.getTableSession() == s {
			fileIDs = append(fileIDs, f.id)
		}
	}
	return fileIDs
}

// completeFileTable publishes the locks of a file again, unless its file table names their session.
func (m *Manager) completeFileTable(w waiter, fileID uint64) error {
	return m.withLockedFile(w, fileID, func(f *lockedFile) error {
		if f.isInFileTable || !f.isInTable {
			return nil
		}
		table := &storedTable{lockTable: lockTable{isFileTable: true}}
		if err := m.tables.fetchTables(w, fileID, &tableSet{current: []*storedTable{table}}); err != nil {
			return err
		}
		if !table.hasSession(f.session.id) {
			f.isPublished = false
			return m.publishLocks(w, f)
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		f.isInFileTable = true
		return nil
	})
}
