package executor

import (
	"cmp"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	maxSessionCount = 64
	// sessionTimeout is the idle time after which a session ends.
	sessionTimeout = 2 * time.Minute
)

// session keeps a partition snapshot open between the pages of a scan.
type session struct {
	*partitionSnapshot
	usedAt time.Duration
}

// Cursor selects a page of a session.
type Cursor struct {
	// Session is a random number that the reader chooses.
	Session uint64
	// After is the last key of the previous page. If empty, it opens the session.
	After string
}

// Code implements codec.Message.
func (u *Cursor) Code(c *codec.Coder) {
	codec.Fixed64(c, &u.Session)
	codec.String(c, &u.After)
}

// areSessionsFull reports whether the sessions have reached their count or their memory. The caller holds mutex.
func (e *Executor) areSessionsFull() bool {
	const minSizeLimit = 32 << 20
	var size int64
	for _, existing := range e.sessions {
		size += existing.frozenSize
	}
	return len(e.sessions) >= maxSessionCount || size >= max(2*e.table.getHistoryLimit(), minSizeLimit)
}

func (e *Executor) getSession(
	now time.Duration, cursor Cursor, prefix string, at object.Timestamp,
) (*partitionSnapshot, error) {
	e.mutex.Lock()
	existing, count, isFull := e.sessions[cursor.Session], len(e.sessions), e.areSessionsFull()
	if existing != nil {
		existing.usedAt = now
	}
	e.mutex.Unlock()
	switch {
	case existing != nil:
		return existing.partitionSnapshot, nil
	case cursor.After != "":
		return nil, fmt.Errorf("scan session %x has ended: %w", cursor.Session, object.ErrExpired)
	case isFull:
		return nil, fmt.Errorf("partition %v has %d open scans: %w", e.config.Partition, count, object.ErrOverloaded)
	}
	v, err := e.openScanSnapshot(prefix, at)
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	existing = e.sessions[cursor.Session]
	if existing != nil {
		v.snapshot.Close()
		return existing.partitionSnapshot, nil
	}
	e.sessions[cursor.Session] = &session{partitionSnapshot: v, usedAt: now}
	return v, nil
}

// RetainSession opens or renews a session as Scan does, and reads nothing.
func (e *Executor) RetainSession(now time.Duration, cursor Cursor, prefix string, at object.Timestamp) error {
	_, err := e.getSession(now, cursor, prefix, at)
	return err
}

// EndSession lets the next Maintain release a session.
func (e *Executor) EndSession(id uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if existing := e.sessions[id]; existing != nil {
		// The last page may be requested again, so the session lingers.
		existing.usedAt -= sessionTimeout - time.Second
	}
}

func (e *Executor) expireSessions(now time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for id, existing := range e.sessions {
		if now-existing.usedAt >= sessionTimeout {
			delete(e.sessions, id)
			existing.snapshot.Close()
		}
	}
}

// Scan returns a page of the records under prefix at the applied timestamp at.
// An empty page is the last.
func (e *Executor) Scan(now time.Duration, cursor Cursor, prefix string, at object.Timestamp) (records []object.KeyedRecord, err error) {
	v, err := e.getSession(now, cursor, prefix, at)
	if err != nil {
		return nil, err
	}
	size, reader := 0, object.TreeReader{Loader: newSnapshotLoader(v.snapshot)}
	_, err = v.walk(prefix, cursor.After+"\x00", true, func(key string, record *object.Record) string {
		record = reader.FlattenRecord(record)
		records = append(records, object.KeyedRecord{Key: key, Record: record})
		size += len(key) + record.GetMemorySize()
		if size >= e.config.PageSize {
			return ""
		}
		return key + "\x00"
	})
	err = cmp.Or(err, reader.Err)
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	if len(records) == 0 {
		e.EndSession(cursor.Session)
	}
	return records, nil
}
