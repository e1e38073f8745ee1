package mount

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/unfair"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// These nodes are permanent. The kernel caches /.txn across a crash of the worker.
const rootNodeID, transactionsNodeID = fuse.FUSE_ROOT_ID, fuse.FUSE_ROOT_ID + 1

// node is a kernel inode. It stands for one file or directory, whatever its name becomes.
// A file can have several nodes.
type node struct {
	id       uint64
	tree     fstree.Tree
	fileType uint32
	// history and directory are nil unless the node is a directory.
	history   *lookupHistory
	directory *directoryState
	pages     atomic.Pointer[pageCache]
	poll      pollState
	// protectedLink is nil unless a lookup has found a symbolic link in a shared directory.
	protectedLink atomic.Pointer[protectedLink]

	// nodeTable.mutex guards these fields.
	fstree.Address
	// parent and name are the kernel's, which follow another mount's rename only at a lookup.
	// parent is nil for the root, and once the name belongs to another file.
	parent      *node
	name        string
	children    map[string]*node
	lookupCount uint64
	// unopenedLookupCount counts the lookups that no open has followed. A mount or an inotify watch needs one.
	unopenedLookupCount uint64
	openFiles           []*openFile
	// isCached says that a path can reach the node without a new lookup.
	isCached bool
	// The content and size that the kernel was last told.
	generation clientcore.Version
	size       int64
	// maxSize is the largest such size, which the kernel may have kept.
	maxSize int64
	// reportedVersion is the oldest version that has all changes which a stat of the node has shown.
	reportedVersion clientcore.Version
	// openingRewriteCount counts the opens with O_TRUNC that have not reached addFile.
	openingRewriteCount int32
	// reservedThreadID, unless zero, is the only thread whose lookups may return the node, until its open.
	reservedThreadID uint32
	// contendedAt is the clock time of the latest conflict of an open under this name, and displacedAt that
	// at which the node has taken the name from another of the same file. Either may be zero.
	contendedAt, displacedAt time.Duration
	// lastParent is the state of parent, and stays when the name is lost.
	lastParent *directoryState
	// isSizeClaimed says that the latest rewrite has sought the end.
	isSizeClaimed bool
	// readerResizeCount counts the running calls of resizeForReader. Lowering or reading it needs no mutex.
	readerResizeCount atomic.Int32
	// resizeCount counts the local changes of size. Reading it needs no mutex.
	resizeCount atomic.Uint32
}

// directoryState is the part of a node that only a directory has. nodeTable.mutex guards it.
type directoryState struct {
	// info was read at the node's key.
	info  clientcore.Info
	times lastDirectoryTimes
	// lastParent is node.parent, and stays when the name is lost.
	lastParent *node
	// isMoving says that a lookup has offered the node under another parent. It ends when one
	// of movingThreadIDs, which made such lookups, uses the node.
	isMoving        bool
	movingThreadIDs []uint32
	// isReplacingEntry says that the next lookup only makes the kernel drop another node's entry.
	isReplacingEntry bool
	// original is the node that this one is a substitute for, or nil.
	original *node
	// renamingThreads has the threads whose renames need a substitute for this node. The value
	// says that the kernel has yet to repeat the call.
	renamingThreads map[uint32]bool
	// transferredAt is the clock time of the latest transfer through the pages of an entry, or zero.
	transferredAt atomic.Int64
	// hasMappings says that an entry has been mapped. Neither field needs the mutex.
	hasMappings atomic.Bool
	// ancestry is the latest result of getAncestry, and needs no mutex.
	ancestry atomic.Pointer[fstree.Ancestry]
	// lock has its own mutex.
	lock directoryLock
}

// getAncestry returns the ancestors of the entries of directory. They share one list.
func (d *directoryState) getAncestry(directory *fstree.Entry) *fstree.Ancestry {
	list, expected := d.ancestry.Load(), fstree.Ancestry{FileID: directory.FileID, Parent: directory.Ancestors}
	if list == nil || *list != expected {
		list = new(expected)
		d.ancestry.Store(list)
	}
	return list
}

func newNode(id uint64, owner fstree.Tree, fileType uint32, at fstree.Address) *node {
	n := &node{id: id, tree: owner, fileType: fileType, Address: at}
	if fileType == unix.S_IFDIR {
		n.history, n.directory = new(lookupHistory), new(directoryState)
	}
	return n
}

// newEntryNode returns a node without an ID.
func newEntryNode(e *fstree.Entry) *node {
	return newNode(0, e.Tree, e.GetMode()&unix.S_IFMT, e.GetAddress())
}

func (n *node) isVolumeDirectory() bool {
	_, isVolume := n.tree.(*volume)
	return isVolume && n.directory != nil
}

