package object

import (
	"slices"
	"sync/atomic"
)

const (
	// A record holds its content itself up to these bounds, and in an ExtentTree above them.
	maxFlatExtentCount = 64
	maxFlatInlineSize  = 2 * MaxInlineSize
	// maxPageLength bounds the extents or children of a Page.
	maxPageLength = 32
	// maxPageInlineSize bounds the inline bytes of a Page with several extents.
	maxPageInlineSize = 16 << 10

	// The heap bytes of an ExtentTree with its Page, of an Extent and of a pointer.
	nodeOverhead, extentOverhead, pointerSize = 128, 72, 8
)

// ExtentTree is content as a copy-on-write B-tree of extents. A change copies one path,
// a checkpoint writes only the copied pages, and a read loads only those of its range.
//
// Replicas may give the same extents different shapes, so no outcome depends on the shape (I2).
type ExtentTree struct {
	size, inlineSize int64
	extentCount      int
	// addedSize is the heap bytes of the nodes that the write at revision created.
	revision  Timestamp
	addedSize int
	// page is nil once the store holds it. id is set before that, and is read only afterwards.
	page   atomic.Pointer[Page]
	id     PageID
	isLeaf bool
	// checksum covers the extents of page.
	checksum uint64
}

// Page holds the extents of a leaf, or the children of any other node.
type Page struct {
	extents  Value
	children []*ExtentTree
}

func isFlat(extentCount int, inlineSize int64) bool {
	return extentCount <= maxFlatExtentCount && inlineSize <= maxFlatInlineSize
}

func newTree(page *Page, revision Timestamp) *ExtentTree {
	tree := &ExtentTree{
		size: page.extents.GetSize(), inlineSize: page.extents.GetInlineSize(), extentCount: len(page.extents),
		revision: revision, isLeaf: len(page.children) == 0, checksum: page.extents.computeChecksum(),
	}
	tree.addedSize = nodeOverhead + page.extents.getMemorySize() + pointerSize*len(page.children)
	for _, child := range page.children {
		tree.size += child.size
		tree.inlineSize += child.inlineSize
		tree.extentCount += child.extentCount
		if child.revision == revision {
			tree.addedSize += child.addedSize
		}
	}
	tree.page.Store(page)
	return tree
}

// appendLeaves appends leaves that alias extents.
func appendLeaves(leaves []*ExtentTree, extents Value, revision Timestamp) []*ExtentTree {
	switch count := len(extents); {
	case count == 0:
		return leaves
	case count == 1 || count <= maxPageLength && extents.GetInlineSize() <= maxPageInlineSize:
		return append(leaves, newTree(&Page{extents: extents}, revision))
	default:
		return appendLeaves(appendLeaves(leaves, extents[:count/2], revision), extents[count/2:], revision)
	}
}

// appendParents appends nodes that alias children.
func appendParents(parents, children []*ExtentTree, revision Timestamp) []*ExtentTree {
	switch count := len(children); {
	case count == 0:
		return parents
	case count <= maxPageLength:
		return append(parents, newTree(&Page{children: children}, revision))
	default:
		return appendParents(appendParents(parents, children[:count/2], revision), children[count/2:], revision)
	}
}

// joinNodes returns the root above nodes, of which there is at least one.
func joinNodes(nodes []*ExtentTree, revision Timestamp) *ExtentTree {
	for len(nodes) > 1 {
		nodes = appendParents(nil, nodes, revision)
	}
	return nodes[0]
}

// replaceInNode returns the nodes that hold tree with replacement in place of [start, end),
// where 0 <= start <= tree.size. It loads no page that lies wholly inside that range, except
// on the path to start. Nodes split and never merge: an empty one is dropped.
func (r *TreeReader) replaceInNode(
	tree *ExtentTree, start, end int64, replacement Value, revision Timestamp,
) []*ExtentTree {
	page := r.getPage(tree)
	if len(page.children) == 0 {
		return appendLeaves(nil, page.extents.replaceRange(start, end, replacement), revision)
	}
	children := make([]*ExtentTree, 0, len(page.children)+1)
	isInserted := false
	for index, child := range page.children {
		switch {
		case !isInserted && (start < child.size || index == len(page.children)-1):
			children = append(children, r.replaceInNode(child, start, end, replacement, revision)...)
			isInserted = true
		case !isInserted || end <= 0:
			children = append(children, child)
		case end < child.size:
			children = append(children, r.replaceInNode(child, 0, end, nil, revision)...)
		}
		start, end = start-child.size, end-child.size
	}
	return appendParents(nil, children, revision)
}

// SetContent makes value the content of a record that is not shared yet.
func (r *Record) SetContent(value Value) {
	r.Size, r.Value, r.Tree = value.GetSize(), value, nil
	if !isFlat(len(value), value.GetInlineSize()) {
		r.Value, r.Tree = nil, joinNodes(appendLeaves(nil, value, r.Revision), r.Revision)
	}
}

// replaceRange puts replacement in place of [start, end) of a record that is not shared
// yet. A gap between the content and start becomes a hole.
func (r *TreeReader) replaceRange(record *Record, start, end int64, replacement Value) {
	replacement = replacement.splitLongExtents()
	if start > record.Size {
		start, replacement = record.Size, slices.Concat(Value{{Length: start - record.Size}}, replacement)
	}
	var value Value
	switch {
	case start == 0 && end >= record.Size:
		record.SetContent(replacement)
		return
	case record.Tree == nil:
		value = record.Value.replaceRange(start, end, replacement)
	default:
		tree := joinNodes(r.replaceInNode(record.Tree, start, end, replacement, record.Revision), record.Revision)
		record.Size, record.Tree = tree.size, tree
		if !isFlat(tree.extentCount, tree.inlineSize) {
			return
		}
		value = r.GetValue(record)
	}
	// Merging copies the inline bytes, so it is limited to small objects.
	if len(value) <= maxFlatExtentCount && value.GetInlineSize() <= MaxInlineSize {
		value = value.mergeInlineRuns()
	}
	record.SetContent(value)
}
