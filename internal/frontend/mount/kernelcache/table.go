package kernelcache

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/unfair"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/throttle"
)

// These nodes are permanent. The kernel caches /.txn across a crash of the worker.
const (
	RootNodeID  = 1
	ViewsNodeID = RootNodeID + 1
)

// Node is a kernel inode. It stands for one file or directory, whatever its name becomes.
// A file can have several nodes.
type Node struct {
	ID         uint64
	Tree       fstree.Tree
	FileType   uint32
	isInVolume bool
	// History and directory are nil unless the node is a directory.
	History   *lookupHistory
	Directory *directoryState
	pages     atomic.Pointer[pageCache]
	poll      pollState
	// ProtectedLink is nil unless a lookup has found a symbolic link in a shared directory.
	ProtectedLink atomic.Pointer[ProtectedLink]

	// Table.mutex guards these fields.
	fstree.Address
	// parent and name are the kernel's, which follow another mount's rename only at a lookup.
	// parent is nil for the root, and once the name belongs to another file.
	parent      *Node
	name        string
	children    map[string]*Node
	lookupCount uint64
	// unopenedLookupCount counts the lookups that no open has followed. A mount or an inotify watch needs one.
	unopenedLookupCount uint64
	openFiles           []*OpenFile
	// isCached says that a path can reach the node without a new lookup.
	isCached bool
	// The content and size that the kernel was last told.
	generation clientcore.Version
	size       int64
	// formerSizes has the earlier sizes that the kernel may still use, oldest first.
	formerSizes []formerSize
	// maxSize is the largest such size, which the kernel may have kept.
	maxSize int64
	// reportedVersion is the oldest version that has all changes which a stat of the node has shown.
	reportedVersion clientcore.Version
	// openingRewriteCount counts the opens with O_TRUNC that have not reached AddFile.
	openingRewriteCount int32
	// reservedThreadID, unless zero, is the only thread whose lookups may return the node, until its open.
	reservedThreadID uint32
	// contendedAt is the clock time of the latest conflict of an open under this name, and displacedAt that
	// at which the node has taken the name from another of the same file. Either may be zero.
	contendedAt, displacedAt time.Duration
	// lastParent is the state of parent, and stays when the name is lost.
	lastParent *directoryState
	// excludesMounts says that every lookup of the node has been inspected, and none could lead to a mount on it.
	excludesMounts bool
	// isBeingReplaced says that a lookup is checking that no mount covers the node. Other lookups must not return it meanwhile.
	isBeingReplaced bool
	// isSizeClaimed says that the latest rewrite has sought the end.
	isSizeClaimed bool
	// readerResizeCount counts the running calls of resizeForReader. Lowering or reading it needs no mutex.
	readerResizeCount atomic.Int32
	// resizeCount counts the local changes of size. Reading it needs no mutex.
	resizeCount atomic.Uint32
	// resizeCallCount counts the calls of BeginResize, and lastResize is the latest until the kernel is known to
	// have applied it. They need no mutex.
	resizeCallCount atomic.Uint32
	lastResize      atomic.Pointer[resizeCall]
}

