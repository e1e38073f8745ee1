package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/mount/fusedevice"
)

// replyWithHandle registers opened, or releases it after an error.
func (fs *fileSystem) replyWithHandle(r *request, n *node, opened descriptor, found *entry, flags uint32) error {
	id, err := fs.nodes.addFile(n, opened, found, flags)
	if err != nil {
		opened.release()
		return err
	}
	output := fusedevice.AddOutput[fuse.OpenOut](r)
	output.Fh, output.OpenFlags = id, fuse.FOPEN_DIRECT_IO|fuse.FOPEN_PARALLEL_DIRECT_WRITES
	// A close needs no message unless it commits or frees the process's locks.
	h, isHandle := opened.(*handle)
	if isHandle {
		fs.volume.recordHandle(h, id, n.id)
	}
	if !isHandle || !canChangeFile(flags) && !fs.volume.locks.hasLocks(found.FileID) {
		output.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return nil
}

func canChangeFile(flags uint32) bool {
	return isWritable(flags) || flags&(unix.O_CREAT|unix.O_TRUNC) != 0
}

func (fs *fileSystem) openFile(r *request) error {
	flags := fusedevice.GetInput[fuse.OpenIn](r).Flags
	if fs.isReadOnly && canChangeFile(flags) {
		return unix.EROFS
	}
	n, key, err := fs.nodes.getNode(r.NodeId)
	if err != nil {
		return err
	}
	opened, found, err := n.tree.open(r, key, flags)
	if err != nil {
		return staleIfAbsent(err)
	}
	return fs.replyWithHandle(r, n, opened, &found, flags)
}

func (fs *fileSystem) createFile(r *request) error {
	input := fusedevice.GetInput[fuse.CreateIn](r)
	name, _ := cutName(fusedevice.GetPayload[fuse.CreateIn](r))
	at, err := fs.locate(r, r.NodeId, name, unix.W_OK|unix.X_OK)
	if err != nil {
		return err
	}
	opened, created, err := at.parent.tree.create(r, at.path, getNewAttributes(r, &at, unix.S_IFREG|input.Mode&0o7777), input.Flags)
	if err != nil {
		return err
	}
	return fs.replyWithHandle(r, fs.addEntry(r, &at, &created), opened, &created, input.Flags)
}

func (fs *fileSystem) readFile(r *request) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	open, err := fs.nodes.getFile(input.Fh)
	if err != nil || input.Offset > 1<<62 {
		return err
	}
	return open.read(r, input)
}

func (fs *fileSystem) writeFile(r *request) error {
	input := fusedevice.GetInput[fuse.WriteIn](r)
	open, err := fs.nodes.getFile(input.Fh)
	if err == nil {
		err = checkFileSize(input.Offset + uint64(input.Size))
	}
	if err != nil {
		return err
	}
	fusedevice.AddOutput[fuse.WriteOut](r).Size = input.Size
	return open.write(r, input, fusedevice.GetPayload[fuse.WriteIn](r))
}

func (fs *fileSystem) flushFile(r *request) error {
	input := fusedevice.GetInput[fuse.FlushIn](r)
	open, err := fs.nodes.getFile(input.Fh)
	if err != nil {
		return err
	}
	err = open.flush(r, input.LockOwner)
	if h, isHandle := open.descriptor.(*handle); isHandle {
		fs.volume.locks.releaseOwner(r, h, input.LockOwner)
	}
	return err
}

func (fs *fileSystem) syncFile(r *request) error {
	open, err := fs.nodes.getFile(fusedevice.GetInput[fuse.FsyncIn](r).Fh)
	if err != nil {
		return err
	}
	return open.sync(r)
}

func (fs *fileSystem) releaseFile(r *request) error {
	if open := fs.nodes.removeFile(fusedevice.GetInput[fuse.ReleaseIn](r).Fh); open != nil {
		if h, isHandle := open.descriptor.(*handle); isHandle {
			fs.volume.locks.releaseHandle(h)
		}
		open.release()
	}
	return nil
}