// openFile is a file handle of the kernel.
type openFile struct {
	fstree.Descriptor
	id        uint64
	node      *node
	flags     uint32
	sizeWatch sizeWatch
	// openedAt is a clock time, or zero for a descriptor of the previous worker.
	openedAt time.Duration
	// countedUntil is the clock time until which largeFileLimiter counts the requests, or zero.
	countedUntil time.Duration
	// refreshedSize is the size in the latest reply to refreshSize.
	refreshedSize atomic.Int64
	// listStorage backs node.openFiles while that has one element.
	listStorage [1]*openFile
}

// nodeTable holds what the kernel refers to, and is bounded by the kernel's
// caches and descriptor limits. IDs start at a random value, so that those of a
// previous process are unknown and yield ESTALE.
type nodeTable struct {
	mutex       unfair.Mutex
	lastID      uint64
	nodes       map[uint64]*node
	files       map[uint64]*openFile
	directories map[uint64]*openDirectory
	// directoryNodes holds the latest node of each directory of the volume, by FileID.
	directoryNodes map[uint64]*node
	// No node is offered under another parent before the clock time nextMoveAt, because
	// the kernel does not repeat a call whose path has a second failed move.
	nextMoveAt time.Duration
	// latestLookups is indexed by the thread ID.
	latestLookups [latestLookupCount]latestLookup
	redirections  redirectionTable
	// appendNodes has, by FileID, the node of the file's appending descriptors. They share the kernel's lock and size.
	appendNodes map[uint64]*node
	replay      closeReplay
	// journal is nil unless a supervisor may start a successor.
	journal *nodeJournal
	// viewHistories is indexed by a hash of the key, because a view is too short-lived to learn.
	viewHistories [viewHistoryCount]lookupHistory
}

func newNodeTable(v *volume, transactions *transactionDirectory) *nodeTable {
	root := newNode(rootNodeID, v, unix.S_IFDIR, fstree.Address{Key: v.store.Prefix})
	views := newNode(transactionsNodeID, transactions, unix.S_IFDIR, fstree.Address{FileID: transactions.info.FileID})
	views.attach(root, TransactionDirectoryName)
	return &nodeTable{
		lastID: rand.Uint64()>>2 | 1<<32, nodes: map[uint64]*node{rootNodeID: root, transactionsNodeID: views},
		files: make(map[uint64]*openFile), directories: make(map[uint64]*openDirectory),
		directoryNodes: make(map[uint64]*node), appendNodes: make(map[uint64]*node),
	}
}

// getNode returns a node that r uses, and its address.
func (t *nodeTable) getNode(r *request, id uint64) (*node, fstree.Address, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.useNode(r, id)
	if n == nil {
		return nil, fstree.Address{}, unix.ESTALE
	}
	return n, n.Address, nil
}

// useNode returns nil for an unknown id. It requires t.mutex.
func (t *nodeTable) useNode(r *request, id uint64) *node {
	n := t.nodes[id]
	if n != nil && n.directory != nil && slices.Contains(n.directory.movingThreadIDs, r.Pid) {
		n.directory.isMoving, n.directory.movingThreadIDs = false, nil
	}
	return n
}

// getDirectory returns the node of a directory that r uses, and its latest known state.
func (t *nodeTable) getDirectory(r *request, id uint64) (*node, fstree.Entry, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.useNode(r, id)
	if n == nil || n.directory == nil {
		return nil, fstree.Entry{}, unix.ESTALE
	}
	return n, n.getKnownDirectory(), nil
}

// getKnownDirectory requires nodeTable.mutex.
func (n *node) getKnownDirectory() fstree.Entry {
	known := fstree.Entry{Tree: n.tree, Key: n.Key, Ancestors: n.Ancestors, Info: n.directory.info}
	known.FileID = n.FileID
	return known
}

// noteEntry records where the object of n has been found.
func (t *nodeTable) noteEntry(n *node, found *fstree.Entry) {
	t.mutex.Lock()
	source := n.Address
	t.updateAddress(n, found)
	t.mutex.Unlock()
	if n.isVolumeDirectory() && source.Key != found.Key {
		n.tree.(*volume).moveOpenFiles(source, found.GetAddress())
	}
}

// updateAddress requires t.mutex.
func (t *nodeTable) updateAddress(n *node, found *fstree.Entry) {
	if n.Key != found.Key {
		// An equal key is kept, because name may share its memory.
		n.Key = found.Key
	}
	n.Ancestors = found.Ancestors
	if n.directory != nil {
		n.directory.info = found.Info
	}
}

// getChild returns the node that the kernel has for name, or nil.
func (t *nodeTable) getChild(parent *node, name string) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return parent.children[name]
}

