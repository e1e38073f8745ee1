package mount

import (
	"errors"
	"hash/maphash"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
)

const (
	// smallFileSize is the largest file that is fetched whole.
	smallFileSize = 64 << 10
	// maxPrefetchSize is the largest file whose content accompanies its lookup.
	maxPrefetchSize = 32 << 10
	// snapshotSlotCount bounds the table of recent results to 256 MiB.
	snapshotSlotCount = 4096
)

// snapshot is the result of reading one key. Object does not change.
type snapshot struct {
	client.Object
	// receivedAt is a clock time.
	receivedAt time.Duration
	// isPinned says that Object can back a client.Reader.
	isPinned bool
	// These belong to shouldRefresh.
	lookupCount  atomic.Int32
	isRefreshing atomic.Bool
}

// hasContent reports whether the bytes are readable without another lookup.
func (s *snapshot) hasContent() bool { return s.isPinned || s.isComplete() }

func (s *snapshot) isComplete() bool { return int64(len(s.Data)) == s.Size }

func (v *volume) getSlotIndex(key string) uint64 {
	return maphash.String(v.hashSeed, key) % snapshotSlotCount
}

// getRecent returns the latest result for key, of any age, or nil.
func (v *volume) getRecent(key string) *snapshot {
	if recent := v.snapshots[v.getSlotIndex(key)].Load(); recent != nil && recent.Key == key {
		return recent
	}
	return nil
}

// isFresh reports whether s, which may be nil, is still the current version (I4).
func (s *snapshot) isFresh() bool { return s != nil && s.IsFresh() }

// isYoungerThan is for callers whose commit validates the result.
func (s *snapshot) isYoungerThan(maxAge time.Duration) bool {
	return s != nil && maxAge > 0 && clock.Now()-s.receivedAt < maxAge
}

// remember stores a result. It keeps the content that recent has of that version.
func (v *volume) remember(key string, result *client.Object, recent *snapshot, isPinned bool) *snapshot {
	current := &snapshot{Object: *result, receivedAt: clock.Now(), isPinned: isPinned && !result.IsUnchanged}
	if recent != nil && recent.Version == result.Version && recent.isComplete() {
		current.Object, current.isPinned, current.ValidUntil = recent.Object, recent.isPinned, result.ValidUntil
	}
	if recent != nil && recent.Version == result.Version {
		current.ValidUntil = max(current.ValidUntil, recent.ValidUntil)
	}
	current.Key = key
	v.snapshots[v.getSlotIndex(key)].Store(current)
	return current
}

// forget drops the result for key, for the sake of callers that accept old ones.
func (v *volume) forget(key string) { v.snapshots[v.getSlotIndex(key)].Store(nil) }

// getStoredKey maps the root of the whole store, which has no marker, to an
// internal object.
func (v *volume) getStoredKey(key string) string {
	if key == "" {
		return v.getInternalKey("root", "attributes")
	}
	return key
}

// fetch returns the current state of key, which may be absent.
func (v *volume) fetch(w waiter, key string) (*snapshot, error) {
	recent := v.getRecent(key)
	if recent.isFresh() {
		return recent, nil
	}
	return v.read(w, key, client.ReadRequest{NeedsValidity: true}, recent)
}

// getOpenLength returns the length to read of a file whose latest result is recent,
// which may be nil.
func getOpenLength(recent *snapshot) int64 {
	if recent != nil && recent.Size > smallFileSize {
		return 0
	}
	return smallFileSize
}

// fetchContent is a linearizable fetch that also gets all of a small file and
// the layout of a large one. known is a version that the caller holds, or nil.
func (v *volume) fetchContent(w waiter, key string, known *snapshot) (*snapshot, error) {
	recent := v.getRecent(key)
	if recent.isFresh() {
		if known != nil && known.Version == recent.Version && known.Key == key && known.hasContent() {
			// A descriptor that goes on reading need not wait for each validation.
			if v.shouldRefresh(recent, minReadCount) {
				v.refresh(key)
			}
			return known, nil
		}
		if recent.hasContent() {
			return recent, nil
		}
	}
	if known != nil && known.Key == key && known.hasContent() && (recent == nil || recent.Version <= known.Version) {
		recent = known
	}
	// A node that has just looked the key up does not repeat that unless a validity is needed.
	read := client.ReadRequest{Length: getOpenLength(recent), Pin: true, NeedsValidity: !recent.isFresh()}
	// The layout in the table may be old, and name blocks that have been collected.
	if recent != nil && recent.Exists() && (recent.isComplete() || recent == known) {
		read.KnownVersion = recent.Version
	}
	current, err := v.read(w, key, read, recent)
	if err == nil && current.IsUnchanged {
		return recent, nil
	}
	return current, err
}

