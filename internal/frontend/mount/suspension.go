package mount

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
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
	results []*fstree.Record
	pending *file
	// lookup is set once only the validation of the directory remains.
	lookup *lookupResult
}

// addResults applies H14: a read that was sent before the request began answers it only under a lease.
func (s *suspension) addResults(results []clientcore.Object, sentAt time.Duration) {
	for index := range results {
		if s.startedAt <= sentAt || s.startedAt < results[index].ValidUntil {
			s.results = slices.Insert(s.results, 0, (*fstree.Record)(&results[index]))
		}
	}
}

// dropEarlierResults makes a suspendable lookup read its directory after its name.
func dropEarlierResults(r *request) {
	if state, isSuspendable := r.State.(*suspension); isSuspendable && state != notSuspended && state.lookup == nil {
		state.results = nil
	}
}

// keepLookupResult saves result for the later runs of a suspendable lookup. They
// use only states that are current after this call.
func keepLookupResult(r *request, result *lookupResult) {
	if state, isSuspendable := r.State.(*suspension); isSuspendable && state.lookup == nil {
		r.State = &suspension{startedAt: clock.Now(), lookup: new(*result)}
	}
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

// getFresh returns the latest result for key, which may be nil, and whether it may answer r.
func (v *volume) getFresh(r *request, key string) (*fstree.Record, bool) {
	if state, isSuspendable := r.State.(*suspension); isSuspendable {
		for _, result := range state.results {
			if result.Key == v.getStoredKey(key) {
				return result, true
			}
		}
	}
	return v.getCached(key)
}

// startRead reads keys, and then resumes suspended unless that is nil. With needsContent
// it gets what an open of the last key needs, even if the node must fetch that.
func (v *volume) startRead(suspended *request, needsContent bool, keys ...string) {
	reads := v.newPrefetches(keys)
	recent, _ := v.getCached(keys[len(keys)-1])
	if needsContent {
		read := &reads[len(keys)-1]
		read.Length, read.IsOptional, read.Pin = getOpenLength(recent), false, true
	}
	lastKey, sentAt := keys[len(keys)-1], clock.Now()
	// Only the keys of directories are needed by many requests at a time.
	isShared := reads[len(keys)-1].NeedsValidity && recent != nil && recent.ValidUntil != 0
	if isShared && v.sharedReads.tryJoin(lastKey, suspended) {
		return
	}
	finish := func(results []clientcore.Object, _ error) {
		if isShared {
			for _, joined := range v.sharedReads.takeRequests(lastKey) {
				resumeRequest(joined, results, sentAt)
			}
		}
		resumeRequest(suspended, results, sentAt)
	}
	v.readCount.Add(1)
	isSent := v.client.TryReadMany(reads, finish)
	if !isSent {
		finish(nil, nil)
	}
}

// sharedReadTable has the requests that wait for another's read, by its last key. Without it,
// a late reply makes every request read every directory on its path.
type sharedReadTable struct {
	mutex    sync.Mutex
	requests map[string][]*request
}

// tryJoin returns false if the caller must read key, and call takeRequests afterwards.
func (t *sharedReadTable) tryJoin(key string, suspended *request) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requests == nil {
		t.requests = make(map[string][]*request)
	}
	joined, isInFlight := t.requests[key]
	if isInFlight {
		joined = append(joined, suspended)
	}
	t.requests[key] = joined
	return isInFlight
}

func (t *sharedReadTable) takeRequests(key string) []*request {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer delete(t.requests, key)
	return t.requests[key]
}

// resumeRequest runs suspended again, unless that is nil. Without results it blocks, and so
// gets the client's retries and errors.
func resumeRequest(suspended *request, results []clientcore.Object, sentAt time.Duration) {
	switch {
	case suspended == nil:
	case len(results) == 0:
		suspended.ResumeBlocking()
	default:
		suspended.State.(*suspension).addResults(results, sentAt)
		suspended.Resume()
	}
}

// prefetchPredicted reads the keys that have no fresh result. Each has a request of
// its own, so that a write of a key that nobody needs delays no other.
func (v *volume) prefetchPredicted(keys []string) {
	for _, key := range keys {
		switch _, isFresh := v.getCached(key); {
		case isFresh:
		case fstree.IsDirectoryKey(key):
			v.startRead(nil, false, key, fstree.GetOtherTypeKey(key))
		default:
			v.startRead(nil, false, key)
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
	v.startRead(suspended, needsContent, keys...)
}
