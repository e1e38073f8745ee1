package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// allocateFile extends a file by a hole. No space is reserved, because every write goes
// to new blocks. Without it, posix_fallocate would write one byte to each 4 KiB.
func (fs *fileSystem) allocateFile(r *request) error {
	input := fusedevice.GetInput[fuse.FallocateIn](r)
	open, err := fs.nodes.getFile(input.Fh)
	if err != nil {
		return err
	}
	if input.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0 {
		return unix.EOPNOTSUPP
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
		fs.nodes.raiseSize(open.node, size)
		// The stat publishes the new size. After an error the next poll does that.
		_, _ = open.Stat(r)
		fs.syncOtherNodes(r, open)
	}
	return err
}

func extendFile(r *request, open *openFile, size int64) error {
	if h, isHandle := open.Descriptor.(*handle); isHandle {
		isDone, err := h.extendCommitted(r, size)
		if isDone || err != nil {
			return err
		}
	}
	_, err := open.Update(r, func(current *fstree.Entry) (fstree.Change, error) {
		_, isView := open.Descriptor.(*viewFile)
		return fstree.Change{IsResize: true, Size: max(size, current.Size), IsConditional: isView}, nil
	})
	return err
}

// removePrivileges does what WRITE_KILL_SUIDGID asks of a write. FALLOCATE has no such flag.
func removePrivileges(r *request, open *openFile) error {
	found, err := open.Stat(r)
	if err != nil || object.DropPrivileges(found.Mode) == found.Mode || permission.HasCapability(&r.Caller, unix.CAP_FSETID, nil) {
		return err
	}
	_, err = open.Update(r, func(current *fstree.Entry) (fstree.Change, error) {
		return fstree.Change{Attributes: clientcore.Attributes{Mode: object.DropPrivileges(current.Mode)}, Mask: clientcore.SetMode}, nil
	})
	return err
}

// extendCommitted returns false if no other site can change the size of the content.
func (h *handle) extendCommitted(r *request, size int64) (isDone bool, _ error) {
	if err := h.file.Load().commitRewrites(r, false); err != nil {
		return false, err
	}
	f, err := h.file.Load().lock(r)
	if err != nil {
		return false, err
	}
	defer f.mergeAndUnlock(r)
	err = h.reportLoss()
	if err != nil || f.isUnlinked() || f.writeBuffer != nil && f.writeBuffer.isReplacement() {
		return false, err
	}
	current, err := f.getEntry(r)
	if err != nil || current.Size >= size {
		return true, err
	}
	err = f.commitOrKeepInPlace(r)
	if err != nil {
		return true, err
	}
	return true, f.volume.retryConflicts(func() error {
		current, err := fstree.RequireExisting(f.resolve(r, f.volume.fetch))
		if err != nil || current.Size >= size {
			return fstree.StaleIfAbsent(err)
		}
		if isFrozen(new(f.getPublishedEntry())) {
			return unix.ESTALE
		}
		_, err = f.volume.commitForCaller(r, clientcore.Transaction{
			Conditions: []clientcore.Condition{
				clientcore.IfFileID(current.Key, current.FileID), clientcore.IfSize(current.Key, current.Size),
			},
			Mutations: []clientcore.Mutation{clientcore.Truncate(current.Key, size)},
		})
		return err
	})
}
