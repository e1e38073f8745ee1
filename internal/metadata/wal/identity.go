package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// CurrentMarkerName is the file by which an operator declares that a copied log is the newest copy. Open removes it.
const CurrentMarkerName = "current"

// IdentityFS is a file system without descriptors that reports one identity for all of its files.
type IdentityFS interface {
	GetFileIdentity() uint64
}

// getFileIdentity returns a hash of the inode number and birth time of file, which no copy of
// it preserves. It is zero if the file system has neither descriptors nor identities.
func (l *Log) getFileIdentity(file vfs.File) (uint64, error) {
	if source, ok := l.fs.(IdentityFS); ok {
		return source.GetFileIdentity(), nil
	}
	if file.Fd() == vfs.InvalidFd {
		return 0, nil
	}
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return 0, fmt.Errorf("statx of a log segment: %w", err)
	}
	fields := binary.LittleEndian.AppendUint64(nil, status.Ino)
	if status.Mask&unix.STATX_BTIME != 0 {
		fields = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(fields, uint64(status.Btime.Sec)), status.Btime.Nsec)
	}
	return xxh3.Hash(fields) | 1, nil
}

// updateModifyTime makes file differ from its earlier copies. rsync would otherwise restore a copy
// that was made before this start by deleting the later segments, and preserve every identity.
func updateModifyTime(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		// A full disk may refuse the update, and must not prevent the start.
		_ = unix.Futimes(int(file.Fd()), nil)
	}
}
