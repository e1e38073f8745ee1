package executor

import (
	"iter"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// span bounds the timestamps of the received batches that may write a key.
type span struct {
	first, last object.Timestamp
}

func (s *span) include(timestamp object.Timestamp) {
	if s.first == 0 || timestamp < s.first {
		s.first = timestamp
	}
	s.last = max(s.last, timestamp)
}

// getBarrier returns the timestamp that must be applied before a read can
// ignore the span. Nothing above the reported watermark is stable yet.
func (s span) getBarrier(reported object.Timestamp) object.Timestamp {
	if s.first > reported {
		return 0
	}
	return min(s.last, reported)
}

type pendingMark struct {
	writes span
	// parents covers batches that create the key only if it is a missing directory.
	parents span
	// layouts covers batches that keep the key's version. No read waits for them.
	layouts span
}

func (m *pendingMark) getLast() object.Timestamp {
	return max(m.writes.last, m.parents.last, m.layouts.last)
}

type pendingBatch struct {
	timestamp object.Timestamp
	changes   []cachelease.Change
}

// pendingSet holds the keys of batches that are received and not applied. A mark
// stays even if its batch is replaced, because a later leader may restore a
// batch whose receipt was reported (H12).
type pendingSet struct {
	marks   map[string]pendingMark
	batches []pendingBatch
}

// markStepLength bounds the marks that are added or removed while readers wait for the mutex.
const markStepLength = 1024

// releaseMarks removes the marks that applied has passed.
func (e *Executor) releaseMarks(applied object.Timestamp) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p := &e.pending
	// Receive only appends, so these batches keep their indexes while the mutex is released.
	batchCount := len(p.batches)
	for _, batch := range p.batches {
		for index := 0; index < len(batch.changes) && batch.timestamp <= applied; index++ {
			key := batch.changes[index].Key
			if mark := p.marks[key]; mark.getLast() <= applied {
				delete(p.marks, key)
			}
			e.yieldAfterStep(index)
		}
	}
	kept := slices.DeleteFunc(p.batches[:batchCount], func(batch pendingBatch) bool { return batch.timestamp <= applied })
	p.batches = slices.Delete(p.batches, len(kept), batchCount)
}

// yieldAfterStep releases the mutex for a moment if the mark at index is the last of a step.
func (e *Executor) yieldAfterStep(index int) {
	if index%markStepLength == markStepLength-1 {
		e.unlockAndYield()
		e.mutex.Lock()
	}
}

// addMark records change, and reports whether the batch at timestamp must list it.
func (p *pendingSet) addMark(change cachelease.Change, timestamp object.Timestamp) bool {
	mark := p.marks[change.Key]
	before := mark
	switch change.Kind {
	case cachelease.ChangeVersion:
		mark.writes.include(timestamp)
	case cachelease.ChangeParent:
		mark.parents.include(timestamp)
	case cachelease.ChangeLayout:
		mark.layouts.include(timestamp)
	}
	// A mark that ends at timestamp is already listed under that timestamp.
	if mark == before && mark.getLast() == timestamp {
		return false
	}
	p.marks[change.Key] = mark
	return true
}

// iterateChanges yields the keys that the transaction may write.
func (o *Ordered) iterateChanges() iter.Seq[cachelease.Change] {
	return func(yield func(cachelease.Change) bool) {
		for index := range o.Mutations {
			change := cachelease.Change{Key: o.Mutations[index].Key, Kind: cachelease.ChangeVersion}
			if o.Mutations[index].Kind == object.Relayout {
				change.Kind = cachelease.ChangeLayout
			}
			if !yield(change) {
				return
			}
		}
		for marker := range o.iterateMarkers() {
			if !yield(cachelease.Change{Key: marker, Kind: cachelease.ChangeParent}) {
				return
			}
		}
	}
}

// estimateOwnedCount returns about how many keys of the partition transaction may write.
func (e *Executor) estimateOwnedCount(transaction *Ordered) int {
	return (len(transaction.Mutations) + len(transaction.Creations)) * 9 / 8 / e.config.Partition.Count
}

// Receive marks the keys of a batch as pending, committed or not. The process must call it, and
// invalidate the bindings of the keys that it returns, before it reports a receipt at timestamp (H13).
func (e *Executor) Receive(timestamp object.Timestamp, transactions []Ordered) []cachelease.Change {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if timestamp <= e.applied.Get() {
		return nil
	}
	batch := pendingBatch{timestamp: timestamp}
	count := 0
	for index := range transactions {
		if !transactions[index].isNeededBy(e.slots) {
			continue
		}
		batch.changes = slices.Grow(batch.changes, e.estimateOwnedCount(&transactions[index]))
		for change := range transactions[index].iterateChanges() {
			if e.OwnsKey(change.Key) && e.pending.addMark(change, timestamp) {
				batch.changes = append(batch.changes, change)
			}
			e.yieldAfterStep(count)
			count++
		}
	}
	if len(batch.changes) > 0 {
		e.pending.batches = append(e.pending.batches, batch)
	}
	return batch.changes
}
