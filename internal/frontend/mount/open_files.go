package mount

import (
	"slices"

	"tierstore.example/tierstore/internal/clientcore"
)

// This file maintains volume.files and volume.pendingFiles.

func removeFromIndex[Key, Value comparable](index map[Key][]Value, key Key, removed Value) {
	values := slices.DeleteFunc(index[key], func(other Value) bool { return other == removed })
	if len(values) > 0 {
		index[key] = values
	} else {
		delete(index, key)
	}
}

// removePendingFile requires v.mutex.
func (v *volume) removePendingFile(f *file) {
	v.noteWriteBufferEnd(f)
	removeFromIndex(v.pendingFiles, f.key, f)
}

func (v *volume) getOpenFiles() (result []*file) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, files := range v.files {
		result = append(result, files...)
	}
	return result
}

// findSharedFile returns the state that the descriptors of a committed file share, or nil.
// It requires v.mutex.
func (v *volume) findSharedFile(key string, fileID uint64) *file {
	for _, f := range v.files[fileID] {
		if f.key == key && !f.isPrivate {
			return f
		}
	}
	return nil
}

func (v *volume) findOpenFile(key string, fileID uint64) *file {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.findSharedFile(key, fileID)
}

// newCommittedFile precedes the lock for shareFile, because an allocation may take a page fault or
// assist a collection.
func (v *volume) newCommittedFile(at address, info *clientcore.Info) *file {
	f := &file{volume: v, address: at, lastInfo: *info, mutex: newWaitMutex()}
	f.handles = f.handleStorage[:0]
	return f
}

// shareFile returns the result of findSharedFile, or else adds created. It requires v.mutex.
func (v *volume) shareFile(created *file) *file {
	f := v.findSharedFile(created.key, created.fileID)
	if f == nil {
		f = created
		v.files[f.fileID] = appendWithStorage(v.files[f.fileID], f, &f.indexStorage)
		v.noteRewrites(f.fileID)
	} else if created.lastInfo.Version >= f.lastInfo.Version {
		// The state that a commit has published lacks the concurrent changes of other mounts.
		f.lastInfo = created.lastInfo
	}
	return f
}

// appendWithStorage is append, and uses storage instead of an allocation if list is empty.
func appendWithStorage[T any](list []T, element T, storage *[1]T) []T {
	if len(list) == 0 {
		list = storage[:0]
	}
	return append(list, element)
}

// findPendingFile returns the latest pending file with the identity at, or nil. It first
// locates the open files that another mount may have renamed to at.
func (v *volume) findPendingFile(w waiter, at address) (*file, error) {
	pending, elsewhere := v.matchOpenFiles(at)
	if len(elsewhere) == 0 {
		return pending, nil
	}
	for _, f := range elsewhere {
		_, err := f.resolve(w, v.fetch)
		if err != nil {
			return nil, err
		}
	}
	pending, _ = v.matchOpenFiles(at)
	return pending, nil
}

func (v *volume) matchOpenFiles(at address) (pending *file, elsewhere []*file) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[at.fileID] {
		if f.key != at.key && !f.isUncommitted() {
			elsewhere = append(elsewhere, f)
		} else if f.isPrivate && (f.isTemporary || slices.Contains(v.pendingFiles[f.key], f)) {
			pending = f
		}
	}
	return pending, elsewhere
}

// findUncommittedFiles returns the new files that have the name at, or lie under the directory at.
func (v *volume) findUncommittedFiles(at address) (result []*file) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !isDirectoryKey(at.key) {
		for _, f := range v.pendingFiles[at.key] {
			if f.isUncommitted() && f.getParentID() == at.getParentID() {
				result = append(result, f)
			}
		}
		return result
	}
	for _, files := range v.pendingFiles {
		for _, f := range files {
			_, isUnder := f.applyMove(at, at)
			if f.isUncommitted() && (isUnder || at.key == v.prefix) {
				result = append(result, f)
			}
		}
	}
	return result
}

// relocateFile requires v.mutex.
func (v *volume) relocateFile(f *file, at address) {
	if at.key != f.key && slices.Contains(v.pendingFiles[f.key], f) {
		v.removePendingFile(f)
		v.pendingFiles[at.key] = append(v.pendingFiles[at.key], f)
	}
	if at.fileID != f.fileID && len(f.handles) > 0 {
		removeFromIndex(v.files, f.fileID, f)
		v.files[at.fileID] = append(v.files[at.fileID], f)
	}
	f.address = at
	if f.unsyncedRecord != nil {
		f.unsyncedRecord.Store(at.fileID)
	}
	for _, h := range f.handles {
		h.recordAddress(at)
	}
}

// moveOpenFiles relocates the files at or under source, which has moved to target.
func (v *volume) moveOpenFiles(source, target address) {
	if source.key == target.key {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	candidates := v.files
	if !isDirectoryKey(source.key) {
		candidates = map[uint64][]*file{source.fileID: v.files[source.fileID]}
	}
	for _, files := range candidates {
		for _, f := range files {
			moved, isMoved := f.applyMove(source, target)
			if isMoved {
				v.relocateFile(f, moved)
			}
		}
	}
}
