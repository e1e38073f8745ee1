package executor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

const (
	// defaultEventLogSize is the default of Config.EventLogSize.
	defaultEventLogSize = 256 << 20
	// maxScannedEventSize bounds the bytes of the log that one read passes, most of which its prefix may exclude.
	maxScannedEventSize = 4 << 20
)

// eventLog holds the events of the partition for watchers: in memory until a checkpoint, and then in the
// store. An item is a varint, which is zero for a delete and otherwise the size plus one, and the key.
// No outcome depends on the log, so replicas may keep different lengths of it.
type eventLog struct {
	// buffer belongs to execution, and stored to maintenance.
	buffer []byte
	stored storedEvents

	// mutex guards the fields below, and is never held during I/O.
	mutex sync.Mutex
	// recent has every event after recentAfter.
	recent      versionLog
	recentAfter object.Timestamp
	// unrecorded is the last write from before the cluster was finalized.
	unrecorded object.Timestamp
	advance    *Advance
}

// storedEvents describes the segments under eventPrefix.
type storedEvents struct {
	// The store has every event in (After, Through].
	After, Through object.Timestamp
	Size           int64
}

func (s *storedEvents) Code(c *codec.Coder) {
	codec.Uint(c, &s.After)
	codec.Uint(c, &s.Through)
	codec.Int(c, &s.Size)
}

// Advance is the next rise of the position through which an executor has events.
type Advance struct {
	Done chan struct{}
	// Err is valid once Done is closed.
	Err error
}

func formatEventPosition(position object.Timestamp) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(position)))
}

func (e *Executor) loadEventLog() error {
	l, timestamp := &e.events, e.maintenance.header.Timestamp
	data, err := e.config.Store.Get([]byte(storedEventsKey))
	if data != nil {
		err = decodeStored(data, &l.stored)
	}
	if l.stored.Through != timestamp {
		// A release without events wrote the checkpoint.
		l.stored = storedEvents{After: timestamp, Through: timestamp}
	}
	l.recentAfter, l.unrecorded = timestamp, l.stored.After
	return err
}

// recordEvent returns the bytes by which the log has grown in memory.
func (t *task) recordEvent(c *change) (growth int) {
	event, isVisible := object.NewEvent(c.entry.key, t.Version, c.before.record, c.after)
	if !isVisible {
		return 0
	}
	l := &t.executor.events
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t.ClusterVersion < protocol.V6 {
		l.unrecorded = t.Version
		return 0
	}
	number := uint64(event.Size + 1)
	if event.IsDelete {
		number = 0
	}
	l.buffer = append(binary.AppendUvarint(l.buffer[:0], number), event.Key...)
	return appendItem(&l.recent, t.Version, l.buffer)
}

// getEventWrites returns the writes of a checkpoint at timestamp: the new storedEvents, and the segments that it adds and deletes.
func (e *Executor) getEventWrites(timestamp object.Timestamp) (header Pair, segments []Pair, _ error) {
	l, stored := &e.events, &e.events.stored
	l.mutex.Lock()
	added := l.recent.getRange(stored.Through, timestamp)
	stored.After, stored.Through = max(stored.After, min(l.unrecorded, timestamp)), timestamp
	l.mutex.Unlock()
	for _, current := range added {
		stored.Size += int64(len(current.data))
	}
	horizon := timestamp.Add(-object.EventRetention)
	var err error
	if stored.After < horizon || stored.Size > e.config.EventLogSize {
		err = readSnapshot(e.config.Store, func(snapshot Snapshot) error {
			return readKeys(snapshot, eventPrefix, formatEventPosition(stored.After+1), func(key []byte, iterator Iterator) (bool, error) {
				last := object.Timestamp(binary.BigEndian.Uint64(key))
				if last > horizon && stored.Size <= e.config.EventLogSize {
					return false, nil
				}
				stored.After, stored.Size = last, stored.Size-int64(len(iterator.Value()))
				segments = append(segments, Pair{Key: getStoreKey(eventPrefix, string(key))})
				return true, nil
			})
		})
	}
	for _, current := range added {
		segments = append(segments, Pair{getStoreKey(eventPrefix, formatEventPosition(current.last)), current.data})
	}
	return Pair{[]byte(storedEventsKey), codec.Append(nil, stored)}, segments, err
}

// finishCheckpoint releases the events that the store now has.
func (l *eventLog) finishCheckpoint() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recentAfter = l.stored.Through
	l.recent.dropThrough(l.recentAfter)
}

