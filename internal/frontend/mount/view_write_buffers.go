package mount

import "slices"

// A view reads and changes committed state. The earlier in-place writes of its mount commit
// first, or else the view would miss them and they would land on top of its commit.

// findWrittenFiles returns the open files that have uncommitted changes of fileID, except rewrites.
func (v *volume) findWrittenFiles(fileID uint64) (files []*file) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[fileID] {
		if f.isDirty.Load() && !f.isPrivate {
			files = append(files, f)
		}
	}
	return files
}

// commitOrDropFiles returns an error only if the writes of a file are still due. Its writers report a loss.
func commitOrDropFiles(w waiter, files []*file) error {
	for _, f := range files {
		if err := f.lockAndCommit(w); isTransient(err) {
			return err
		}
	}
	return nil
}

// fetchPathForView is fetchPath after the commit of the file's in-place writes.
func (v *volume) fetchPathForView(r *request, path string, isProbablyFile bool) (*cachedRecord, error) {
	current, err := v.fetchPath(r, path, isProbablyFile)
	if err != nil || isDirectoryKey(current.Key) {
		return current, err
	}
	// A lookup must not expose a part of the content that follows an ftruncate to zero.
	files := slices.DeleteFunc(v.findWrittenFiles(current.FileID), func(f *file) bool { return f.writeBufferSize.keptSize.Load() == 0 })
	switch {
	case len(files) == 0:
		return current, nil
	case r.State != nil:
		return nil, new(missError)
	}
	if err := commitOrDropFiles(r, files); err != nil {
		return nil, err
	}
	return v.fetchPath(r, path, isProbablyFile)
}

// commitEarlierWrites precedes the commit of t. It requires t.mutex.
func (t *transactionTree) commitEarlierWrites(r *request) error {
	var files []*file
	for _, observed := range t.objects {
		if observed.base.Version != 0 && (observed.writeBuffer != nil || observed.isDeleted) {
			files = append(files, t.volume.findWrittenFiles(observed.base.FileID)...)
		}
	}
	return commitOrDropFiles(r, files)
}
