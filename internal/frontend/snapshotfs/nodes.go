package snapshotfs

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount"
)

// node is an inode that the kernel knows. Only lookupCount changes.
type node struct {
	key    string
	status fuse.Attr
	// access is the mode and owner of the node, or those that it inherits. It is zero if there are none.
	access [3]uint32
	// hasAttributes says that the object has extended attributes, which are read again when they are needed.
	hasAttributes bool
	lookupCount   uint64
}

// newNode describes the object at key inside parent.
func newNode(key string, info clientcore.Info, parent *node) *node {
	info.InheritAccess(key, &clientcore.Attributes{Mode: parent.access[0], UID: parent.access[1], GID: parent.access[2]})
	// A directory without a marker has no identity.
	info.FileID = cmp.Or(info.FileID, object.DeriveFileID(key, 0))
	return &node{
		key: key, status: mount.GetStatus(key, &info), access: [3]uint32{info.Mode, info.UID, info.GID}, hasAttributes: len(info.Extended) > 0,
	}
}

// nodeTable holds the nodes until the kernel forgets them.
type nodeTable struct {
	mutex  sync.RWMutex
	nodes  map[uint64]*node
	ids    map[string]uint64
	lastID uint64
}

func newNodeTable(root *node) *nodeTable {
	return &nodeTable{nodes: map[uint64]*node{fuse.FUSE_ROOT_ID: root}, ids: make(map[string]uint64), lastID: fuse.FUSE_ROOT_ID}
}

func (t *nodeTable) getNode(id uint64) *node {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.nodes[id]
}

// addLookup counts one lookup of n, and describes it in output.
func (t *nodeTable) addLookup(n *node, output *fuse.EntryOut) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := t.ids[n.key]
	if id == 0 {
		t.lastID++
		id = t.lastID
		t.ids[n.key], t.nodes[id] = id, n
	}
	t.nodes[id].lookupCount++
	output.NodeId, output.Attr = id, n.status
	output.SetEntryTimeout(cacheTimeout)
	output.SetAttrTimeout(cacheTimeout)
}

func (t *nodeTable) forgetLookups(id, count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil && id != fuse.FUSE_ROOT_ID {
		n.lookupCount -= min(count, n.lookupCount)
		if n.lookupCount == 0 {
			delete(t.nodes, id)
			delete(t.ids, n.key)
		}
	}
}

// listIDs returns the root first, whose invalidation ends every path lookup.
func (t *nodeTable) listIDs() []uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq([]uint64{fuse.FUSE_ROOT_ID}, maps.Values(t.ids))
}
