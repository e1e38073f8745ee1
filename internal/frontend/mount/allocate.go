package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/view"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// allocateFile extends a file by a hole. No space is reserved, because every write goes
// to new blocks. Without it, posix_fallocate would write one byte to each 4 KiB.
func (fs *fileServer) allocateFile(r *request) error {
	input := fusedevice.GetInput[fuse.FallocateIn](r)
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil {
		return err
	}
	if input.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0 {
		return unix.EOPNOTSUPP
	}
	if input.Mode == 0 {
		r.ReleaseData = open.Node.BeginResize(r.Pid, input.Offset+input.Length)
	}
	err = fstree.CheckFileSize(input.Offset + input.Length)
	if err == nil {
		err = removePrivileges(r, open)
	}
	if err != nil || input.Mode != 0 {
		return err
	}
	size := int64(input.Offset + input.Length)
	err = extendFile(r, open, size)
	if err == nil {
		fs.nodes.RaiseSize(open.Node, size)
		// The stat publishes the new size. After an error the next poll does that.
		_, _ = open.Stat(r)
		fs.syncOtherNodes(r, open)
	}
	return err
}

func extendFile(r *request, open *kernelcache.OpenFile, size int64) error {
	if h, isHandle := open.Descriptor.(*volume.Handle); isHandle {
		isDone, err := h.ExtendCommitted(r, size)
		if isDone || err != nil {
			return err
		}
	}
	_, err := open.Update(r, func(current *fstree.Entry) (fstree.Change, error) {
		_, isView := open.Descriptor.(*view.File)
		return fstree.Change{IsResize: true, Size: max(size, current.Size), IsConditional: isView}, nil
	})
	return err
}

// removePrivileges does what WRITE_KILL_SUIDGID asks of a write. FALLOCATE has no such flag.
func removePrivileges(r *request, open *kernelcache.OpenFile) error {
	found, err := open.Stat(r)
	if err != nil || object.DropPrivileges(found.Mode) == found.Mode || permission.HasCapability(&r.Caller, unix.CAP_FSETID, nil) {
		return err
	}
	_, err = open.Update(r, func(current *fstree.Entry) (fstree.Change, error) {
		return fstree.Change{Attributes: clientcore.Attributes{Mode: object.DropPrivileges(current.Mode)}, Mask: clientcore.SetMode}, nil
	})
	return err
}
