package executor

import (
	"encoding/binary"
	"fmt"
	"iter"
	"sort"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// segmentSize is the size in bytes after which a versionLog starts a segment.
	segmentSize = 16 << 10
	versionSize = 8
)

// segment is a run of a versionLog's items, each a little-endian version, a varint
// length and a payload. The items of one version share a segment.
type segment struct {
	last object.Timestamp
	data []byte
}

// splitItem returns the first item of data and the remainder. ok is false if it is malformed.
func splitItem(data []byte) (version object.Timestamp, payload, remainder []byte, ok bool) {
	if len(data) <= versionSize {
		return 0, nil, nil, false
	}
	length, size := binary.Uvarint(data[versionSize:])
	if size <= 0 || length > uint64(len(data)-versionSize-size) {
		return 0, nil, nil, false
	}
	start := versionSize + size
	return object.Timestamp(binary.LittleEndian.Uint64(data)), data[start : start+int(length)], data[start+int(length):], true
}

// versionLog is a list of byte strings in version order. It has the same form in
// memory and in the store, holds few pointers, and expires whole segments.
type versionLog struct {
	segments []segment
}

// appendItem returns the bytes by which the segment has grown in memory.
func appendItem[T string | []byte](l *versionLog, version object.Timestamp, payload T) (growth int) {
	if count := len(l.segments); count == 0 || len(l.segments[count-1].data) >= segmentSize && l.segments[count-1].last != version {
		const slack = 2 << 10
		if count > 0 {
			l.segments[count-1].data = trimBytes(l.segments[count-1].data)
		}
		l.segments = append(l.segments, segment{data: make([]byte, 0, segmentSize+slack)})
	}
	tail := &l.segments[len(l.segments)-1]
	tail.last, growth = version, -cap(tail.data)
	tail.data = reserveBytes(tail.data, 2*binary.MaxVarintLen64+len(payload))
	tail.data = append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(tail.data, uint64(version)), uint64(len(payload))), payload...)
	return growth + cap(tail.data)
}

// restoreSegment appends a segment that getRange once returned.
func (l *versionLog) restoreSegment(data []byte) error {
	restored := segment{data: data}
	if count := len(l.segments); count > 0 {
		restored.last = l.segments[count-1].last
	}
	for len(data) > 0 {
		version, _, remainder, ok := splitItem(data)
		if !ok || version < restored.last {
			return fmt.Errorf("journal segment is malformed after version %d: %w", restored.last, object.ErrCorrupt)
		}
		restored.last, data = version, remainder
	}
	l.segments = append(l.segments, restored)
	return nil
}

// countSegments returns the number of segments that end at or before timestamp.
func (l *versionLog) countSegments(timestamp object.Timestamp) int {
	return sort.Search(len(l.segments), func(index int) bool { return l.segments[index].last > timestamp })
}

// iterateAfter yields the items after timestamp.
func (l *versionLog) iterateAfter(timestamp object.Timestamp) iter.Seq2[object.Timestamp, []byte] {
	return func(yield func(object.Timestamp, []byte) bool) {
		for _, current := range l.segments[l.countSegments(timestamp):] {
			for data := current.data; len(data) > 0; {
				version, payload, remainder, _ := splitItem(data)
				data = remainder
				if version > timestamp && !yield(version, payload) {
					return
				}
			}
		}
	}
}

// findEnd returns the size of the items at or before timestamp, and the last one's version.
func (s segment) findEnd(timestamp object.Timestamp) (size int, last object.Timestamp) {
	if s.last <= timestamp {
		return len(s.data), s.last
	}
	for data := s.data; ; {
		version, _, remainder, _ := splitItem(data)
		if version > timestamp {
			return len(s.data) - len(data), last
		}
		data, last = remainder, version
	}
}

// getRange returns the items in (after, through]. Later appends do not change them.
func (l *versionLog) getRange(after, through object.Timestamp) (segments []segment) {
	for _, current := range l.segments[l.countSegments(after):] {
		start, _ := current.findEnd(after)
		end, last := current.findEnd(through)
		if start >= end {
			break
		}
		segments = append(segments, segment{last, current.data[start:end:end]})
	}
	return segments
}

// dropThrough releases the segments that end at or before timestamp.
func (l *versionLog) dropThrough(timestamp object.Timestamp) {
	l.segments = dropFirst(l.segments, l.countSegments(timestamp))
}

// The logs of a journal.
const (
	// changeLog holds the key of each new version, for prefix conditions.
	changeLog = iota
	// decisionLog holds each decision.
	decisionLog
	// verdictLog holds each Verdict that another executor may need.
	verdictLog
	logCount
)

// journal is the recent history that later transactions and other partitions
// depend on. Checkpoints store it atomically with the records (H6).
type journal [logCount]versionLog
