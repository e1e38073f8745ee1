package openfile

import (
	"slices"
	"sort"
	"time"
)

// Range is bytes that were written at an offset.
type Range struct {
	Offset int64
	Data   []byte
}

// GetEnd returns the offset after the last byte.
func (r *Range) GetEnd() int64 { return r.Offset + int64(len(r.Data)) }

// CopyTo copies the part of r that overlaps buffer, which stands for the bytes from offset on.
func (r *Range) CopyTo(buffer []byte, offset int64) {
	if start := max(r.Offset, offset); start < min(r.GetEnd(), offset+int64(len(buffer))) {
		copy(buffer[start-offset:], r.Data[start-r.Offset:])
	}
}

// Ranges are sorted, disjoint and not empty.
type Ranges []Range

// findRange returns the index of the first range that ends after offset.
func (r Ranges) findRange(offset int64) int {
	return sort.Search(len(r), func(index int) bool { return r[index].GetEnd() > offset })
}

// GetEnd returns the offset after the last range, or zero.
func (r Ranges) GetEnd() int64 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].GetEnd()
}

// Write copies data, which is not empty, over the bytes that it overlaps and into the gaps between them.
// It returns the index of the range that holds the last byte, and the number of bytes that it has added.
func (r *Ranges) Write(offset int64, data []byte) (lastIndex int, addedSize int64) {
	ranges, index := *r, r.findRange(offset)
	for len(data) > 0 {
		length := len(data)
		if index < len(ranges) && ranges[index].Offset <= offset {
			length = copy(ranges[index].Data[offset-ranges[index].Offset:], data)
			index++
		} else {
			if index < len(ranges) {
				length = int(min(int64(length), ranges[index].Offset-offset))
			}
			if index > 0 && ranges[index-1].GetEnd() == offset {
				ranges[index-1].Data = append(ranges[index-1].Data, data[:length]...)
			} else {
				ranges = slices.Insert(ranges, index, Range{offset, slices.Clone(data[:length])})
				index++
			}
			addedSize += int64(length)
		}
		offset, data = offset+int64(length), data[length:]
	}
	*r = ranges
	return index - 1, addedSize
}

// Truncate drops the bytes from size on, and returns their number.
func (r *Ranges) Truncate(size int64) (removedSize int64) {
	for r.GetEnd() > size {
		last := &(*r)[len(*r)-1]
		keptLength := max(0, size-last.Offset)
		removedSize += int64(len(last.Data)) - keptLength
		if last.Data = last.Data[:keptLength]; keptLength == 0 {
			*r = (*r)[:len(*r)-1]
		}
	}
	return removedSize
}

// CopyTo is Range.CopyTo for every range.
func (r Ranges) CopyTo(buffer []byte, offset int64) {
	for index := r.findRange(offset); index < len(r) && r[index].Offset < offset+int64(len(buffer)); index++ {
		r[index].CopyTo(buffer, offset)
	}
}

// MaxRangeCount is the number of ranges at which a file's writes are committed.
const MaxRangeCount = 4096

// RangeLimit lowers that number for writes in place whose commits are slow. Near its limit of extents, a large
// file takes each range only after the nodes have merged others. The zero value is MaxRangeCount.
type RangeLimit struct{ halvingCount uint8 }

// GetCount returns the limit.
func (l RangeLimit) GetCount() int { return MaxRangeCount >> l.halvingCount }

// RecordCommit follows a commit of rangeCount ranges in place, which took duration of its timeout.
func (l *RangeLimit) RecordCommit(rangeCount int, duration, timeout time.Duration) {
	const minCount = 16
	switch {
	case duration > timeout/8 && rangeCount > minCount:
		for l.GetCount() > max(rangeCount/2, minCount) {
			l.halvingCount++
		}
	case duration < timeout/32 && rangeCount >= l.GetCount() && l.halvingCount > 0:
		l.halvingCount--
	}
}
