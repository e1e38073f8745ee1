package mount

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
)

// The kernel locks a directory during the lookup of an uncached name, so the
// latency of a lookup bounds the directory's throughput. A lookup therefore
// blocks no goroutine: one that lacks a result is suspended, and runs again on
// the goroutine that receives it. See journal/mount-speed.md.

// missError names the keys that a suspendable request needs, or none if it must block.
type missError struct{ keys []string }

func (*missError) Error() string { return "the request needs a read" }

// suspension is the State of a request that returns a missError instead of blocking.
type suspension struct {
	// startedAt is a clock time inside the caller's system call.
	startedAt time.Duration
	// results were current at some time after startedAt.
	results []*snapshot
	pending *file
}

// keepPendingFile returns the pending file that any run of a lookup has found. It
// may commit after the lookup's read.
func keepPendingFile(r *request, pending *file) *file {
	state, isSuspendable := r.State.(*suspension)
	if !isSuspendable || state == notSuspended && pending == nil {
		return pending
	} else if state == notSuspended {
		state = &suspension{startedAt: clock.Now()}
		r.State = state
	}
	state.pending = cmp.Or(pending, state.pending)
	return state.pending
}

// notSuspended is the State of a suspendable request before its first miss.
var notSuspended = new(suspension)

// flight is a read in progress. Requests that need the same last key share it.
type flight struct {
	sentAt   time.Duration
	requests []*request
}

// flightTable is bounded by the client's windows.
type flightTable struct {
	mutex   sync.Mutex
	flights map[string]*flight
}

// getFresh returns the latest result for key, which may be nil, and whether it may answer r.
func (v *volume) getFresh(r *request, key string) (*snapshot, bool) {
	if state, isSuspendable := r.State.(*suspension); isSuspendable {
		for _, result := range state.results {
			if result.Key == key {
				return result, true
			}
		}
	}
	recent := v.getRecent(key)
	return recent, recent.isFresh()
}

// startFlight reads keys, and then resumes suspended unless that is nil. With
// needsContent it gets what an open of the last key needs, even if the node must fetch that.
func (v *volume) startFlight(suspended *request, needsContent bool, keys ...string) {
	lastKey, started := keys[len(keys)-1], &flight{sentAt: clock.Now()}
	recents, reads := v.newPrefetches(keys)
	recent := recents[len(keys)-1]
	if read := &reads[len(keys)-1]; needsContent {
		read.Length, read.IsOptional, read.Pin = getOpenLength(recent), false, true
	}
	// Without a validity, a request that arrives during a flight cannot use its result (H14).
	isShared := recent != nil && recent.ValidUntil != 0
	v.flights.mutex.Lock()
	joined := started
	if other := v.flights.flights[lastKey]; isShared && other != nil {
		joined = other
	} else if isShared {
		v.flights.flights[lastKey] = started
	}
	if suspended != nil {
		joined.requests = append(joined.requests, suspended)
	}
	v.flights.mutex.Unlock()
	if joined != started {
		return
	}
	finish := func(objects []client.Object, _ error) {
		if last := len(objects) - 1; last >= 0 {
			v.validity.recordResult(&reads[last], &objects[last], clock.Now()-started.sentAt)
		}
		results := v.rememberAll(keys, reads, objects, recents)
		if isShared {
			v.flights.mutex.Lock()
			delete(v.flights.flights, lastKey)
			v.flights.mutex.Unlock()
		}
		for _, waiting := range started.requests {
			started.resume(waiting, results)
		}
	}
	if v.readCount.Add(1); !v.client.TryReadMany(reads, finish) {
		finish(nil, nil)
	}
}

// refresh reads keys with no request waiting.
func (v *volume) refresh(keys ...string) { v.startFlight(nil, false, keys...) }

// resume runs a request again. Without results it blocks, and so gets the client's
// retries and errors.
func (f *flight) resume(suspended *request, results []*snapshot) {
	if len(results) == 0 {
		suspended.ResumeBlocking()
		return
	}
	state := suspended.State.(*suspension)
	for _, result := range results {
		if state.startedAt <= f.sentAt || state.startedAt < result.ValidUntil {
			state.results = slices.Insert(state.results, 0, result)
		}
	}
	suspended.Resume()
}

// prefetchPredicted reads the keys that have no fresh result. Each has a flight of
// its own, so that a write of a key that nobody needs delays no request.
func (v *volume) prefetchPredicted(keys []string) {
	for _, key := range keys {
		switch {
		case v.getRecent(key).isFresh():
		case isDirectoryKey(key):
			v.refresh(key, getOtherTypeKey(key))
		default:
			v.refresh(key)
		}
	}
}

// suspend reads the keys that r has missed, and then runs it again.
func (v *volume) suspend(r *request, needsContent bool, keys []string) {
	suspended := r.Suspend()
	if suspended == nil {
		return
	} else if len(keys) == 0 {
		suspended.ResumeBlocking()
		return
	}
	if suspended.State == notSuspended {
		suspended.State = &suspension{startedAt: clock.Now()}
	}
	v.startFlight(suspended, needsContent, keys...)
}
