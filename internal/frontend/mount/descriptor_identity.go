package mount

import (
	"context"
	"errors"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// The requests of fstat, futimens and their kind name no handle, but that of an ioctl does. So
// where the handle matters, the mount copies the caller's descriptor and sends itself an ioctl on it.

// handleIDCommand is _IOR(0xF5, 1, uint64).
const handleIDCommand = 2<<30 | 8<<16 | 0xF5<<8 | 1

func (fs *attributeServer) serveIoctl(r *request) error {
	input := fusedevice.GetInput[fuse.IoctlIn](r)
	if input.Cmd != handleIDCommand {
		return unix.ENOTTY
	}
	fusedevice.AddOutput[fuse.IoctlOut](r)
	*fusedevice.AddOutput[uint64](r) = input.Fh
	return nil
}

// identifyDescriptor returns the open file of n that the system call of r uses. It returns nil for
// a call by path, through O_PATH or through a stacked file system.
func (fs *attributeServer) identifyDescriptor(r *request, n *kernelcache.Node) (*kernelcache.OpenFile, error) {
	call, err := callers.Inspect(r)
	if err != nil || !call.UsesDescriptor() {
		return nil, err
	}
	handleID, err := fs.queryHandleID(r, call.GetDescriptor())
	switch {
	case errors.Is(err, unix.EBADF), errors.Is(err, unix.ENOTTY):
		return nil, nil
	case errors.Is(err, unix.EPERM):
		return nil, unix.EPERM
	case err != nil:
		return nil, unix.EBUSY
	}
	if open, _ := fs.nodes.GetFile(handleID); open != nil && open.Node == n {
		return open, nil
	}
	return nil, nil
}

// queryHandleID returns the ID of the handle behind a descriptor of the caller.
func (fs *sharedState) queryHandleID(r *request, descriptor int32) (uint64, error) {
	handleID, threadID := new(uint64), r.Pid
	err := fs.cache.CallKernel(r, func(context.Context) error {
		return callers.UseDescriptorCopy(threadID, descriptor, func(duplicate int) error {
			errno := unix.EINTR
			for errno == unix.EINTR {
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(duplicate), handleIDCommand, uintptr(unsafe.Pointer(handleID)))
			}
			if errno != 0 {
				return errno
			}
			return nil
		})
	})
	if err != nil {
		return 0, err
	}
	return *handleID, nil
}

// hasWritableDuplicate reports whether the process that is closing a descriptor of open is known to have another.
func (fs *fileServer) hasWritableDuplicate(r *request, open *kernelcache.OpenFile) bool {
	_, fileID := volume.GetOpenedFile(open).GetLocation()
	return slices.ContainsFunc(callers.FindWritableDescriptors(r.Pid, fileID), func(descriptor int32) bool {
		handleID, err := fs.queryHandleID(r, descriptor)
		return err == nil && handleID == open.ID
	})
}
