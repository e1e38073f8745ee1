package mount

import (
	"errors"
	"hash/maphash"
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

// snapshot is the immutable result of reading one key.
type snapshot struct {
	client.Object
	// sentAt is a clock time before the request was sent.
	sentAt time.Duration
	// isPinned says that Object can back a client.Reader.
	isPinned bool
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

// isFresh reports whether recent is under its read lease (I4), or is younger
// than a maxAge that the caller accepts.
func (v *volume) isFresh(recent *snapshot, maxAge time.Duration) bool {
	maxAge = max(maxAge, v.readLease)
	return recent != nil && maxAge > 0 && clock.Now()-recent.sentAt < maxAge
}

// remember stores a result. It keeps the content that recent has of that version.
func (v *volume) remember(key string, result client.Object, recent *snapshot, sentAt time.Duration, isPinned bool) *snapshot {
	current := &snapshot{Object: result, sentAt: sentAt, isPinned: isPinned}
	if recent != nil && recent.Version == result.Version && recent.isComplete() {
		current.Object, current.isPinned = recent.Object, recent.isPinned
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

// fetch returns the state of key, which may be absent. With maxAge zero it is
// linearizable.
func (v *volume) fetch(w waiter, key string, maxAge time.Duration) (*snapshot, error) {
	recent := v.getRecent(key)
	if v.isFresh(recent, maxAge) {
		return recent, nil
	}
	return v.read(w, key, client.ReadRequest{}, recent)
}

// fetchContent is a linearizable fetch that also gets all of a small file and
// the layout of a large one. known is a version that the caller holds, or nil.
func (v *volume) fetchContent(w waiter, key string, known *snapshot) (*snapshot, error) {
	recent := v.getRecent(key)
	if v.isFresh(recent, 0) {
		if known != nil && known.Version == recent.Version && known.Key == key && known.hasContent() {
			return known, nil
		}
		if recent.isComplete() {
			return recent, nil
		}
	}
	if known != nil && known.Key == key && known.hasContent() && (recent == nil || recent.Version <= known.Version) {
		recent = known
	}
	read := client.ReadRequest{Length: smallFileSize, Pin: true}
	if recent != nil && recent.Size > smallFileSize {
		read.Length = 0
	}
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
	ctx := w.GetContext()
	read.Key = v.getStoredKey(key)
	v.readCount.Add(1)
	sentAt := clock.Now()
	result, err := v.client.Read(ctx, read)
	if errors.Is(err, client.ErrNotFound) {
		result = client.Object{}
	} else if err != nil {
		return nil, err
	}
	return v.remember(key, result, recent, sentAt, read.Pin && !result.IsUnchanged), nil
}

// fetchPath returns the file at path, or else the directory, or ENOENT. A file
// hides a directory of the same name. A directory may be up to maxDirectoryAge old.
func (v *volume) fetchPath(r *request, path string, isProbablyFile bool, maxDirectoryAge time.Duration) (*snapshot, error) {
	recent := v.getRecent(path)
	// The content saves the open that usually follows a round trip.
	read := client.ReadRequest{Key: path, Length: maxPrefetchSize, IsOptional: true}
	if recent != nil && recent.isComplete() {
		read.KnownVersion = recent.Version
	}
	if isFresh := v.isFresh(recent, 0); isFresh || isProbablyFile {
		var err error
		if !isFresh {
			recent, err = v.read(r, path, read, recent)
		}
		if err != nil || recent.Exists() {
			return recent, err
		}
		return requireExisting(v.fetch(r, path+"/", 0))
	}
	directoryKey := path + "/"
	if directory := v.getRecent(directoryKey); maxDirectoryAge > 0 && v.isFresh(directory, maxDirectoryAge) && directory.Exists() {
		return directory, nil
	}
	ctx := r.GetContext()
	v.readCount.Add(1)
	sentAt := clock.Now()
	results, err := v.client.ReadMany(ctx, read, client.ReadRequest{Key: directoryKey})
	if err != nil {
		return nil, err
	}
	if file := v.remember(path, results[0], recent, sentAt, false); file.Exists() {
		return file, nil
	}
	return requireExisting(v.remember(directoryKey, results[1], nil, sentAt, false), nil)
}

func requireExisting(result *snapshot, err error) (*snapshot, error) {
	if err == nil && !result.Exists() {
		return nil, unix.ENOENT
	}
	return result, err
}
