package backend

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/namespace"
)

// The prefix of a volume need not exist, and the first create makes it. Once it has existed,
// a create must not bring it back after a removal or rename.

// IsLastingRoot reports whether info, that of prefix, describes a directory that only its user removes.
// An implicit one below a bucket is pruned with its last key, and the next create must restore it.
func IsLastingRoot(prefix string, info *clientcore.Info) bool {
	return info.Version != 0 && (!namespace.IsImplicit(prefix, info) || object.GetParent(prefix) == "")
}

// rootObservation orders the states of the root that concurrent requests have read.
type rootObservation struct {
	mutex   sync.Mutex
	version atomic.Uint64
}

// ObserveRoot makes HasSeenRoot follow the latest existing state of the root.
func (s *Store) ObserveRoot(info *clientcore.Info) {
	if uint64(info.Version) <= s.lastRoot.version.Load() {
		return
	}
	s.lastRoot.mutex.Lock()
	defer s.lastRoot.mutex.Unlock()
	if uint64(info.Version) > s.lastRoot.version.Load() {
		s.HasSeenRoot.Store(IsLastingRoot(s.Prefix, info))
		s.lastRoot.version.Store(uint64(info.Version))
	}
}

// LookUpRoot gives a new worker what its predecessor may have seen.
func (s *Store) LookUpRoot(w waiter) error {
	if s.Prefix == "" || s.HasSeenRoot.Load() {
		return nil
	}
	results, err := s.Client.ReadMany(w.GetContext(), clientcore.ReadRequest{Key: s.Prefix})
	if err == nil {
		s.ObserveRoot(&results[0].Info)
	}
	return err
}

// RequireRoot returns the conditions that mutations need in addition to those on their other directories.
func (s *Store) RequireRoot(mutations []clientcore.Mutation) []clientcore.Condition {
	if s.Prefix == "" || !s.HasSeenRoot.Load() || !slices.ContainsFunc(mutations, func(mutation clientcore.Mutation) bool {
		key := mutation.GetKey()
		return key == s.Prefix || object.GetParent(key) == s.Prefix
	}) {
		return nil
	}
	return []clientcore.Condition{clientcore.IfExists(s.Prefix)}
}

// ExplainRootConflict returns err, the result of a commit, or ENOENT if the absence of the root has caused it.
func (s *Store) ExplainRootConflict(w waiter, err error) error {
	if s.Prefix == "" || GetConflictKey(err) != s.Prefix {
		return err
	}
	page, listErr := s.Client.List(w.GetContext(), clientcore.ListRequest{Prefix: s.Prefix, Limit: 1})
	switch {
	case listErr != nil:
		return listErr
	case len(page.Entries) == 0 && !page.HasMore:
		return unix.ENOENT
	case len(page.Entries) > 0 && page.Entries[0].Key != s.Prefix:
		// Only the marker is missing, and the next attempt restores it.
		s.HasSeenRoot.Store(false)
	}
	return err
}