// directoryState is the part of a node that only a directory has. Table.mutex guards it.
type directoryState struct {
	// info was read at the node's key.
	info  clientcore.Info
	times lastDirectoryTimes
	// lastParent is node.parent, and stays when the name is lost.
	lastParent *Node
	// hasSubdirectories says that the kernel has had a directory in this one.
	hasSubdirectories bool
	// openCount counts the descriptors. remainingScanCount is positive while this may be a working directory.
	openCount, remainingScanCount int
	// isInherited says that openCount may lack descriptors that an earlier worker has opened.
	isInherited bool
	// isMoving says that a lookup has offered the node under another parent. It ends when one
	// of movingThreadIDs, which made such lookups, uses the node.
	isMoving        bool
	movingThreadIDs []uint32
	// isReplacingEntry says that the next lookup only makes the kernel drop another node's entry.
	isReplacingEntry bool
	// original is the node that this one is a substitute for, or nil.
	original *Node
	// renamingThreads has the threads whose renames need a substitute for this node. The value
	// says that the kernel has yet to repeat the call.
	renamingThreads map[uint32]bool
	// transferredAt is the clock time of the latest transfer through the pages of an entry, or zero.
	transferredAt atomic.Int64
	// hasMappings says that an entry has been mapped. Neither field needs the mutex.
	hasMappings atomic.Bool
	// ancestry is the latest result of getAncestry, and needs no mutex.
	ancestry atomic.Pointer[fstree.Ancestry]
	// Lock has its own mutex.
	Lock throttle.DirectoryLock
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

func (t *Table) newNode(id uint64, owner fstree.Tree, fileType uint32, at fstree.Address) *Node {
	n := &Node{ID: id, Tree: owner, isInVolume: owner == t.trees.Volume, FileType: fileType, Address: at}
	if fileType == unix.S_IFDIR {
		n.History, n.Directory = new(lookupHistory), new(directoryState)
	}
	return n
}

// newEntryNode returns a node without an ID.
func (t *Table) newEntryNode(e *fstree.Entry) *Node {
	return t.newNode(0, e.Tree, e.GetMode()&unix.S_IFMT, e.GetAddress())
}

// IsVolumeDirectory is false for a directory of a view.
func (n *Node) IsVolumeDirectory() bool { return n.isInVolume && n.Directory != nil }

func (n *Node) isVolumeFile() bool { return n.isInVolume && n.Directory == nil }

// Table holds what the kernel refers to, and is bounded by pruning and the
// kernel's descriptor limits. IDs start at a random value, and above those of
// the workers that have crashed, so that theirs are unknown and yield ESTALE.
type Table struct {
	trees Trees
	// The threads that spin on mutex must not slow its holder down.
	_      cpu.CacheLinePad
	mutex  unfair.Mutex
	_      cpu.CacheLinePad
	lastID uint64
	nodes  map[uint64]*Node
	files  map[uint64]*OpenFile
	// recentFiles has a part of files, indexed by ID. Reading it needs no mutex.
	recentFiles [recentFileCount]atomic.Pointer[OpenFile]
	// directoryNodes holds the latest node of each directory of the volume, by FileID.
	directoryNodes map[uint64]*Node
	// No node is offered under another parent before the clock time nextMoveAt, because
	// the kernel does not repeat a call whose path has a second failed move.
	nextMoveAt time.Duration
	// latestLookups is indexed by the thread ID.
	latestLookups [latestLookupCount]latestLookup
	silentLookups [latestLookupCount]silentLookups
	Selector      Selector
	replay        closeReplay
	starts        startDirectories
	limit         nodeLimit
	// fileNodeSalt is the argument of deriveNodeID. It differs after a crash, so that the kernel's old nodes stay unknown.
	fileNodeSalt uint64
	// journal is nil unless a supervisor may start a successor.
	journal *nodeJournal
	// viewHistories is indexed by a hash of the key, because a view is too short-lived to learn.
	viewHistories [viewHistoryCount]lookupHistory
}

// NewTable returns a table that has only the permanent nodes.
func NewTable(trees Trees) *Table {
	t := &Table{
		trees: trees, lastID: rand.Uint64()>>2 | 1<<32, fileNodeSalt: rand.Uint64(),
		files: make(map[uint64]*OpenFile), directoryNodes: make(map[uint64]*Node),
	}
	t.Selector = Selector{table: t, appendNodes: make(map[uint64]*Node)}
	root := t.newNode(RootNodeID, trees.Volume, unix.S_IFDIR, fstree.Address{Key: trees.Prefix})
	views := t.newNode(ViewsNodeID, trees.Views, unix.S_IFDIR, fstree.Address{FileID: trees.ViewsFileID})
	views.attach(root, trees.ViewsName)
	t.nodes = map[uint64]*Node{RootNodeID: root, ViewsNodeID: views}
	return t
}

// GetNode returns a node that the thread uses, and its address.
func (t *Table) GetNode(threadID uint32, id uint64) (*Node, fstree.Address, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.useNode(threadID, id)
	if n == nil {
		return nil, fstree.Address{}, unix.ESTALE
	}
	return n, n.Address, nil
}

// useNode returns nil for an unknown id. It requires t.mutex.
func (t *Table) useNode(threadID uint32, id uint64) *Node {
	n := t.nodes[id]
	if n != nil && n.Directory != nil && slices.Contains(n.Directory.movingThreadIDs, threadID) {
		n.Directory.isMoving, n.Directory.movingThreadIDs = false, nil
	}
	return n
}

// GetDirectory returns the node of a directory that the thread uses, and its latest known state.
func (t *Table) GetDirectory(threadID uint32, id uint64) (*Node, fstree.Entry, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.useNode(threadID, id)
	if n == nil || n.Directory == nil {
		return nil, fstree.Entry{}, unix.ESTALE
	}
	return n, n.getKnownDirectory(), nil
}

// getKnownDirectory requires Table.mutex.
func (n *Node) getKnownDirectory() fstree.Entry {
	known := fstree.Entry{Tree: n.Tree, Key: n.Key, Ancestors: n.Ancestors, Info: n.Directory.info}
	known.FileID = n.FileID
	return known
}

// NoteEntry records where the object of n has been found.
func (t *Table) NoteEntry(n *Node, found *fstree.Entry) {
	t.mutex.Lock()
	source := n.Address
	t.updateAddress(n, found)
	t.mutex.Unlock()
	if n.IsVolumeDirectory() && source.Key != found.Key {
		t.trees.OnDirectoryMove(source, found.GetAddress())
	}
}

// updateAddress requires t.mutex.
func (t *Table) updateAddress(n *Node, found *fstree.Entry) {
	if n.Key != found.Key {
		// An equal key is kept, because name may share its memory.
		n.Key = found.Key
	}
	n.Ancestors = found.Ancestors
	if n.Directory != nil {
		n.Directory.info = found.Info
	}
}

// GetChild returns the node that the kernel has for name, or nil.
func (t *Table) GetChild(parent *Node, name string) *Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return parent.children[name]
}

