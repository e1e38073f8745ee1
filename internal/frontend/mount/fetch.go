package mount

import (
	"errors"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

const (
	// smallFileSize is the largest file that is fetched whole.
	smallFileSize = 64 << 10
	// maxPrefetchSize is the largest file whose content accompanies its lookup.
	maxPrefetchSize = 32 << 10
)

// getCached returns the latest result for key, or nil, and whether it is still current (I4).
func (v *volume) getCached(key string) (_ *fstree.Record, isFresh bool) {
	cached, isFresh := v.client.GetCached(v.getStoredKey(key))
	return (*fstree.Record)(cached), isFresh
}

// getStoredKey maps the root of the whole store, which has no marker, to an
// internal object.
func (v *volume) getStoredKey(key string) string {
	if key == "" {
		return clientcore.RootKey
	}
	return key
}

// fetch returns the current state of key, which may be absent.
func (v *volume) fetch(w waiter, key string) (*fstree.Record, error) {
	recent, isFresh := v.getCached(key)
	if isFresh {
		return recent, nil
	}
	return v.read(w, clientcore.ReadRequest{Key: v.getStoredKey(key), IsShared: true})
}

// getOpenLength returns the length to read of a file whose latest result is recent,
// which may be nil.
func getOpenLength(recent *fstree.Record) int64 {
	if recent != nil && recent.Size > smallFileSize {
		return 0
	}
	return smallFileSize
}

// fetchContent is a linearizable fetch that also gets all of a small file and
// the layout of a large one. known is a version that the caller holds, or nil.
func (v *volume) fetchContent(w waiter, key string, known *fstree.Record) (*fstree.Record, error) {
	recent, isFresh := v.getCached(key)
	hasKnownContent := known != nil && known.Key == key && known.HasContent()
	switch {
	case isFresh && hasKnownContent && known.Version == recent.Version:
		return known, nil
	case isFresh && recent.IsComplete():
		return recent, nil
	}
	read := clientcore.ReadRequest{Key: v.getStoredKey(key), Length: getOpenLength(recent), Pin: true, IsShared: true}
	// A descriptor whose file is being patched must not fetch a long layout after each patch.
	read.IsPinLazy = known != nil && known.HasContent()
	if hasKnownContent && (recent == nil || recent.Version <= known.Version) {
		read.KnownVersion, read.Length = known.Version, getOpenLength(known)
	}
	current, err := v.read(w, read)
	if err == nil && current.IsUnchanged {
		return known, nil
	}
	return current, err
}

// fetchForReading is fetchContent without a known version.
func (v *volume) fetchForReading(w waiter, key string) (*fstree.Record, error) {
	return v.fetchContent(w, key, nil)
}

func (v *volume) read(w waiter, read clientcore.ReadRequest) (*fstree.Record, error) {
	v.readCount.Add(1)
	result, err := v.client.Read(w.GetContext(), read)
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return nil, err
	}
	return (*fstree.Record)(&result), nil
}

// newPrefetches returns the reads of a lookup. The content saves the open that usually
// follows a round trip.
func (v *volume) newPrefetches(keys []string) []clientcore.ReadRequest {
	reads := make([]clientcore.ReadRequest, len(keys))
	for index, key := range keys {
		read := &reads[index]
		read.Key, read.IsShared = v.getStoredKey(key), true
		if fstree.IsDirectoryKey(key) {
			// Every path needs its directories, so a validity bridges the gaps between their leases.
			recent, _ := v.getCached(key)
			read.NeedsValidity = recent != nil && (recent.Exists() || len(key) <= len(v.prefix))
		} else {
			read.Length, read.IsOptional = maxPrefetchSize, true
			// The absence of a file that would hide a directory is needed for as long.
			read.NeedsValidity = index > 0 && reads[index-1].NeedsValidity && keys[index-1] == key+"/"
		}
		read.ExtraValidity = object.MaxValidity
	}
	return reads
}

// prefetchAll reads keys in one round trip, or returns a missError.
func (v *volume) prefetchAll(r *request, keys ...string) ([]*fstree.Record, error) {
	if r.State != nil {
		return nil, &missError{keys}
	}
	v.readCount.Add(1)
	objects, err := v.client.ReadMany(r.GetContext(), v.newPrefetches(keys)...)
	results := make([]*fstree.Record, len(objects))
	for index := range objects {
		results[index] = (*fstree.Record)(&objects[index])
	}
	return results, err
}

// fetchOrMiss is fetch for a request that may be suspendable.
func (v *volume) fetchOrMiss(r *request, key string) (*fstree.Record, error) {
	if recent, isFresh := v.getFresh(r, key); isFresh {
		return recent, nil
	}
	results, err := v.prefetchAll(r, key)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// fetchPath returns the file at path, or else the directory, or ENOENT. A file
// hides a directory of the same name.
func (v *volume) fetchPath(r *request, path string, isProbablyFile bool) (*fstree.Record, error) {
	file, isFileFresh := v.getFresh(r, path)
	if !isFileFresh && isProbablyFile {
		results, err := v.prefetchAll(r, path)
		if err != nil {
			return nil, err
		}
		file, isFileFresh = results[0], true
	}
	if isFileFresh && file.Exists() {
		return file, nil
	}
	directory, isDirectoryFresh := v.getFresh(r, path+"/")
	if isFileFresh && isDirectoryFresh {
		return fstree.RequireExisting(directory, nil)
	}
	results, err := v.prefetchAll(r, path+"/", path)
	if err != nil {
		return nil, err
	} else if results[1].Exists() {
		return results[1], nil
	}
	return fstree.RequireExisting(results[0], nil)
}
