package mountfs

import (
	"bytes"
	"io/fs"
	"path"
	"syscall"
	"time"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// memoryFile is one version of a small file.
type memoryFile struct {
	bytes.Reader
	info fileInfo
}

func (m *memoryFile) Stat() (fs.FileInfo, error) { return &m.info, nil }
func (m *memoryFile) Close() error               { return nil }

// fileInfo implements fs.FileInfo for a regular file.
type fileInfo struct {
	path string
	file directformat.File
}

func (i *fileInfo) Name() string       { return path.Base(i.path) }
func (i *fileInfo) Size() int64        { return i.file.Size }
func (i *fileInfo) ModTime() time.Time { return time.Unix(0, i.file.ModifyTime) }
func (i *fileInfo) IsDir() bool        { return false }

func (i *fileInfo) Mode() fs.FileMode {
	mode := fs.FileMode(i.file.Mode).Perm()
	for index, bit := range []fs.FileMode{fs.ModeSticky, fs.ModeSetgid, fs.ModeSetuid} {
		if i.file.Mode&(syscall.S_ISVTX<<index) != 0 {
			mode |= bit
		}
	}
	return mode
}

// Sys returns a *syscall.Stat_t without a device number.
func (i *fileInfo) Sys() any {
	return &syscall.Stat_t{
		Ino: i.file.FileID, Nlink: 1, Mode: i.file.Mode, Uid: i.file.UID, Gid: i.file.GID, Size: i.file.Size,
		Atim: syscall.NsecToTimespec(i.file.AccessTime),
		Mtim: syscall.NsecToTimespec(i.file.ModifyTime),
		Ctim: syscall.NsecToTimespec(i.file.ChangeTime),
	}
}
