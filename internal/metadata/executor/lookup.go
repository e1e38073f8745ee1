package executor

import (
	"cmp"
	"errors"
	"math"

	"tierstore.example/tierstore/internal/base/object"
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
	mark, applied := e.pending.marks[key], e.applied.Get()
	record, version, isResident := e.findRecord(key, Latest)
	e.mutex.Unlock()
	ok = isResident && version <= e.config.Stable.Get()
	if record == nil && mark.parents.last != 0 {
		mark.writes.include(mark.parents.first)
		mark.writes.include(mark.parents.last)
	}
	return record, ok && mark.writes.getBarrier(reported) <= applied
}

// IsSettled reports whether record is the stable record of key and no later one
// is applied or pending, reported or not (H13, H19).
func (e *Executor) IsSettled(key string, record *object.Record) bool {
	e.mutex.Lock()
	mark, applied := e.pending.marks[key], e.applied.Get()
	latest, version, isResident := e.findRecord(key, Latest)
	e.mutex.Unlock()
	if record != nil {
		mark.parents = span{}
	}
	return isResident && mark.getLast() <= applied && latest.GetRevision() == record.GetRevision() && version <= e.config.Stable.Get()
}

// IsResident reports whether a Lookup of key is unlikely to read the disk.
func (e *Executor) IsResident(key string, at object.Timestamp) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, _, isResident := e.findRecord(key, at)
	return isResident && at >= e.floor
}

// Lookup calls done with the record of key at snapshot at, or at Latest with a
// record that is at least as new as any that is stable now. Writes that arrive
// later do not extend the wait. It may read the disk.
func (e *Executor) Lookup(key string, at, reported object.Timestamp, done func(*object.Record, error)) {
	if at != Latest {
		e.WaitForSnapshot(at, reported, func(err error) {
			if err != nil {
				done(nil, err)
			} else {
				e.lookupAfter(key, at, 0, 0, done)
			}
		})
		return
	}
	e.mutex.Lock()
	mark := e.pending.marks[key]
	e.mutex.Unlock()
	e.lookupAfter(key, at, mark.writes.getBarrier(reported), mark.parents.getBarrier(reported), done)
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
		case errors.Is(err, object.ErrExpired):
			record, version, err = e.readPastRecord(key, at)
			e.config.Stable.Wait(version, func(waitErr error) { done(record, cmp.Or(waitErr, err)) })
		case err != nil:
			done(nil, err)
		case record == nil && mayBeCreated:
			e.lookupAfter(key, at, parentBarrier, 0, done)
		default:
			e.config.Stable.Wait(version, func(err error) { done(record, err) })
		}
	})
}
