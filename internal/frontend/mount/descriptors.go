package mount

import (
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// replyWithHandle registers opened, or releases it after an error.
func (fs *fileSystem) replyWithHandle(r *request, n *node, opened fstree.Descriptor, found *fstree.Entry, flags uint32) error {
	id, err := fs.nodes.addFile(r.Pid, n, opened, found, flags)
	if err != nil {
		opened.Release()
		return err
	}
	output := fusedevice.AddOutput[fuse.OpenOut](r)
	output.Fh, output.OpenFlags = id, fuse.FOPEN_DIRECT_IO|fuse.FOPEN_PARALLEL_DIRECT_WRITES
	// A close needs no message unless it commits or frees the process's locks.
	h, isHandle := opened.(*handle)
	if isHandle {
		fs.volume.recordHandle(h, id, n)
		fs.limitReadMemory(h)
	}
	if isHandle && flags&(unix.O_CREAT|unix.O_TRUNC) != 0 {
		fs.volume.hideSharedFile(found.Key, found.FileID)
	}
	if isHandle && flags&unix.O_TRUNC == 0 {
		f := h.file.Load()
		fs.syncSize(r, n, f, new(f.getVisibleInfo()))
	} else if isHandle {
		fs.syncOtherNodes(r, &openFile{Descriptor: h, node: n, flags: flags})
	}
	if isHandle && flags&fstree.OpenForExecution != 0 {
		fs.nodes.waitForReplay(r, found.FileID)
	}
	if isHandle && (found.Size == 0 && flags&unix.O_ACCMODE == unix.O_RDONLY || fstree.CanTransfer(flags) && !h.file.Load().isDirty.Load() && fs.nodes.hasRewrite(n)) {
		go fs.bypassPageCacheAfterOpen(h, id, found.FileID)
	}
	if f, isView := opened.(*viewFile); isView && f.view.opensStream(flags, &found.Info) {
		output.OpenFlags |= fuse.FOPEN_NONSEEKABLE
	}
	hasLocks := fs.volume.store.Locks.PrepareOpen(found.FileID)
	if !isHandle || !fstree.CanChangeFile(flags) && !hasLocks {
		output.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return nil
}

func (fs *fileSystem) openFile(r *request) error {
	flags := fusedevice.GetInput[fuse.OpenIn](r).Flags
	if fs.isReadOnly && fstree.CanChangeFile(flags) {
		return unix.EROFS
	}
	n, at, err := fs.nodes.getOpenedNode(r)
	if err != nil {
		return err
	}
	if fs.nodes.getSize(n) >= minLargeFileSize {
		err = fs.largeFiles.admitOpen(r, fs.volume.store.Timeout/2)
		if err != nil {
			return err
		}
		defer fs.largeFiles.endRequest()
	}
	if flags&unix.O_TRUNC != 0 {
		if err := fs.beginTruncation(r, n, flags); err != nil {
			return err
		}
		defer fs.nodes.endTruncation(n, flags)
	}
	opened, found, err := n.tree.Open(r, at, flags)
	if err != nil {
		return fs.nodes.failOpen(n, r.Pid, flags, fstree.StaleIfAbsent(err))
	}
	return fs.replyWithHandle(r, n, opened, &found, flags)
}

func (fs *fileSystem) createFile(r *request) error {
	input := fusedevice.GetInput[fuse.CreateIn](r)
	name, _ := cutName(fusedevice.GetPayload[fuse.CreateIn](r))
	at, err := fs.locate(r, r.NodeId, name)
	if err != nil {
		return err
	}
	opened, created, err := at.parent.tree.Create(r, at.getAddress(), getNewAttributes(r, &at, unix.S_IFREG|input.Mode&0o7777), input.Flags)
	if err != nil {
		return err
	}
	n := fs.addEntry(r, &at, &created)
	fs.nodes.noteOpen(n, r.Pid)
	return fs.replyWithHandle(r, n, opened, &created, input.Flags)
}

func (fs *fileSystem) readFile(r *request) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	open, err := fs.nodes.getFile(input.Fh)
	if err != nil {
		return err
	}
	h, isHandle := open.Descriptor.(*handle)
	if input.Offset > 1<<62 {
		if isHandle && input.Offset >= directformat.SeenSizeOffset {
			h.pass.SetShownSize(int64(input.Offset - directformat.SeenSizeOffset))
		}
		return nil
	}
	if fs.largeFiles.countRequest(open, input.Offset) {
		defer fs.largeFiles.endRequest()
	}
	if !isHandle {
		return open.Read(r, input)
	}
	defer fs.limitReadMemory(h)
	if input.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		return fs.readPages(r, open.node, h)
	}
	return fs.readWithoutPages(r, open.node, h)
}

