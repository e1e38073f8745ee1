// Package restartrecords keeps what the next mount of a path must know about the processes that can still reach it: the holders
// of locks, and the names of views. The files need no fsync, because those processes do not outlive the kernel.
package restartrecords

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	viewsSuffix, locksSuffix = ".views", ".locks"
	// fallbackDirectory serves a user without a runtime directory, and a container with a read-only root.
	fallbackDirectory = "/dev/shm"
)

// Location names the files of one mount. All mounts of a path share PREFIX.views, and each has its own PREFIX.DEVICE.locks.
type Location struct {
	directory, prefix string
	deviceNumber      uint64
}

// NewLocation places the files beside controlSocket, or in defaultDirectory if that is empty. It sends no request to the mount.
func NewLocation(controlSocket, defaultDirectory, mountPoint string, deviceNumber uint64) Location {
	directory, name := defaultDirectory, "tierstore"
	if controlSocket != "" {
		directory, name = filepath.Dir(controlSocket), filepath.Base(controlSocket)
	}
	if os.MkdirAll(directory, 0o700) != nil || unix.Access(directory, unix.W_OK) != nil {
		directory = fallbackDirectory
	}
	hash := xxh3.HashString(fmt.Sprint(os.Geteuid(), ":", resolvePath(mountPoint)))
	return Location{directory, fmt.Sprintf("%s.%016x", name, hash), deviceNumber}
}

// resolvePath is filepath.EvalSymlinks without a stat of the result.
func resolvePath(path string) string {
	if descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
		defer unix.Close(descriptor)
		if resolved, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor)); err == nil {
			return resolved
		}
	}
	absolute, _ := filepath.Abs(path)
	return absolute
}

// NewViewFile returns the successor of the file that ReadViews reads.
func (l Location) NewViewFile() *File {
	return &File{path: filepath.Join(l.directory, l.prefix+viewsSuffix)}
}

// NewLockFile returns the file that later mounts of the path find with ReadFormerMounts.
func (l Location) NewLockFile() *File {
	return &File{path: filepath.Join(l.directory, l.prefix+getLocksSuffix(l.deviceNumber))}
}

// GetPathPrefix returns the start of the paths of all files of the mount point.
func (l Location) GetPathPrefix() string { return filepath.Join(l.directory, l.prefix) }

func getLocksSuffix(deviceNumber uint64) string { return fmt.Sprint(".", deviceNumber, locksSuffix) }

// ReadViews returns the content that the previous mount of the path has left.
func (l Location) ReadViews() ([]byte, error) { return readOwnFile(l.NewViewFile().path) }

// FormerMount is the lock file of an earlier mount of the same path.
type FormerMount struct {
	DeviceNumber uint64
	Content      []byte
	path         string
}

// ReadFormerMounts also removes the lock files of other paths that have this mount's device number. The kernel
// reuses one only after the last descriptor has been closed, so they would match the wrong descriptors.
func (l Location) ReadFormerMounts() (mounts []FormerMount, _ error) {
	entries, err := os.ReadDir(l.directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(l.directory, entry.Name())
		rest, isSamePath := strings.CutPrefix(entry.Name(), l.prefix+".")
		if strings.HasSuffix(entry.Name(), getLocksSuffix(l.deviceNumber)) {
			if !isSamePath {
				removeUnusedFile(path)
			}
			continue
		}
		deviceNumber, err := strconv.ParseUint(strings.TrimSuffix(rest, locksSuffix), 10, 64)
		if !isSamePath || err != nil {
			continue
		}
		content, err := readOwnFile(path)
		if err != nil {
			return nil, err
		}
		mounts = append(mounts, FormerMount{deviceNumber, content, path})
	}
	return mounts, nil
}

// Remove deletes the file, unless its mount is still running.
func (m *FormerMount) Remove() { removeUnusedFile(m.path) }

// RemoveAll deletes the files beside controlSocket, once no process can reach the mount point.
func RemoveAll(controlSocket string) error {
	directory, name := filepath.Split(controlSocket)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), name+".") {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// openOwnFile returns nil unless this user has a regular file at path. Other users may be able to write to the directory.
func openOwnFile(path string) (*os.File, error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil && !errors.Is(err, unix.ENOENT) {
		return nil, fmt.Errorf("stat %s: %w", path, err)
	} else if stat.Mode&unix.S_IFMT != unix.S_IFREG || int(stat.Uid) != os.Geteuid() {
		return nil, nil
	}
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return file, err
}

func readOwnFile(path string) ([]byte, error) {
	file, err := openOwnFile(path)
	if file == nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func removeUnusedFile(path string) {
	if file, _ := openOwnFile(path); file != nil {
		defer file.Close()
		if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			_ = os.Remove(path)
		}
	}
}
