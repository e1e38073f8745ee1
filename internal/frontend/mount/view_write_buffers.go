package mount

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A view reads and changes committed state. The in-place writes of its mount commit before its lookup of
// their file, or else the view would miss them and they would land on top of its commit. Later ones are
// concurrent with the view.

// precedesView reports whether the changes of f must commit before the thread's view uses the file. A rewrite, or another
// process's new file, must not be exposed in part. Another process's appends overwrite nothing, and their commits would starve views.
func precedesView(f *file, threadID uint32) bool {
	keptSize := f.writeBufferSize.keptSize.Load()
	if keptSize != backend.NotTruncated || f.writeBufferSize.size.Load() > 0 {
		known := f.getPublishedInfo()
		return keptSize != 0 && (known.Version != 0 || callers.CountDescriptors(threadID, known.FileID) > 0)
	}
	f.volume.mutex.Lock()
	handles := slices.Clone(f.handles)
	f.volume.mutex.Unlock()
	return slices.ContainsFunc(handles, func(h *handle) bool {
		return h.hasBufferedChanges.Load() && callers.IsSameProcess(threadID, h.openerThreadID)
	})
}

// fetchPath is volume.fetchPath after the commit of the file's in-place writes. It requires t.mutex.
func (t *transactionTree) fetchPath(r *request, path string, isProbablyFile bool) (*fstree.Record, error) {
	v := t.volume
	current, err := v.store.FetchPath(r, path, isProbablyFile)
	var fileID uint64
	if err == nil && !fstree.IsDirectoryKey(current.Key) {
		fileID = current.FileID
	} else if !errors.Is(err, unix.ENOENT) {
		return current, err
	}
	files := slices.DeleteFunc(v.findDirtyFiles(path, fileID), func(f *file) bool { return !precedesView(f, r.Pid) })
	switch {
	case len(files) == 0:
		return current, err
	case r.State != nil:
		return nil, new(backend.MissError)
	}
	joined := t.cohortTable.join(path)
	t.cohorts = append(t.cohorts, joined)
	err = t.cohortTable.commitFiles(r, joined, files, func(f *file) error {
		if f.isNew && !f.isOpenedInSequenceWith(r.Pid) {
			if _, err := f.waitForWriter(r, r.Pid, false); err != nil {
				return err
			}
		}
		// After any other failure the writers report a loss.
		// The writer may have truncated the file since precedesView.
		if err := f.commitInBackground(r, func(d *backend.WriteBuffer) bool { return !d.IsReplacement() }); fstree.IsTransient(err) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return v.store.FetchPath(r, path, isProbablyFile)
}
