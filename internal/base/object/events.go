package object

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

const (
	// EventRetention is the log time for which the events stay readable, space permitting.
	EventRetention = time.Hour
	// MaxEventPageSize bounds the memory of a page of several transactions.
	MaxEventPageSize = 512 << 10
)

// Event is the change of one key by one transaction.
type Event struct {
	Key string
	// Version is that of the transaction, and after a put that of the object.
	Version Timestamp
	// Size is the object's size after a put.
	Size     int64
	IsDelete bool
}

// NewEvent returns the event of a write that gives key a new version or deletes it. ok is false if watchers do not see the write.
func NewEvent(key string, version Timestamp, before, after *Record) (_ Event, ok bool) {
	event := Event{Key: key, Version: version, IsDelete: after == nil}
	if after != nil {
		event.Size = after.Size
	}
	return event, (before != nil || after != nil) && !strings.HasPrefix(key, ReservedPrefix)
}

// GetEventSize estimates the bytes of event in memory.
func GetEventSize(event *Event) int {
	const overhead = 48
	return overhead + len(event.Key)
}

// EventRequest asks for the events under Prefix whose version exceeds After.
type EventRequest struct {
	Prefix string
	// After zero asks only for the current position: no later read is older than it.
	After Timestamp
	// Wait is the longest wait for an event.
	Wait time.Duration
}

// Code implements codec.Message.
func (r *EventRequest) Code(c *codec.Coder) {
	codec.String(c, &r.Prefix)
	codec.Uint(c, &r.After)
	codec.Int(c, &r.Wait)
}

// EventPage holds all events of a request through the stable position Through, ordered by version and key.
type EventPage struct {
	Events  []Event
	Through Timestamp
}

// Code implements codec.Message. A key omits the start that it shares with the one before, because
// the parents of a deep key would otherwise make a page much larger than its transaction.
func (p *EventPage) Code(c *codec.Coder) {
	codec.Uint(c, &p.Through)
	var previous string
	codec.Slice(c, &p.Events, func(c *codec.Coder, event *Event) {
		sharedLength := len(GetCommonPrefix(previous, event.Key))
		suffix := event.Key[sharedLength:]
		codec.Int(c, &sharedLength)
		codec.String(c, &suffix)
		if event.Key == "" {
			event.Key = previous[:min(max(sharedLength, 0), len(previous))] + suffix
		}
		codec.Uint(c, &event.Version)
		codec.Int(c, &event.Size)
		codec.Bool(c, &event.IsDelete)
		previous = event.Key
	})
}

// GetCommonPrefix returns the longest prefix of both a and b.
func GetCommonPrefix(a, b string) string {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return a[:length]
}

// MergeEventPages returns the page of pages, which have disjoint keys and are each in the order of their writes.
func MergeEventPages(pages ...EventPage) EventPage {
	merged := EventPage{Through: pages[0].Through}
	for _, page := range pages {
		merged.Through = min(merged.Through, page.Through)
	}
	for _, page := range pages {
		merged.Events = append(merged.Events, page.Events[:CountEventsThrough(page.Events, merged.Through)]...)
	}
	compare := func(a, b Event) int { return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.Key, b.Key)) }
	slices.SortStableFunc(merged.Events, compare)
	// A transaction may delete a directory's marker and create it again. Its last write counts.
	kept := merged.Events[:0]
	for index, event := range merged.Events {
		if index+1 == len(merged.Events) || compare(event, merged.Events[index+1]) != 0 {
			kept = append(kept, event)
		}
	}
	merged.Events = kept
	merged.Truncate()
	return merged
}

// CountEventsThrough returns the number of events, which are in version order, at or before position.
func CountEventsThrough(events []Event, position Timestamp) int {
	count, _ := slices.BinarySearchFunc(events, position, func(event Event, position Timestamp) int {
		if event.Version <= position {
			return -1
		}
		return 1
	})
	return count
}

// Truncate drops the transactions beyond MaxEventPageSize, but not the first.
func (p *EventPage) Truncate() {
	size := 0
	for index := range p.Events {
		size += GetEventSize(&p.Events[index])
		if version := p.Events[index].Version; size > MaxEventPageSize && version != p.Events[0].Version {
			p.Through = version - 1
			p.Events = p.Events[:CountEventsThrough(p.Events, p.Through)]
			return
		}
	}
}
