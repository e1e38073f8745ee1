package executor

import (
	"bytes"
	"cmp"
	"runtime"
	"strings"
	"sync"

	"github.com/google/btree"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// keyIndex orders the modified entries by key. Opening a partition snapshot brings it up to
// date, so a partition that nobody lists does not pay for it.
type keyIndex struct {
	// mutex is taken before Executor.mutex.
	mutex sync.Mutex
	// tree holds the first count entries of table.modified.
	tree  *btree.BTreeG[*entry]
	count int
}

// newEntryTree returns a tree that checks every key that it compares, since a damaged one would mislead a search for others.
func (e *Executor) newEntryTree() *btree.BTreeG[*entry] {
	const degree = 16
	return btree.NewG(degree, func(a, b *entry) bool { return e.checkKey(a) < e.checkKey(b) })
}

// partitionSnapshot is the partition at one applied timestamp: a snapshot of the store, and
// the entries that may differ from it. The entries keep changing, so a walk is
// valid only if timestamp is still retained at its end, or if openFrozenSnapshot returned it.
type partitionSnapshot struct {
	executor  *Executor
	timestamp object.Timestamp
	entries   *btree.BTreeG[*entry]
	snapshot  Snapshot
	// frozenSize estimates the bytes that a frozen partition snapshot keeps in memory.
	frozenSize int64
}

// openPartitionSnapshot opens the partition snapshot at timestamp at, or at the applied one for Latest.
func (e *Executor) openPartitionSnapshot(at object.Timestamp) (*partitionSnapshot, error) {
	e.index.mutex.Lock()
	e.mutex.Lock()
	v, modified := &partitionSnapshot{executor: e, timestamp: min(at, e.applied.Get())}, e.table.modified
	e.mutex.Unlock()
	for _, added := range modified[e.index.count:] {
		e.index.tree.ReplaceOrInsert(added)
	}
	v.entries, e.index.count = e.index.tree.Clone(), len(modified)
	e.index.mutex.Unlock()
	var err error
	v.snapshot, err = e.config.Store.NewSnapshot()
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	return v, nil
}

func (v *partitionSnapshot) checkRetained() error {
	v.executor.mutex.Lock()
	defer v.executor.mutex.Unlock()
	return v.executor.checkRetained(v.timestamp)
}

// checkKeys ends a search of entries. It returns an error if checkKey has failed.
func (v *partitionSnapshot) checkKeys() error {
	if err := v.executor.GetReadFailure(); err != nil {
		return v.executor.wrapReadError(err)
	}
	return nil
}

func (v *partitionSnapshot) readEntry(n *entry) (revision, error) {
	v.executor.mutex.Lock()
	defer v.executor.mutex.Unlock()
	return v.executor.readRevision(n, v.timestamp)
}

// openFrozenSnapshot opens a partition snapshot of the keys under prefix that stays valid for as long as it is open.
func (e *Executor) openFrozenSnapshot(prefix string, at object.Timestamp) (*partitionSnapshot, error) {
	v, err := e.openPartitionSnapshot(at)
	if err != nil {
		return nil, err
	}
	frozen := e.newEntryTree()
	v.entries.AscendGreaterOrEqual(&entry{key: prefix, keyChecksum: computeKeyChecksum(prefix)}, func(n *entry) bool {
		if !strings.HasPrefix(e.checkKey(n), prefix) {
			return false
		}
		var read revision
		read, err = v.readEntry(n)
		frozen.ReplaceOrInsert(&entry{key: n.key, keyChecksum: n.keyChecksum, base: read.record, baseSeal: read.seal})
		v.frozenSize += getRevisionSize(n, read.record)
		return err == nil
	})
	if err := cmp.Or(err, v.checkKeys(), v.checkRetained()); err != nil {
		v.snapshot.Close()
		return nil, err
	}
	v.entries = frozen
	return v, nil
}

// entryCursor moves forward through a partition snapshot's entries, and searches the tree once for several of them.
type entryCursor struct {
	source *partitionSnapshot
	// ahead holds the entries from the last result, in buffer.
	ahead  []*entry
	buffer [16]*entry
	pivot  entry
}

// seekEntry returns the first entry from key start, or nil. start must not decrease.
func (c *entryCursor) seekEntry(start string) *entry {
	for len(c.ahead) > 0 && c.source.executor.checkKey(c.ahead[0]) < start {
		c.ahead = c.ahead[1:]
	}
	if len(c.ahead) == 0 {
		c.ahead, c.pivot.key, c.pivot.keyChecksum = c.buffer[:0], start, computeKeyChecksum(start)
		c.source.entries.AscendGreaterOrEqual(&c.pivot, func(n *entry) bool {
			c.ahead = append(c.ahead, n)
			return len(c.ahead) < len(c.buffer)
		})
	}
	if len(c.ahead) == 0 {
		return nil
	}
	c.source.executor.checkKey(c.ahead[0])
	return c.ahead[0]
}

// decodeTransientRecord decodes data that the caller is about to reuse.
func decodeTransientRecord(data []byte, withValue bool) (*object.Record, error) {
	if withValue {
		record, _, err := decodeRecord(bytes.Clone(data))
		return record, err
	}
	record := new(object.Record)
	_, err := decodeStoredValue(data, storedInfo{&record.Info})
	return record, err
}

// storedInfo decodes only the start of a record, whose extents can take far longer.
type storedInfo struct{ *object.Info }

func (s storedInfo) Code(c *codec.Coder) {
	var remainder []byte
	s.Info.Code(c)
	codec.Remainder(c, &remainder)
}

// walk visits the objects under prefix from key start. visit returns the key
// from which to go on, or "" to stop. walk returns the highest version that may
// not be stable among those that it saw, deletions included.
func (v *partitionSnapshot) walk(
	prefix, start string, withValues bool, visit func(string, *object.Record) string,
) (seen object.Timestamp, err error) {
	end := object.GetPrefixEnd(prefix)
	upper := []byte(object.GetPrefixEnd(recordPrefix + prefix))
	err = v.snapshot.Read(getStoreKey(recordPrefix, prefix), upper, func(iterator Iterator) error {
		next, cursor := max(start, prefix), &entryCursor{source: v}
		item, isValid := cursor.seekEntry(next), iterator.SeekGE(getStoreKey(recordPrefix, next))
		getStoredKey := func() []byte { return iterator.Key()[len(recordPrefix):] }
		for count := 1; ; count++ {
			if count%(4*stepLength) == 0 {
				runtime.Gosched()
			}
			var key string
			var record *object.Record
			switch {
			case item != nil && (end == "" || item.key < end) && (!isValid || item.key <= string(getStoredKey())):
				read, err := v.readEntry(item)
				if err != nil {
					return err
				}
				key, record, seen = item.key, read.record, max(seen, read.getVersion())
			case isValid:
				key = string(getStoredKey())
				record, err = decodeTransientRecord(iterator.Value(), withValues)
				if err != nil {
					return err
				}
			default:
				return nil
			}
			if record == nil {
				next = key + "\x00"
			} else {
				next = visit(key, record)
				if next == "" {
					return nil
				}
			}
			if item != nil && item.key < next {
				item = cursor.seekEntry(next)
			}
			if isValid && string(getStoredKey()) < next {
				isValid = iterator.Next()
				if isValid && string(getStoredKey()) < next {
					isValid = iterator.SeekGE(getStoreKey(recordPrefix, next))
				}
			}
		}
	})
	return seen, cmp.Or(err, v.checkKeys())
}
