package mountfs

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// Open implements fs.FS. A file of up to 64 KiB is a snapshot in memory, unless a descriptor on
// this mount is writing it. Every regular file implements io.Seeker and io.ReaderAt.
func (f *FS) Open(name string) (fs.File, error) {
	file, data, err := f.get(nil, directformat.Get{Path: name, Length: math.MaxInt64})
	if err == nil {
		return &memoryFile{Reader: *bytes.NewReader(data), info: fileInfo{name, file}}, nil
	}
	var opened *os.File
	if needsOrdinaryCalls(err) {
		opened, err = f.openOrdinary(name, unix.O_RDONLY)
	}
	if err != nil {
		return nil, newPathError("open", name, err)
	}
	return opened, nil
}

// ReadFile implements fs.ReadFileFS.
func (f *FS) ReadFile(name string) ([]byte, error) {
	return f.AppendRange([]byte{}, name, 0, math.MaxInt64)
}

// AppendRange appends to buffer the length bytes at offset, or as many as the file has.
func (f *FS) AppendRange(buffer []byte, name string, offset, length int64) ([]byte, error) {
	if offset < 0 || length < 0 {
		return nil, newRangeError(name, offset, length)
	}
	_, data, err := f.get(buffer, directformat.Get{Path: name, Offset: offset, Length: length})
	if needsOrdinaryCalls(err) {
		data, err = f.readOrdinary(buffer, name, offset, length)
	}
	return data, newPathError("read", name, err)
}

// Stat implements fs.StatFS.
func (f *FS) Stat(name string) (fs.FileInfo, error) { return f.stat(name, 0) }

// Lstat implements fs.ReadLinkFS.
func (f *FS) Lstat(name string) (fs.FileInfo, error) { return f.stat(name, unix.O_NOFOLLOW) }

func (f *FS) stat(name string, flags int) (fs.FileInfo, error) {
	file, _, err := f.get(nil, directformat.Get{Path: name})
	if err == nil {
		return &fileInfo{name, file}, nil
	}
	var opened *os.File
	if needsOrdinaryCalls(err) {
		opened, err = f.openOrdinary(name, unix.O_PATH|flags)
	}
	if err != nil {
		return nil, newPathError("stat", name, err)
	}
	defer opened.Close()
	return opened.Stat()
}

// ReadLink implements fs.ReadLinkFS.
func (f *FS) ReadLink(name string) (string, error) {
	opened, err := f.openOrdinary(name, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return "", newPathError("readlink", name, err)
	}
	defer opened.Close()
	target := make([]byte, unix.PathMax)
	length, err := retryInterrupted(func() (int, error) { return unix.Readlinkat(int(opened.Fd()), "", target) })
	if errors.Is(err, unix.ENOENT) {
		// The kernel returns that for a descriptor of anything but a link.
		err = unix.EINVAL
	}
	return string(target[:max(length, 0)]), newPathError("readlink", name, err)
}

func (f *FS) openOrdinary(name string, flags int) (*os.File, error) {
	if !fs.ValidPath(name) {
		return nil, fs.ErrInvalid
	}
	how := unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: unix.RESOLVE_BENEATH}
	for {
		descriptor, err := f.useDescriptors(func() (int, error) { return unix.Openat2(f.directory, name, &how) })
		if err == nil {
			return os.NewFile(uintptr(descriptor), filepath.Join(f.path, name)), nil
		} else if !errors.Is(err, unix.EAGAIN) {
			return nil, err
		}
	}
}

// readOrdinary starts again if a rewrite interrupts it.
func (f *FS) readOrdinary(buffer []byte, name string, offset, length int64) ([]byte, error) {
	const maxAttemptCount = 8
	for attemptCount := 1; ; attemptCount++ {
		opened, err := f.openOrdinary(name, unix.O_RDONLY)
		if err != nil {
			return nil, err
		}
		var content []byte
		info, err := opened.Stat()
		if err == nil {
			buffer = slices.Grow(buffer, int(max(0, min(length, info.Size()-offset)))+bytes.MinRead)
			content, err = readOneVersion(buffer, min(length, math.MaxInt64-offset), func(part []byte, position int64) (int, error) {
				return retryInterrupted(func() (int, error) { return unix.Pread(int(opened.Fd()), part, offset+position) })
			})
		}
		_ = opened.Close()
		if err == nil {
			return content, nil
		} else if !errors.Is(err, unix.ESTALE) || attemptCount == maxAttemptCount {
			return nil, err
		}
	}
}

// readOneVersion appends up to length bytes to buffer. A descriptor sees in-place writes between
// two calls of readAt, so a result from several calls is valid only if the next pass repeats it.
func readOneVersion(buffer []byte, length int64, readAt func([]byte, int64) (int, error)) ([]byte, error) {
	const maxPassCount = 64
	var previous []byte
	start := len(buffer)
	for range maxPassCount {
		buffer = buffer[:start]
		partCount, hasEnd := 0, true
		for position := int64(0); position < length; partCount++ {
			buffer = slices.Grow(buffer, 1)
			part := buffer[len(buffer):cap(buffer)]
			part = part[:min(int64(len(part)), length-position)]
			byteCount, err := readAt(part, position)
			if err != nil {
				return nil, err
			} else if byteCount == 0 {
				break
			}
			buffer, position = buffer[:len(buffer)+byteCount], position+int64(byteCount)
			hasEnd = byteCount < len(part) || position == length
		}
		if !hasEnd {
			// After a full part, an empty one may come from a truncation. The next pass has a larger buffer.
			continue
		}
		if partCount <= 1 {
			return buffer, nil
		} else if previous != nil && bytes.HasPrefix(buffer[start:], previous) {
			return buffer[:start+len(previous)], nil
		}
		previous = append(previous[:0], buffer[start:]...)
	}
	return nil, ErrConflict
}
