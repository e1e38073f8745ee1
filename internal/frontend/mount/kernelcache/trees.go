package kernelcache

// IsInVolume reports whether the node id is known, and lies outside the views and their directory.
func (t *Table) IsInVolume(id uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes[id] != nil && t.nodes[id].Tree == t.trees.Volume
}
