package executor

import (
	"math/bits"
	"sort"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// prefixIndex finds the last version of any key under a prefix. An addition and a query take
// time linear in the length of their own key and of the pending ones, whatever else the index
// holds. See journal/read-isolation.md.
type prefixIndex struct {
	// trees cover consecutive intervals of log time, so that expiry drops whole trees.
	trees []prefixTree
	// pending has the keys that no tree has yet.
	pending         []pendingKey
	pendingKeyBytes int
}

type pendingKey struct {
	key     string
	version object.Timestamp
}

// maxPendingKeyBytes bounds the keys that are inserted together. Execution evicts the tree from the
// processor's caches between two batches, so single insertions miss at almost every level.
const maxPendingKeyBytes = 64 << 10

// treeInterval is the log time that one prefixTree covers.
const treeInterval = 4 * time.Second

// addKey records a version of key that is not below any that was added before.
// It returns the result of insertPending, if it calls that.
func (p *prefixIndex) addKey(key string, version object.Timestamp) (growth int) {
	p.pending = append(p.pending, pendingKey{key, version})
	p.pendingKeyBytes += len(key)
	if p.pendingKeyBytes >= maxPendingKeyBytes {
		return p.insertPending()
	}
	return 0
}

// insertPending returns the bytes by which the trees' keys have grown in memory.
func (p *prefixIndex) insertPending() (growth int) {
	for _, added := range p.pending {
		count := len(p.trees)
		if count == 0 || added.version > p.trees[count-1].end {
			p.startTree(added.version)
		}
		tree := &p.trees[len(p.trees)-1]
		growth -= cap(tree.keys)
		tree.addKey(added.key, added.version)
		growth += cap(tree.keys)
	}
	clear(p.pending)
	p.pending, p.pendingKeyBytes = p.pending[:0], 0
	return growth
}

// startTree allocates a little more than the previous tree needed, which saves the copies of growing.
func (p *prefixIndex) startTree(first object.Timestamp) {
	tree := prefixTree{end: first.Add(treeInterval)}
	if len(p.trees) > 0 {
		previous := &p.trees[len(p.trees)-1]
		previous.keys = trimBytes(previous.keys)
		tree.branches = make([]prefixBranch, 0, len(previous.branches)*9/8)
		tree.leaves = make([]prefixLeaf, 0, len(previous.leaves)*9/8)
		tree.keys = make([]byte, 0, len(previous.keys)*9/8)
	}
	p.trees = append(p.trees, tree)
}

// findLastVersion returns the last version under prefix if it is above after, and otherwise zero.
func (p *prefixIndex) findLastVersion(prefix string, after object.Timestamp) object.Timestamp {
	p.insertPending()
	for index := len(p.trees) - 1; index >= 0 && p.trees[index].last > after; index-- {
		if version := p.trees[index].findLastVersion(prefix); version > after {
			return version
		}
	}
	return 0
}

// dropThrough releases the trees that have no version above timestamp.
func (p *prefixIndex) dropThrough(timestamp object.Timestamp) {
	count := sort.Search(len(p.trees), func(index int) bool { return p.trees[index].last > timestamp })
	p.trees = dropFirst(p.trees, count)
}

// prefixTree is a crit-bit tree whose nodes hold the last version below them. It is
// never empty, and has no pointers for the garbage collector to follow.
type prefixTree struct {
	// last is the highest version in the tree, and end the highest that it accepts.
	last, end object.Timestamp
	root      nodeReference
	branches  []prefixBranch
	leaves    []prefixLeaf
	// keys is the concatenation of the keys of leaves.
	keys []byte
}

// nodeReference is the index of a branch, or the complement of the index of a leaf.
type nodeReference int32

type prefixBranch struct {
	version  object.Timestamp
	children [2]nodeReference
	// position is the first at which the keys of the children differ.
	position bitPosition
}

type prefixLeaf struct {
	version object.Timestamp
	keyEnd  int
}

// bitPosition counts symbolWidth bits for each byte of a key, from the most significant.
type bitPosition uint32

const symbolWidth = 16

// getSymbol returns a value for the byte at index that differs from the one past the end of key.
func getSymbol[T string | []byte](key T, index int) uint16 {
	if index >= len(key) {
		return 0
	}
	return 1<<8 | uint16(key[index])
}

func (p bitPosition) getBit(key string) uint16 {
	return getSymbol(key, int(p/symbolWidth)) >> (symbolWidth - 1 - p%symbolWidth) & 1
}

// findClosestKey returns a key that shares the longest prefix with key.
func (t *prefixTree) findClosestKey(key string) []byte {
	node := t.root
	for node >= 0 {
		branch := &t.branches[node]
		if int(branch.position/symbolWidth) > len(key) {
			// All keys below are equally close. The leaf that was added with the branch is one of them.
			node = ^(node + 1)
		} else {
			node = branch.children[branch.position.getBit(key)]
		}
	}
	if ^node == 0 {
		return t.keys[:t.leaves[0].keyEnd]
	}
	return t.keys[t.leaves[^node-1].keyEnd:t.leaves[^node].keyEnd]
}

// findDifference returns the first position at which the keys differ, or one past their end.
func findDifference(key string, other []byte) (position bitPosition, isEqual bool) {
	index := 0
	for index < len(key) && index < len(other) && key[index] == other[index] {
		index++
	}
	difference := getSymbol(key, index) ^ getSymbol(other, index)
	return bitPosition(index*symbolWidth + bits.LeadingZeros16(difference)), difference == 0
}

func (t *prefixTree) addLeaf(key string, version object.Timestamp) nodeReference {
	t.keys = append(reserveBytes(t.keys, len(key)), key...)
	t.leaves = append(t.leaves, prefixLeaf{version, len(t.keys)})
	return ^nodeReference(len(t.leaves) - 1)
}

func (t *prefixTree) addKey(key string, version object.Timestamp) {
	t.last = version
	if len(t.leaves) == 0 {
		t.root = t.addLeaf(key, version)
		return
	}
	position, isPresent := findDifference(key, t.findClosestKey(key))
	link := &t.root
	for *link >= 0 && t.branches[*link].position < position {
		branch := &t.branches[*link]
		branch.version = version
		link = &branch.children[branch.position.getBit(key)]
	}
	if isPresent {
		t.leaves[^*link].version = version
		return
	}
	added := prefixBranch{version: version, children: [2]nodeReference{*link, *link}, position: position}
	added.children[position.getBit(key)] = t.addLeaf(key, version)
	*link = nodeReference(len(t.branches))
	t.branches = append(t.branches, added)
}

func (t *prefixTree) findLastVersion(prefix string) object.Timestamp {
	if closest := t.findClosestKey(prefix); len(closest) < len(prefix) || string(closest[:len(prefix)]) != prefix {
		return 0
	}
	node := t.root
	for node >= 0 {
		branch := &t.branches[node]
		if int(branch.position/symbolWidth) >= len(prefix) {
			return branch.version
		}
		node = branch.children[branch.position.getBit(prefix)]
	}
	return t.leaves[^node].version
}
