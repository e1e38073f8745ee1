package executor

import (
	"strings"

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
}

type pendingBatch struct {
	timestamp object.Timestamp
	keys      []string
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
		for _, key := range batch.keys {
			if mark := p.marks[key]; max(mark.writes.last, mark.parents.last) <= applied {
				delete(p.marks, key)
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
		for _, key := range batch.keys {
			if strings.HasPrefix(key, prefix) {
				barrier = batch.timestamp
				break
			}
		}
	}
	return barrier
}

// Receive marks the keys of a batch as pending, committed or not. The process
// must call it before it reports the batch's receipt (H13).
func (e *Executor) Receive(timestamp object.Timestamp, transactions []Ordered) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if timestamp <= e.applied.Get() {
		return
	}
	batch := pendingBatch{timestamp: timestamp}
	addMark := func(key string, isParent bool) {
		if !e.OwnsKey(key) {
			return
		}
		mark := e.pending.marks[key]
		before := mark
		if isParent {
			mark.parents.include(timestamp)
		} else {
			mark.writes.include(timestamp)
		}
		// A mark that ends at timestamp is already listed under that timestamp.
		if mark != before || max(mark.writes.last, mark.parents.last) != timestamp {
			e.pending.marks[key] = mark
			batch.keys = append(batch.keys, key)
		}
	}
	for index := range transactions {
		if !transactions[index].Participants.Overlaps(e.slots) {
			continue
		}
		for mutationIndex := range transactions[index].Mutations {
			mutation := &transactions[index].Mutations[mutationIndex]
			if mutation.Kind != object.Relayout {
				addMark(mutation.Key, false)
			}
			if mutation.Kind.IsCreating() {
				for parent := range object.IterateParents(mutation.Key) {
					addMark(parent, true)
				}
			}
		}
	}
	if len(batch.keys) > 0 {
		e.pending.batches = append(e.pending.batches, batch)
	}
}
