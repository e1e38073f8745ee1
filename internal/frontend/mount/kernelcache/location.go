package kernelcache

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// Location is a name in a directory that the caller may search.
type Location struct {
	Parent    *Node
	Directory fstree.Entry
	Name      string
	// Path is the key that a file of this name has.
	Path  string
	facts lookupFacts
	// original is the node for which a lookup must return a substitute, or nil.
	original *Node
}

// KnownName is what the table has for a lookup. One acquisition of its mutex, which all readers of the device share, reads it.
type KnownName struct {
	Location
	// Child is the node that the kernel has for the name, or nil.
	Child          *Node
	IsProbablyFile bool
}

// GetKnownName returns name under the latest known state of the directory parentID, which the thread uses.
func (t *Table) GetKnownName(threadID uint32, parentID uint64, name string) (known KnownName, _ error) {
	t.mutex.Lock()
	parent := t.useNode(threadID, parentID)
	if parent == nil || parent.Directory == nil {
		t.mutex.Unlock()
		return known, unix.ESTALE
	}
	known.Directory, known.Child = parent.getKnownDirectory(), parent.children[name]
	t.mutex.Unlock()
	known.Parent, known.Name, known.Path = parent, name, known.Directory.Key+name
	known.IsProbablyFile = parent.History.predictFile(known.Child)
	return known, nil
}

// GetAddress returns the address of the name.
func (at *Location) GetAddress() fstree.Address {
	if at.Parent.ID == RootNodeID || !at.Parent.IsVolumeDirectory() {
		return fstree.Address{Key: at.Path}
	}
	return fstree.Address{Key: at.Path, Ancestors: at.Parent.Directory.getAncestry(&at.Directory)}
}

// IsTooLong reports whether the name or its key exceeds a limit.
func (at *Location) IsTooLong() bool {
	return len(at.Name) > fstree.MaxNameLength || len(at.Path) >= object.MaxKeyDepth && object.ValidateKey(at.Path+"/") != nil
}

// AcceptsEarlierState reports whether the directory of at has kept its version, and a lookup
// that finds file takes nothing back from the descriptors of that name.
func (t *Table) AcceptsEarlierState(at *Location, file *fstree.Record) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := at.Parent.children[at.Name]
	switch {
	case at.Parent.Directory.info.Version != at.Directory.Version:
		return false
	case n == nil:
		return true
	}
	return n.FileID == file.FileID && (len(n.openFiles) == 0 || n.generation == file.Generation && n.size == file.Size)
}

// FindLocation returns the last of names under the latest known state of its directory, or the
// zero location unless the kernel has that as a directory of the volume.
func (t *Table) FindLocation(parent *Node, names []string) Location {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ; len(names) > 1 && parent != nil; names = names[1:] {
		parent = parent.children[names[0]]
	}
	if parent == nil || !parent.IsVolumeDirectory() {
		return Location{}
	}
	return Location{Parent: parent, Directory: parent.getKnownDirectory(), Name: names[0], Path: parent.Key + names[0]}
}

// ProtectedLink is a symbolic link that only its owner may follow under c.protected_symlinks.
type ProtectedLink struct {
	Name    string
	OwnerID uint32
}

// DetachProtectedLink makes the next lookup of at return a new node, if the usual one is a protected link.
func (t *Table) DetachProtectedLink(at *Location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := at.Parent.children[at.Name]; n != nil && n.ProtectedLink.Load() != nil {
		n.detach()
	}
}
