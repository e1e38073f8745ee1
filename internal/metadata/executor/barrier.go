package executor

import (
	"cmp"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// findBarrier returns the timestamp that a read of the keys that isRead selects must
// wait for. It searches without the mutex, which execution and receipts need.
func (e *Executor) findBarrier(reported object.Timestamp, isRead func(cachelease.Change) bool) object.Timestamp {
	e.mutex.Lock()
	batches := slices.Clone(e.pending.batches)
	e.mutex.Unlock()
	var barrier object.Timestamp
	isNeeded := false
	for _, batch := range slices.Backward(batches) {
		if batch.timestamp > reported || isNeeded && batch.timestamp <= barrier {
			continue
		}
		for _, change := range batch.changes {
			if change.Kind == cachelease.ChangeLayout || !isRead(change) {
				continue
			}
			barrier = max(barrier, batch.timestamp)
			// A parent that exists is created only after a deletion, which is a change of its own.
			isNeeded = isNeeded || change.Kind != cachelease.ChangeParent || !e.isKnownToExist(change.Key, e.applied.Get())
			if isNeeded {
				break
			}
		}
	}
	if !isNeeded {
		return 0
	}
	return barrier
}

// isKnownToExist reports whether memory has a record of key at timestamp at.
func (e *Executor) isKnownToExist(key string, at object.Timestamp) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	record, _, _ := e.findRecord(key, at)
	return record != nil
}

// maxEarlyReadCount bounds the reads that wait for a snapshot above the reported watermark.
const maxEarlyReadCount = 1 << 14

// WaitForSnapshot calls done once timestamp at is applied. A caller may name a timestamp that
// the log never reaches, so such waits have their own limit and cannot displace others (I8).
func (e *Executor) WaitForSnapshot(at, reported object.Timestamp, done func(error)) {
	if at <= max(reported, e.applied.Get()) {
		e.applied.Wait(at, done)
		return
	}
	if err := e.earlyReads.Acquire(0); err != nil {
		done(err)
		return
	}
	e.applied.Wait(at, func(err error) {
		e.earlyReads.Release(0)
		done(err)
	})
}

// newStableRead returns the callback of a wait for the log. It runs read through spawn,
// and calls done once the timestamp that read returns, even with an error, is stable (I3).
func newStableRead[T any](
	e *Executor, spawn func(func()), done func(T, error), read func() (T, object.Timestamp, error),
) func(error) {
	return func(err error) {
		var zero T
		if err != nil {
			done(zero, err)
			return
		}
		spawn(func() {
			result, seen, err := read()
			e.config.Stable.Wait(seen, func(waitErr error) { done(result, cmp.Or(waitErr, err)) })
		})
	}
}
