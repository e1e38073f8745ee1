package executor

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// change is one write of one key. All that derives from the writes consumes the same changes, at one of two points:
//
//   - deriveFromChange runs when the task finishes. The changes of a key arrive in order, and those of
//     different keys in an order that differs between replicas. A consumer may add records in the key's slot.
//   - recordChange runs when the task retires, in the order of the log, and suits logs and counters.
type change struct {
	historyItem
	// before is the revision that after replaces. Either has a nil record if the key is absent.
	before revision
	after  *object.Record
}

// installWrites makes the writes of t visible to later tasks.
func (e *Executor) installWrites(t *task) {
	t.installed = slices.Grow(t.installed, len(t.writes))
	filter := object.RemovalFilter{Transaction: &t.Transaction}
	for index, write := range t.writes {
		t.spendKeyCost(write.Key)
		written := revision{t.Version, write.Record, seal{t.writeSeals[index].recordChecksum, t.ClusterVersion >= protocol.First}}
		e.mutex.Lock()
		found, err := e.loadEntry(write.Key)
		if err == nil && found.keyChecksum != t.writeSeals[index].keyChecksum {
			err = fmt.Errorf("key %q of a write: %w", write.Key, object.ErrMemoryDamaged)
		}
		if err == nil {
			err = t.deriveFromChange(t.addRevisionAndUnlock(found, written), &filter)
		} else {
			e.mutex.Unlock()
		}
		if err != nil {
			e.execution.err = err
			return
		}
	}
}

// addRevisionAndUnlock adds written to n, and its change to t. The caller holds Executor.mutex.
// The result is valid until the next call.
func (t *task) addRevisionAndUnlock(n *entry, written revision) *change {
	e := t.executor
	replaced := n.findRevision(Latest)
	e.table.addRevision(n, written)
	e.execution.historyLimit = e.table.getHistoryLimit()
	e.mutex.Unlock()

	isRetained := object.IsRetainedKey(n.key)
	t.installed = append(t.installed, change{before: replaced, after: written.record, historyItem: historyItem{
		entry: n, timestamp: t.Version, group: e.getGroup(n.key),
		isNewVersion: written.getVersion() == t.Version && !isRetained,
		changesEntry: object.ChangesEntry(replaced.record, written.record),
	}})
	added := &t.installed[len(t.installed)-1]
	keyHash := xxh3.HashString(n.key)
	added.delta.addRecord(keyHash, replaced, -1)
	added.delta.addRecord(keyHash, written, 1)
	if usage := &added.delta.Usage; isRetained {
		usage.RetainedCount, usage.RetainedBytes = usage.ObjectCount, usage.ObjectBytes
	}
	return added
}

func (t *task) deriveFromChange(c *change, filter *object.RemovalFilter) error {
	e := t.executor
	if removal := filter.GetRemoval(c.before.record, object.KeyedRecord{Key: c.entry.key, Record: c.after}, t.Version); removal != nil {
		e.removals.addRemoval(removal, e.execution.historyLimit/removalLimitDivisor)
	}
	if c.isNewVersion && c.before.record != nil && t.GetPolicies().RetainsVersion(c.entry.key, c.before.record.Version, t.Version) {
		return t.retainVersion(c.entry.key, c.before)
	}
	return nil
}

// retainVersion adds the record that keeps replaced, the last revision of a version of key.
// It shares the bytes and the pages of replaced, and reads nothing from the store (I10).
func (t *task) retainVersion(key string, replaced revision) error {
	e, retainedKey := t.executor, object.GetRetainedKey(key, replaced.record.Version)
	t.spendKeyCost(retainedKey)
	t.SpendCost(int64(replaced.record.GetMemorySize()))
	record := object.NewRetainedRecord(replaced.record, t.Version)
	written := revision{t.Version, record, seal{record.ComputeChecksum(), replaced.seal.isHashed}}
	// The check follows the new checksum, so that one of the two always covers the bytes (I9).
	if err := e.verifyRecord(key, replaced.record, replaced.seal); err != nil {
		return err
	}
	e.mutex.Lock()
	found := e.table.getEntry(retainedKey)
	if found == nil {
		// A version ends only once, so the store has no such record.
		found = e.table.addEntry(retainedKey, nil, seal{})
	}
	t.addRevisionAndUnlock(found, written)
	return nil
}

func (t *task) recordChange(c *change) {
	x, key := &t.executor.execution, c.entry.key
	t.spendKeyCost(key)
	x.history.addItem(c.historyItem)
	x.summary.add(&c.delta)
	t.executor.deadlines.recordChange(c, t.Version)
	if c.isNewVersion {
		// Both hold every key of the transaction, so they double at about the same key, and must do so in separate slices.
		t.SpendCost(int64(appendItem(&x.journal[changeLog], t.Version, key)))
		t.SpendCost(int64(x.prefixes.changes.addKey(key, t.Version)))
		t.SpendCost(int64(t.recordEvent(c)))
		x.longKeys.addKey(key, t.Version, t.isSliced)
	}
}