func (n *Node) attach(parent *Node, name string) {
	if parent.children == nil {
		parent.children = make(map[string]*Node)
	}
	if previous := parent.children[name]; previous != nil {
		previous.parent = nil
	}
	n.parent, n.lastParent, n.name, parent.children[name] = parent, parent.Directory, name, n
	if n.Directory != nil && !n.isAncestorOf(parent) {
		n.Directory.lastParent = parent
		parent.Directory.hasSubdirectories = parent.Directory.hasSubdirectories || n.isInVolume
	}
}

// isAncestorOf reports whether the kernel has directory at or under n.
func (n *Node) isAncestorOf(directory *Node) bool {
	for directory != nil && directory != n {
		directory = directory.Directory.lastParent
	}
	return directory == n
}

func (n *Node) detach() {
	if n.parent != nil {
		delete(n.parent.children, n.name)
		n.parent = nil
	}
}

// isSameObject reports whether n stands for found.
func (n *Node) isSameObject(found *fstree.Entry) bool {
	return n.Tree == found.Tree && n.FileID == found.FileID && n.FileType == found.GetMode()&unix.S_IFMT
}

// FindMovedDirectory returns a node with the FileID of found and an outdated position in the
// kernel's tree, and its address.
func (t *Table) FindMovedDirectory(at *Location, found *fstree.Entry, threadID uint32) (*Node, fstree.Address) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n, named := t.directoryNodes[found.FileID], at.Parent.children[at.Name]
	isNamed := named != nil && named.isSameObject(found)
	if isNamed {
		n = named
	} else if n == nil {
		return nil, fstree.Address{}
	}
	if original := n.Directory.original; original != nil && t.nodes[original.ID] == original {
		return original, original.Address
	}
	n.Directory.original = nil
	if _, isRenaming := n.Directory.renamingThreads[threadID]; isNamed && !isRenaming {
		return nil, fstree.Address{}
	}
	return n, n.Address
}

// OfferMovedDirectory makes the next lookup of at return n. The kernel then moves its
// entry, so that getcwd and ".." are right for the processes in that directory.
func (t *Table) OfferMovedDirectory(n *Node, at *Location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	named := at.Parent.children[at.Name]
	if named == n {
		return
	} else if named != nil && named.Directory != nil && named.Directory.original == n {
		// The substitute becomes permanent if n cannot be moved.
		named.Directory.original = nil
	}
	if n.Directory.lastParent != at.Parent && clock.Now() < t.nextMoveAt {
		return
	}
	// The kernel would fail the lookup of an ancestor with ELOOP.
	if t.nodes[n.ID] == n && !n.isAncestorOf(at.Parent) {
		if n.Directory.lastParent != at.Parent {
			t.starts.noteMove(n, at.Parent)
		}
		n.Directory.isMoving = n.Directory.isMoving || n.Directory.lastParent != at.Parent
		n.Directory.isReplacingEntry = n.Directory.isMoving && named != nil && named.FileID == n.FileID
		n.detach()
		n.attach(at.Parent, at.Name)
		t.directoryNodes[n.FileID] = n
		t.journal.recordNode(t, n)
	}
}

