package view

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// A view reads and changes committed state. The in-place writes of its mount commit before its lookup of
// their file, or else the view would miss them and they would land on top of its commit. Later ones are
// concurrent with the view.

// fetchPath is volume.fetchPath after the commit of the file's in-place writes. It requires t.mutex.
func (t *Transaction) fetchPath(r *request, path string, isProbablyFile bool) (*fstree.Record, error) {
	v := t.volume
	current, err := v.Store.FetchPath(r, path, isProbablyFile)
	var fileID uint64
	if err == nil && !fstree.IsDirectoryKey(current.Key) {
		fileID = current.FileID
	} else if !errors.Is(err, unix.ENOENT) {
		return current, err
	}
	files := slices.DeleteFunc(v.FindDirtyFiles(path, fileID), func(f *volume.File) bool { return !volume.PrecedesView(f, r.Pid) })
	switch {
	case len(files) == 0:
		return current, err
	case r.State != nil:
		return nil, new(backend.MissError)
	}
	joined := t.cohortTable.join(path)
	t.cohorts = append(t.cohorts, joined)
	err = t.cohortTable.commitFiles(r, joined, files, func(f *volume.File) error {
		if f.IsNew && !f.IsOpenedInSequenceWith(r.Pid) {
			if _, err := f.WaitForWriter(r, r.Pid, false); err != nil {
				return err
			}
		}
		// After any other failure the writers report a loss.
		// The writer may have truncated the file since PrecedesView.
		if err := f.CommitInBackground(r, func(d *backend.WriteBuffer) bool { return !d.IsReplacement() }); fstree.IsTransient(err) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return v.Store.FetchPath(r, path, isProbablyFile)
}
