package objecttest

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

// maxEventCount bounds Metadata.events.
const maxEventCount = 1 << 16

func (m *Metadata) recordEvent(key string, at object.Timestamp, before, after *object.Record) {
	if event, isVisible := object.NewEvent(key, at, before, after); isVisible {
		m.events = append(m.events, event)
	}
	for len(m.events) > 0 && (len(m.events) > maxEventCount || m.events[0].Version < at.Add(-object.EventRetention)) {
		m.eventsAfter, m.events = m.events[0].Version, m.events[1:]
	}
}

// ReadEvents implements object.Metadata.
func (m *Metadata) ReadEvents(ctx context.Context, request object.EventRequest) (object.EventPage, error) {
	if err := clock.Sleep(ctx, min(request.Wait, time.Millisecond)); err != nil {
		return object.EventPage{}, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	page := object.EventPage{Through: m.advancePosition()}
	switch {
	case request.After == 0:
		return page, nil
	case request.After > page.Through:
		return object.EventPage{}, fmt.Errorf("cursor %d is in the future: %w", request.After, object.ErrInvalid)
	case request.After < m.eventsAfter:
		return object.EventPage{}, fmt.Errorf("cursor %d is older than the events: %w", request.After, object.ErrExpired)
	}
	for _, event := range m.events[object.CountEventsThrough(m.events, request.After):] {
		if strings.HasPrefix(event.Key, request.Prefix) {
			page.Events = append(page.Events, event)
		}
	}
	return object.MergeEventPages(page), nil
}