// hasMoveFailed takes a lookup of the directory. The kernel only tries the locks for moving
// an entry to another parent, and after a failure the thread repeats its lookup once.
func (t *Table) hasMoveFailed(d *directoryState, threadID uint32) bool {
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
func (t *Table) addLookup(threadID uint32, at *Location, found *fstree.Entry, isCached bool) (*Node, int64) {
	parent, name := at.Parent, at.Name
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var created, outdated *Node
	if known := parent.children[name]; known != nil && found.Size < known.size {
		t.mutex.Unlock()
		if t.hasLaterWrites(known, found) {
			outdated = known
		}
		t.mutex.Lock()
	} else if known == nil {
		// An allocation may take a page fault or assist a collection.
		t.mutex.Unlock()
		created = t.newEntryNode(found)
		t.mutex.Lock()
	}
	named := parent.children[name]
	choice := t.Selector.chooseNode(threadID, named, found, &at.facts)
	if at.facts.missing != noFact {
		return nil, 0
	}
	n := choice.node
	if n == nil || t.hasMoveFailed(n.Directory, threadID) {
		if created == nil {
			created = t.newEntryNode(found)
		}
		n = created
		t.addNamedNode(n, at)
	} else if n != named {
		n.detach()
		n.attach(parent, name)
		t.journal.recordChange(t, n)
	}
	t.Selector.recordChoice(threadID, named, n, found, &choice)
	n.lookupCount++
	parent.History.recordLookup(n)
	t.updateAddress(n, found)
	n.isCached = n.isCached || isCached
	if n == created {
		n.setCertainSize(found.Size)
	} else if n != outdated && !n.keepsSizeAtLookup() && (!choice.isForced || !n.hasPagesBeyond(found.Size)) {
		n.setSize(found.Size)
	}
	return n, n.size
}

// addNamedNode gives the new node n an ID and the name at. It requires t.mutex.
func (t *Table) addNamedNode(n *Node, at *Location) {
	n.ID = deriveNodeID(t.fileNodeSalt, n.FileID)
	if named := at.Parent.children[at.Name]; !n.isVolumeFile() || t.nodes[n.ID] != nil || named != nil && named.FileID == n.FileID {
		t.lastID++
		n.ID = t.lastID
	}
	if isView := !n.isInVolume && n.Tree != t.trees.Views; isView && n.History != nil {
		n.History = &t.viewHistories[xxh3.HashString(n.Key)%viewHistoryCount]
	}
	if at.original != nil {
		n.Directory.original = at.original
	}
	t.addNode(n)
	name := at.Name
	if strings.HasSuffix(n.Key, name) {
		// Most nodes are idle files, and each object of theirs lengthens a collection.
		name = n.Key[len(n.Key)-len(name):]
	}
	n.attach(at.Parent, name)
	t.journal.recordNode(t, n)
}

// addNode requires t.mutex.
func (t *Table) addNode(n *Node) {
	t.nodes[n.ID] = n
	t.limit.noteAddition(len(t.nodes))
	if n.IsVolumeDirectory() {
		t.directoryNodes[n.FileID] = n
	}
}

// Forget drops count references of the kernel to a node.
func (t *Table) Forget(id, count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil && id > ViewsNodeID {
		n.lookupCount -= min(count, n.lookupCount)
		if n.lookupCount == 0 {
			n.detach()
			delete(t.nodes, id)
			if n.isVolumeFile() {
				t.journal.recordNode(t, n)
			} else if n.IsVolumeDirectory() {
				n.Directory.openCount, n.Directory.remainingScanCount = 0, 0
				t.starts.update(n)
			}
			t.replay.removeDisplaced(n)
			if t.directoryNodes[n.FileID] == n {
				delete(t.directoryNodes, n.FileID)
			}
		}
	}
}

// RemoveName follows the discovery that name is absent.
func (t *Table) RemoveName(parent *Node, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := parent.children[name]; n != nil {
		n.detach()
	}
}

// MoveName follows the kernel's entry after a rename whose result is moved. The nodes
// under a directory get their addresses when they are next used.
func (t *Table) MoveName(from, to *Location, moved *fstree.Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := from.Parent.children[from.Name]
	if n == nil {
		return
	}
	n.detach()
	n.attach(to.Parent, to.Name)
	if n.isSameObject(moved) {
		t.updateAddress(n, moved)
	}
	if n.Directory != nil {
		n.Directory.isMoving, n.Directory.movingThreadIDs = false, nil
	}
	t.journal.recordNode(t, n)
}
