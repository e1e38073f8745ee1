package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// maxParallelLargeFiles bounds the downloads that hold a read-ahead buffer.
	maxParallelLargeFiles = 4
	largeFileSize         = 1 << 20
)

func (j *Job) download(ctx context.Context, source, destination string) error {
	if !j.IsRecursive {
		local, err := os.Stat(destination)
		if err == nil && local.IsDir() || strings.HasSuffix(destination, "/") {
			destination = filepath.Join(destination, path.Base(source))
		}
		root, err := os.OpenRoot(filepath.Dir(destination))
		if err != nil {
			return err
		}
		defer root.Close()
		var inherited clientcore.Attributes
		err = j.getSourceState().InheritAccess(ctx, source, &inherited)
		if err != nil {
			return err
		}
		return j.downloadFile(ctx, root, source, filepath.Base(destination), inherited.Mode)
	}
	prefix := object.GetDirectoryPrefix(source)
	mode, err := j.getDirectoryMode(ctx, prefix)
	if err != nil {
		return err
	}
	destination = filepath.Clean(destination)
	_, err = os.Stat(destination)
	isNewDestination := errors.Is(err, fs.ErrNotExist)
	err = cmp.Or(os.MkdirAll(filepath.Dir(destination), 0o755), os.MkdirAll(destination, getDirectoryPermissions(mode)))
	if err != nil {
		return err
	}
	// A key may contain "..", and an object may be a symbolic link. A root keeps
	// every write inside the destination.
	root, err := os.OpenRoot(destination)
	if err != nil {
		return err
	}
	defer root.Close()
	largeFileSlots := make(chan struct{}, maxParallelLargeFiles)
	// directoryModes has the modes of the directories above the latest key, by depth.
	directoryModes := [object.MaxKeyDepth + 1]uint32{mode}
	var directories []copiedDirectory
	err = j.visitKeys(ctx, prefix, func(name string, entry clientcore.ListEntry) error {
		depth := strings.Count(name, "/")
		switch trimmed := strings.TrimSuffix(name, "/"); {
		case object.IsDirectory(entry.Key) && entry.Size > 0:
			return fmt.Errorf("key %q has %d bytes, which a directory cannot hold; read them with get: %w", entry.Key, entry.Size, clientcore.ErrInvalid)
		case name == "":
			if isNewDestination {
				directories = append(directories, newCopiedDirectory(".", &entry))
			}
			return nil
		case !filepath.IsLocal(trimmed) || path.Clean(trimmed) != trimmed:
			return fmt.Errorf("key %q is not a valid path under %q: %w", entry.Key, destination, clientcore.ErrInvalid)
		case trimmed != name:
			directoryModes[depth] = cmp.Or(entry.Mode, directoryModes[depth-1])
			err := root.MkdirAll(trimmed, getDirectoryPermissions(directoryModes[depth]))
			if err == nil {
				directories = append(directories, newCopiedDirectory(trimmed, &entry))
			}
			if err != nil || entry.Mode == 0 {
				return err
			}
			// An earlier copy may have left the directory read-only.
			return root.Chmod(trimmed, convertMode(entry.Mode)|0o700)
		}
		directoryMode := directoryModes[depth]
		j.group.Go(func() error {
			if entry.Size > largeFileSize {
				largeFileSlots <- struct{}{}
				defer func() { <-largeFileSlots }()
			}
			return j.downloadFile(ctx, root, entry.Key, name, directoryMode)
		})
		return nil
	})
	// Wait ends ctx.
	timesErr := j.readModifyTimes(ctx, directories)
	return cmp.Or(j.group.Wait(), err, timesErr, setDirectoryAttributes(root, directories))
}

// setDirectoryAttributes runs after the entries have been written, and sets children before their parents.
func setDirectoryAttributes(root *os.Root, directories []copiedDirectory) (err error) {
	for _, directory := range slices.Backward(directories) {
		// Only its owner may set the times of a directory that existed.
		if timeErr := setModifyTime(root, directory.destination, directory.modifyTime); !errors.Is(timeErr, syscall.EPERM) {
			err = cmp.Or(err, timeErr)
		}
		if directory.mode != 0 {
			err = cmp.Or(err, root.Chmod(directory.destination, convertMode(directory.mode)))
		}
	}
	return err
}

