package backend

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// InheritAccess completes attributes, which are those of at, from the committed directories.
// It follows a directory that has been renamed since the object was read.
func (s *Store) InheritAccess(w waiter, at fstree.Address, attributes *clientcore.Attributes) error {
	key, reader := at.Key, AncestorReader{Store: s}
	for attributes.Mode == 0 && at.Ancestors != nil {
		at = at.GetParent()
		directory, err := reader.FetchAncestor(w, at.Key)
		if err == nil && directory.FileID != at.FileID {
			if r, isRequest := w.(*request); isRequest && r.State != nil {
				return new(MissError)
			}
			directory, err = s.Resolve(w, &at, s.Fetch)
			reader.results = nil
		}
		if err != nil {
			return err
		}
		if !directory.Exists() {
			// What a deleted directory denied is unknown.
			attributes.InheritAccess(key, &clientcore.Attributes{Mode: 0o700})
		}
		attributes.InheritAccess(key, &directory.Attributes)
	}
	return reader.InheritAccessAbove(w, at.Key, key, attributes)
}

// AncestorReader serves one walk toward the root.
type AncestorReader struct {
	Store *Store
	// results has its latest round trip, whose leases may have ended before the reply arrived.
	results []*fstree.Record
}

// InheritAccessAbove considers only the ancestors of start, which is key or an ancestor of it.
func (a *AncestorReader) InheritAccessAbove(w waiter, start, key string, attributes *clientcore.Attributes) error {
	for ancestor := start; attributes.Mode == 0 && ancestor != ""; {
		ancestor = object.GetParent(ancestor)
		directory, err := a.FetchAncestor(w, ancestor)
		if err != nil {
			return err
		}
		attributes.InheritAccess(key, &directory.Attributes)
	}
	return nil
}

// FetchAncestor is FetchOrMiss, and uses a round trip for the directories above key too.
func (a *AncestorReader) FetchAncestor(w waiter, key string) (*fstree.Record, error) {
	s := a.Store
	r, isRequest := w.(*request)
	if !isRequest {
		return s.Fetch(w, key)
	}
	recent, isFresh := s.GetFresh(r, key)
	if isFresh {
		return recent, nil
	}
	for _, result := range a.results {
		if result.Key == s.GetStoredKey(key) {
			return result, nil
		}
	}
	var keys []string
	for ancestor := key; ancestor != "" && (recent == nil || recent.Mode == 0); {
		ancestor = object.GetParent(ancestor)
		recent, isFresh = s.GetFresh(r, ancestor)
		if !isFresh {
			keys = append(keys, ancestor)
		}
	}
	results, err := s.PrefetchAll(r, append(keys, key)...)
	if err != nil {
		return nil, err
	}
	a.results = results
	return results[len(keys)], nil
}

// FetchDirectories returns the current states of the directory key and of those above it, and of the
// files that would hide them. r must not be suspendable.
func (s *Store) FetchDirectories(r *request, key string) (results []*fstree.Record, _ error) {
	keys, areFresh := s.AppendDirectoryKeys(nil, key), true
	for key != "" {
		key = object.GetParent(key)
		keys = s.AppendDirectoryKeys(keys, key)
	}
	for _, key := range keys {
		cached, isFresh := s.GetCached(key)
		results, areFresh = append(results, cached), areFresh && isFresh
	}
	if areFresh {
		return results, nil
	}
	return s.PrefetchAll(r, keys...)
}

// AppendDirectoryKeys appends the keys that the lookup of the directory key needs.
func (s *Store) AppendDirectoryKeys(keys []string, key string) []string {
	if len(key) > len(s.Prefix) {
		return append(keys, key, fstree.GetOtherTypeKey(key))
	}
	return append(keys, key)
}

// CheckEffectiveOpen is CheckOpen with inherited access.
func (s *Store) CheckEffectiveOpen(w waiter, caller *fuse.Caller, at fstree.Address, info clientcore.Info, flags uint32) error {
	err := s.InheritAccess(w, at, &info.Attributes)
	if err != nil {
		return err
	}
	return permission.CheckOpen(caller, at.Key, &info, flags)
}
