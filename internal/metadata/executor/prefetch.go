package executor

import (
	"iter"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// iterateKeys yields the keys whose records the transaction may read, some repeatedly.
func (o *Ordered) iterateKeys() iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range o.Conditions {
			if condition := &o.Conditions[index]; condition.Kind != object.IfPrefixUnchanged && !yield(condition.Key) {
				return
			}
		}
		for index := range o.Mutations {
			mutation := &o.Mutations[index]
			if !yield(mutation.Key) {
				return
			}
			if version := mutation.GetRestoredVersion(); version != 0 && !yield(object.GetRetainedKey(mutation.Key, version)) {
				return
			}
		}
		for marker := range o.iterateMarkers() {
			if !yield(marker) {
				return
			}
		}
	}
}

// isCold reports whether key is owned and only the store has its record. The caller holds mutex.
func (e *Executor) isCold(key string) bool {
	return e.OwnsKey(key) && e.table.entries[key] == nil && !e.table.filter.excludesKey(key)
}

// FindColdKeys returns the keys for which executing transactions would read the store.
// It does not search while the cache has been answering everything.
func (e *Executor) FindColdKeys(transactions []Ordered) (keys []string) {
	e.mutex.Lock()
	isWarm := e.applied.Get() > e.table.missedAt.Add(time.Second)
	e.mutex.Unlock()
	if isWarm {
		return nil
	}
	for index := range transactions {
		if !transactions[index].isNeededBy(e.slots) {
			continue
		}
		e.mutex.Lock()
		for key := range transactions[index].iterateKeys() {
			if e.isCold(key) {
				keys = append(keys, key)
			}
		}
		e.mutex.Unlock()
	}
	return keys
}

// Prefetch reads the records of keys into the cache. Maintain reports a failure.
func (e *Executor) Prefetch(keys []string) {
	for _, key := range keys {
		if _, _, err := e.readRecord(key, Latest); err != nil {
			return
		}
	}
}
