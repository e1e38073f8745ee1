package mount

import (
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// The kernel looks up both names of a rename under its rename lock, and then refuses a cycle by
// its own tree (lock_rename in fs/namei.c), which may predate another mount's renames. Under that
// lock it cannot move an entry either (__d_unalias in fs/dcache.c). So such a lookup gets a
// substitute: a new node, which has no position in that tree. The next lookup restores the original.

// maxRenamingThreadCount bounds directoryState.renamingThreads.
const maxRenamingThreadCount = 1024

const latestLookupCount = 256

// latestLookup is the node that a thread last found.
type latestLookup struct {
	threadID uint32
	node     *node
	// key is that of the node at the lookup.
	key string
	// isPending says that no open has followed. isDisplacing says that the reply makes the kernel repeat the lookup.
	isPending, isDisplacing bool
}

// mayBeSource takes the lookup of a rename's target, which follows that of its source. Several
// nodes may have the source's name. It requires t.mutex.
func (t *nodeTable) mayBeSource(n *node, threadID uint32, sourceName string) bool {
	latest := t.latestLookups[threadID%latestLookupCount]
	return n.name == sourceName && (latest.threadID != threadID || latest.node == n || latest.node.name != sourceName)
}

func getRename(r *request) callers.Rename {
	call, err := callers.Inspect(r)
	if err != nil {
		return callers.Rename{}
	}
	return call.GetRename()
}

// canMoveEntry reports whether the caller survives a failed move of the kernel's entry to name.
// mkdir, mknod and symlink do not repeat the lookup of their new name after ESTALE.
func canMoveEntry(r *request, name string) bool {
	call, err := callers.Inspect(r)
	if err != nil {
		return true
	}
	rename := call.GetRename()
	return name != rename.SourceName && name != rename.TargetName && name != call.GetCreatedName()
}

// findFormerAncestors returns the nodes that are above the directory of at only in the kernel's tree.
func (t *nodeTable) findFormerAncestors(at *location) (result []*node) {
	if at.parent.id == rootNodeID || !at.parent.isVolumeDirectory() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	expected := at.directory.Ancestors
	for n := at.parent.directory.lastParent; n != nil && n.id != rootNodeID; n = n.directory.lastParent {
		if expected != nil && expected.FileID == n.FileID {
			expected = expected.Parent
		} else if n.parent != nil && !slices.Contains(at.directory.Ancestors.AppendFileIDs(nil), n.FileID) {
			result = append(result, n)
		}
	}
	return result
}

// bypassFormerAncestors takes a lookup of at. If that belongs to a rename of a former ancestor, or
// onto one, the ancestor gets a substitute. ESTALE makes the kernel repeat the source's lookup.
func (fs *fileSystem) bypassFormerAncestors(r *request, at *location) error {
	ancestors := fs.nodes.findFormerAncestors(at)
	if len(ancestors) == 0 {
		return nil
	} else if r.State != nil {
		return new(backend.MissError)
	}
	rename := getRename(r)
	fs.nodes.mutex.Lock()
	defer fs.nodes.mutex.Unlock()
	var err error
	target := at.parent.children[at.name]
	for _, n := range ancestors {
		needsRetry, isKnown := n.directory.renamingThreads[r.Pid]
		isSource := fs.nodes.mayBeSource(n, r.Pid, rename.SourceName)
		if isSource && at.name == rename.TargetName && (needsRetry || !isKnown) {
			// If the kernel has an entry for the target, the first error only makes it repeat this lookup.
			n.directory.recordRenamingThread(r.Pid, target != nil)
			err = unix.ESTALE
		} else if n.name == rename.TargetName && at.name == rename.SourceName {
			n.directory.recordRenamingThread(r.Pid, false)
		}
	}
	if err != nil && target != nil {
		target.detach()
	}
	return err
}

func (d *directoryState) recordRenamingThread(threadID uint32, needsRetry bool) {
	if d.renamingThreads == nil || len(d.renamingThreads) >= maxRenamingThreadCount {
		d.renamingThreads = make(map[uint32]bool)
	}
	d.renamingThreads[threadID] = needsRetry
}

// requireSubstitute makes the lookup of at return a node other than original.
func (t *nodeTable) requireSubstitute(original *node, at *location, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if original.directory.renamingThreads[threadID] {
		original.directory.renamingThreads[threadID] = false
	}
	original.detach()
	at.original = original
}
