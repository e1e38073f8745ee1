package object

import (
	"cmp"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
)

// PageID names a page in one replica's store, which chooses it and never reuses it.
type PageID [2]uint64

// Code implements codec.Message. It codes a reference to the tree, without its page.
func (t *ExtentTree) Code(c *codec.Coder) {
	codec.Int(c, &t.size)
	codec.Int(c, &t.inlineSize)
	codec.Int(c, &t.extentCount)
	codec.Bool(c, &t.isLeaf)
	id := &t.id
	if t.page.Load() != nil {
		id = new(PageID)
	}
	codec.Uint(c, &id[0])
	codec.Uint(c, &id[1])
}

// Code implements codec.Message.
func (p *Page) Code(c *codec.Coder) {
	p.extents.Code(c)
	codec.Slice(c, &p.children, func(c *codec.Coder, child **ExtentTree) {
		if c.IsDecoding() {
			*child = new(ExtentTree)
		}
		(*child).Code(c)
	})
}

func (t *ExtentTree) newReference(id PageID) *ExtentTree {
	return &ExtentTree{size: t.size, inlineSize: t.inlineSize, extentCount: t.extentCount, isLeaf: t.isLeaf, id: id}
}

// PageStore buffers the page writes of one atomic update of a store.
type PageStore interface {
	PageLoader
	AddPage(page *Page) PageID
	DeletePage(id PageID)
}

// TreeWriter moves trees from memory to a store.
type TreeWriter struct {
	Store   PageStore
	written []writtenNode
	// err is set by a damaged page.
	err error
}

type writtenNode struct {
	node *ExtentTree
	id   PageID
}

// ReplaceTree writes the new pages of next and deletes the pages of previous that next
// does not share. previous is the stored tree from which next derives. Either may be nil.
// The result refers to next in the store.
func (w *TreeWriter) ReplaceTree(previous, next *ExtentTree) (stored *ExtentTree, err error) {
	shared := make(map[PageID]bool)
	if next != nil {
		stored = w.writePages(next, shared)
	}
	if previous != nil && previous.page.Load() == nil {
		err = w.deletePages(previous, shared)
	}
	return stored, cmp.Or(w.err, err)
}

func (w *TreeWriter) writePages(tree *ExtentTree, shared map[PageID]bool) *ExtentTree {
	page := tree.page.Load()
	if page == nil {
		shared[tree.id] = true
		return tree
	}
	id := w.Store.AddPage(page.mapChildren(func(child *ExtentTree) *ExtentTree { return w.writePages(child, shared) }))
	if tree.isDamaged(page) {
		w.err = fmt.Errorf("page of an extent tree: %w", ErrMemoryDamaged)
	}
	w.written = append(w.written, writtenNode{tree, id})
	return tree.newReference(id)
}

func (w *TreeWriter) deletePages(tree *ExtentTree, shared map[PageID]bool) error {
	if shared[tree.id] {
		return nil
	}
	w.Store.DeletePage(tree.id)
	if tree.isLeaf {
		return nil
	}
	page, err := w.Store.LoadPage(tree.id)
	for index := 0; err == nil && index < len(page.children); index++ {
		err = w.deletePages(page.children[index], shared)
	}
	return err
}

// ReleasePages frees the written pages, also in later revisions that share them.
// The store must hold them by now.
func (w *TreeWriter) ReleasePages() {
	for _, written := range w.written {
		written.node.id = written.id
		written.node.page.Store(nil)
	}
	w.written = nil
}

// PinPages returns a copy of the tree that keeps the pages which are in memory now.
func (t *ExtentTree) PinPages() *ExtentTree {
	page := t.page.Load()
	if page == nil {
		return t
	}
	pinned := newTree(page.mapChildren((*ExtentTree).PinPages), t.revision)
	pinned.checksum = t.checksum
	return pinned
}

func (p *Page) mapChildren(convert func(*ExtentTree) *ExtentTree) *Page {
	if len(p.children) == 0 {
		return p
	}
	children := make([]*ExtentTree, len(p.children))
	for index, child := range p.children {
		children[index] = convert(child)
	}
	return &Page{children: children}
}