func (fs *fileSystem) writeFile(r *request) error {
	input := fusedevice.GetInput[fuse.WriteIn](r)
	open, err := fs.nodes.getFile(input.Fh)
	if err == nil {
		err = fstree.CheckFileSize(input.Offset + uint64(input.Size))
	}
	if err != nil {
		return err
	}
	if fs.largeFiles.countRequest(open, input.Offset) {
		defer fs.largeFiles.endRequest()
	}
	if open.flags&unix.O_TRUNC == 0 || open.node.getMappedVersion() == nil || !open.isDirty() {
		// Only a rewrite in progress leaves the mappings of other descriptors alone.
		fs.unpinMappings(r, open.node)
	}
	fusedevice.AddOutput[fuse.WriteOut](r).Size = input.Size
	defer fs.syncOtherNodes(r, open)
	// The kernel raises its size by itself. A notification from a poll that sees the
	// commit first would make it ignore the size in the reply to the caller's next seek.
	end := int64(input.Offset) + int64(input.Size)
	previousSize := fs.nodes.raiseSize(open.node, end)
	err = open.Write(r, input, fusedevice.GetPayload[fuse.WriteIn](r))
	if err != nil {
		fs.nodes.setSize(open.node, previousSize)
	} else {
		// A concurrent stat may have recorded the size from before the write.
		fs.nodes.raiseSize(open.node, end)
	}
	return err
}

func (fs *fileSystem) flushFile(r *request) error {
	input := fusedevice.GetInput[fuse.FlushIn](r)
	open, err := fs.nodes.getFile(input.Fh)
	if err != nil {
		return err
	}
	if callers.HasOpenCopies() && callers.IsSameProcess(uint32(os.Getpid()), r.Pid) {
		// This process has closed the copy by which it set O_DIRECT.
		return nil
	}
	if fs.largeFiles.countRequest(open, 0) {
		defer fs.largeFiles.endRequest()
	}
	if fstree.CanChangeFile(open.flags) {
		defer fs.syncOtherNodes(r, open)
	}
	err = open.Flush(r, input.LockOwner)
	if h, isHandle := open.Descriptor.(*handle); isHandle {
		_, fileID := h.file.Load().getLocation()
		fs.volume.store.Locks.ReleaseOwner(r, fileID, h, input.LockOwner)
	}
	return err
}

func (fs *fileSystem) syncFile(r *request) error {
	open, err := fs.nodes.getFile(fusedevice.GetInput[fuse.FsyncIn](r).Fh)
	if err != nil {
		return err
	}
	if fs.largeFiles.countRequest(open, 0) {
		defer fs.largeFiles.endRequest()
	}
	if fstree.CanChangeFile(open.flags) {
		defer fs.syncOtherNodes(r, open)
	}
	return open.Sync(r)
}

func (fs *fileSystem) releaseFile(r *request) error {
	open := fs.nodes.removeFile(fusedevice.GetInput[fuse.ReleaseIn](r).Fh)
	if open != nil {
		if h, isHandle := open.Descriptor.(*handle); isHandle {
			fs.volume.store.Locks.ReleaseDescriptor(h.lockedFileID.Load(), h)
			fs.releasePages(open.node, h)
		}
		open.Release()
	}
	return nil
}
