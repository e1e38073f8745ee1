package mount

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// A node has one cached size, so a rewrite cannot share it with a descriptor of the old content. An open
// that would do so gets ESTALE. The kernel then repeats the lookup once, which returns another node.

// redirectionTime is how long the lookups of such a file then separate its rewrites without ESTALE.
const redirectionTime = 30 * time.Second

// redirectionTable has the clock times of refused opens. nodeTable.mutex guards its maps.
type redirectionTable struct {
	// byThread loses its entry when the thread opens a file.
	byThread  map[uint32]time.Duration
	byFile    map[uint64]time.Duration
	expiresAt atomic.Int64
	prunedAt  time.Duration
}

func (d *redirectionTable) addRedirection(threadID uint32, fileID uint64) {
	now := clock.Now()
	if d.byThread == nil {
		d.byThread, d.byFile = make(map[uint32]time.Duration), make(map[uint64]time.Duration)
	} else if now-d.prunedAt > redirectionTime {
		d.prunedAt = now
		maps.DeleteFunc(d.byThread, func(_ uint32, at time.Duration) bool { return !isRecentRedirection(at) })
		maps.DeleteFunc(d.byFile, func(_ uint64, at time.Duration) bool { return !isRecentRedirection(at) })
	}
	d.byThread[threadID], d.byFile[fileID] = now, now
	d.expiresAt.Store(int64(now + redirectionTime))
}

func isRecentRedirection(at time.Duration) bool { return at != 0 && clock.Now()-at < redirectionTime }

// getUseBesideRewrites is getNodeUse for a file without private nodes.
func (t *nodeTable) getUseBesideRewrites(r *request, found *entry) nodeUse {
	if int64(clock.Now()) >= t.redirections.expiresAt.Load() {
		return sharedUse
	}
	t.mutex.Lock()
	redirectedAt := t.redirections.byFile[found.FileID]
	t.mutex.Unlock()
	if isRecentRedirection(redirectedAt) {
		call, err := getCall(r)
		if flags, _ := call.GetOpenFlags(); isRewriting(flags) || err != nil {
			return separateRewrite
		}
	}
	return sharedUse
}

// isRewriting omits a truncation for appending, which commits at once.
func isRewriting(flags uint32) bool { return flags&(unix.O_TRUNC|unix.O_APPEND) == unix.O_TRUNC }

// beginRewrite precedes an open of n with O_TRUNC. Unless it fails, endRewrite must follow addFile.
func (fs *fileSystem) beginRewrite(r *request, n *node) error {
	t := fs.nodes
	// The descriptors of a process with one thread see its rewrite.
	var exemptThreadID uint32
	if t.tryBeginRewrite(n, exemptThreadID) {
		return nil
	}
	if callers.ReadStatus(r.Pid).GetNumber("Threads", 10) == 1 {
		exemptThreadID = r.Pid
	}
	// After an error, a descriptor that is already closed only causes a needless private node.
	_ = fs.waitForReleases(r)
	if t.tryBeginRewrite(n, exemptThreadID) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.redirectOpen(n, r.Pid) {
		return unix.ESTALE
	}
	n.openingRewriteCount++
	return nil
}

func (t *nodeTable) tryBeginRewrite(n *node, exemptThreadID uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(n.openFiles, func(open *openFile) bool {
		h, isHandle := open.descriptor.(*handle)
		return isHandle && !isAppending(open.flags) && h.openerThreadID != exemptThreadID
	}) {
		return false
	}
	n.openingRewriteCount++
	return true
}

func (t *nodeTable) endRewrite(n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.openingRewriteCount--
}

// hidesRewriteFrom reports whether n has a rewrite that h does not see. It requires nodeTable.mutex.
func (n *node) hidesRewriteFrom(h *handle) bool {
	if h.flags&unix.O_TRUNC != 0 || isAppending(h.flags) {
		return false
	}
	return n.openingRewriteCount > 0 || slices.ContainsFunc(n.openFiles, func(open *openFile) bool {
		return isRewriting(open.flags) && open.isDirty() && open.getFile() != h.file.Load()
	})
}

// redirectOpen reports whether the thread's open of n must get ESTALE. A repeated open must not: it
// has reached n without a lookup, as through /proc/self/fd. It requires t.mutex.
func (t *nodeTable) redirectOpen(n *node, threadID uint32) bool {
	if isRecentRedirection(t.redirections.byThread[threadID]) {
		return false
	}
	t.redirections.addRedirection(threadID, n.fileID)
	return true
}

// admitOpen reports whether h may join n. It requires t.mutex.
func (t *nodeTable) admitOpen(n *node, h *handle) bool {
	if n.hidesRewriteFrom(h) && t.redirectOpen(n, h.openerThreadID) {
		n.isSeparateRewrite = true
		return false
	}
	delete(t.redirections.byThread, h.openerThreadID)
	return true
}
