package kernelcache

import (
	"slices"

	"golang.org/x/sys/unix"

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
	node     *Node
	// key is that of the node at the lookup.
	key string
	// isPending says that no open has followed. isDisplacing says that the reply makes the kernel repeat the lookup.
	isPending, isDisplacing bool
}

// mayBeSource takes the lookup of a rename's target, which follows that of its source. Several
// nodes may have the source's name. It requires t.mutex.
func (t *Table) mayBeSource(n *Node, threadID uint32, sourceName string) bool {
	latest := t.latestLookups[threadID%latestLookupCount]
	return n.name == sourceName && (latest.threadID != threadID || latest.node == n || latest.node.name != sourceName)
}

// FindFormerAncestors returns the nodes that are above the directory of at only in the kernel's tree.
func (t *Table) FindFormerAncestors(at *Location) (result []*Node) {
	if at.Parent.ID == RootNodeID || !at.Parent.IsVolumeDirectory() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	expected := at.Directory.Ancestors
	for n := at.Parent.Directory.lastParent; n != nil && n.ID != RootNodeID; n = n.Directory.lastParent {
		if expected != nil && expected.FileID == n.FileID {
			expected = expected.Parent
		} else if n.parent != nil && !slices.Contains(at.Directory.Ancestors.AppendFileIDs(nil), n.FileID) {
			result = append(result, n)
		}
	}
	return result
}

func (d *directoryState) recordRenamingThread(threadID uint32, needsRetry bool) {
	if d.renamingThreads == nil || len(d.renamingThreads) >= maxRenamingThreadCount {
		d.renamingThreads = make(map[uint32]bool)
	}
	d.renamingThreads[threadID] = needsRetry
}

// RequireSubstitute makes the lookup of at return a node other than original.
func (t *Table) RequireSubstitute(original *Node, at *Location, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if original.Directory.renamingThreads[threadID] {
		original.Directory.renamingThreads[threadID] = false
	}
	original.detach()
	at.original = original
}

// SubstituteAncestors takes the lookup of at in a rename, and the result of FindFormerAncestors.
func (t *Table) SubstituteAncestors(threadID uint32, at *Location, ancestors []*Node, rename callers.Rename) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var err error
	target := at.Parent.children[at.Name]
	for _, n := range ancestors {
		needsRetry, isKnown := n.Directory.renamingThreads[threadID]
		isSource := t.mayBeSource(n, threadID, rename.SourceName)
		if isSource && at.Name == rename.TargetName && (needsRetry || !isKnown) {
			// If the kernel has an entry for the target, the first error only makes it repeat this lookup.
			n.Directory.recordRenamingThread(threadID, target != nil)
			err = unix.ESTALE
		} else if n.name == rename.TargetName && at.Name == rename.SourceName {
			n.Directory.recordRenamingThread(threadID, false)
		}
	}
	if err != nil && target != nil {
		target.detach()
	}
	return err
}
