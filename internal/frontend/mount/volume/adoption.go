package volume

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// adoptExisting gives an uncommitted file the identity of the file that another
// creator has committed under its name, if there is one. It returns ESTALE if a rename has given
// the name to another file. It requires f.mutex.
func (f *File) adoptExisting(w waiter) error {
	v := f.volume
	known := f.getPublishedEntry()
	if known.Version != 0 || known.IsUnlinked {
		return nil
	}
	current, err := v.Store.Fetch(w, known.Key)
	if err != nil || !current.Exists() {
		return err
	}
	isMoved, err := f.followParent(w)
	switch {
	case errors.Is(err, unix.ENOENT):
		// The commit reports that.
		return nil
	case err != nil:
		return err
	case isMoved:
		return f.adoptExisting(w)
	}
	if current.FileID == known.FileID {
		v.noteCreation(known.GetAddress(), &current.Info)
		return nil
	}
	adopted := fstree.Address{Key: known.Key, FileID: current.FileID, Ancestors: known.Ancestors}
	err = checkAdoptedOrigin(w, v, adopted)
	if err == nil {
		err = checkAdoption(w, f, known, current.Info)
	}
	if err == nil {
		err = checkAdoptedContent(w, f, known.Key)
	}
	if err == nil {
		adopted, err = v.lockCommonAddress(w, adopted)
	}
	if err != nil {
		return err
	}
	defer v.mutex.Unlock()
	if f.IsUnlinked() {
		// An unlink has taken the name since the fetch.
		return nil
	}
	f.lastInfo = current.Info
	v.relocateFile(f, adopted)
	return nil
}

// checkAdoptedOrigin returns ESTALE if the file at was moved to its key. That rename has replaced the new file,
// whose changes must not reach the next owner of its name.
func checkAdoptedOrigin(w waiter, v *Volume, at fstree.Address) error {
	// Only a move record, of whichever credential, leads from a name that the file never had to its key.
	at.Key = object.GetParent(at.Key) + "."
	found, err := v.Store.Resolve(w, &at, v.Store.Fetch)
	if err == nil && found.Exists() && !object.IsRemovedKey(at.Key) {
		return unix.ESTALE
	}
	return err
}

// joinExisting turns a file that was created without O_TRUNC into in-place writes
// if another mount has created it too. It requires f.mutex.
func (f *File) joinExisting(w waiter) error {
	if !f.isPending() || f.WriteBuffer == nil || f.WriteBuffer.IsReplacement() || f.IsUnlinked() {
		return nil
	}
	err := f.adoptExisting(w)
	if err == nil && f.GetPublishedInfo().Version != 0 {
		f.endPending()
	}
	return err
}

// checkAdoption tests whether the creator of requested may use the file info instead. Its open
// has reported an owner and a mode, so the data must not reach a user whom those exclude.
func checkAdoption(w waiter, f *File, requested fstree.Entry, info clientcore.Info) error {
	v := f.volume
	existing := v.NewEntry(requested.GetAddress(), info)
	err := v.Store.InheritAccess(w, requested.GetAddress(), &existing.Attributes)
	if err != nil {
		return err
	}
	if existing.UID != f.opener.Uid &&
		(f.WriteBuffer.Mask&object.SetAccess != 0 || permission.IsWiderAccess(&existing, &requested)) {
		return unix.EACCES
	}
	v.mutex.Lock()
	hasReader := slices.ContainsFunc(f.Handles, func(h *Handle) bool { return fstree.IsReadable(h.flags) })
	v.mutex.Unlock()
	if hasReader {
		return permission.CheckOpen(&f.opener, existing.Key, &existing.Info, unix.O_RDWR)
	}
	return permission.CheckOpen(&f.opener, existing.Key, &existing.Info, unix.O_WRONLY)
}

// checkAdoptedContent returns ESTALE if the in-place changes of a new file would cut or overwrite
// bytes that another creator may have committed under key after them. It requires f.mutex.
func checkAdoptedContent(w waiter, f *File, key string) error {
	d := f.WriteBuffer
	if d.IsReplacement() || d.FirstChangeAt == 0 || clock.Now()-d.FirstChangeAt <= openfile.MaxOverlapTime {
		return nil
	}
	current, err := f.volume.Store.FetchForReading(w, key)
	if err != nil || !current.Exists() {
		return err
	} else if current.Size > d.KeptSize {
		return unix.ESTALE
	}
	written := []byteRange{{d.LowerOffset, d.LowerOffset + max(d.UploadedSize, d.Lower.GetSize())}}
	for _, dirty := range d.Ranges {
		written = append(written, byteRange{dirty.Offset, dirty.GetEnd()})
	}
	reader := f.volume.Store.Client.NewReader(w.GetContext(), *current.GetObject())
	defer reader.Close()
	for _, overwritten := range written {
		end := min(overwritten.end, current.Size)
		for offset := overwritten.start; offset < end; offset += backend.UploadBufferSize {
			data := make([]byte, min(end-offset, backend.UploadBufferSize))
			if _, err := reader.ReadAt(data, offset); err != nil {
				return err
			}
			// Zeros are the holes that a writer of other ranges leaves.
			if slices.Max(data) != 0 {
				return unix.ESTALE
			}
		}
	}
	return nil
}

// byteRange is [start, end).
type byteRange struct{ start, end int64 }

// noteCreation makes the pending files of the uncommitted file at stand for the object info.
func (v *Volume) noteCreation(at fstree.Address, info *clientcore.Info) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range slices.Clone(v.files[at.FileID]) {
		if f.isUncommitted() && f.Key == at.Key {
			f.lastInfo = *info
			v.relocateFile(f, fstree.Address{Key: at.Key, FileID: info.FileID, Ancestors: at.Ancestors})
		}
	}
}
