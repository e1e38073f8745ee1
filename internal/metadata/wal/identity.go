package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/diskio"
)

// CurrentMarkerName is the file by which an operator declares that a copied log is the newest copy. Open removes it.
const CurrentMarkerName = "current"

// IdentityFS is a file system without descriptors that reports one identity for all of its files.
type IdentityFS interface {
	GetFileIdentity() uint64
}

// getFileIdentity is diskio.GetFileIdentity, or zero if the file system has neither descriptors nor identities.
func (l *Log) getFileIdentity(file vfs.File) (uint64, error) {
	if source, ok := l.fs.(IdentityFS); ok {
		return source.GetFileIdentity(), nil
	}
	if file.Fd() == vfs.InvalidFd {
		return 0, nil
	}
	return diskio.GetFileIdentity(file.Fd())
}

// updateModifyTime makes file differ from its earlier copies. rsync would otherwise restore a copy
// that was made before this start by deleting the later segments, and preserve every identity.
func updateModifyTime(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		// A full disk may refuse the update, and must not prevent the start.
		_ = unix.Futimes(int(file.Fd()), nil)
	}
}
