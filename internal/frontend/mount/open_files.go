package mount

import (
	"slices"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// This file maintains volume.files and volume.pendingFiles.

// removePendingFile requires v.mutex.
func (v *volume) removePendingFile(f *file) {
	v.noteWriteBufferEnd(f)
	fstree.RemoveFromIndex(v.pendingFiles, f.Key, f)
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
		if f.Key == key && !f.isPending() {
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
func (v *volume) newCommittedFile(at fstree.Address, info *clientcore.Info) *file {
	f := &file{volume: v, Address: at, lastInfo: *info, mutex: fstree.NewWaitMutex()}
	f.handles = f.handleStorage[:0]
	return f
}

// shareFile returns the result of findSharedFile, or else adds created. It requires v.mutex.
func (v *volume) shareFile(created *file) *file {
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

// findPendingFile returns the latest pending file with the identity at, or nil. It first
// locates the open files that another mount may have renamed to at.
func (v *volume) findPendingFile(w waiter, at fstree.Address) (*file, error) {
	pending, elsewhere := v.matchOpenFiles(at)
	if len(elsewhere) == 0 {
		return pending, nil
	}
	for _, f := range elsewhere {
		_, err := f.resolve(w, v.store.Fetch)
		if err != nil {
			return nil, err
		}
	}
	pending, _ = v.matchOpenFiles(at)
	return pending, nil
}

func (v *volume) matchOpenFiles(at fstree.Address) (pending *file, elsewhere []*file) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[at.FileID] {
		if f.Key != at.Key && !f.isUncommitted() {
			elsewhere = append(elsewhere, f)
		} else if f.isPending() && (f.isUnlinked() || slices.Contains(v.pendingFiles[f.Key], f)) {
			pending = f
		}
	}
	return pending, elsewhere
}

// findUncommittedFiles returns the new files that have the name at, or lie under the directory at.
func (v *volume) findUncommittedFiles(at fstree.Address) (result []*file) {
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
			if f.isUncommitted() && (isUnder || at.Key == v.store.Prefix) {
				result = append(result, f)
			}
		}
	}
	return result
}

// relocateFile requires v.mutex.
func (v *volume) relocateFile(f *file, at fstree.Address) {
	if at.Key != f.Key && slices.Contains(v.pendingFiles[f.Key], f) {
		v.removePendingFile(f)
		v.pendingFiles[at.Key] = append(v.pendingFiles[at.Key], f)
	}
	if at.FileID != f.FileID && len(f.handles) > 0 {
		fstree.RemoveFromIndex(v.files, f.FileID, f)
		v.files[at.FileID] = append(v.files[at.FileID], f)
	}
	f.Address = at
	if f.unsyncedRecord != nil {
		f.unsyncedRecord.Store(at.FileID)
	}
	for _, h := range f.handles {
		h.recordAddress(at)
	}
}

// moveOpenFiles relocates the files at or under source, which has moved to target.
func (v *volume) moveOpenFiles(source, target fstree.Address) {
	if source.Key == target.Key {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	candidates := v.files
	if !fstree.IsDirectoryKey(source.Key) {
		candidates = map[uint64][]*file{source.FileID: v.files[source.FileID]}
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
