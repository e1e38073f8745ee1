package object

import (
	"context"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
)

// ExtentSelection says which extents of its range an ExtentQuery returns.
type ExtentSelection uint8

// The selections.
const (
	SelectAll ExtentSelection = iota
	// SelectInline returns the inline extents and some of their neighbors.
	SelectInline
	// SelectDensest ignores the range, and returns a part with many extents per byte.
	SelectDensest
)

const (
	// maxExtentPageSize is the memory in bytes at which an ExtentPage ends.
	maxExtentPageSize = 1 << 20
	// maxDensestExtentCount bounds the result of SelectDensest.
	maxDensestExtentCount = 8192
)

// ExtentQuery asks for the extents of Key that overlap [Start, End).
type ExtentQuery struct {
	Key string
	// Version and Revision come from a record of Key. If zero, they select the latest applied one.
	Version, Revision Timestamp
	Start, End        int64
	Selection         ExtentSelection
	// MaxCount, unless it is zero, bounds the extents of the page.
	MaxCount int
}

// Code implements codec.Message.
func (q *ExtentQuery) Code(c *codec.Coder) {
	codec.String(c, &q.Key)
	codec.Uint(c, &q.Version)
	codec.Uint(c, &q.Revision)
	codec.Int(c, &q.Start)
	codec.Int(c, &q.End)
	codec.Uint(c, &q.Selection)
	codec.Int(c, &q.MaxCount)
}

// Span is adjacent extents at Offset of an object.
type Span struct {
	Offset int64
	Value  Value
}

// Code implements codec.Message.
func (s *Span) Code(c *codec.Coder) {
	codec.Int(c, &s.Offset)
	s.Value.Code(c)
}

// ExtentPage answers an ExtentQuery. Stored extents are whole even at the ends of the
// range, because the units of the caches follow their boundaries.
type ExtentPage struct {
	Spans []Span
	// Next, unless it is zero, is the Start of the query for the remaining extents.
	Next int64
}

// Code implements codec.Message.
func (p *ExtentPage) Code(c *codec.Coder) {
	codec.Messages(c, &p.Spans)
	codec.Int(c, &p.Next)
}

// QueryExtents answers query from record, which is that of its key at its revision or later.
func (r *TreeReader) QueryExtents(record *Record, query *ExtentQuery) (page ExtentPage, _ error) {
	if query.Version != 0 && record.GetVersion() != query.Version {
		return page, fmt.Errorf("version %d of key %q is no longer retained: %w", query.Version, query.Key, ErrExpired)
	}
	if record == nil {
		return page, nil
	}
	filter := extentFilter{start: query.Start, end: query.End, needsInline: query.Selection == SelectInline}
	if query.Selection == SelectDensest {
		filter = r.findDensestRange(record)
	}
	count, size, end := 0, 0, int64(-1)
	for offset, extent := range r.iterateExtents(record, filter) {
		if size >= maxExtentPageSize || count > 0 && count == query.MaxCount {
			page.Next = offset
			break
		}
		count++
		if !extent.IsStored() {
			offset, extent = max(offset, filter.start), extent.clip(filter.start-offset, filter.end-offset)
		}
		if offset != end {
			page.Spans = append(page.Spans, Span{Offset: offset})
		}
		span := &page.Spans[len(page.Spans)-1]
		span.Value = append(span.Value, extent)
		size, end = size+extentOverhead+len(extent.Data), offset+extent.Length
	}
	return page, r.Err
}

func (r *TreeReader) findDensestRange(record *Record) extentFilter {
	densest := extentFilter{end: record.Size}
	for tree := record.Tree; tree != nil && tree.extentCount > maxDensestExtentCount && r.Err == nil; {
		offset, maxDensity := densest.start, 0.0
		for _, child := range r.getPage(tree).children {
			density := float64(child.extentCount-1) / float64(child.size)
			if density >= maxDensity {
				tree, maxDensity, densest = child, density, extentFilter{start: offset, end: offset + child.size}
			}
			offset += child.size
		}
	}
	return densest
}

// ExtentSource reads the trees of records.
type ExtentSource interface {
	// QueryExtents returns a part of the content of a record that has a Tree.
	QueryExtents(ctx context.Context, query ExtentQuery) (ExtentPage, error)
}

// ReadExtents returns a value that equals the content of record, a record of key, in
// [offset, offset+length). It is undefined outside that range. For a record with a Tree it
// asks metadata, and fails with ErrExpired some time after the version has been replaced.
func ReadExtents(
	ctx context.Context, metadata ExtentSource, key string, record *Record, offset, length int64,
) (value Value, _ error) {
	length = min(length, record.Size-offset)
	if record.Tree == nil || length <= 0 {
		return record.Value, nil
	}
	query := ExtentQuery{Key: key, Version: record.Version, Revision: record.Revision, Start: offset, End: offset + length}
	var end int64
	err := VisitSpans(ctx, metadata, query, func(span Span) {
		if len(value) == 0 && span.Offset > 0 {
			value, end = Value{{Length: span.Offset}}, span.Offset
		}
		// After a relayout, the first extent of a page may start inside the previous page.
		value = span.Value.appendSlice(slices.Grow(value, len(span.Value)), end-span.Offset, MaxObjectSize)
		end = span.Offset + span.Value.GetSize()
	})
	return value, err
}

// VisitSpans visits the spans of all pages of query.
func VisitSpans(ctx context.Context, metadata ExtentSource, query ExtentQuery, visit func(Span)) error {
	for {
		page, err := metadata.QueryExtents(ctx, query)
		if err != nil {
			return fmt.Errorf("read the extents of key %q from offset %d: %w", query.Key, query.Start, err)
		}
		for _, span := range page.Spans {
			visit(span)
		}
		if page.Next == 0 || query.Selection == SelectDensest {
			return nil
		}
		query.Start = page.Next
	}
}
