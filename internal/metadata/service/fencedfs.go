package service

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fencedFS hides failed writes from Pebble, which panics if it cannot write its manifest,
// sync a directory or finish a blob file. From the first failure on it ignores every
// change, which leaves the files as a crash would. The store must then be reopened.
type fencedFS struct {
	vfs.FS
	isFenced atomic.Bool
	// reportFailure is called before Pebble can take a failed write for a success.
	reportFailure func(error)
}

func (f *fencedFS) Unwrap() vfs.FS { return f.FS }

// applyChange runs change unless an earlier one has failed, and always returns nil.
func (f *fencedFS) applyChange(change func() error) error {
	if f.isFenced.Load() {
		return nil
	}
	err := change()
	if err != nil {
		f.reportFailure(err)
		f.isFenced.Store(true)
	}
	return nil
}

func (f *fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := fs.ErrClosed
	_ = f.applyChange(func() error {
		file, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		file, err = vfs.NewMem().Create("ignored", category)
	}
	return fencedFile{file, f}, err
}

func (f *fencedFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fencedFile{file, f}, nil
}

func (f *fencedFS) Rename(oldName, newName string) error {
	return f.applyChange(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *fencedFS) Remove(name string) error {
	return f.applyChange(func() error {
		err := f.FS.Remove(name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

type fencedFile struct {
	vfs.File
	fs *fencedFS
}

func (f fencedFile) Write(data []byte) (int, error) {
	return len(data), f.fs.applyChange(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f fencedFile) Sync() error { return f.fs.applyChange(f.File.Sync) }

func (f fencedFile) SyncData() error { return f.fs.applyChange(f.File.SyncData) }

func (f fencedFile) SyncTo(length int64) (bool, error) {
	return false, f.fs.applyChange(func() error {
		_, err := f.File.SyncTo(length)
		return err
	})
}

func (f fencedFile) Close() error {
	err := f.File.Close()
	return f.fs.applyChange(func() error { return err })
}
