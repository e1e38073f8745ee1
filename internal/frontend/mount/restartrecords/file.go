package restartrecords

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// unpublishedSuffix marks the file of a serving process that has not recorded all of its predecessor's state yet.
const unpublishedSuffix = ".new"

// File is the records of one serving process. It replaces those of the previous one at Publish, and is created at the first write.
type File struct {
	path string

	mutex       sync.Mutex
	file        *os.File
	isPublished bool
	// failure is permanent, because the next mount would not find later writes.
	failure error
}

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failure != nil {
		return 0, f.failure
	}
	if f.file == nil {
		if err := f.create(); err != nil {
			return 0, err
		}
	}
	return f.file.WriteAt(data, offset)
}

func (f *File) create() (err error) {
	path := f.path
	if !f.isPublished {
		path += unpublishedSuffix
	}
	_ = os.Remove(path)
	f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		// The lock keeps removeUnusedFile from removing the file.
		_ = unix.Flock(int(f.file.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	}
	return err
}

// Publish follows the last write of the predecessor. A second call does nothing.
func (f *File) Publish() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isPublished {
		return nil
	}
	f.isPublished = true
	if f.file == nil {
		f.failure = os.RemoveAll(f.path)
	} else {
		f.failure = os.Rename(f.path+unpublishedSuffix, f.path)
	}
	return f.failure
}

// Close ends the writes, and removes the file if isEmpty.
func (f *File) Close(isEmpty bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failure = fmt.Errorf("write %s: %w", f.path, os.ErrClosed)
	if f.file == nil {
		return nil
	}
	// The next mount may have replaced the file.
	own, err := f.file.Stat()
	if current, _ := os.Lstat(f.path); err == nil && isEmpty && os.SameFile(own, current) {
		err = os.Remove(f.path)
	}
	return errors.Join(err, f.file.Close())
}