func (n *node) attach(parent *node, name string) {
	if parent.children == nil {
		parent.children = make(map[string]*node)
	}
	if previous := parent.children[name]; previous != nil {
		previous.parent = nil
	}
	n.parent, n.lastParent, n.name, parent.children[name] = parent, parent.directory, name, n
	if n.directory != nil && !n.isAncestorOf(parent) {
		n.directory.lastParent = parent
	}
}

// isAncestorOf reports whether the kernel has directory at or under n.
func (n *node) isAncestorOf(directory *node) bool {
	for directory != nil && directory != n {
		directory = directory.directory.lastParent
	}
	return directory == n
}

func (n *node) detach() {
	if n.parent != nil {
		delete(n.parent.children, n.name)
		n.parent = nil
	}
}

// isSameObject reports whether n stands for found.
func (n *node) isSameObject(found *fstree.Entry) bool {
	return n.tree == found.Tree && n.FileID == found.FileID && n.fileType == found.GetMode()&unix.S_IFMT
}

// findMovedDirectory returns a node with the FileID of found and an outdated position in the
// kernel's tree, and its address.
func (t *nodeTable) findMovedDirectory(at *location, found *fstree.Entry, threadID uint32) (*node, fstree.Address) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n, named := t.directoryNodes[found.FileID], at.parent.children[at.name]
	isNamed := named != nil && named.isSameObject(found)
	if isNamed {
		n = named
	} else if n == nil {
		return nil, fstree.Address{}
	}
	if original := n.directory.original; original != nil && t.nodes[original.id] == original {
		return original, original.Address
	}
	n.directory.original = nil
	if _, isRenaming := n.directory.renamingThreads[threadID]; isNamed && !isRenaming {
		return nil, fstree.Address{}
	}
	return n, n.Address
}

// offerMovedDirectory makes the next lookup of at return n. The kernel then moves its
// entry, so that getcwd and ".." are right for the processes in that directory.
func (t *nodeTable) offerMovedDirectory(n *node, at *location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	named := at.parent.children[at.name]
	if named == n {
		return
	} else if named != nil && named.directory != nil && named.directory.original == n {
		// The substitute becomes permanent if n cannot be moved.
		named.directory.original = nil
	}
	if n.directory.lastParent != at.parent && clock.Now() < t.nextMoveAt {
		return
	}
	// The kernel would fail the lookup of an ancestor with ELOOP.
	if t.nodes[n.id] == n && !n.isAncestorOf(at.parent) {
		n.directory.isMoving = n.directory.isMoving || n.directory.lastParent != at.parent
		n.directory.isReplacingEntry = n.directory.isMoving && named != nil && named.FileID == n.FileID
		n.detach()
		n.attach(at.parent, at.name)
		t.directoryNodes[n.FileID] = n
		t.journal.recordNode(t, n)
	}
}

// hasMoveFailed takes a lookup of the directory. The kernel only tries the locks for moving
// an entry to another parent, and after a failure the thread repeats its lookup once.
func (t *nodeTable) hasMoveFailed(d *directoryState, threadID uint32) bool {
	if d == nil || !d.isMoving {
		return false
	}
	if d.isReplacingEntry {
		d.isReplacingEntry = false
		return false
	}
	if slices.Contains(d.movingThreadIDs, threadID) || clock.Now() < t.nextMoveAt {
		t.nextMoveAt = clock.Now() + time.Second
		return true
	}
	d.movingThreadIDs = append(d.movingThreadIDs, threadID)
	return false
}

// addLookup counts one reference of the kernel to found, and returns the node and the size to cache.
// It returns no node if the choice needs a fact that at.facts lacks.
func (t *nodeTable) addLookup(threadID uint32, at *location, found *fstree.Entry, isCached bool) (*node, int64) {
	parent, name := at.parent, at.name
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var created, outdated *node
	if known := parent.children[name]; known != nil && found.Size < known.size {
		t.mutex.Unlock()
		if t.hasLaterWrites(known, found) {
			outdated = known
		}
		t.mutex.Lock()
	} else if known == nil {
		// An allocation may take a page fault or assist a collection.
		t.mutex.Unlock()
		created = newEntryNode(found)
		t.mutex.Lock()
	}
	named := parent.children[name]
	choice := t.chooseNode(threadID, named, found, &at.facts)
	if at.facts.missing != noFact {
		return nil, 0
	}
	n := choice.node
	if n == nil || t.hasMoveFailed(n.directory, threadID) {
		if created == nil {
			created = newEntryNode(found)
		}
		n = created
		t.addNamedNode(n, at)
	} else if n != named {
		n.detach()
		n.attach(parent, name)
	}
	t.recordChoice(threadID, named, n, found, &choice)
	n.lookupCount++
	parent.history.recordLookup(n)
	t.updateAddress(n, found)
	n.isCached = n.isCached || isCached
	if n != outdated && !n.keepsSizeAtLookup() && (!choice.isForced || !n.hasPagesBeyond(found.Size)) {
		n.setSize(found.Size)
	}
	return n, n.size
}

