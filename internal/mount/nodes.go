package mount

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// These nodes are permanent. The kernel caches /.txn across a crash of the worker.
const rootNodeID, transactionsNodeID = fuse.FUSE_ROOT_ID, fuse.FUSE_ROOT_ID + 1

// node is a name that the kernel knows. Every request on it reads its key anew.
type node struct {
	id       uint64
	tree     tree
	fileType uint32
	// history is nil unless the node is a directory.
	history *lookupHistory

	// nodeTable.mutex guards these fields.
	key string
	// parent is nil for the root, and once the name belongs to another file.
	parent      *node
	name        string
	children    map[string]*node
	lookupCount uint64
	openFiles   []*openFile
	// isCached says that a path can reach the node without a new lookup.
	isCached bool
	// The identity and size that the kernel was last told.
	fileID     uint64
	generation client.Version
	size       int64
}

func newNode(id uint64, owner tree, fileType uint32, key string) *node {
	n := &node{id: id, tree: owner, fileType: fileType, key: key}
	if fileType == unix.S_IFDIR {
		n.history = new(lookupHistory)
	}
	return n
}

// openFile is a file handle of the kernel.
type openFile struct {
	descriptor
	id    uint64
	node  *node
	flags uint32
}

// nodeTable holds what the kernel refers to, and is bounded by the kernel's
// caches and descriptor limits. IDs start at a random value, so that those of a
// previous process are unknown and yield ESTALE.
type nodeTable struct {
	mutex       sync.Mutex
	lastID      uint64
	nodes       map[uint64]*node
	files       map[uint64]*openFile
	directories map[uint64]*openDirectory
	// journal is nil unless a supervisor may start a successor.
	journal *nodeJournal
	// viewHistories is indexed by a hash of the key, because a view is too short-lived to learn.
	viewHistories [viewHistoryCount]lookupHistory
}

func newNodeTable(v *volume, transactions *transactionDirectory) *nodeTable {
	root := newNode(rootNodeID, v, unix.S_IFDIR, v.prefix)
	views := newNode(transactionsNodeID, transactions, unix.S_IFDIR, "")
	views.attach(root, transactionDirectoryName)
	return &nodeTable{
		lastID: rand.Uint64()>>2 | 1<<32, nodes: map[uint64]*node{rootNodeID: root, transactionsNodeID: views},
		files: make(map[uint64]*openFile), directories: make(map[uint64]*openDirectory),
	}
}

// getNode returns a node and its current key.
func (t *nodeTable) getNode(id uint64) (*node, string, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil {
		return n, n.key, nil
	}
	return nil, "", unix.ESTALE
}

// isKnownDirectory reports whether the kernel has name as a directory.
func (t *nodeTable) isKnownDirectory(parent *node, name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return parent.children[name] != nil && parent.children[name].fileType == unix.S_IFDIR
}

func (n *node) attach(parent *node, name string) {
	if parent.children == nil {
		parent.children = make(map[string]*node)
	}
	if previous := parent.children[name]; previous != nil {
		previous.parent = nil
	}
	n.parent, n.name, parent.children[name] = parent, name, n
}

func (n *node) detach() {
	if n.parent != nil {
		delete(n.parent.children, n.name)
		n.parent = nil
	}
}

// isReusableFor reports whether n can stand for found. A replaced file that is
// still open keeps its node, and thus its mapped pages and its fstat.
func (n *node) isReusableFor(found *entry) bool {
	if n.tree != found.tree || n.fileType != found.getMode()&unix.S_IFMT {
		return false
	}
	if n.fileID == found.FileID && (n.generation == found.Generation || n.generation == 0) {
		return true
	}
	return !slices.ContainsFunc(n.openFiles, func(open *openFile) bool { return n.fileID != found.FileID || isReadable(open.flags) })
}

// addLookup counts one reference of the kernel to found, and returns the node.
func (t *nodeTable) addLookup(at *location, found *entry, isCached bool) *node {
	parent, name := at.parent, at.name
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := parent.children[name]
	// Special files are opened and cached by the kernel, so each needs its own node.
	isSpecial := n != nil && n.fileType != unix.S_IFREG && n.fileType != unix.S_IFDIR && n.fileID != found.FileID
	if n == nil || isSpecial || !n.isReusableFor(found) {
		t.lastID++
		n = newNode(t.lastID, found.tree, found.getMode()&unix.S_IFMT, found.key)
		if _, isView := n.tree.(*view); isView && n.history != nil {
			n.history = &t.viewHistories[xxh3.HashString(n.key)%viewHistoryCount]
		}
		t.nodes[n.id] = n
		if strings.HasSuffix(n.key, name) {
			// Most nodes are idle files, and each object of theirs lengthens a collection.
			name = n.key[len(n.key)-len(name):]
		}
		n.attach(parent, name)
		t.journal.recordNode(t, n)
	}
	n.lookupCount++
	parent.history.recordLookup(n)
	n.isCached, n.fileID, n.generation, n.size = n.isCached || isCached, found.FileID, found.Generation, found.Size
	return n
}

