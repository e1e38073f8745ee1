package mount

import (
	"os"

	"tierstore.example/tierstore/internal/frontend/mount/view"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/throttle"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// replyWithHandle registers opened, or releases it after an error.
func (fs *fileServer) replyWithHandle(r *request, n *kernelcache.Node, opened fstree.Descriptor, found *fstree.Entry, flags uint32) error {
	open, err := fs.nodes.AddFile(r.Pid, n, opened, found, flags)
	if err != nil {
		opened.Release()
		return err
	}
	output := fusedevice.AddOutput[fuse.OpenOut](r)
	output.Fh, output.OpenFlags = open.ID, fuse.FOPEN_DIRECT_IO|fuse.FOPEN_PARALLEL_DIRECT_WRITES
	// A close needs no message unless it commits or frees the process's locks.
	h, isHandle := opened.(*volume.Handle)
	if isHandle {
		fs.volume.RecordHandle(h, open.ID, n)
		fs.limitReadMemory(h)
	}
	if isHandle && flags&(unix.O_CREAT|unix.O_TRUNC) != 0 {
		fs.volume.HideSharedFile(found.Key, found.FileID)
	}
	if isHandle {
		fs.cache.FinishOpen(r, open, found)
	}
	if isHandle && flags&unix.O_TRUNC != 0 {
		fs.syncOtherNodes(r, open)
	}
	hasLocks := fs.volume.Store.Locks.PrepareOpen(found.FileID)
	if !isHandle || !fstree.CanChangeFile(flags) && !hasLocks {
		output.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return nil
}

func (fs *fileServer) openFile(r *request) error {
	flags := fusedevice.GetInput[fuse.OpenIn](r).Flags
	if fs.isReadOnly && fstree.CanChangeFile(flags) {
		return unix.EROFS
	}
	n, at, size, err := fs.nodes.Selector.GetOpenedNode(r.Pid, r.NodeId)
	if err != nil {
		return err
	}
	if size >= throttle.MinLargeFileSize {
		err = fs.largeFiles.AdmitOpen(r, fs.volume.Store.Timeout/2)
		if err != nil {
			return err
		}
		defer fs.largeFiles.EndRequest()
	}
	if flags&unix.O_TRUNC != 0 {
		if err := fs.cache.BeginTruncation(volume.Caller{Request: r}, n, flags); err != nil {
			return err
		}
		defer fs.nodes.Selector.EndTruncation(n, flags)
	}
	if results := fs.names.getOpenResults(r, n, at, flags); results != nil {
		r.CallState = results
	}
	opened, found, err := n.Tree.Open(r, at, flags)
	if err != nil {
		return fs.nodes.Selector.FailOpen(n, r.Pid, flags, fstree.StaleIfAbsent(err))
	}
	return fs.replyWithHandle(r, n, opened, &found, flags)
}

func (fs *fileServer) createFile(r *request) error {
	input := fusedevice.GetInput[fuse.CreateIn](r)
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.CreateIn](r))
	at, err := fs.names.locate(r, r.NodeId, name)
	if err != nil {
		return err
	}
	opened, created, err := at.Parent.Tree.Create(r, at.GetAddress(), getNewAttributes(r, &at, unix.S_IFREG|input.Mode&0o7777), input.Flags)
	if err != nil {
		return err
	}
	n := fs.names.addEntry(r, &at, &created)
	fs.nodes.Selector.NoteOpen(n, r.Pid)
	return fs.replyWithHandle(r, n, opened, &created, input.Flags)
}

func (fs *fileServer) readFile(r *request) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil {
		return err
	}
	h, isHandle := open.Descriptor.(*volume.Handle)
	if input.Offset > 1<<62 {
		if isHandle && input.Offset >= directformat.SeenSizeOffset {
			h.Pass.SetShownSize(int64(input.Offset - directformat.SeenSizeOffset))
		}
		return nil
	}
	if fs.largeFiles.CountRequest(open.CountedUntil, input.Offset) {
		defer fs.largeFiles.EndRequest()
	}
	if !isHandle {
		return open.Read(r, input)
	}
	defer fs.limitReadMemory(h)
	if input.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		return h.FillPages(r, fs.cache, open)
	}
	return h.ReadWithoutPages(r, fs.cache, open.Node)
}

// canRepeatRead reports whether to serve r, a READ that a crashed worker had received. The kernel repeats a request for pages by itself.
func (fs *fileServer) canRepeatRead(r *request) bool {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil || open.Node.ID != r.NodeId || input.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		return false
	}
	h, isHandle := open.Descriptor.(*volume.Handle)
	return isHandle && h.Pass.CanRepeatRead(r.Pid, int64(input.Offset))
}

