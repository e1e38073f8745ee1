package fusedevice

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// These are FUSE_DEV_IOC_BACKING_OPEN and FUSE_DEV_IOC_BACKING_CLOSE.
const openBackingIoctl, closeBackingIoctl = 0x4010e501, 0x4004e502

// AddBackingFile returns the ID with which the reply to an open passes reads and mappings
// through to descriptor. It needs Linux 6.9 and CAP_SYS_ADMIN.
func (s *Server) AddBackingFile(descriptor int) (int32, error) {
	input := fuse.BackingMap{Fd: int32(descriptor)}
	id, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(s.device), openBackingIoctl, uintptr(unsafe.Pointer(&input)))
	if errno != 0 {
		return 0, errno
	}
	return int32(id), nil
}

// RemoveBackingFile leaves the descriptors and mappings of the file intact. It ignores an unknown id.
func (s *Server) RemoveBackingFile(id int32) {
	_ = unix.IoctlSetPointerInt(s.device, closeBackingIoctl, int(id))
}