// GetAdvance returns nil if the executor has events through a position above after. Callers share
// the result, because a watermark keeps each waiter for as long as the log is idle.
func (e *Executor) GetAdvance(after object.Timestamp) *Advance {
	l := &e.events
	l.mutex.Lock()
	settled, advance := e.getSettled(), l.advance
	if settled > after {
		advance = nil
	}
	isNew := settled <= after && advance == nil
	if isNew {
		advance = &Advance{Done: make(chan struct{})}
		l.advance = advance
	}
	l.mutex.Unlock()
	if !isNew {
		return advance
	}
	finish := func(err error) {
		l.mutex.Lock()
		l.advance, advance.Err = nil, err
		l.mutex.Unlock()
		close(advance.Done)
	}
	e.applied.Wait(settled+1, func(err error) {
		if err != nil {
			finish(err)
		} else {
			e.config.Stable.Wait(settled+1, finish)
		}
	})
	return advance
}

// HasRecentEvents reports whether ReadEvents is unlikely to read the disk for the position after.
func (e *Executor) HasRecentEvents(after object.Timestamp) bool {
	e.events.mutex.Lock()
	defer e.events.mutex.Unlock()
	return after >= e.events.recentAfter
}

// ReadEvents returns the next events under prefix that follow the position after, and are applied and
// stable (I3). The page's Through is below after if the executor is. It fails with ErrExpired if events are missing.
func (e *Executor) ReadEvents(prefix string, after object.Timestamp) (object.EventPage, error) {
	l, reader := &e.events, eventReader{executor: e, prefix: prefix, after: after}
	reader.page.Through = e.getSettled()
	l.mutex.Lock()
	start, isRecent := l.unrecorded, after >= l.recentAfter
	var segments []segment
	if isRecent {
		segments = l.recent.getRange(after, reader.page.Through)
	}
	l.mutex.Unlock()
	var err error
	if !isRecent && after >= start {
		start, err = reader.readStore()
	}
	for index, hasRoom := 0, true; index < len(segments) && hasRoom && err == nil; index++ {
		hasRoom, err = reader.addSegment(segments[index].data)
	}
	switch {
	case err != nil:
		return object.EventPage{}, e.wrapReadError(err)
	case after < start:
		return object.EventPage{}, fmt.Errorf("cursor %d is older than the events, which start after %d: %w", after, start, object.ErrExpired)
	}
	return object.MergeEventPages(reader.page), nil
}

type eventReader struct {
	executor          *Executor
	prefix            string
	after             object.Timestamp
	page              object.EventPage
	size, scannedSize int
}

// readStore returns the position after which the store has every event.
func (r *eventReader) readStore() (object.Timestamp, error) {
	var stored storedEvents
	err := readSnapshot(r.executor.config.Store, func(snapshot Snapshot) error {
		err := readPrefix(snapshot, storedEventsKey, "", func(_, value []byte) (bool, error) { return false, decodeStored(value, &stored) })
		if err != nil || r.after < stored.After {
			return err
		}
		r.page.Through = stored.Through
		return readPrefix(snapshot, eventPrefix, formatEventPosition(r.after+1), func(_, value []byte) (bool, error) { return r.addSegment(value) })
	})
	return stored.After, err
}

var errMalformedEvent = errors.Join(errors.New("a segment of events is malformed"), object.ErrCorrupt)

// addSegment reports whether the page has room for another. After a split the store also has the events of other partitions.
func (r *eventReader) addSegment(data []byte) (hasRoom bool, _ error) {
	r.scannedSize += len(data)
	var last object.Timestamp
	for len(data) > 0 {
		version, payload, remainder, ok := splitItem(data)
		number, length := binary.Uvarint(payload)
		if !ok || length <= 0 {
			return false, errMalformedEvent
		}
		data, last = remainder, version
		if key := payload[length:]; version > r.after && string(key[:min(len(key), len(r.prefix))]) == r.prefix {
			event := object.Event{Key: string(key), Version: version, Size: max(int64(number)-1, 0), IsDelete: number == 0}
			if r.executor.OwnsKey(event.Key) {
				r.page.Events, r.size = append(r.page.Events, event), r.size+object.GetEventSize(&event)
			}
		}
	}
	hasRoom = r.size < object.MaxEventPageSize && r.scannedSize < maxScannedEventSize
	if !hasRoom {
		r.page.Through = last
	}
	return hasRoom, nil
}
