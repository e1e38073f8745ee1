package mount

import (
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// A node has one cached size, so a rewrite cannot share it with a descriptor of the old content. An open
// that would do so gets ESTALE. The kernel then repeats the lookup once, which returns a private node.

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
		return open.flags&unix.O_TRUNC != 0 && open.isDirty() && open.getFile() != h.file.Load()
	})
}

// redirectOpen reports whether the thread's open of n must get ESTALE. A repeated open must not: it
// has reached n without a lookup, as through /proc/self/fd. It requires t.mutex.
func (t *nodeTable) redirectOpen(n *node, threadID uint32) bool {
	redirected := &t.redirectedThreadIDs[threadID%latestLookupCount]
	if *redirected == threadID {
		return false
	}
	*redirected = threadID
	n.requirePrivateNodes()
	return true
}

// admitOpen reports whether h may join n. It requires t.mutex.
func (t *nodeTable) admitOpen(n *node, h *handle) bool {
	if n.hidesRewriteFrom(h) && t.redirectOpen(n, h.openerThreadID) {
		return false
	}
	if redirected := &t.redirectedThreadIDs[h.openerThreadID%latestLookupCount]; *redirected == h.openerThreadID {
		*redirected = 0
	}
	return true
}
