package backend

import (
	"errors"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

const (
	// SmallFileSize is the largest file that is fetched whole.
	SmallFileSize = 64 << 10
	// maxPrefetchSize is the largest file whose content accompanies its lookup.
	maxPrefetchSize = 32 << 10
)

// GetCached returns the latest result for key, or nil, and whether it is still current (I4).
func (s *Store) GetCached(key string) (_ *fstree.Record, isFresh bool) {
	cached, isFresh := s.Client.GetCached(s.GetStoredKey(key))
	return (*fstree.Record)(cached), isFresh
}

// GetStoredKey maps the root of the whole store, which has no marker, to an
// internal object.
func (s *Store) GetStoredKey(key string) string {
	if key == "" {
		return clientcore.RootKey
	}
	return key
}

// Fetch returns the current state of key, which may be absent.
func (s *Store) Fetch(w waiter, key string) (*fstree.Record, error) {
	recent, isFresh := s.GetCached(key)
	if isFresh {
		return recent, nil
	}
	return s.read(w, clientcore.ReadRequest{Key: s.GetStoredKey(key), IsShared: true})
}

// GetOpenLength returns the length to read of a file whose latest result is recent,
// which may be nil.
func GetOpenLength(recent *fstree.Record) int64 {
	if recent != nil && recent.Size > SmallFileSize {
		return 0
	}
	return SmallFileSize
}

// FetchContent is a linearizable fetch that also gets all of a small file and
// the layout of a large one. known is a version that the caller holds, or nil.
func (s *Store) FetchContent(w waiter, key string, known *fstree.Record) (*fstree.Record, error) {
	recent, isFresh := s.GetCached(key)
	hasKnownContent := known != nil && known.Key == key && known.HasContent()
	switch {
	case isFresh && hasKnownContent && known.Version == recent.Version:
		return known, nil
	case isFresh && recent.IsComplete():
		return recent, nil
	}
	read := clientcore.ReadRequest{Key: s.GetStoredKey(key), Length: GetOpenLength(recent), Pin: true, IsShared: true}
	// A descriptor whose file is being patched must not fetch a long layout after each patch.
	read.IsPinLazy = known != nil && known.HasContent()
	if hasKnownContent && (recent == nil || recent.Version <= known.Version) {
		read.KnownVersion, read.Length = known.Version, GetOpenLength(known)
	}
	current, err := s.read(w, read)
	if err == nil && current.IsUnchanged {
		return known, nil
	}
	return current, err
}

// FetchForReading is FetchContent without a known version.
func (s *Store) FetchForReading(w waiter, key string) (*fstree.Record, error) {
	return s.FetchContent(w, key, nil)
}

func (s *Store) read(w waiter, read clientcore.ReadRequest) (*fstree.Record, error) {
	s.ReadCount.Add(1)
	result, err := s.Client.Read(w.GetContext(), read)
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return nil, err
	}
	return (*fstree.Record)(&result), nil
}

// NewPrefetches returns the reads of a lookup. The content saves the open that usually
// follows a round trip.
func (s *Store) NewPrefetches(keys []string) []clientcore.ReadRequest {
	reads := make([]clientcore.ReadRequest, len(keys))
	for index, key := range keys {
		read := &reads[index]
		read.Key, read.IsShared = s.GetStoredKey(key), true
		if fstree.IsDirectoryKey(key) {
			// Every path needs its directories, so a validity bridges the gaps between their leases.
			recent, _ := s.GetCached(key)
			read.NeedsValidity = recent != nil && (recent.Exists() || len(key) <= len(s.Prefix))
		} else {
			read.Length, read.IsOptional = maxPrefetchSize, true
			// The absence of a file that would hide a directory is needed for as long.
			read.NeedsValidity = index > 0 && reads[index-1].NeedsValidity && keys[index-1] == key+"/"
		}
		read.ExtraValidity = object.MaxValidity
	}
	return reads
}

// PrefetchAll reads keys in one round trip, or returns a MissError.
func (s *Store) PrefetchAll(r *request, keys ...string) ([]*fstree.Record, error) {
	if r.State != nil {
		return nil, &MissError{keys}
	}
	objects, err := s.readMany(r.GetContext(), s.NewPrefetches(keys))
	results := make([]*fstree.Record, len(objects))
	for index := range objects {
		results[index] = (*fstree.Record)(&objects[index])
	}
	return results, err
}

// FetchOrMiss is fetch for a request that may be suspendable.
func (s *Store) FetchOrMiss(r *request, key string) (*fstree.Record, error) {
	if recent, isFresh := s.GetFresh(r, key); isFresh {
		return recent, nil
	}
	results, err := s.PrefetchAll(r, key)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// FetchPath returns the file at path, or else the directory, or ENOENT. A file
// hides a directory of the same name.
func (s *Store) FetchPath(r *request, path string, isProbablyFile bool) (*fstree.Record, error) {
	file, isFileFresh := s.GetFresh(r, path)
	if !isFileFresh && isProbablyFile {
		results, err := s.PrefetchAll(r, path)
		if err != nil {
			return nil, err
		}
		file, isFileFresh = results[0], true
	}
	if isFileFresh && file.Exists() {
		return file, nil
	}
	directory, isDirectoryFresh := s.GetFresh(r, path+"/")
	if isFileFresh && isDirectoryFresh {
		return fstree.RequireExisting(directory, nil)
	}
	results, err := s.PrefetchAll(r, path+"/", path)
	if err != nil {
		return nil, err
	} else if results[1].Exists() {
		return results[1], nil
	}
	return fstree.RequireExisting(results[0], nil)
}
