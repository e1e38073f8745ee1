package simulation

import (
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// auditEvents requires that every replica has the same events of each key, and that they are its writes. It follows auditKeys.
func (s *simulator) auditEvents() {
	writes := s.collectWrites()
	for key := range keyCount {
		var first []appliedWrite
		isFirst := true
		for _, n := range s.nodes {
			if s.err != nil || !s.runsKey(n, key) {
				continue
			}
			e, _, err := n.process.replica.GetExecutor(s.getSlots(key))
			if err != nil {
				continue
			}
			events := s.readEvents(e, formatKey(history.Key(key)))
			if isFirst {
				first, isFirst = events, false
				s.checkEvents(key, events, &writes[key])
			} else if !slices.Equal(first, events) {
				s.fail("key %d has the events %v on %s, and %v elsewhere", key, events, n.Name, first)
			}
		}
	}
}

func (s *simulator) readEvents(e *executor.Executor, key string) (events []appliedWrite) {
	for after := object.Timestamp(1); ; {
		page, err := e.ReadEvents(key, after)
		if err != nil {
			s.fail("read the events of %s: %v", key, err)
		}
		if page.Through <= after {
			return events
		}
		for _, event := range page.Events {
			if event.Key == key {
				events = append(events, appliedWrite{event.Version, event.IsDelete})
			}
		}
		after = page.Through
	}
}

func (s *simulator) checkEvents(key int, events []appliedWrite, writes *keyWrites) {
	for _, event := range events {
		if !slices.Contains(writes.applied, event) && !writes.mayHaveWritten(event.isDelete, event.version-1, event.version) {
			s.fail("key %d has the event %+v, which no transaction explains", key, event)
		}
		s.counts["event"]++
	}
	exists := false
	for _, write := range writes.applied {
		for ; len(events) > 0 && events[0].version < write.version; events = events[1:] {
			exists = !events[0].isDelete
		}
		// Deleting an absent key is no change.
		if isReported := len(events) > 0 && events[0] == write; isReported != (exists || !write.isDelete) {
			s.fail("the write %+v of key %d has an event: %t, and the key existed: %t", write, key, isReported, exists)
		}
	}
}
