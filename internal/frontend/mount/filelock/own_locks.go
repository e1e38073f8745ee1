package filelock

import "cmp"

// FindCallersLocks reports whether the process of r or an ancestor holds a lock on the mount. Lost locks count. Unless that process is the holder,
// descendantID is its parent, or the process itself if the parent is. The holder can free the lock while that goes on.
func (m *Manager) FindCallersLocks(r *request) (isUnderLock bool, descendantID uint32) {
	if !m.holders.hasLiveLocks.Load() && !m.holders.hasLostLocks.Load() {
		return false, 0
	}
	caller := m.processes.getProcess(r.Pid)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, holders := range []map[*lockHolder]bool{m.holders.live, m.holders.lost} {
		for holder := range holders {
			switch {
			case holder.ProcessID == caller.id:
				return true, 0
			case !caller.descendsFrom(&holder.Locker):
			case len(caller.lineage) == 1 || holder.isProcess(caller.lineage[0]) || holder.isProcess(caller.lineage[1]):
				descendantID = cmp.Or(descendantID, caller.id)
			default:
				descendantID = caller.lineage[1]
			}
		}
	}
	return descendantID != 0, descendantID
}

// isProcess reports whether processID has taken the lock or opened its descriptor.
func (l *Locker) isProcess(processID uint32) bool {
	return processID == l.ProcessID || processID == l.OpenerProcessID
}