func (t *nodeTable) forget(id, count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil && id > transactionsNodeID {
		if n.lookupCount -= min(count, n.lookupCount); n.lookupCount == 0 {
			n.detach()
			delete(t.nodes, id)
		}
	}
}

func (t *nodeTable) removeName(parent *node, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := parent.children[name]; n != nil {
		n.detach()
	}
}

func (t *nodeTable) moveName(parent *node, name string, newParent *node, newName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := parent.children[name]; n != nil {
		n.detach()
		n.attach(newParent, newName)
		t.updateKeys(n)
	}
}

func (t *nodeTable) updateKeys(n *node) {
	if n.key = n.parent.key + n.name; n.fileType == unix.S_IFDIR {
		n.key += "/"
	}
	t.journal.recordNode(t, n)
	for _, child := range n.children {
		t.updateKeys(child)
	}
}

// findDescriptor returns an open file of n if the request cannot have come by
// path. The kernel sends the same request for stat and for fstat.
func (t *nodeTable) findDescriptor(n *node, threadID uint32) *openFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(n.openFiles) == 0 || n.parent != nil && n.isCached {
		return nil
	}
	for _, open := range slices.Backward(n.openFiles) {
		if h, isHandle := open.descriptor.(*handle); isHandle && h.openerThreadID == threadID {
			return open
		}
	}
	return n.openFiles[len(n.openFiles)-1]
}

// noteAttributes records what the kernel is about to be told of n. It returns
// ESTALE if a path led to n and needs another node.
func (t *nodeTable) noteAttributes(n *node, found *entry, isByPath bool, threadID uint32) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isByPath && (n.fileType != found.getMode()&unix.S_IFMT || n.isMappedTo(found)) {
		return unix.ESTALE
	}
	n.size = found.Size
	for _, open := range n.openFiles {
		if h, isHandle := open.descriptor.(*handle); isHandle && !h.isMapped.Load() && (len(n.openFiles) == 1 || h.openerThreadID == threadID) {
			h.noteStat(&found.Info)
		}
	}
	return nil
}

// isMappedTo reports whether the pages of n hold a file that found has replaced.
func (n *node) isMappedTo(found *entry) bool {
	isReplaced := n.generation != 0 && (n.generation != found.Generation || n.fileID != found.FileID)
	return isReplaced && n.parent != nil && slices.ContainsFunc(n.openFiles, func(open *openFile) bool {
		h, isHandle := open.descriptor.(*handle)
		return isHandle && h.isMapped.Load()
	})
}

// addFile returns ESTALE if the kernel must look the path up again first.
func (t *nodeTable) addFile(n *node, opened descriptor, found *entry, flags uint32) (uint64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The kernel maps a program by the size that it has cached.
	if n.isMappedTo(found) || flags&openForExecution != 0 && n.size != found.Size {
		return 0, unix.ESTALE
	}
	t.lastID++
	if n.parent != nil {
		n.parent.history.recordOpen(flags)
	}
	open := &openFile{descriptor: opened, id: t.lastID, node: n, flags: flags}
	if len(n.openFiles) == 0 {
		n.fileID, n.generation = found.FileID, found.Generation
	}
	t.files[open.id], n.openFiles = open, append(n.openFiles, open)
	return open.id, nil
}

func (t *nodeTable) getFile(id uint64) (*openFile, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if open := t.files[id]; open != nil {
		return open, nil
	}
	return nil, unix.ESTALE
}

func (t *nodeTable) removeFile(id uint64) *openFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.files[id]
	if open != nil {
		delete(t.files, id)
		index := slices.Index(open.node.openFiles, open)
		if open.node.openFiles = slices.Delete(open.node.openFiles, index, index+1); len(open.node.openFiles) == 0 {
			open.node.openFiles = nil
		}
	}
	return open
}
