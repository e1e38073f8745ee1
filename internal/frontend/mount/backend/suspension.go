package backend

import (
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

// MissError names the keys that a suspendable request needs, or none if it must block.
type MissError struct{ Keys []string }

func (*MissError) Error() string { return "the request needs a read" }

// Suspension is the State of a request that returns a MissError instead of blocking.
type Suspension struct {
	// StartedAt is a clock time inside the caller's system call.
	StartedAt time.Duration
	// Results were current at some time after StartedAt.
	Results []*fstree.Record
	// Pending is the open file that keepPendingFile has kept, or nil.
	Pending any
	// Lookup is set once only the validation of the directory remains.
	Lookup any
}

// AddResults applies H14: a read that was sent before the request began answers it only under a lease.
func (s *Suspension) AddResults(results []clientcore.Object, sentAt time.Duration) {
	for index := range results {
		if s.StartedAt <= sentAt || s.StartedAt < results[index].ValidUntil {
			s.Results = slices.Insert(s.Results, 0, (*fstree.Record)(&results[index]))
		}
	}
}

// DropEarlierResults makes a suspendable lookup read its directory after its name.
func DropEarlierResults(r *request) {
	if state, isSuspendable := r.State.(*Suspension); isSuspendable && state != NotSuspended && state.Lookup == nil {
		state.Results = nil
	}
}

// NotSuspended is the State of a suspendable request before its first miss.
var NotSuspended = new(Suspension)

// GetFresh returns the latest result for key, which may be nil, and whether it may answer r.
func (s *Store) GetFresh(r *request, key string) (*fstree.Record, bool) {
	if state, isSuspendable := r.State.(*Suspension); isSuspendable {
		for _, result := range state.Results {
			if result.Key == s.GetStoredKey(key) {
				return result, true
			}
		}
	}
	return s.GetCached(key)
}

// startRead reads keys, and then resumes suspended unless that is nil. With needsContent
// it gets what an open of the last key needs, even if the node must fetch that.
func (s *Store) startRead(suspended *request, needsContent bool, keys ...string) {
	reads := s.NewPrefetches(keys)
	recent, _ := s.GetCached(keys[len(keys)-1])
	if needsContent {
		read := &reads[len(keys)-1]
		read.Length, read.IsOptional, read.Pin = GetOpenLength(recent), false, true
	}
	lastKey, sentAt := keys[len(keys)-1], clock.Now()
	// Only the keys of directories are needed by many requests at a time.
	isShared := reads[len(keys)-1].NeedsValidity && recent != nil && recent.ValidUntil != 0
	if isShared && s.sharedReads.tryJoin(lastKey, suspended) {
		return
	}
	finish := func(results []clientcore.Object, _ error) {
		if isShared {
			for _, joined := range s.sharedReads.takeRequests(lastKey) {
				resumeRequest(joined, results, sentAt)
			}
		}
		resumeRequest(suspended, results, sentAt)
	}
	s.ReadCount.Add(1)
	isSent := s.Client.TryReadMany(reads, finish)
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
		suspended.State.(*Suspension).AddResults(results, sentAt)
		suspended.Resume()
	}
}

// PrefetchPredicted reads the keys that have no fresh result. Each has a request of
// its own, so that a write of a key that nobody needs delays no other.
func (s *Store) PrefetchPredicted(keys []string) {
	for _, key := range keys {
		switch _, isFresh := s.GetCached(key); {
		case isFresh:
		case fstree.IsDirectoryKey(key):
			s.startRead(nil, false, key, fstree.GetOtherTypeKey(key))
		default:
			s.startRead(nil, false, key)
		}
	}
}

// Suspend reads the keys that r has missed, and then runs it again.
func (s *Store) Suspend(r *request, needsContent bool, keys []string) {
	suspended := r.Suspend()
	if suspended == nil {
		return
	} else if len(keys) == 0 {
		suspended.ResumeBlocking()
		return
	}
	if suspended.State == NotSuspended {
		suspended.State = &Suspension{StartedAt: clock.Now()}
	}
	s.startRead(suspended, needsContent, keys...)
}
