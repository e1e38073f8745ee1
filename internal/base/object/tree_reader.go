package object

import (
	"fmt"
	"iter"
)

// PageLoader reads the pages that a TreeWriter wrote.
type PageLoader interface {
	LoadPage(id PageID) (*Page, error)
}

// TreeReader reads the content of records, with or without a tree. After a page has failed
// to load its results are meaningless, so the caller must check Err before it uses them.
type TreeReader struct {
	// Loader may be nil if no page has been stored.
	Loader PageLoader
	Err    error
	// pages holds recently loaded pages.
	pages map[PageID]*Page
}

// maxLoadedPageCount bounds TreeReader.pages.
const maxLoadedPageCount = 1024

func (r *TreeReader) getPage(tree *ExtentTree) *Page {
	page := tree.page.Load()
	if page != nil && tree.isDamaged(page) {
		r.Err = fmt.Errorf("page of an extent tree: %w", ErrMemoryDamaged)
	}
	if page == nil {
		page = r.pages[tree.id]
	}
	if page != nil {
		return page
	}
	if r.Err == nil {
		page, r.Err = r.Loader.LoadPage(tree.id)
	}
	if r.Err != nil {
		return &Page{extents: Value{{Length: tree.size}}}
	}
	if r.pages == nil || len(r.pages) == maxLoadedPageCount {
		r.pages = make(map[PageID]*Page)
	}
	r.pages[tree.id] = page
	return page
}

// extentFilter selects the extents that overlap [start, end).
type extentFilter struct {
	start, end int64
	// needsInline skips the subtrees that have no inline bytes.
	needsInline bool
}

func (f extentFilter) overlapsRange(offset, length int64) bool {
	return max(offset, f.start) < min(offset+length, f.end)
}

func (f extentFilter) visitValue(value Value, offset int64, yield func(int64, Extent) bool) bool {
	for index := 0; index < len(value) && offset < f.end; index++ {
		if f.overlapsRange(offset, value[index].Length) && !yield(offset, value[index]) {
			return false
		}
		offset += value[index].Length
	}
	return true
}

func (r *TreeReader) visitTree(
	tree *ExtentTree, offset int64, filter extentFilter, yield func(int64, Extent) bool,
) bool {
	if !filter.overlapsRange(offset, tree.size) || filter.needsInline && tree.inlineSize == 0 {
		return true
	}
	page := r.getPage(tree)
	for _, child := range page.children {
		if !r.visitTree(child, offset, filter, yield) {
			return false
		}
		offset += child.size
	}
	return filter.visitValue(page.extents, offset, yield)
}

// iterateExtents yields the whole extents that filter selects, each with its offset in the object.
func (r *TreeReader) iterateExtents(record *Record, filter extentFilter) iter.Seq2[int64, Extent] {
	return func(yield func(int64, Extent) bool) {
		if record.Tree == nil {
			filter.visitValue(record.Value, 0, yield)
		} else {
			r.visitTree(record.Tree, 0, filter, yield)
		}
	}
}

// sliceContent returns the first maxCount extents of [offset, offset+length) of record.
func (r *TreeReader) sliceContent(record *Record, offset, length int64, maxCount int) (value Value) {
	for position, extent := range r.iterateExtents(record, extentFilter{start: offset, end: offset + length}) {
		value = append(value, extent.clip(offset-position, offset+length-position))
		if len(value) == maxCount {
			break
		}
	}
	return value
}

// GetValue returns the whole content of record.
func (r *TreeReader) GetValue(record *Record) Value {
	if record.Tree == nil {
		return record.Value
	}
	value := make(Value, 0, record.Tree.extentCount)
	for _, extent := range r.iterateExtents(record, extentFilter{end: record.Size}) {
		value = append(value, extent)
	}
	return value
}

// FlattenRecord returns record with its whole content in Value.
func (r *TreeReader) FlattenRecord(record *Record) *Record {
	if record.Tree == nil {
		return record
	}
	flat := *record
	flat.Value, flat.Tree = r.GetValue(record), nil
	return &flat
}
