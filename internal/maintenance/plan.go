package maintenance

import (
	"cmp"
	"slices"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/object"
)

const (
	// mergeLength is the length below which a stored extent or a hole is rewritten
	// together with adjacent inline bytes, so a patched small object is one extent again.
	mergeLength = 64 << 10
	// maxRunLength bounds the extents of one rewrite. Any write into the range
	// cancels it, so short runs succeed even in a file that is being patched.
	maxRunLength = 64
	// One round of defragmentation is bounded, because the executor spends time
	// proportional to the record's extents on every rewrite.
	maxDefragmentRewrites = 128
	maxDefragmentBytes    = 64 << 20
)

// rewrite is a range of an object that is to become one extent of a new block.
type rewrite struct {
	key    string
	offset int64
	source object.Value
}

// findRuns returns the runs of adjacent extents that are inline or shorter than
// maxExtentLength. Each fits one block.
func findRuns(key string, value object.Value, maxExtentLength int64) (runs []rewrite) {
	var offset int64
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

// planDestage returns the rewrites that leave value without inline bytes.
func planDestage(key string, value object.Value) []rewrite {
	return slices.DeleteFunc(findRuns(key, value, mergeLength), func(run rewrite) bool { return run.source.GetInlineSize() == 0 })
}

// getExtentLimit returns the number of extents above which an object of size bytes
// is defragmented.
func getExtentLimit(size int64) int64 { return min(64+size/(128<<10), object.MaxExtentCount*3/4) }

func isFragmented(record *object.Record) bool {
	return int64(len(record.Value)) > getExtentLimit(record.Size)
}

// planDefragment returns the rewrites that remove the most extents per byte.
func planDefragment(key string, record *object.Record) []rewrite {
	// Above the limit, three quarters of the extents are shorter than this.
	shortLength := min(max(4*record.Size/getExtentLimit(record.Size), mergeLength), blockstore.MaxBlockSize/2)
	runs := slices.DeleteFunc(findRuns(key, record.Value, shortLength), func(run rewrite) bool { return len(run.source) < 2 })
	getCost := func(run rewrite) int64 { return run.source.GetSize() / int64(len(run.source)-1) }
	slices.SortFunc(runs, func(a, b rewrite) int { return cmp.Compare(getCost(a), getCost(b)) })
	var total int64
	for index, run := range runs {
		if total += run.source.GetSize(); index == maxDefragmentRewrites || total > maxDefragmentBytes {
			return runs[:index]
		}
	}
	return runs
}
