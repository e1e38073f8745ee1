package kernelcache

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// Node.size is the size that the kernel was last told. A request may still have an earlier one: the kernel ignores a reply that
// another has overtaken, and a write takes its offset from the cached size before the mount receives it.
const (
	// maxRequestDelay bounds the time from that step of a write to its handling.
	maxRequestDelay = 2 * time.Second
	// A node keeps this many former sizes while it is open, and otherwise.
	maxFormerSizeCount, maxClosedFormerSizeCount = 256, 4
)

// formerSize is a value of Node.size since the kernel's latest certain one.
type formerSize struct {
	size int64
	// replacedAt is a clock time, or zero if the node had no writable descriptor then.
	replacedAt time.Duration
}

// SizeRelation says whether a number in a request may be the kernel's cached size.
type SizeRelation uint8

// The values of a SizeRelation.
const (
	// NotCachedSize excludes that.
	NotCachedSize SizeRelation = iota
	// PossiblyCachedSize applies only if the kernel still has that size.
	PossiblyCachedSize
	// RecentlyCachedSize applies even if the kernel has another one by now.
	RecentlyCachedSize
)

// addFormerSize precedes a change of n.size that the kernel does not make by itself. It requires Table.mutex.
func (n *Node) addFormerSize() {
	added, maxCount := formerSize{size: n.size}, maxFormerSizeCount
	if n.hasOpenFile(fstree.IsWritable) {
		added.replacedAt = clock.Now()
	} else if len(n.openFiles) == 0 {
		maxCount = maxClosedFormerSizeCount
	}
	n.removeFormerSizes(func(size int64) bool { return size == added.size })
	n.formerSizes = append(n.formerSizes[max(0, len(n.formerSizes)+1-maxCount):], added)
}

// removeFormerSizes requires Table.mutex.
func (n *Node) removeFormerSizes(isMatch func(size int64) bool) {
	n.formerSizes = slices.DeleteFunc(n.formerSizes, func(former formerSize) bool { return isMatch(former.size) })
}

// RelateToCachedSize takes the offset of a write, or the size of a truncation.
func (t *Table) RelateToCachedSize(n *Node, size int64) SizeRelation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(n.formerSizes, func(former formerSize) bool { return former.size == size })
	switch {
	case size == n.size, index >= 0 && isWithin(maxRequestDelay, n.formerSizes[index].replacedAt):
		return RecentlyCachedSize
	case n.size == unknownSize, index >= 0:
		return PossiblyCachedSize
	}
	return NotCachedSize
}

// NoteWrittenEnd follows a successful write that ends at end. The kernel raises its cached size to that, whichever it had.
func (t *Table) NoteWrittenEnd(n *Node, end int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.raiseSize(end)
	count := len(n.formerSizes)
	n.removeFormerSizes(func(size int64) bool { return size <= end })
	if len(n.formerSizes) < count && end < n.size {
		n.formerSizes = append(n.formerSizes, formerSize{size: end, replacedAt: clock.Now()})
	}
}

// ExcludeFormerSize precedes the refusal of a write through open at offset. Unless it fails, a repetition is not refused
// because of a former size. No append can have taken its offset meanwhile, because that needs the inode's lock exclusively.
func (c *Cache) ExcludeFormerSize(w fstree.Waiter, open *OpenFile, offset int64) {
	if c.refreshSize(w, open) == nil {
		c.nodes.mutex.Lock()
		defer c.nodes.mutex.Unlock()
		open.Node.removeFormerSizes(func(size int64) bool { return size == offset })
	}
}
