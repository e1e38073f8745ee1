// Package mountfs reads and changes the files of a mounted volume with direct calls: a get, or a
// whole transaction, is one call on the mount. It needs no credential, and has the permissions of
// the calling process. See docs/direct.md.
package mountfs

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/sharedcache"
)

// FS is a directory of a mount. It follows a rename of that directory, and no name or symbolic
// link leads outside it. Reads are linearizable. It is safe for concurrent use.
type FS struct {
	path       string
	isWritable bool
	umask      fs.FileMode
	epoch      atomic.Uint64
	// segment is nil without shared memory.
	segment     atomic.Pointer[sharedcache.Reader]
	attachDueAt atomic.Int64

	// mutex is held for reading during each use of the descriptors.
	mutex               sync.RWMutex
	directory, callFile int
	isClosed            bool
}

var (
	_ fs.ReadFileFS = (*FS)(nil)
	_ fs.StatFS     = (*FS)(nil)
	_ fs.ReadLinkFS = (*FS)(nil)
)

// Open returns the tree under directory, which is any directory of a mount. New files get the
// umask that the process has at this call.
func Open(directory string) (*FS, error) {
	path, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	f := &FS{path: path, isWritable: true}
	f.umask, err = readUmask()
	if err != nil {
		return nil, err
	}
	f.directory, err = openAt(unix.AT_FDCWD, directory, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, newPathError("open", directory, err)
	}
	f.callFile, err = openAt(f.directory, directformat.FileName, unix.O_RDWR|unix.O_NOFOLLOW)
	if errors.Is(err, unix.EROFS) {
		f.isWritable = false
		f.callFile, err = openAt(f.directory, directformat.FileName, unix.O_RDONLY|unix.O_NOFOLLOW)
	}
	switch {
	case err == nil:
		return f, nil
	case errors.Is(err, unix.ENOENT):
		err = fmt.Errorf("not a directory of a tierstore mount: %w", errors.ErrUnsupported)
	case errors.Is(err, unix.EXDEV):
		err = fmt.Errorf("another file system is mounted below the directory: %w", errors.ErrUnsupported)
	}
	return nil, errors.Join(newPathError("open", directory, err), unix.Close(f.directory))
}

// Close waits for the calls in progress. Open files stay usable.
func (f *FS) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	f.isClosed = true
	f.segment.Store(nil)
	return errors.Join(unix.Close(f.callFile), unix.Close(f.directory))
}

func newPathError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	inner, isPathError := err.(*fs.PathError) //nolint:errorlint // Only the outermost error is replaced.
	if isPathError {
		err = inner.Err
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

func validateName(name string) error {
	switch {
	case !fs.ValidPath(name):
		return fs.ErrInvalid
	case name == ".":
		return unix.EISDIR
	}
	return directformat.ValidatePath(name)
}

func retryInterrupted(call func() (int, error)) (int, error) {
	for {
		result, err := call()
		if !errors.Is(err, unix.EINTR) {
			return result, err
		}
	}
}

func openAt(directory int, path string, flags int) (int, error) {
	return retryInterrupted(func() (int, error) { return unix.Openat(directory, path, flags|unix.O_CLOEXEC, 0) })
}

// useDescriptors runs call unless f is closed, and again after EINTR.
func (f *FS) useDescriptors(call func() (int, error)) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	return retryInterrupted(call)
}

// callIoctl replaces the request in buffer by its reply, and returns the length of that.
func (f *FS) callIoctl(buffer []byte) (int, error) {
	return f.useDescriptors(func() (int, error) {
		command := uintptr(directformat.GetIoctlCommand(len(buffer)))
		length, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.callFile), command, uintptr(unsafe.Pointer(&buffer[0])))
		if errno != 0 {
			return 0, errno
		}
		return int(length), nil
	})
}
