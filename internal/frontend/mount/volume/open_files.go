package volume

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// This file maintains Volume.files and Volume.pendingFiles.

// getPendingCount returns the number of pending files whose keys share the hash of key.
func (v *Volume) getPendingCount(key string) *atomic.Int32 {
	return &v.pendingCounts[xxh3.HashString(key)%uint64(len(v.pendingCounts))]
}

// MayHavePendingFile is false if no file under key has been created or truncated at open without a commit since.
func (v *Volume) MayHavePendingFile(key string) bool { return v.getPendingCount(key).Load() > 0 }

// addPendingFile requires v.mutex.
func (v *Volume) addPendingFile(key string, f *File) {
	v.pendingFiles[key] = append(v.pendingFiles[key], f)
	v.getPendingCount(key).Add(1)
}

// removePendingFile requires v.mutex.
func (v *Volume) removePendingFile(f *File) {
	v.noteWriteBufferEnd(f)
	previousCount := len(v.pendingFiles[f.Key])
	fstree.RemoveFromIndex(v.pendingFiles, f.Key, f)
	v.getPendingCount(f.Key).Add(int32(len(v.pendingFiles[f.Key]) - previousCount))
}

// GetOpenFiles returns every file that has a descriptor.
func (v *Volume) GetOpenFiles() (result []*File) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, files := range v.files {
		result = append(result, files...)
	}
	return result
}

// findSharedFile returns the state that the descriptors of a committed file share, or nil.
// It requires v.mutex.
func (v *Volume) findSharedFile(key string, fileID uint64) *File {
	for _, f := range v.files[fileID] {
		if f.Key == key && !f.isPending() {
			return f
		}
	}
	return nil
}

func (v *Volume) findOpenFile(key string, fileID uint64) *File {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.findSharedFile(key, fileID)
}

// newCommittedFile precedes the lock for shareFile, because an allocation may take a page fault or
// assist a collection.
func newCommittedFile(v *Volume, at fstree.Address, info *clientcore.Info) *File {
	f := &File{volume: v, Address: at, lastInfo: *info, mutex: fstree.NewWaitMutex()}
	f.Handles = f.handleStorage[:0]
	return f
}

// shareFile returns the result of findSharedFile, or else adds created. It requires v.mutex.
func (v *Volume) shareFile(created *File) *File {
	f := v.findSharedFile(created.Key, created.FileID)
	if f == nil {
		f = created
		v.files[f.FileID] = fstree.AppendWithStorage(v.files[f.FileID], f, &f.indexStorage)
		v.noteRewrites(f.FileID)
	} else if created.lastInfo.Version >= f.lastInfo.Version {
		// The state that a commit has published lacks the concurrent changes of other mounts.
		f.lastInfo = created.lastInfo
	}
	return f
}

// lockCommonAddress precedes the addition of a File for the committed file at. It locks v.mutex unless it fails,
// and returns the address of the file's other Files, or else at.
//
// Invariant: the Files of one committed file have one key, because MoveOpenFiles moves them together. Otherwise its
// descriptors would get two write buffers. A rename between the fetch of at and this call makes the keys differ.
func (v *Volume) lockCommonAddress(w waiter, at fstree.Address) (fstree.Address, error) {
	var same *File
	var copies []*File
	for {
		v.mutex.Lock()
		var candidate *File
		for _, f := range v.files[at.FileID] {
			switch {
			case f.isUncommitted() || slices.Contains(copies, f):
			case f.Key == at.Key:
				return at, nil
			case f == same:
				return f.Address, nil
			default:
				candidate = cmp.Or(candidate, f)
			}
		}
		if candidate == nil {
			return at, nil
		}
		v.mutex.Unlock()
		isSame, err := candidate.isSameFile(w, at)
		if err != nil {
			return at, err
		}
		if isSame {
			same = candidate
		} else {
			copies = append(copies, candidate)
		}
	}
}

