package backend

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// maxSharedReadAge is the age from which a read takes no more callers. Its validity may have ended, and
// its node may be slow. See journal/mount-slow-site.md.
const maxSharedReadAge = object.MaxRemoteValidity / 4

// readCallback takes the results of a read that was sent at the clock time sentAt, or none after a failure. It must not block.
type readCallback func(results []clientcore.Object, sentAt time.Duration)

// sharedReadTable has the latest read in flight of each list of keys. Without it, a late
// reply makes every request read every directory on its path.
type sharedReadTable struct {
	mutex sync.Mutex
	reads map[string]*sharedRead
}

type sharedRead struct {
	// startedAt is a clock time.
	startedAt time.Duration
	callbacks []readCallback
}

// joinRead adds done to a read of keys. If that is new, it returns it, and the caller must send it and call finishRead.
func (t *sharedReadTable) joinRead(keys string, now time.Duration, done readCallback) *sharedRead {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if read := t.reads[keys]; read != nil && now-read.startedAt < maxSharedReadAge {
		read.callbacks = append(read.callbacks, done)
		return nil
	}
	if t.reads == nil {
		t.reads = make(map[string]*sharedRead)
	}
	t.reads[keys] = &sharedRead{now, []readCallback{done}}
	return t.reads[keys]
}

func (t *sharedReadTable) finishRead(keys string, read *sharedRead, results []clientcore.Object, sentAt time.Duration) {
	t.mutex.Lock()
	if t.reads[keys] == read {
		delete(t.reads, keys)
	}
	t.mutex.Unlock()
	for _, done := range read.callbacks {
		done(results, sentAt)
	}
}

// tryRead makes one attempt.
func (s *Store) tryRead(reads []clientcore.ReadRequest, done readCallback) {
	s.ReadCount.Add(1)
	sentAt := clock.Now()
	if !s.Client.TryReadMany(reads, func(results []clientcore.Object, _ error) { done(results, sentAt) }) {
		done(nil, sentAt)
	}
}

// startSharedRead is tryRead, but may give done the results of an earlier call. done must apply canAnswer.
func (s *Store) startSharedRead(reads []clientcore.ReadRequest, done readCallback) {
	var builder strings.Builder
	for index := range reads {
		builder.WriteString(reads[index].Key)
		builder.WriteByte(0)
	}
	keys := builder.String()
	if read := s.sharedReads.joinRead(keys, clock.Now(), done); read != nil {
		s.tryRead(reads, func(results []clientcore.Object, sentAt time.Duration) {
			s.sharedReads.finishRead(keys, read, results, sentAt)
		})
	}
}

// canAnswer applies H14: a read that was sent before a request began answers it only under a lease.
func canAnswer(result *clientcore.Object, sentAt, startedAt time.Duration) bool {
	return startedAt <= sentAt || startedAt < result.ValidUntil
}

// getCachedSince returns the states of reads if each was still current at the clock time since, and otherwise nil.
func (s *Store) getCachedSince(reads []clientcore.ReadRequest, since time.Duration) (results []clientcore.Object) {
	for index := range reads {
		cached, _ := s.Client.GetCached(reads[index].Key)
		if cached == nil || cached.ValidUntil <= since {
			return nil
		}
		results = append(results, *cached)
	}
	return results
}

// waitForSharedRead returns results that were current during this call, or nil. Nobody may change them.
func (s *Store) waitForSharedRead(ctx context.Context, reads []clientcore.ReadRequest) []clientcore.Object {
	startedAt, replies := clock.Now(), make(chan []clientcore.Object, 1)
	s.startSharedRead(reads, func(results []clientcore.Object, sentAt time.Duration) {
		if slices.ContainsFunc(results, func(result clientcore.Object) bool { return !canAnswer(&result, sentAt, startedAt) }) {
			results = nil
		}
		replies <- results
	})
	for {
		// The refreshes that are in flight usually arrive first.
		refreshed := s.Client.GetRefreshSignal()
		if results := s.getCachedSince(reads, startedAt); results != nil {
			return results
		}
		select {
		case results := <-replies:
			return results
		case <-refreshed:
		case <-ctx.Done():
			return nil
		}
	}
}

// readMany is Client.ReadMany. In a slow site, calls that read only directories share their requests.
func (s *Store) readMany(ctx context.Context, reads []clientcore.ReadRequest) ([]clientcore.Object, error) {
	// A validity does not cover the changes that write-behind accepts.
	isShared := s.Client.IsSiteSlow() && s.Client.Queue == nil && ctx.Err() == nil &&
		!slices.ContainsFunc(reads, func(read clientcore.ReadRequest) bool { return !read.NeedsValidity })
	if isShared {
		if results := s.waitForSharedRead(ctx, reads); len(results) > 0 {
			return results, nil
		}
	}
	s.ReadCount.Add(1)
	return s.Client.ReadMany(ctx, reads...)
}
