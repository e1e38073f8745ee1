package backend

import (
	"slices"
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

// AddResults keeps those of results that can answer the request.
func (s *Suspension) AddResults(results []clientcore.Object, sentAt time.Duration) {
	for index := range results {
		if canAnswer(&results[index], sentAt, s.StartedAt) {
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

// CallResults is the CallState of a lookup or an open whose system call has already read its path.
type CallResults struct {
	// Name is empty, or has the state of the last name. Directories is empty, or has the result of
	// a FetchDirectories that began after that was read.
	Name, Directories []*fstree.Record
}

// GetCallFile returns the file with the identity at that the call of r has read with its content, or nil.
func GetCallFile(r *request, at fstree.Address) *fstree.Record {
	results, hasResults := r.CallState.(*CallResults)
	if !hasResults || len(results.Name) == 0 {
		return nil
	}
	if file := results.Name[len(results.Name)-1]; file.Key == at.Key && file.FileID == at.FileID && file.Exists() && file.IsComplete() {
		return file
	}
	return nil
}

// GetFresh returns the latest result for key, which may be nil, and whether it may answer r.
func (s *Store) GetFresh(r *request, key string) (*fstree.Record, bool) {
	var sources [3][]*fstree.Record
	if results, hasResults := r.CallState.(*CallResults); hasResults {
		sources[0], sources[1] = results.Name, results.Directories
	}
	if state, isSuspendable := r.State.(*Suspension); isSuspendable {
		sources[2] = state.Results
	}
	for _, results := range sources {
		for _, result := range results {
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
	// Only the keys of directories are needed by many requests at a time.
	isShared := reads[len(keys)-1].NeedsValidity && recent != nil && recent.ValidUntil != 0
	done := func(results []clientcore.Object, sentAt time.Duration) { resumeRequest(suspended, results, sentAt) }
	if isShared {
		s.startSharedRead(reads, done)
	} else {
		s.tryRead(reads, done)
	}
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
