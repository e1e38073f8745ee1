package mount

import (
	"context"
	"errors"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// The requests of fstat, futimens and their kind name no handle, but that of an ioctl does. So
// where the handle matters, the mount copies the caller's descriptor and sends itself an ioctl on it.

// handleIDCommand is _IOR(0xF5, 1, uint64).
const handleIDCommand = 2<<30 | 8<<16 | 0xF5<<8 | 1

func (fs *fileSystem) serveIoctl(r *request) error {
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
func (fs *fileSystem) identifyDescriptor(r *request, n *node) (*openFile, error) {
	call, err := getCall(r)
	if err != nil || !call.UsesDescriptor() {
		return nil, err
	}
	handleID := new(uint64)
	err = fs.callKernel(r, func(context.Context) error {
		return call.UseDescriptorCopy(func(descriptor int) error {
			errno := unix.EINTR
			for errno == unix.EINTR {
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), handleIDCommand, uintptr(unsafe.Pointer(handleID)))
			}
			if errno != 0 {
				return errno
			}
			return nil
		})
	})
	switch {
	case errors.Is(err, unix.EBADF), errors.Is(err, unix.ENOTTY):
		return nil, nil
	case errors.Is(err, unix.EPERM):
		return nil, unix.EPERM
	case err != nil:
		return nil, unix.EBUSY
	}
	if open, _ := fs.nodes.getFile(*handleID); open != nil && open.node == n {
		return open, nil
	}
	return nil, nil
}

// hasDivergentDescriptors reports whether the descriptors of n may see different attributes.
func (t *nodeTable) hasDivergentDescriptors(n *node) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(n.openFiles, func(open *openFile) bool { return open.getFile() != n.openFiles[0].getFile() })
}

// isStatAmbiguous reports whether the size check of a later read depends on which of several descriptors has shown found.
func (v *volume) isStatAmbiguous(r *request, n *node, found *entry) bool {
	var handleCount int
	var hasEffect bool
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, f := range v.files[found.FileID] {
		for _, h := range f.handles {
			handleCount++
			h.passMutex.Lock()
			p := &h.pass
			isNew := p.reportedContent != getContentID(&found.Info) || p.reportedSize != found.Size
			hasEffect = hasEffect || isReadable(h.flags) && (isNew || p.hasRead && h.node == n && h.openerThreadID != r.Pid)
			h.passMutex.Unlock()
			if hasEffect && handleCount > 1 {
				return true
			}
		}
	}
	return false
}

// identifyStat returns the handle through which r, which names none, shows found, or nil if that is
// unknown or has no effect. It corrects t and found.
func (t *target) identifyStat(r *request, found *entry) (*handle, error) {
	if t.open.getFile() == nil || !t.fs.volume.isStatAmbiguous(r, t.node, found) {
		return nil, nil
	}
	open, err := t.fs.identifyDescriptor(r, t.node)
	if open.getFile() == nil {
		if h := t.open.descriptor.(*handle); h.hasSeenContent(&found.Info) && h.hasSeenSize(found.Size) {
			// A caller that cannot be inspected can still read a file that nobody changes.
			err = nil
		}
		return nil, err
	}
	if open != t.open {
		t.open = open
		*found, err = t.fs.statWithTimes(r, t)
	}
	return open.descriptor.(*handle), err
}