// setModifyTime does not follow a symbolic link.
func setModifyTime(root *os.Root, name string, modifyTime int64) error {
	parent, err := root.OpenFile(path.Dir(name), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modifyTime)}
	return os.NewSyscallError("utimensat "+name, unix.UtimesNanoAt(int(parent.Fd()), path.Base(name), times, unix.AT_SYMLINK_NOFOLLOW))
}

// convertMode returns the bits of a stored mode that chmod sets.
func convertMode(mode uint32) fs.FileMode {
	converted := fs.FileMode(mode).Perm()
	for bit, flag := range map[uint32]fs.FileMode{syscall.S_ISUID: fs.ModeSetuid, syscall.S_ISGID: fs.ModeSetgid, syscall.S_ISVTX: fs.ModeSticky} {
		if mode&bit != 0 {
			converted |= flag
		}
	}
	return converted
}

// setFileMode gives file the stored mode. Like cp -p, it omits the set-user-ID and
// set-group-ID bits if file has another owner.
func setFileMode(file *os.File, stored *clientcore.Attributes) error {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	mode := convertMode(stored.Mode)
	if status.Uid != stored.UID || status.Gid != stored.GID {
		mode &^= fs.ModeSetuid | fs.ModeSetgid
	}
	return file.Chmod(mode)
}

// getDirectoryMode returns the stored or inherited mode of the directory key, or zero.
func (j *Job) getDirectoryMode(ctx context.Context, key string) (uint32, error) {
	info, err := j.getSourceState().Stat(ctx, cmp.Or(key, clientcore.RootKey))
	if err == nil || errors.Is(err, clientcore.ErrNotFound) {
		err = j.getSourceState().InheritAccess(ctx, key, &info.Attributes)
	}
	return info.Mode, err
}

func getDirectoryPermissions(mode uint32) fs.FileMode {
	return fs.FileMode(cmp.Or(mode, 0o755)).Perm() | 0o700
}

// downloadFile replaces name only once the whole object has arrived. An object without a
// mode gets that of the file that it replaces, or else inherits from directoryMode.
func (j *Job) downloadFile(ctx context.Context, root *os.Root, key, name string, directoryMode uint32) error {
	existing, err := root.Lstat(name)
	if err == nil && existing.Mode().Type()&^fs.ModeSymlink != 0 {
		return fmt.Errorf("%q exists with mode %v and cannot be replaced by key %q: %w", name, existing.Mode(), key, clientcore.ErrInvalid)
	}
	reader, err := j.getSourceState().OpenReader(ctx, key)
	if err != nil {
		return err
	}
	defer reader.Close()
	switch reader.Mode & syscall.S_IFMT {
	case syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK:
		return fmt.Errorf("key %q has the unsupported file mode %#o: %w", key, reader.Mode, clientcore.ErrInvalid)
	}
	hasStoredMode := reader.Mode != 0
	if !hasStoredMode && existing != nil && existing.Mode().IsRegular() {
		reader.Mode = syscall.S_IFREG | uint32(existing.Mode().Perm())
	}
	reader.InheritAccess(key, &clientcore.Attributes{Mode: directoryMode})
	if err := root.MkdirAll(path.Dir(name), 0o755); err != nil {
		return err
	}
	temporary := path.Join(path.Dir(name), fmt.Sprintf(".tierstore-%016x", rand.Uint64()))
	err = j.writeFile(root, temporary, reader, hasStoredMode)
	if err == nil {
		err = root.Rename(temporary, name)
	}
	if err != nil {
		_ = root.Remove(temporary)
		return fmt.Errorf("download key %q: %w", key, err)
	}
	return nil
}

func (j *Job) writeFile(root *os.Root, name string, reader *clientcore.Reader, hasStoredMode bool) error {
	if reader.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		target, err := io.ReadAll(io.LimitReader(reader, syscall.PathMax))
		if err != nil {
			return err
		}
		j.AddCopied(reader.Size)
		return cmp.Or(root.Symlink(string(target), name), setModifyTime(root, name, reader.ModifyTime))
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fs.FileMode(cmp.Or(reader.Mode, 0o644)).Perm())
	if err != nil {
		return err
	}
	_, err = reader.WriteTo(io.MultiWriter(file, progressWriter(j.AddCopied)))
	if err == nil && hasStoredMode {
		err = setFileMode(file, &reader.Attributes)
	}
	return cmp.Or(err, file.Close(), setModifyTime(root, name, reader.ModifyTime))
}
