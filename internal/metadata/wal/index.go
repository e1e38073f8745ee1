package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// extentsPerSegment sets the size of an extent, which one read returns.
const extentsPerSegment = 16

// entryRange is the lowest and the highest index of a group's entries in an extent.
type entryRange struct {
	group       int
	first, last uint64
}

// extent is a run of frames in one segment.
type extent struct {
	path       string
	seed       uint64
	start, end int
	ranges     []entryRange
}

// Index locates the entries of a Log in its segments. It is safe for concurrent use, also with the Log.
type Index struct {
	fs         vfs.FS
	extentSize int

	mutex sync.Mutex
	// extents is in the order of writing.
	extents []extent
}

// GetIndex returns the index of the log's entries.
func (l *Log) GetIndex() *Index { return l.index }

// addFrame records that update is in the bytes from start to end of a segment.
func (x *Index) addFrame(path string, seed uint64, start, end int, update *Update) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if count := len(x.extents); count == 0 || x.extents[count-1].path != path || start-x.extents[count-1].start >= x.extentSize {
		if !slices.ContainsFunc(update.Groups, func(g GroupUpdate) bool { return len(g.Entries) > 0 }) {
			return
		}
		x.extents = append(x.extents, extent{path: path, seed: seed, start: start})
	}
	current := &x.extents[len(x.extents)-1]
	for _, group := range update.Groups {
		if len(group.Entries) == 0 {
			continue
		}
		added := entryRange{group.Group, group.Entries[0].GetIndex(), group.Entries[len(group.Entries)-1].GetIndex()}
		if offset := slices.IndexFunc(current.ranges, func(r entryRange) bool { return r.group == added.group }); offset >= 0 {
			known := &current.ranges[offset]
			known.first, known.last = min(known.first, added.first), max(known.last, added.last)
		} else {
			current.ranges = append(current.ranges, added)
		}
		current.end = end
	}
}

// dropSegment forgets the oldest segment, which is at path.
func (x *Index) dropSegment(path string) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for len(x.extents) > 0 && x.extents[0].path == path {
		x.extents = x.extents[1:]
	}
}

// findExtents returns the extents that may hold the entry at index, newest first.
func (x *Index) findExtents(group int, index uint64) (found []extent) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, candidate := range slices.Backward(x.extents) {
		if slices.ContainsFunc(candidate.ranges, func(r entryRange) bool { return r.group == group && r.first <= index && index <= r.last }) {
			found = append(found, candidate)
		}
	}
	return found
}

// ReadEntries reads the entry at position from the disk. It returns the updates of the whole extent,
// whose other entries a sequential reader needs next. Some of those may have been replaced since.
func (x *Index) ReadEntries(group int, position Position) ([]GroupUpdate, error) {
	for _, candidate := range x.findExtents(group, position.Index) {
		updates, err := x.readExtent(&candidate)
		if err != nil {
			return nil, fmt.Errorf("read log segment %s: %w", candidate.path, err)
		}
		if slices.ContainsFunc(updates, func(update GroupUpdate) bool { return update.Group == group && update.contains(position) }) {
			return updates, nil
		}
	}
	return nil, fmt.Errorf("no log segment has entry %d of term %d in group %d: %w", position.Index, position.Term, group, object.ErrNotFound)
}

func (g *GroupUpdate) contains(position Position) bool {
	if len(g.Entries) == 0 {
		return false
	}
	offset := position.Index - g.Entries[0].GetIndex()
	return offset < uint64(len(g.Entries)) && g.Entries[offset].GetTerm() == position.Term
}

func (x *Index) readExtent(source *extent) (updates []GroupUpdate, _ error) {
	file, err := x.fs.Open(source.path)
	if err != nil {
		return nil, translateReadError(err)
	}
	defer file.Close()
	// The page cache could keep a block from before one of the appender's direct writes.
	diskio.SetDirect(file)
	skippedSize := source.start % diskio.Alignment
	size := skippedSize + source.end - source.start
	data := diskio.NewAlignedBuffer(diskio.AlignUp(size))
	if readCount, err := file.ReadAt(data, int64(source.start-skippedSize)); readCount < size {
		return nil, translateReadError(err)
	}
	data = data[skippedSize:size]
	for offset := source.start; offset < source.end; {
		payload := parseFrame(data[offset-source.start:], offset, source.seed)
		if payload == nil {
			return nil, fmt.Errorf("frame at offset %d is damaged: %w", offset, object.ErrCorrupt)
		}
		var update Update
		if err := codec.Decode(payload[1:], &update); err != nil {
			return nil, errors.Join(err, object.ErrCorrupt)
		}
		updates, offset = append(updates, update.Groups...), offset+frameHeaderSize+len(payload)
	}
	return updates, nil
}
