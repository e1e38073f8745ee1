package maintenance

import (
	"cmp"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	// mergeLength is the length below which a stored extent or a hole is rewritten
	// together with adjacent inline bytes, so a patched small object is one extent again.
	mergeLength = 64 << 10
	// An object with a tree and more than maxMergedSize bytes uses treeMergeLength instead,
	// or each random write would rewrite more of its neighbors than the one before.
	maxMergedSize   = 1 << 20
	treeMergeLength = 512
	// maxRunLength bounds the extents of one rewrite. Any write into the range
	// cancels it, so short runs succeed even in a file that is being patched.
	maxRunLength = object.MaxRelayoutExtentCount
	// An object is defragmented if its extents are shorter than minMeanExtentLength on
	// average, or more than maxToleratedExtentCount, which leaves room for any transaction's patches.
	minMeanExtentLength     = 16 << 10
	maxToleratedExtentCount = object.MaxExtentCount - 2*object.MaxOperationCount
	// A round merges the shortest extents that remove 1/defragmentDivisor of those in its span.
	defragmentDivisor = 4
	// These bound one round of defragmentation.
	maxDefragmentRewrites = 2048
	maxDefragmentBytes    = 32 << 20
)

// rewrite is a range of an object that is to become one extent of a new block.
type rewrite struct {
	key    string
	offset int64
	source object.Value
}

// getRelayout returns the mutation that replaces the range by value, unless it has changed.
func (r *rewrite) getRelayout(value object.Value) object.Mutation {
	return object.Mutation{Kind: object.Relayout, Key: r.key, Number: r.offset, Digest: r.source.GetDigest(), Value: value}
}

// findRuns returns the runs of adjacent extents that are inline or shorter than
// maxExtentLength. Each fits one block.
func findRuns(key string, span object.Span, maxExtentLength int64) (runs []rewrite) {
	value, offset := span.Value, span.Offset
	for len(value) > 0 {
		count, length := 0, int64(0)
		for ; count < min(len(value), maxRunLength); count++ {
			extent := &value[count]
			if !extent.IsInline() && extent.Length >= maxExtentLength || length+extent.Length > blockstore.MaxBlockSize {
				break
			}
			length += extent.Length
		}
		if count > 0 {
			runs = append(runs, rewrite{key, offset, value[:count]})
		} else {
			count, length = 1, value[0].Length
		}
		value, offset = value[count:], offset+length
	}
	return runs
}

// planDestage returns the rewrites that leave a span of record without inline bytes.
func planDestage(key string, record *object.Record, span object.Span) []rewrite {
	shortLength := int64(mergeLength)
	if record.Tree != nil && record.Size > maxMergedSize {
		shortLength = treeMergeLength
	}
	runs := findRuns(key, span, shortLength)
	return slices.DeleteFunc(runs, func(run rewrite) bool { return run.source.GetInlineSize() == 0 })
}

// getExtentLimit returns the number of extents above which an object of size bytes
// is defragmented.
func getExtentLimit(size int64) int64 {
	return min(maxRunLength+size/minMeanExtentLength, maxToleratedExtentCount)
}

func isFragmented(record *object.Record) bool {
	return record != nil && int64(record.GetExtentCount()) > getExtentLimit(record.Size)
}

// planDefragment returns the rewrites in a span of record that remove the most extents per byte.
func planDefragment(key string, record *object.Record, span object.Span) []rewrite {
	// An object at the limit of extents rewrites the least that it can, since its writers wait. A smaller one merges more, for its readers.
	shortLength := int64(mergeLength)
	if getExtentLimit(record.Size) == maxToleratedExtentCount {
		shortLength = minMeanExtentLength / 4
	}
	var runs []rewrite
	for removedCount := 0; removedCount*defragmentDivisor < len(span.Value) && shortLength <= blockstore.MaxBlockSize; {
		runs, removedCount = slices.DeleteFunc(findRuns(key, span, shortLength), func(run rewrite) bool { return len(run.source) < 2 }), 0
		for _, run := range runs {
			removedCount += len(run.source) - 1
		}
		shortLength += shortLength / 4
	}
	getCost := func(run rewrite) int64 { return run.source.GetSize() / int64(len(run.source)-1) }
	slices.SortFunc(runs, func(a, b rewrite) int { return cmp.Compare(getCost(a), getCost(b)) })
	var total int64
	for index, run := range runs {
		total += run.source.GetSize()
		if index == maxDefragmentRewrites || total > maxDefragmentBytes {
			return runs[:index]
		}
	}
	return runs
}
