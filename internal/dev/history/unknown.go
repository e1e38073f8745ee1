package history

import (
	"sync"
	"time"
)

// unknownOperation is the entries of an operation with an unknown outcome.
type unknownOperation struct{ entries []*Entry }

// getWrite returns the write that stores the value of e.
func (e *Entry) getWrite() Access { return Access{e.Key, e.Seat, Write, e.Value} }

// resolveUnknownOutcomes makes an operation Succeeded if a successful read returned
// one of its values. It took effect, on all its keys, before that read returned.
// Whether the others took effect is left to the sweep and the search.
func (c *checker) resolveUnknownOutcomes() {
	writers := c.collectUnknownWriters()
	if len(writers) == 0 {
		return
	}
	type observation struct {
		writer     *unknownOperation
		returnTime time.Duration
	}
	var mutex sync.Mutex
	var observations []observation
	observe := func(read *Entry) {
		if read.Kind != Read || read.Outcome != Succeeded {
			return
		}
		if writer := writers[read.getWrite()]; writer != nil {
			mutex.Lock()
			defer mutex.Unlock()
			observations = append(observations, observation{writer, read.Return})
		}
	}
	c.history.entries.VisitShards(func(entries []Entry) {
		for index := range entries {
			observe(&entries[index])
		}
	})
	for ; len(observations) > 0; observations = observations[1:] {
		for _, entry := range observations[0].writer.entries {
			if returnTime := max(observations[0].returnTime, entry.Call); returnTime < entry.Return {
				entry.Outcome, entry.Return = Succeeded, returnTime
				observe(entry)
			}
		}
	}
}

// collectUnknownWriters indexes the operations with an unknown outcome by the values that they store.
func (c *checker) collectUnknownWriters() map[Access]*unknownOperation {
	var mutex sync.Mutex
	writers, groups := map[Access]*unknownOperation{}, map[uint32]*unknownOperation{}
	add := func(entry *Entry) {
		mutex.Lock()
		defer mutex.Unlock()
		if entry.Group == 0 || groups[entry.Group] == nil {
			groups[entry.Group] = &unknownOperation{}
		}
		operation := groups[entry.Group]
		operation.entries = append(operation.entries, entry)
		if entry.Kind == Write && entry.Value != Absent {
			writers[entry.getWrite()] = operation
		}
	}
	c.history.entries.VisitShards(func(entries []Entry) {
		for index := range entries {
			if entries[index].Outcome == Unknown {
				add(&entries[index])
			}
		}
	})
	return writers
}
