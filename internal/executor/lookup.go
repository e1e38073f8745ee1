package executor

import (
	"fmt"
	"math"

	"tierstore.example/tierstore/internal/object"
)

// Latest is the timestamp of a read that has no snapshot.
const Latest = object.Timestamp(math.MaxUint64)

// The read methods take reported, the highest timestamp whose receipt the
// process has reported. The caller must load it after it has checked its lease,
// and check the lease after the request has arrived (I4).

// TryLookup is a Lookup of the latest record that returns false instead of
// waiting for the log or the disk.
func (e *Executor) TryLookup(key string, reported object.Timestamp) (record *object.Record, ok bool) {
	e.mutex.Lock()
	mark, applied, item := e.pending.marks[key], e.applied.Get(), e.overlay.latest[key]
	e.mutex.Unlock()
	if item != nil {
		record, ok = item.record, item.getVersion() <= e.config.Stable.Get()
	} else {
		record, ok = e.getCached(key)
	}
	if record == nil && mark.parents.last != 0 {
		mark.writes.include(mark.parents.first)
		mark.writes.include(mark.parents.last)
	}
	return record, ok && mark.writes.getBarrier(reported) <= applied
}

// readRecord returns the record of key at timestamp at, and the position that
// must be stable before a client sees it. Everything in the store is stable.
func (e *Executor) readRecord(key string, at object.Timestamp) (*object.Record, object.Timestamp, error) {
	e.mutex.Lock()
	item := e.overlay.find(key, at)
	e.mutex.Unlock()
	if item != nil {
		return item.record, item.getVersion(), nil
	}
	record, err := e.getStored(key)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err == nil {
		err = e.checkRetained(at)
	}
	return record, 0, err
}

func (e *Executor) checkRetained(at object.Timestamp) error {
	if at < e.floor {
		return fmt.Errorf("snapshot at log time %v is older than the history, which starts at %v: %w",
			at.GetLogTime(), e.floor.GetLogTime(), object.ErrExpired)
	}
	return nil
}

// Peek returns the latest applied record, which may be neither fresh nor stable.
func (e *Executor) Peek(key string) (*object.Record, error) {
	record, _, err := e.readRecord(key, Latest)
	return record, err
}

// Lookup calls done with the record of key at snapshot at, or at Latest with a
// record that is at least as new as any that is stable now. Writes that arrive
// later do not extend the wait. It may read the disk.
func (e *Executor) Lookup(key string, at, reported object.Timestamp, done func(*object.Record, error)) {
	barrier, parentBarrier := at, at
	if at == Latest {
		e.mutex.Lock()
		mark := e.pending.marks[key]
		e.mutex.Unlock()
		barrier, parentBarrier = mark.writes.getBarrier(reported), mark.parents.getBarrier(reported)
	}
	e.lookupAfter(key, at, barrier, parentBarrier, done)
}

func (e *Executor) lookupAfter(key string, at, barrier, parentBarrier object.Timestamp, done func(*object.Record, error)) {
	e.applied.Wait(barrier, func(err error) {
		var record *object.Record
		var version object.Timestamp
		mayBeCreated := parentBarrier > e.applied.Get()
		if err == nil {
			record, version, err = e.readRecord(key, at)
		}
		switch {
		case err != nil:
			done(nil, err)
		case record == nil && mayBeCreated:
			e.lookupAfter(key, at, parentBarrier, 0, done)
		default:
			e.config.Stable.Wait(version, func(err error) { done(record, err) })
		}
	})
}

// ScanInline returns the records with inline bytes after key after, up to about maxSize bytes.
func (e *Executor) ScanInline(after string, maxSize int) (records []object.KeyedRecord, err error) {
	snapshot, err := e.config.Store.NewSnapshot()
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	defer snapshot.Close()
	// Reading the store directly keeps these records out of the cache.
	err = readPrefix(snapshot, inlinePrefix, after+"\x00", func(key, _ []byte) (bool, error) {
		entry := object.KeyedRecord{Key: string(key)}
		e.mutex.Lock()
		item := e.overlay.latest[entry.Key]
		e.mutex.Unlock()
		if item != nil {
			entry.Record = item.record
		} else if entry.Record, err = e.loadRecord(entry.Key); err != nil {
			return false, err
		}
		if entry.Record.GetInlineSize() > 0 {
			records, maxSize = append(records, entry), maxSize-entry.Record.GetMemorySize()
		}
		return maxSize > 0, nil
	})
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	return records, nil
}
