package executor

import (
	"strings"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/object"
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
	changes   []binding.Change
}

// pendingSet holds the keys of batches that are received and not applied. A mark
// stays even if its batch is replaced, because a later leader may restore a
// batch whose receipt was reported (H12).
type pendingSet struct {
	marks   map[string]pendingMark
	batches []pendingBatch
}

// release removes the marks that applied has passed.
func (p *pendingSet) release(applied object.Timestamp) {
	kept := p.batches[:0]
	for _, batch := range p.batches {
		if batch.timestamp > applied {
			kept = append(kept, batch)
			continue
		}
		for _, change := range batch.changes {
			if mark := p.marks[change.Key]; mark.getLast() <= applied {
				delete(p.marks, change.Key)
			}
		}
	}
	clear(p.batches[len(kept):])
	p.batches = kept
}

// getPrefixBarrier is getBarrier for all keys under prefix.
func (p *pendingSet) getPrefixBarrier(prefix string, reported object.Timestamp) (barrier object.Timestamp) {
	for _, batch := range p.batches {
		if batch.timestamp <= barrier || batch.timestamp > reported {
			continue
		}
		for _, change := range batch.changes {
			if change.Kind != binding.ChangeLayout && strings.HasPrefix(change.Key, prefix) {
				barrier = batch.timestamp
				break
			}
		}
	}
	return barrier
}

// Receive marks the keys of a batch as pending, committed or not. The process
// must call it, and invalidate the bindings of the keys that it returns, before
// it reports the batch's receipt (H13).
func (e *Executor) Receive(timestamp object.Timestamp, transactions []Ordered) []binding.Change {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if timestamp <= e.applied.Get() {
		return nil
	}
	batch := pendingBatch{timestamp: timestamp}
	addMark := func(key string, kind binding.ChangeKind) {
		if !e.OwnsKey(key) {
			return
		}
		mark := e.pending.marks[key]
		before := mark
		switch kind {
		case binding.ChangeVersion:
			mark.writes.include(timestamp)
		case binding.ChangeParent:
			mark.parents.include(timestamp)
		case binding.ChangeLayout:
			mark.layouts.include(timestamp)
		}
		// A mark that ends at timestamp is already listed under that timestamp.
		if mark != before || mark.getLast() != timestamp {
			e.pending.marks[key] = mark
			batch.changes = append(batch.changes, binding.Change{Key: key, Kind: kind})
		}
	}
	for index := range transactions {
		if !transactions[index].Participants.Overlaps(e.slots) {
			continue
		}
		for mutationIndex := range transactions[index].Mutations {
			mutation := &transactions[index].Mutations[mutationIndex]
			if mutation.Kind == object.Relayout {
				addMark(mutation.Key, binding.ChangeLayout)
			} else {
				addMark(mutation.Key, binding.ChangeVersion)
			}
		}
		for marker := range transactions[index].iterateMarkers() {
			addMark(marker, binding.ChangeParent)
		}
	}
	if len(batch.changes) > 0 {
		e.pending.batches = append(e.pending.batches, batch)
	}
	return batch.changes
}
