package kernelcache

import (
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// lastDirectoryTimes serves a removed directory that a process still holds. The
// store deletes its times, or continues them for a new directory of the same name.
type lastDirectoryTimes struct {
	clientcore.DirectoryTimes
	isFinal bool
	// pendingRemovalTime is the wall time of the last unlink of an uncommitted file, which the store never sees.
	pendingRemovalTime int64
}

// NotePendingRemoval precedes the removal of target from the directory n.
func (t *Table) NotePendingRemoval(n *Node, target *fstree.Entry) {
	if target.Version == 0 && n.IsVolumeDirectory() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		n.Directory.times.pendingRemovalTime = time.Now().UnixNano()
	}
}

// ApplyTimes puts times, which were just read for the key of directory n, into found.
func (t *Table) ApplyTimes(n *Node, times clientcore.DirectoryTimes, found *fstree.Entry) (pendingRemovalTime int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := &n.Directory.times
	if !found.IsUnlinked {
		last.DirectoryTimes, last.isFinal = times, false
	} else if !last.isFinal {
		last.Merge(times)
		last.isFinal = true
	}
	last.ApplyTo(&found.Attributes)
	return last.pendingRemovalTime
}
