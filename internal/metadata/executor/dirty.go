package executor

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
)

// arena holds many short byte strings in few allocations.
type arena struct{ chunk []byte }

// copyBytes returns prefix followed by data, in a.
func copyBytes[T string | []byte](a *arena, prefix string, data T) []byte {
	const minChunkSize, maxChunkSize = 1 << 10, 128 << 10
	size := len(prefix) + len(data)
	if size > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, max(size, min(2*cap(a.chunk), maxChunkSize), minChunkSize))
	}
	a.chunk = append(append(a.chunk, prefix...), data...)
	return slices.Clip(a.chunk[len(a.chunk)-size:])
}

// reserveBytes returns data with room for size more bytes. It doubles the array, whereas
// append grows a large one by a quarter and so copies each byte five times.
func reserveBytes(data []byte, size int) []byte {
	if size <= cap(data)-len(data) {
		return data
	}
	return slices.Grow(data, max(size, len(data)))
}

// trimBytes returns complete data without the room that reserveBytes has left, if that is much.
func trimBytes(data []byte) []byte {
	if cap(data)-len(data) <= len(data)/3 {
		return data
	}
	return bytes.Clone(data)
}

// dirtyRecord is an entry's part of a checkpoint.
type dirtyRecord struct {
	Pair
	entry *entry
	// record equals the entry's base, but keeps no batch of the log alive.
	record *object.Record
	// changesIndex says that the key enters the index of inline keys if isInline, and otherwise leaves it.
	isInline, changesIndex bool
}

// encodeDirtyRecords encodes the bases that the store lacks. The order of modified is
// nearly that of the records in memory, and so has far fewer cache misses than key order.
func encodeDirtyRecords(modified []*entry, trees *treeCheckpoint) ([]dirtyRecord, error) {
	records := make([]dirtyRecord, 0, len(modified))
	var keys, values arena
	var buffer []byte
	for index, n := range modified {
		if index%stepLength == stepLength-1 {
			runtime.Gosched()
		}
		if !n.isDirty {
			continue
		}
		record, err := trees.addEntry(n)
		if err != nil {
			return nil, err
		}
		dirty := dirtyRecord{entry: n, record: record, isInline: n.base.GetInlineSize() > 0}
		dirty.Key = copyBytes(&keys, recordPrefix, n.key)
		dirty.changesIndex, n.isStoredInline = dirty.isInline != n.isStoredInline, dirty.isInline
		if n.base != nil {
			buffer = encodeStoredValue(buffer, record, n.baseSeal.isHashed)
		}
		if dirty.isInline {
			// The cache keeps these bytes, so they have an allocation of their own.
			dirty.Value = bytes.Clone(buffer)
			dirty.record, _, err = decodeRecord(dirty.Value)
			if err != nil {
				return nil, err
			}
		} else if n.base != nil {
			dirty.Value = copyBytes(&values, "", buffer)
		}
		// The check follows the encoding, and so covers the bytes that were copied.
		if dirty.record.ComputeChecksum() != n.baseSeal.checksum {
			return nil, fmt.Errorf("record of %q: %w", n.key, object.ErrMemoryDamaged)
		}
		if err := n.verifyKey(); err != nil {
			return nil, err
		}
		records = append(records, dirty)
	}
	return records, trees.deleteUnusedPages()
}

var inlineMarker = []byte{1}

// appendRecordWrites appends the writes of records and of their index in key order.
func appendRecordWrites(pairs []Pair, records []dirtyRecord) []Pair {
	order := make([]int32, len(records))
	for index := range order {
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(a, b int32) int { return bytes.Compare(records[a].Key, records[b].Key) })
	var keys arena
	for _, index := range order {
		if dirty := &records[index]; dirty.changesIndex {
			pairs = append(pairs, Pair{Key: copyBytes(&keys, inlinePrefix, dirty.Key[len(recordPrefix):])})
			if dirty.isInline {
				pairs[len(pairs)-1].Value = inlineMarker
			}
		}
	}
	for _, index := range order {
		pairs = append(pairs, records[index].Pair)
	}
	return pairs
}