// addNamedNode gives the new node n an ID and the name at. It requires t.mutex.
func (t *nodeTable) addNamedNode(n *node, at *location) {
	t.lastID++
	n.id = t.lastID
	if _, isView := n.tree.(*transactionTree); isView && n.history != nil {
		n.history = &t.viewHistories[xxh3.HashString(n.Key)%viewHistoryCount]
	}
	if at.original != nil {
		n.directory.original = at.original
	}
	t.addNode(n)
	name := at.name
	if strings.HasSuffix(n.Key, name) {
		// Most nodes are idle files, and each object of theirs lengthens a collection.
		name = n.Key[len(n.Key)-len(name):]
	}
	n.attach(at.parent, name)
	t.journal.recordNode(t, n)
}

// addNode requires t.mutex.
func (t *nodeTable) addNode(n *node) {
	t.nodes[n.id] = n
	if n.isVolumeDirectory() {
		t.directoryNodes[n.FileID] = n
	}
}

func (t *nodeTable) forget(id, count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil && id > transactionsNodeID {
		n.lookupCount -= min(count, n.lookupCount)
		if n.lookupCount == 0 {
			n.detach()
			delete(t.nodes, id)
			t.replay.removeDisplaced(n)
			if t.directoryNodes[n.FileID] == n {
				delete(t.directoryNodes, n.FileID)
			}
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

// moveName follows the kernel's entry after a rename whose result is moved. The nodes
// under a directory get their addresses when they are next used.
func (t *nodeTable) moveName(from, to *location, moved *fstree.Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := from.parent.children[from.name]
	if n == nil {
		return
	}
	n.detach()
	n.attach(to.parent, to.name)
	if n.isSameObject(moved) {
		t.updateAddress(n, moved)
	}
	if n.directory != nil {
		n.directory.isMoving, n.directory.movingThreadIDs = false, nil
	}
	t.journal.recordNode(t, n)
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
		if h, isHandle := open.Descriptor.(*handle); isHandle && h.openerThreadID == threadID {
			return open
		}
	}
	return n.openFiles[len(n.openFiles)-1]
}

// addFile returns ESTALE if the kernel must look the path up again first.
func (t *nodeTable) addFile(threadID uint32, n *node, opened fstree.Descriptor, found *fstree.Entry, flags uint32) (uint64, error) {
	open := &openFile{Descriptor: opened, node: n, flags: flags, openedAt: clock.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The kernel maps a program by the size that it has cached.
	if n.isMappedTo(found) || flags&fstree.OpenForExecution != 0 && n.size > found.Size {
		t.redirectOpen(n, threadID, flags)
		return 0, unix.ESTALE
	}
	if h, isHandle := opened.(*handle); isHandle && !t.admitOpen(n, h) {
		return 0, unix.ESTALE
	}
	t.redirections.remove(threadID)
	t.lastID++
	if n.parent != nil {
		n.parent.history.recordOpen(flags)
		if fstree.CanChangeFile(flags) {
			n.parent.directory.lock.recordChange(0)
		}
	}
	open.id, n.reservedThreadID = t.lastID, 0
	if _, isControl := opened.(*controlFile); isControl {
		open.id |= controlHandleBit
	}
	if n.size >= minLargeFileSize {
		open.countedUntil = clock.Now() + maxCountedAge
	}
	if len(n.openFiles) == 0 {
		n.generation = found.Generation
	}
	if flags&unix.O_TRUNC != 0 {
		n.setSize(0)
	}
	if pages := n.pages.Load(); pages != nil {
		pages.dropCount.Add(1)
	}
	t.files[open.id], n.openFiles = open, appendWithStorage(n.openFiles, open, &open.listStorage)
	return open.id, nil
}

func (t *nodeTable) getFile(id uint64) (*openFile, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if open := t.files[id]; open != nil {
		return open, nil
	} else if id&controlHandleBit != 0 {
		return nil, errLostControlFile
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
		open.node.openFiles = slices.Delete(open.node.openFiles, index, index+1)
		if len(open.node.openFiles) == 0 {
			open.node.openFiles = nil
		}
		t.noteRelease(open)
	}
	return open
}

func (t *nodeTable) getOpenFiles() []*openFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.files))
}
