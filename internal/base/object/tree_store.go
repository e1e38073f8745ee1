package object

import (
	"fmt"
	"maps"
	"slices"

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
	// GetShareCount returns the references to a page beyond the first, before the update.
	GetShareCount(id PageID) (int64, error)
	SetShareCount(id PageID, count int64)
}

// TreeWriter moves trees from memory to a store. A retained version shares pages with other versions of
// its key, so a page is deleted with its last reference, which is a record or another page. Only a
// page with several references has a stored count.
type TreeWriter struct {
	Store PageStore
	// written holds the pages of this update, and addedCounts the references that it has added or removed.
	written     map[*ExtentTree]PageID
	addedCounts map[PageID]int64
	replaced    []*ExtentTree
	// err is set by a damaged page.
	err error
}

// ReplaceTree writes the new pages of next, and lets Finish release previous, the tree that the store has for the
// same record. Either may be nil. The result refers to next in the store.
func (w *TreeWriter) ReplaceTree(previous, next *ExtentTree) (stored *ExtentTree, err error) {
	if w.written == nil {
		w.written, w.addedCounts = make(map[*ExtentTree]PageID), make(map[PageID]int64)
	}
	if next != nil {
		stored = w.writePages(next)
	}
	if previous != nil && previous.page.Load() == nil {
		w.replaced = append(w.replaced, previous)
	}
	return stored, w.err
}

func (w *TreeWriter) writePages(tree *ExtentTree) *ExtentTree {
	page := tree.page.Load()
	if page == nil {
		w.addedCounts[tree.id]++
		return tree
	}
	id, isWritten := w.written[tree]
	if isWritten {
		w.addedCounts[id]++
		return tree.newReference(id)
	}
	id = w.Store.AddPage(page.mapChildren(w.writePages))
	if tree.isDamaged(page) {
		w.err = fmt.Errorf("page of an extent tree: %w", ErrMemoryDamaged)
	}
	w.written[tree] = id
	return tree.newReference(id)
}

// Finish follows the last ReplaceTree. It deletes the pages that nothing refers to, and stores the counts of the others.
func (w *TreeWriter) Finish() error {
	for _, tree := range w.replaced {
		if err := w.releasePage(tree); err != nil {
			return err
		}
	}
	maps.DeleteFunc(w.addedCounts, func(_ PageID, count int64) bool { return count == 0 })
	for _, id := range slices.SortedFunc(maps.Keys(w.addedCounts), func(a, b PageID) int { return slices.Compare(a[:], b[:]) }) {
		shareCount, err := w.Store.GetShareCount(id)
		if err != nil {
			return err
		}
		w.Store.SetShareCount(id, shareCount+w.addedCounts[id])
	}
	return nil
}

func (w *TreeWriter) releasePage(tree *ExtentTree) error {
	w.addedCounts[tree.id]--
	addedCount := w.addedCounts[tree.id]
	if addedCount >= 0 {
		return nil
	}
	shareCount, err := w.Store.GetShareCount(tree.id)
	if err != nil || shareCount+addedCount >= 0 {
		return err
	}
	delete(w.addedCounts, tree.id)
	w.Store.DeletePage(tree.id)
	if shareCount > 0 {
		w.Store.SetShareCount(tree.id, 0)
	}
	if tree.isLeaf {
		return nil
	}
	page, err := w.Store.LoadPage(tree.id)
	for index := 0; err == nil && index < len(page.children); index++ {
		err = w.releasePage(page.children[index])
	}
	return err
}

// ReleasePages frees the written pages, also in later revisions that share them.
// The store must hold them by now.
func (w *TreeWriter) ReleasePages() {
	for node, id := range w.written {
		node.id = id
		node.page.Store(nil)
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