func (fs *fileServer) writeFile(r *request) error {
	input := fusedevice.GetInput[fuse.WriteIn](r)
	open, err := fs.nodes.GetFile(input.Fh)
	if err == nil {
		err = fstree.CheckFileSize(input.Offset + uint64(input.Size))
	}
	if err != nil {
		return err
	}
	if fs.largeFiles.CountRequest(open.CountedUntil, input.Offset) {
		defer fs.largeFiles.EndRequest()
	}
	if open.Flags&unix.O_TRUNC == 0 || open.Node.GetMappedVersion() == nil || !open.IsDirty() {
		// Only a rewrite in progress leaves the mappings of other descriptors alone.
		fs.cache.UnpinMappings(r, open.Node)
	}
	fusedevice.AddOutput[fuse.WriteOut](r).Size = input.Size
	defer fs.syncOtherNodes(r, open)
	// The kernel raises its size by itself. A notification from a poll that sees the
	// commit first would make it ignore the size in the reply to the caller's next seek.
	end := int64(input.Offset) + int64(input.Size)
	previousSize := fs.nodes.RaiseSize(open.Node, end)
	err = open.Write(r, input, fusedevice.GetPayload[fuse.WriteIn](r))
	if err != nil {
		fs.nodes.SetSize(open.Node, previousSize)
	} else {
		// A concurrent stat may have recorded the size from before the write.
		fs.nodes.NoteWrittenEnd(open.Node, end)
		fs.nodes.NoteWrite(open)
	}
	return err
}

func (fs *fileServer) flushFile(r *request) error {
	input := fusedevice.GetInput[fuse.FlushIn](r)
	open, err := fs.nodes.GetFile(input.Fh)
	if err != nil {
		return err
	}
	if callers.HasOpenCopies() && callers.IsSameProcess(uint32(os.Getpid()), r.Pid) {
		// This process has closed the copy by which it set O_DIRECT.
		return nil
	}
	if fs.largeFiles.CountRequest(open.CountedUntil, 0) {
		defer fs.largeFiles.EndRequest()
	}
	if fstree.CanChangeFile(open.Flags) {
		defer fs.syncOtherNodes(r, open)
	}
	h, isHandle := open.Descriptor.(*volume.Handle)
	// A shell's > closes a copy of the descriptor before the command writes. If the lock were lost after
	// a commit of that truncation, the write would be refused and the next holder would find the file empty.
	if !isHandle || !h.HasOnlyLockedTruncation(r) || !fs.hasWritableDuplicate(r, open) {
		err = open.Flush(r, input.LockOwner)
	}
	if isHandle {
		_, fileID := h.File.Load().GetLocation()
		fs.volume.Store.Locks.ReleaseOwner(r, fileID, h, input.LockOwner)
	}
	return err
}

func (fs *fileServer) syncFile(r *request) error {
	open, err := fs.nodes.GetFile(fusedevice.GetInput[fuse.FsyncIn](r).Fh)
	if err != nil {
		return err
	}
	if fs.largeFiles.CountRequest(open.CountedUntil, 0) {
		defer fs.largeFiles.EndRequest()
	}
	if fstree.CanChangeFile(open.Flags) {
		defer fs.syncOtherNodes(r, open)
	}
	return open.Sync(r)
}

func (fs *fileServer) releaseFile(r *request) error {
	open := fs.nodes.RemoveFile(fusedevice.GetInput[fuse.ReleaseIn](r).Fh)
	if open != nil {
		if h, isHandle := open.Descriptor.(*volume.Handle); isHandle {
			fs.volume.Store.Locks.ReleaseDescriptor(h.LockedFileID.Load(), h)
			fs.cache.ReleasePages(open)
		}
		open.Release()
	}
	return nil
}

// limitReadMemory follows an open or a read of h.
func (fs *fileServer) limitReadMemory(h *volume.Handle) {
	if memory := &fs.volume.ReadMemory; memory.Charge(&h.Pass) {
		memory.EnforceLimit(fs.nodes.ListPasses, callers.IsThreadRunning)
	}
}

// syncOtherNodes follows a change through open, which the kernel applies only to its own node.
func (fs *fileServer) syncOtherNodes(r *request, open *kernelcache.OpenFile) {
	switch changer := open.Descriptor.(type) {
	case *volume.Handle:
		fs.sizes.SyncChange(r, open, changer)
	case *view.ControlFile:
		for _, changed := range changer.TakeChangedFiles() {
			fs.sizes.SyncCommittedFile(r, changed.Key, changed.FileID)
		}
	}
}

func (fs *fileServer) getTrees() kernelcache.Trees {
	return kernelcache.Trees{
		Volume: fs.volume, Views: fs.transactions,
		Prefix: fs.volume.Store.Prefix, ViewsName: volume.TransactionDirectoryName, ViewsFileID: fs.transactions.GetFileID(),
		OnDirectoryMove: fs.volume.MoveOpenFiles,
		AdaptHandle:     volume.AdaptHandle,
		IsControlFile: func(opened fstree.Descriptor) bool {
			_, isControl := opened.(*view.ControlFile)
			return isControl
		},
	}
}
