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
	// average, or more than maxToleratedExtentCount.
	minMeanExtentLength     = 16 << 10
	maxToleratedExtentCount = object.MaxExtentCount * 7 / 8
	// These bound one round of defragmentation.
	maxDefragmentRewrites = 128
	maxDefragmentBytes    = 16 << 20
)

// rewrite is a range of an object that is to become one extent of a new block.
type rewrite struct {
	key    string
	offset int64
	source object.Value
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
	// Above the limit, three quarters of the extents are shorter than this.
	shortLength := min(max(4*record.Size/getExtentLimit(record.Size), mergeLength), blockstore.MaxBlockSize/2)
	runs := slices.DeleteFunc(findRuns(key, span, shortLength), func(run rewrite) bool { return len(run.source) < 2 })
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
