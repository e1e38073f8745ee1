package executor

import (
	"cmp"
	"strings"

	"github.com/google/btree"

	"tierstore.example/tierstore/internal/object"
)

// revision is one write of a key that the store does not hold yet.
type revision struct {
	key       string
	timestamp object.Timestamp
	// record is nil for a deletion.
	record *object.Record
	// delta is the write's effect on the partition's usage.
	delta object.Usage
	// wasInline says that the record before had inline bytes.
	wasInline bool
	// hash is the running hash of all writes through this one.
	hash uint64
}

// getVersion returns the position that must be stable before a client may see
// the revision.
func (r *revision) getVersion() object.Timestamp {
	if r.record == nil {
		return r.timestamp
	}
	return r.record.Version
}

// overlay is the version history above the store: every write after the last
// checkpoint, by key and then newest first.
type overlay struct {
	tree   *btree.BTreeG[*revision]
	latest map[string]*revision
	size   int
}

func compareRevisions(a, b *revision) int {
	if order := strings.Compare(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Compare(b.timestamp, a.timestamp)
}

func newOverlay() overlay {
	const degree = 16
	return overlay{latest: make(map[string]*revision), tree: btree.NewG(degree, func(a, b *revision) bool { return compareRevisions(a, b) < 0 })}
}

func (o *overlay) insert(item *revision) {
	o.tree.ReplaceOrInsert(item)
	o.latest[item.key] = item
	o.size += item.record.GetMemorySize()
}

func (o *overlay) remove(item *revision) {
	o.tree.Delete(item)
	if o.latest[item.key] == item {
		delete(o.latest, item.key)
	}
	o.size -= item.record.GetMemorySize()
}

// seekRevision returns the newest revision at or before timestamp of the first
// key from start that has one, or nil.
func seekRevision(tree *btree.BTreeG[*revision], start string, timestamp object.Timestamp) (found *revision) {
	tree.AscendGreaterOrEqual(&revision{key: start, timestamp: timestamp}, func(item *revision) bool {
		if item.timestamp <= timestamp {
			found = item
		}
		return found == nil
	})
	return found
}

// find returns the newest revision of key at or before timestamp, or nil.
func (o *overlay) find(key string, timestamp object.Timestamp) (found *revision) {
	if latest := o.latest[key]; latest == nil || latest.timestamp <= timestamp {
		return latest
	}
	o.tree.AscendGreaterOrEqual(&revision{key: key, timestamp: timestamp}, func(item *revision) bool {
		if item.key == key {
			found = item
		}
		return false
	})
	return found
}
