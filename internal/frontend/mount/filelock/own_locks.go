package filelock

// FindCallersLocks reports whether the process of r holds a lock on the mount itself, and whether it or an ancestor does. Lost locks count.
func (m *Manager) FindCallersLocks(r *request) (isHolder, descendsFromHolder bool) {
	if !m.holders.hasLiveLocks.Load() && !m.holders.hasLostLocks.Load() {
		return false, false
	}
	caller := m.processes.getProcess(r.Pid)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, holders := range []map[*lockHolder]bool{m.holders.live, m.holders.lost} {
		for holder := range holders {
			if holder.ProcessID == caller.id {
				return true, true
			}
			descendsFromHolder = descendsFromHolder || caller.descendsFrom(&holder.Locker)
		}
	}
	return false, descendsFromHolder
}
