package mount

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

// isLastingRoot reports whether info, that of prefix, describes a directory that only its user removes.
// An implicit one below a bucket is pruned with its last key, and the next create must restore it.
func isLastingRoot(prefix string, info *clientcore.Info) bool {
	return info.Version != 0 && (!namespace.IsImplicit(prefix, info) || object.GetParent(prefix) == "")
}

// rootObservation orders the states of the root that concurrent requests have read.
type rootObservation struct {
	mutex   sync.Mutex
	version atomic.Uint64
}

// observeRoot makes hasSeenRoot follow the latest existing state of the root.
func (v *volume) observeRoot(info *clientcore.Info) {
	if uint64(info.Version) <= v.lastRoot.version.Load() {
		return
	}
	v.lastRoot.mutex.Lock()
	defer v.lastRoot.mutex.Unlock()
	if uint64(info.Version) > v.lastRoot.version.Load() {
		v.hasSeenRoot.Store(isLastingRoot(v.prefix, info))
		v.lastRoot.version.Store(uint64(info.Version))
	}
}

// lookUpRoot gives a new worker what its predecessor may have seen.
func (v *volume) lookUpRoot(w waiter) error {
	if v.prefix == "" || v.hasSeenRoot.Load() {
		return nil
	}
	results, err := v.client.ReadMany(w.GetContext(), clientcore.ReadRequest{Key: v.prefix})
	if err == nil {
		v.observeRoot(&results[0].Info)
	}
	return err
}

// requireRoot returns the conditions that mutations need in addition to those on their other directories.
func (v *volume) requireRoot(mutations []clientcore.Mutation) []clientcore.Condition {
	if v.prefix == "" || !v.hasSeenRoot.Load() || !slices.ContainsFunc(mutations, func(mutation clientcore.Mutation) bool {
		key := mutation.GetKey()
		return key == v.prefix || object.GetParent(key) == v.prefix
	}) {
		return nil
	}
	return []clientcore.Condition{clientcore.IfExists(v.prefix)}
}

// explainRootConflict returns err, the result of a commit, or ENOENT if the absence of the root has caused it.
func (v *volume) explainRootConflict(w waiter, err error) error {
	if v.prefix == "" || getConflictKey(err) != v.prefix {
		return err
	}
	page, listErr := v.client.List(w.GetContext(), clientcore.ListRequest{Prefix: v.prefix, Limit: 1})
	switch {
	case listErr != nil:
		return listErr
	case len(page.Entries) == 0 && !page.HasMore:
		return unix.ENOENT
	case len(page.Entries) > 0 && page.Entries[0].Key != v.prefix:
		// Only the marker is missing, and the next attempt restores it.
		v.hasSeenRoot.Store(false)
	}
	return err
}
