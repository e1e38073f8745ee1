// Package diskio holds what the log, the stores and the blocks share of a node's
// disk: access past the page cache, the meaning of I/O errors, and the reserve of free space.
package diskio

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Alignment is what O_DIRECT needs of addresses, offsets and lengths.
const Alignment = 4096

// AlignUp rounds length up to a multiple of Alignment.
func AlignUp(length int) int { return (length + Alignment - 1) &^ (Alignment - 1) }

// NewAlignedBuffer returns size bytes whose address is a multiple of Alignment.
func NewAlignedBuffer(size int) []byte {
	data := make([]byte, size+Alignment)
	skip := -uintptr(unsafe.Pointer(unsafe.SliceData(data))) % Alignment
	return data[skip:][:size]
}

// IsAligned reports whether the address of data is a multiple of Alignment.
func IsAligned(data []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(data)))%Alignment == 0
}

// SetDirect sets O_DIRECT, and reports whether the file system has it.
func SetDirect(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// BypassPageCache sets O_DIRECT. On a file system without it, it drops the file's
// clean pages instead, so that the next read still reaches the device.
func BypassPageCache(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && !SetDirect(file) {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It cannot fail on a regular file.
	}
}

// ReadFromDevice returns the bytes that the device holds of a newly opened file.
func ReadFromDevice(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := int(info.Size())
	data := NewAlignedBuffer(AlignUp(size))
	BypassPageCache(file)
	_, err = io.ReadAtLeast(file, data, size)
	return data[:size], err
}

// IsTransient reports whether readErr describes the process and not the file.
func IsTransient(readErr error) bool {
	causes := []error{unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.EINTR, unix.EAGAIN, fs.ErrClosed}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(readErr, cause) })
}

// IsDamage reports whether the error of a read means that stored bytes are lost: a bad
// sector, or a failed checksum of the file system. Do not pass the error of a write or a
// sync, since a full thin volume returns EIO for those and loses nothing that was synced.
func IsDamage(readErr error) bool {
	return errors.Is(readErr, unix.EIO) || errors.Is(readErr, unix.EBADMSG) || errors.Is(readErr, unix.EUCLEAN)
}
