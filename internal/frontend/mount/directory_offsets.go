package mount

import (
	"slices"
	"sort"
	"strings"
	"sync/atomic"
)

const (
	// maxOffsetMemory bounds the names that a mount keeps for seekdir. Above it, a
	// descriptor keeps only its latest reservedOffsetMemory bytes and its current page.
	maxOffsetMemory, reservedOffsetMemory = 64 << 20, 64 << 10
	// maxOffsetPageCount bounds the pages of a descriptor that is rewound indefinitely.
	maxOffsetPageCount = 4096
)

// listingPosition is the state of a listing after one of its entries.
type listingPosition struct {
	// dotCount is how many of "." and ".." have been listed.
	dotCount int
	// after is the last key, relative to the directory.
	after string
	// hidingFiles holds the files whose name is a prefix of after. One of them may
	// hide a later directory of the same name.
	hidingFiles []string
}

var dotNames = []string{".", ".."}

// advance moves past relativeKey, and reports whether a file hides that directory.
func (p *listingPosition) advance(relativeKey string) (isHidden bool) {
	if p.dotCount < len(dotNames) {
		p.dotCount++
		return false
	}
	p.after = relativeKey
	name, isDirectory := strings.CutSuffix(relativeKey, "/")
	p.hidingFiles = slices.DeleteFunc(p.hidingFiles, func(file string) bool { return !strings.HasPrefix(name, file) })
	if !isDirectory {
		p.hidingFiles = append(p.hidingFiles, name)
	}
	return isDirectory && slices.Contains(p.hidingFiles, name)
}

func (p *listingPosition) clone() listingPosition {
	return listingPosition{p.dotCount, p.after, slices.Clone(p.hidingFiles)}
}

// keySeparator occurs in no relative key, because only its last byte can be a slash.
const keySeparator = "/\x00"

// offsetPage holds the entries that have the offsets from firstOffset on.
type offsetPage struct {
	firstOffset uint64
	start       listingPosition
	// relativeKeys is joined by keySeparator.
	relativeKeys string
}

// directoryOffsets maps the offsets that one descriptor has issued to names. An
// offset means "after this name", so it stays valid when entries come and go.
type directoryOffsets struct {
	pages      []offsetPage
	lastOffset uint64
	// size is this descriptor's share of totalSize.
	size      int64
	totalSize *atomic.Int64
}

// addPage returns the offset of the first of relativeKeys, which follow start.
func (o *directoryOffsets) addPage(start listingPosition, relativeKeys []string) uint64 {
	added := offsetPage{o.lastOffset + 1, start, strings.Join(relativeKeys, keySeparator)}
	for index := range o.pages {
		if o.pages[index].relativeKeys == added.relativeKeys {
			o.pages[index].start = start
			return o.pages[index].firstOffset
		}
	}
	o.pages = append(o.pages, added)
	o.lastOffset += uint64(len(relativeKeys))
	o.addSize(len(added.relativeKeys))
	for len(o.pages) > maxOffsetPageCount ||
		len(o.pages) > 1 && o.size > reservedOffsetMemory && o.totalSize.Load() > maxOffsetMemory {
		o.addSize(-len(o.pages[0].relativeKeys))
		o.pages = slices.Delete(o.pages, 0, 1)
	}
	return added.firstOffset
}

func (o *directoryOffsets) addSize(delta int) {
	o.size += int64(delta)
	o.totalSize.Add(int64(delta))
}

// findPosition returns false for an offset that was dropped or never issued.
func (o *directoryOffsets) findPosition(offset uint64) (listingPosition, bool) {
	index := sort.Search(len(o.pages), func(index int) bool { return o.pages[index].firstOffset > offset }) - 1
	if index < 0 || offset > o.lastOffset {
		return listingPosition{}, offset == 0
	}
	page := &o.pages[index]
	position := page.start.clone()
	for _, relativeKey := range strings.Split(page.relativeKeys, keySeparator)[:offset-page.firstOffset+1] {
		position.advance(relativeKey)
	}
	return position, true
}
