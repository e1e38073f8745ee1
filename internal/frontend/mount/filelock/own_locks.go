package filelock

// IsHeldByCaller reports whether the process of r itself holds a lock on the mount.
func (m *Manager) IsHeldByCaller(r *request) bool {
	if !m.holders.hasLiveLocks.Load() {
		return false
	}
	caller := m.processes.getProcess(r.Pid)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for holder := range m.holders.live {
		if holder.ProcessID == caller.id {
			return true
		}
	}
	return false
}
