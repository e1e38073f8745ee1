package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// writeOutputFile writes content to path. A regular file changes only after all of content
// has been read, and keeps its owner, mode, extended attributes and links.
func writeOutputFile(ctx context.Context, path string, content io.Reader) error {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	exists := err == nil
	if exists && status.Mode&unix.S_IFMT != unix.S_IFREG {
		return writeSpecialFile(ctx, path, content)
	}
	if err := unix.Access(path, unix.W_OK); exists && err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	target, canRename := resolveLinks(path)
	const specialModeBits, maxRenamedNameLength = unix.S_ISUID | unix.S_ISGID | unix.S_ISVTX, 200
	canRename = canRename && status.Nlink <= 1 && status.Mode&specialModeBits == 0 && len(filepath.Base(target)) <= maxRenamedNameLength
	directory := filepath.Dir(target)
	if exists && (target == "" || unix.Access(directory, unix.W_OK) != nil) {
		directory, canRename = os.TempDir(), false
	}
	if !canRename {
		// The temporary file's name extends this one.
		target = filepath.Join(directory, "tierstore")
	}
	pending, err := renameio.NewPendingFile(target,
		renameio.WithTempDir(directory), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer pending.Cleanup() //nolint:errcheck // It can leave only a temporary file.
	if !canRename {
		// Other users may be able to search directory, and not that of path.
		err = os.Remove(pending.Name())
	}
	if err == nil {
		_, err = io.Copy(pending, content)
	}
	if err != nil {
		return err
	}
	if canRename && (!exists || pending.Chown(int(status.Uid), int(status.Gid)) == nil && haveSameExtendedAttributes(target, pending.Name())) {
		// A file that is a mount point gives EBUSY.
		if err := pending.CloseAtomicallyReplace(); !errors.Is(err, syscall.EBUSY) {
			return err
		}
		if pending.File, err = os.Open(pending.Name()); err != nil {
			return err
		}
		defer pending.File.Close()
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); exists && err != nil {
		return &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	if !exists || fileSystem.Type == unix.FUSE_SUPER_MAGIC {
		return rewriteFile(path, pending.File)
	}
	return overwriteFile(path, pending.File)
}

// haveSameExtendedAttributes also compares the ACLs and security labels. It returns false if it cannot read one.
func haveSameExtendedAttributes(firstPath, secondPath string) bool {
	first, firstErr := readExtendedAttributes(firstPath)
	second, secondErr := readExtendedAttributes(secondPath)
	return firstErr == nil && secondErr == nil && maps.Equal(first, second)
}

func readExtendedAttributes(path string) (map[string]string, error) {
	const maxKernelSize = 64 << 10
	buffer, values := make([]byte, maxKernelSize), make(map[string]string)
	length, err := unix.Listxattr(path, buffer)
	if errors.Is(err, unix.ENOTSUP) {
		return values, nil
	} else if err != nil {
		return nil, err
	}
	for name := range strings.FieldsFuncSeq(string(buffer[:length]), func(character rune) bool { return character == 0 }) {
		if length, err = unix.Getxattr(path, name, buffer); err != nil {
			return nil, err
		}
		values[name] = string(buffer[:length])
	}
	return values, nil
}

// resolveLinks returns the directory entry that a write to path changes. There is none behind
// a dangling link, or behind a link to a descriptor such as /dev/stdout.
func resolveLinks(path string) (target string, found bool) {
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		return path, true
	}
	descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS})
	if err != nil {
		return "", false
	}
	_ = unix.Close(descriptor) // An O_PATH descriptor has nothing to flush.
	target, err = filepath.EvalSymlinks(path)
	return target, err == nil
}

// writeSpecialFile writes to a FIFO or a device, either of which may block, until ctx ends.
func writeSpecialFile(ctx context.Context, path string, content io.Reader) error {
	file, err := openCancelable(ctx, path, os.O_WRONLY)
	if err != nil {
		return err
	}
	_, err = io.Copy(newCancelableWriter(ctx, file), content)
	return cmp.Or(err, file.Close())
}

// rewriteFile truncates path and writes the content of source. A tierstore mount commits that atomically,
// whereas it commits writes in place separately.
func rewriteFile(path string, source *os.File) error {
	if _, err := source.Seek(0, io.SeekStart); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, source)
	return wrapOverwriteError(path, cmp.Or(err, file.Close()))
}

// overwriteFile gives path the content of source in place. It changes no byte of path before it has the space for all of them.
func overwriteFile(path string, source *os.File) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, file.Close()) }()
	oldInfo, oldErr := file.Stat()
	newInfo, newErr := source.Stat()
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	copyRange := func(start, end int64) error {
		_, err := io.Copy(io.NewOffsetWriter(file, start), io.NewSectionReader(source, start, end-start))
		return err
	}
	sharedSize := min(oldInfo.Size(), newInfo.Size())
	if sharedSize > 0 {
		// This fills the holes of a sparse file, where the file system can.
		if err := unix.Fallocate(int(file.Fd()), 0, 0, sharedSize); errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
			return &fs.PathError{Op: "allocate", Path: path, Err: err}
		}
	}
	err = copyRange(sharedSize, newInfo.Size())
	if err == nil && 0 < sharedSize && sharedSize < newInfo.Size() {
		// A network file system reports a lack of space only now.
		err = file.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Truncate(oldInfo.Size()))
	}
	err = copyRange(0, sharedSize)
	if err == nil {
		err = file.Truncate(newInfo.Size())
	}
	return wrapOverwriteError(path, err)
}

func wrapOverwriteError(path string, err error) error {
	if err != nil {
		return fmt.Errorf("%q cannot be replaced by a rename, and may be partly overwritten: %w", path, err)
	}
	return nil
}