func (v *volume) read(w waiter, key string, read client.ReadRequest, recent *snapshot) (*snapshot, error) {
	read.Key, read.ExtraValidity = v.getStoredKey(key), v.validity.getExtraValidity()
	v.readCount.Add(1)
	result, err := v.client.Read(w.GetContext(), read)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	return v.remember(key, &result, recent, read.Pin), nil
}

// newPrefetches returns the latest results for keys and the reads of a lookup.
// The content saves the open that usually follows a round trip.
func (v *volume) newPrefetches(keys []string) ([]*snapshot, []client.ReadRequest) {
	recents, reads := make([]*snapshot, len(keys)), make([]client.ReadRequest, len(keys))
	for index, key := range keys {
		recent, read := v.getRecent(key), &reads[index]
		if recents[index], read.Key, read.NeedsValidity = recent, v.getStoredKey(key), true; !isDirectoryKey(key) {
			read.Length, read.IsOptional = maxPrefetchSize, true
		}
		if recent != nil && recent.isComplete() {
			read.KnownVersion = recent.Version
		}
		// The absence of a file that would hide a directory is needed for as long.
		if read.ExtraValidity = v.validity.getExtraValidity(); v.isHotDirectory(key, recent) {
			read.ExtraValidity = maxExtraValidity
		} else if index > 0 && keys[index-1] == key+"/" {
			read.ExtraValidity = reads[index-1].ExtraValidity
		}
	}
	return recents, reads
}

// rememberAll overwrites recents, and returns no results if objects is empty.
func (v *volume) rememberAll(keys []string, reads []client.ReadRequest, objects []client.Object, recents []*snapshot) []*snapshot {
	for index := range objects {
		recents[index] = v.remember(keys[index], &objects[index], recents[index], reads[index].Pin)
	}
	return recents[:len(objects)]
}

// prefetchAll reads keys in one round trip, or returns a missError.
func (v *volume) prefetchAll(r *request, keys ...string) ([]*snapshot, error) {
	if r.State != nil {
		return nil, &missError{keys}
	}
	recents, reads := v.newPrefetches(keys)
	v.readCount.Add(1)
	objects, err := v.client.ReadMany(r.GetContext(), reads...)
	return v.rememberAll(keys, reads, objects, recents), err
}

// fetchOrMiss is fetch for a request that may be suspendable.
func (v *volume) fetchOrMiss(r *request, key string) (*snapshot, error) {
	if recent, isFresh := v.getFresh(r, key); isFresh {
		return recent, nil
	}
	results, err := v.prefetchAll(r, key)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// fetchDirectory is fetch for a directory that paths lead through.
func (v *volume) fetchDirectory(r *request, key string) (*snapshot, error) {
	directory, err := v.fetchOrMiss(r, key)
	// The lookup of any other directory refreshes it.
	if err == nil && key == v.prefix && v.shouldRefresh(directory, minDirectoryLookupCount) {
		v.refresh(key)
	}
	return directory, err
}

// fetchPath returns the file at path, or else the directory, or ENOENT. A file
// hides a directory of the same name. A directory may be up to maxDirectoryAge old.
func (v *volume) fetchPath(r *request, path string, isProbablyFile bool, maxDirectoryAge time.Duration) (*snapshot, error) {
	file, isFileFresh := v.getFresh(r, path)
	if !isFileFresh && isProbablyFile {
		results, err := v.prefetchAll(r, path)
		if err != nil {
			return nil, err
		}
		file, isFileFresh = results[0], true
	}
	if isFileFresh && file.Exists() {
		if v.shouldRefresh(file, minFileLookupCount) {
			v.refresh(path)
		}
		return file, nil
	}
	directory, isDirectoryFresh := v.getFresh(r, path+"/")
	if isFileFresh && isDirectoryFresh {
		if directory.Exists() && v.shouldRefresh(directory, minDirectoryLookupCount) {
			v.refresh(directory.Key, path)
		}
		return requireExisting(directory, nil)
	} else if directory.isYoungerThan(maxDirectoryAge) && directory.Exists() {
		return directory, nil
	}
	results, err := v.prefetchAll(r, path+"/", path)
	if err != nil {
		return nil, err
	} else if results[1].Exists() {
		return results[1], nil
	}
	return requireExisting(results[0], nil)
}

func requireExisting(result *snapshot, err error) (*snapshot, error) {
	if err == nil && !result.Exists() {
		return nil, unix.ENOENT
	}
	return result, err
}
