package mount

import "tierstore.example/tierstore/internal/frontend/mount/callers"

// getContinuedVersion returns the version of the active pass that a read at offset continues, or nil.
func (h *handle) getContinuedVersion(offset int64) *cachedRecord {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	if h.pass.isActive && h.pass.isContinuedAt(offset) {
		return h.pass.version
	}
	return nil
}

// expirePassAfterLock makes the pass count as idle if the caller's process group has taken a
// lock since the latest read. That lock may guard this file, whichever file it is on.
func (h *handle) expirePassAfterLock(r *request) {
	h.passMutex.Lock()
	lastReadAt := h.pass.lastReadAt
	h.passMutex.Unlock()
	if h.file.Load().volume.locks.HasGrantAfter(r, lastReadAt) && !h.isStreamingBesideThreads(r) {
		h.passMutex.Lock()
		defer h.passMutex.Unlock()
		h.pass.lastReadAt = 0
	}
}

// isStreamingBesideThreads reports whether r reads a read-only descriptor at its position in a process with
// several threads. A server does so to load a whole file, while its other threads take unrelated locks.
func (h *handle) isStreamingBesideThreads(r *request) bool {
	if isWritable(h.flags) || callers.ReadStatus(r.Pid).GetNumber("Threads", 10) == 1 {
		return false
	}
	call, err := getCall(r)
	return err == nil && call.ReadsAtPosition()
}