// isSameFile reports whether at, which has the FileID of f, is its file and not a restored copy of it.
func (f *File) isSameFile(w waiter, at fstree.Address) (bool, error) {
	store := f.volume.Store
	for previous := new(fstree.Record); ; {
		current, err := store.Resolve(w, &at, store.Fetch)
		if err != nil || !current.Exists() {
			return false, err
		} else if current.Key == previous.Key && current.Version == previous.Version {
			// The file has stayed under its key while f was found under another.
			return false, nil
		}
		own, err := f.resolve(w, store.Fetch)
		if err != nil || !own.Exists() {
			return false, err
		} else if own.Key == current.Key {
			return true, nil
		}
		previous = current
	}
}

// findPendingFile returns the latest pending file with the identity at, or nil. It first
// locates the open files that another mount may have renamed to at.
func (v *Volume) findPendingFile(w waiter, at fstree.Address) (*File, error) {
	pending, elsewhere := v.matchOpenFiles(at)
	if len(elsewhere) == 0 {
		return pending, nil
	}
	for _, f := range elsewhere {
		_, err := f.resolve(w, v.Store.Fetch)
		if err != nil {
			return nil, err
		}
	}
	pending, _ = v.matchOpenFiles(at)
	return pending, nil
}

func (v *Volume) matchOpenFiles(at fstree.Address) (pending *File, elsewhere []*File) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[at.FileID] {
		if f.Key != at.Key && !f.isUncommitted() {
			elsewhere = append(elsewhere, f)
		} else if f.isPending() && (f.IsUnlinked() || slices.Contains(v.pendingFiles[f.Key], f)) {
			pending = f
		}
	}
	return pending, elsewhere
}

// FindUncommittedFiles returns the new files that have the name at, or lie under the directory at.
func (v *Volume) FindUncommittedFiles(at fstree.Address) (result []*File) {
	if !fstree.IsDirectoryKey(at.Key) && v.getPendingCount(at.Key).Load() == 0 {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !fstree.IsDirectoryKey(at.Key) {
		for _, f := range v.pendingFiles[at.Key] {
			if f.isUncommitted() && f.GetParentID() == at.GetParentID() {
				result = append(result, f)
			}
		}
		return result
	}
	for _, files := range v.pendingFiles {
		for _, f := range files {
			_, isUnder := f.ApplyMove(at, at)
			if f.isUncommitted() && (isUnder || at.Key == v.Store.Prefix) {
				result = append(result, f)
			}
		}
	}
	return result
}

// FindNewFiles returns the files in the directory at whose content has had no commit since their creation.
func (v *Volume) FindNewFiles(at fstree.Address) (result []*File) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for key, files := range v.pendingFiles {
		for _, f := range files {
			_, isUnder := f.ApplyMove(at, at)
			if (f.IsNew || f.isUncommitted()) && (isUnder || at.Key == v.Store.Prefix) && object.GetParent(key) == at.Key {
				result = append(result, f)
			}
		}
	}
	return result
}

// relocateFile requires v.mutex.
func (v *Volume) relocateFile(f *File, at fstree.Address) {
	if at.Key != f.Key && slices.Contains(v.pendingFiles[f.Key], f) {
		v.removePendingFile(f)
		v.addPendingFile(at.Key, f)
	}
	if at.FileID != f.FileID && len(f.Handles) > 0 {
		fstree.RemoveFromIndex(v.files, f.FileID, f)
		v.files[at.FileID] = append(v.files[at.FileID], f)
	}
	f.Address = at
	if f.unsyncedRecord != nil {
		f.unsyncedRecord.Store(at.FileID)
	}
	for _, h := range f.Handles {
		h.recordAddress(at)
	}
}

// MoveOpenFiles relocates the files at or under source, which has moved to target.
func (v *Volume) MoveOpenFiles(source, target fstree.Address) {
	if source.Key == target.Key {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	candidates := v.files
	if !fstree.IsDirectoryKey(source.Key) {
		candidates = map[uint64][]*File{source.FileID: v.files[source.FileID]}
	}
	for _, files := range candidates {
		for _, f := range files {
			moved, isMoved := f.ApplyMove(source, target)
			if isMoved {
				v.relocateFile(f, moved)
			}
		}
	}
}

// CountFiles returns the number of open files, in which a pending file counts twice.
func (v *Volume) CountFiles() int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return len(v.files) + len(v.pendingFiles)
}
