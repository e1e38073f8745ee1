package executor

import (
	"sort"
	"strings"
	"unsafe"

	"tierstore.example/tierstore/internal/base/object"
)

// revision is one write of a key. record is nil for a deletion, and timestamp is zero for the base of an entry.
type revision struct {
	timestamp object.Timestamp
	record    *object.Record
	seal      seal
}

// getVersion returns the position that must be stable before a client may see
// the revision.
func (r revision) getVersion() object.Timestamp {
	if r.record == nil || r.timestamp == 0 {
		return r.timestamp
	}
	return r.record.Version
}

const (
	// entryOverhead covers an entry and its slots in the table, in bytes.
	entryOverhead = 160
	// revisionOverhead covers a revision and its historyItem.
	revisionOverhead = 96
)

// getRevisionSize includes the entry, which a revision keeps from being evicted.
func getRevisionSize(n *entry, record *object.Record) int64 {
	return int64(entryOverhead + revisionOverhead + len(n.key) + record.GetMemorySize())
}

// entry is all that memory holds about one key.
type entry struct {
	key string
	// base is the record at the executor's floor, and is stable.
	base     *object.Record
	baseSeal seal
	// revisions holds the writes after the floor, oldest first.
	revisions []revision
	// charge is the entry's share of table.cacheSize, and is zero unless it is queued.
	charge int32
	// isModified says that the store may lack base or a revision. The entry is
	// then in table.modified and cannot be evicted.
	isModified bool
	// isDirty says that the store lacks base, and isStoredInline that the record
	// in the store has inline bytes. Only Maintain uses them once the entry exists.
	isDirty, isStoredInline bool
	isReferenced            bool
	keyChecksum             uint32
	// keyData holds a short key, which saves each lookup a cache miss.
	keyData [36]byte
}

// findRevision returns the unverified revision at timestamp at, which is not below the floor.
func (n *entry) findRevision(at object.Timestamp) revision {
	count := len(n.revisions)
	if count > 0 && n.revisions[count-1].timestamp > at {
		count = sort.Search(count, func(index int) bool { return n.revisions[index].timestamp > at })
	}
	if count == 0 {
		return revision{record: n.base, seal: n.baseSeal}
	}
	return n.revisions[count-1]
}

// table is at once the record cache, the write buffer and the version history.
// A key without an entry has the record that the store holds.
type table struct {
	entries map[string]*entry
	// modified lists the entries with isModified, in the order of their first write.
	modified []*entry
	// modifiedByChecksum indexes modified by keyChecksum, because entries misses a damaged key.
	// Of several entries with one checksum it has at most one.
	modifiedByChecksum map[uint32]*entry
	// queue holds the candidates for eviction, oldest first. One that was read
	// since it was queued goes to the back instead, so a scan displaces no hot key.
	queue                 []*entry
	cacheSize, cacheLimit int64
	// historySize estimates the bytes of all revisions.
	historySize int64
	// checkpointCount detects a read of the store that a checkpoint has overtaken.
	checkpointCount uint64
	// filter, unless it is nil, holds every key in the store that has no entry.
	filter *keyFilter
	// absentReadCount counts the reads of the store that found nothing, since filter was built.
	absentReadCount int64
	// missedAt is the applied timestamp at the last read of the store.
	missedAt object.Timestamp
}

// getEntry returns the entry of key, or nil, and marks it as recently used.
func (t *table) getEntry(key string) *entry {
	found := t.entries[key]
	if found != nil && !found.isReferenced {
		found.isReferenced = true
	}
	return found
}

// hasTree reports whether the latest record of key is known to have a tree, whose pages may be on disk.
func (t *table) hasTree(key string) bool {
	found := t.entries[key]
	if found == nil {
		return false
	}
	return found.findRevision(Latest).record.GetTree() != nil
}

// addEntry adds the record that the store holds for key. The entry stays until the next eviction.
func (t *table) addEntry(key string, record *object.Record, recordSeal seal) *entry {
	t.evictEntries()
	added := &entry{base: record, baseSeal: recordSeal, isStoredInline: record.GetInlineSize() > 0, keyChecksum: computeKeyChecksum(key)}
	// The key is copied, because it may be a part of a longer string.
	if copy(added.keyData[:], key) == len(key) {
		added.key = unsafe.String(&added.keyData[0], len(key))
	} else {
		added.key = strings.Clone(key)
	}
	t.entries[added.key] = added
	t.queueEntry(added)
	return added
}

// queueEntry makes an unmodified entry a candidate for eviction.
func (t *table) queueEntry(n *entry) {
	if n.charge == 0 {
		t.queue = append(t.queue, n)
	}
	charge := entryOverhead + len(n.key)
	if n.base != nil {
		charge += n.base.GetMemorySize()
	}
	t.cacheSize += int64(charge) - int64(n.charge)
	n.charge = int32(charge)
}

// evictEntries moves the cache toward its limit. It examines a bounded number of
// entries, because readers wait for it, and reports whether the limit is reached.
func (t *table) evictEntries() bool {
	for count := 0; count < stepLength && t.cacheSize > t.cacheLimit; count++ {
		oldest := t.queue[0]
		t.queue = dropFirst(t.queue, 1)
		if oldest.isReferenced && !oldest.isModified {
			oldest.isReferenced, t.queue = false, append(t.queue, oldest)
			continue
		}
		t.cacheSize, oldest.charge = t.cacheSize-int64(oldest.charge), 0
		if !oldest.isModified {
			delete(t.entries, oldest.key)
		}
	}
	return t.cacheSize <= t.cacheLimit
}

// addRevision appends a write that is not older than any other of its key.
func (t *table) addRevision(n *entry, written revision) {
	// The reads of the write itself do not count as use, or a bulk load would displace hot keys.
	n.revisions, n.isReferenced = append(n.revisions, written), false
	t.historySize += getRevisionSize(n, written.record)
	if !n.isModified {
		n.isModified, t.modified = true, append(t.modified, n)
		t.modifiedByChecksum[n.keyChecksum] = n
	}
}

// dropRevision makes the oldest revision of n its base.
func (t *table) dropRevision(n *entry) {
	n.base, n.baseSeal, n.isDirty = n.revisions[0].record, n.revisions[0].seal, true
	t.historySize -= getRevisionSize(n, n.base)
	n.revisions = dropFirst(n.revisions, 1)
	if len(n.revisions) == 0 {
		n.revisions = nil
	}
}

// dropFirst removes count leading items and releases what they refer to. An
// emptied slice keeps its array.
func dropFirst[T any](items []T, count int) []T {
	clear(items[:count])
	if count == len(items) {
		return items[:0]
	}
	return items[count:]
}
