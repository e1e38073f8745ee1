package mount

import (
	"errors"
	"log/slog"
	"sync"
	"unsafe"

	"tierstore.example/tierstore/internal/frontend/mount/direct"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

type operation struct {
	run func(*request) error
	// isMutation is refused on a read-only mount, even after a remount.
	isMutation bool
}

// newNameChange returns an operation that the kernel sends under the locks of its directories.
func (fs *fileSystem) newNameChange(run func(*request) error) operation {
	return operation{isMutation: true, run: func(r *request) error {
		defer fs.names.trackChange(r, r.NodeId)()
		if r.GetTargetNodeID() != r.NodeId {
			defer fs.names.trackChange(r, r.GetTargetNodeID())()
		}
		return run(r)
	}}
}

// fenceRead returns an operation that fails if its result may show the writes of a lost lock's next holder.
func (fs *fileSystem) fenceRead(read func(*request) error) func(*request) error {
	return func(r *request) error {
		if err := read(r); err != nil {
			return err
		}
		return fs.volume.Store.Locks.CheckCaller(r)
	}
}

// newOperations returns the operations by opcode. The kernel has a fallback or a suitable errno
// for each missing one, and stops sending it.
func (fs *fileSystem) newOperations() [fusedevice.OpcodeCount]operation {
	return [fusedevice.OpcodeCount]operation{
		fusedevice.OpLookup:      {run: fs.names.lookup},
		fusedevice.OpForget:      {run: fs.forget},
		fusedevice.OpBatchForget: {run: fs.forgetBatch},
		fusedevice.OpGetAttr:     {run: fs.attributes.getAttributes},
		fusedevice.OpSetAttr:     {run: fs.attributes.setAttributes, isMutation: true},
		fusedevice.OpAccess:      {run: fs.attributes.testAccess},
		fusedevice.OpStatfs:      {run: fs.attributes.getStatistics},
		fusedevice.OpReadlink:    {run: fs.fenceRead(fs.names.readLink)},
		fusedevice.OpSymlink:     fs.newNameChange(fs.names.makeSymlink),
		fusedevice.OpMknod:       fs.newNameChange(fs.names.makeNode),
		fusedevice.OpMkdir:       fs.newNameChange(fs.names.makeDirectory),
		fusedevice.OpUnlink:      fs.newNameChange(fs.names.removeName),
		fusedevice.OpRmdir:       fs.newNameChange(fs.names.removeName),
		fusedevice.OpRename:      fs.newNameChange(fs.names.rename),
		fusedevice.OpRename2:     fs.newNameChange(fs.names.rename),
		fusedevice.OpLink:        fs.newNameChange(fs.files.linkTemporaryFile),
		fusedevice.OpTmpFile:     {run: fs.files.createTemporaryFile, isMutation: true},
		fusedevice.OpIoctl:       {run: fs.attributes.serveIoctl},
		fusedevice.OpCreate:      fs.newNameChange(fs.files.createFile),
		fusedevice.OpOpen:        {run: fs.files.openFile},
		fusedevice.OpRead:        {run: fs.fenceRead(fs.files.readFile)},
		fusedevice.OpWrite:       {run: fs.files.writeAndNoteSize, isMutation: true},
		fusedevice.OpFallocate:   {run: fs.files.allocateFile, isMutation: true},
		fusedevice.OpFlush:       {run: fs.files.flushFile},
		fusedevice.OpFsync:       {run: fs.files.syncFile},
		fusedevice.OpRelease:     {run: fs.files.releaseFile},
		fusedevice.OpGetLock:     {run: fs.files.getLock},
		fusedevice.OpSetLock:     {run: fs.files.setLockAfterLoads},
		fusedevice.OpSetLockWait: {run: fs.files.setLockAfterLoads},
		fusedevice.OpOpenDir:     {run: fs.listings.openDirectory},
		fusedevice.OpReadDir:     {run: fs.fenceRead(fs.listings.readDirectory)},
		fusedevice.OpFsyncDir:    {run: fs.listings.syncDirectory},
		fusedevice.OpReleaseDir:  {run: fs.listings.releaseDirectory},
		fusedevice.OpGetXattr:    {run: fs.attributes.getExtendedAttribute},
		fusedevice.OpListXattr:   {run: fs.attributes.listExtendedAttributes},
		fusedevice.OpSetXattr:    {run: fs.attributes.setExtendedAttribute, isMutation: true},
		fusedevice.OpRemoveXattr: {run: fs.attributes.removeExtendedAttribute, isMutation: true},
	}
}

func (fs *fileSystem) handleRequest(r *request) unix.Errno {
	// Nobody repeats a RELEASE, whose descriptor would keep its locks. The error of a READ may become a short count.
	if r.IsResent() && r.Opcode != fusedevice.OpRelease && r.Opcode != fusedevice.OpRead {
		fs.volume.Store.WaitForCrashedCommits(r)
		// Few programs repeat an unlock either, or free a lock whose call has failed.
		if r.Opcode != fusedevice.OpSetLock && r.Opcode != fusedevice.OpSetLockWait {
			return unix.ECONNABORTED
		}
	}
	if r.Opcode >= fusedevice.OpcodeCount || fs.operations[r.Opcode].run == nil {
		return unix.ENOSYS
	}
	if fs.isReadOnly && fs.operations[r.Opcode].isMutation {
		return unix.EROFS
	}
	err := checkCallerVisible(r)
	if err != nil {
		return fstree.ToErrno(err)
	}
	if r.Opcode == fusedevice.OpWrite {
		err = fs.files.runChargedWrite(r, fs.runOperation)
	} else {
		err = fs.runOperation(r)
	}
	if errors.Is(err, fusedevice.Suspended) {
		// Another goroutine may finish r.
		return fusedevice.Suspended
	}
	errno := fstree.ToErrno(err)
	if r.Opcode != fusedevice.OpLookup {
		fs.names.walks.endWalk(r.Pid)
		fs.nodes.NoteOtherRequest(r.Pid)
		fs.names.upwardLinkReaders.noteReply(r)
	} else if errno != 0 {
		fs.names.walks.failLookup(r.Pid, errno)
	}
	noteRequestEnd(r, fs.volume)
	switch errno {
	case unix.EHOSTUNREACH:
		cause := r.GetAbortCause()
		// A caller may repeat a call after EINTR, but a failed flush has dropped its data.
		isRepeatable := r.Opcode != fusedevice.OpFlush && r.Opcode != fusedevice.OpFsync && r.Opcode != fusedevice.OpWrite
		if errors.Is(cause, unix.EBUSY) || errors.Is(cause, unix.EINTR) && isRepeatable {
			return fstree.ToErrno(cause)
		}
	case unix.EIO:
		fs.volume.Store.Logger.Warn("request failed with EIO", "opcode", r.Opcode, "error", err)
	}
	return errno
}

func (fs *fileSystem) runOperation(r *request) error {
	if err := fs.checkViewBypass(r); err != nil {
		return err
	}
	switch {
	case r.IsResent() && r.Opcode == fusedevice.OpRead && !fs.files.canRepeatRead(r):
		return unix.ECONNABORTED
	case direct.IsRequest(r):
		return fs.serveDirect(r)
	case isPrivateLookup(r):
		return fs.files.lookUpPrivateName(r)
	case fs.nodes.IsReplayThread(r.Pid) && r.Opcode != fusedevice.OpLookup:
		return fs.files.serveReplay(r)
	}
	if err := fs.names.checkParentSteps(r); err != nil {
		return err
	}
	return fs.operations[r.Opcode].run(r)
}

func (fs *fileSystem) forget(r *request) error {
	fs.nodes.Forget(r.NodeId, fusedevice.GetInput[fuse.ForgetIn](r).Nlookup)
	return nil
}

func (fs *fileSystem) forgetBatch(r *request) error {
	type batchInput struct {
		fuse.InHeader
		_ uint64
	}
	type forgetRecord struct{ nodeID, count uint64 }
	payload := fusedevice.GetPayload[batchInput](r)
	count := len(payload) / int(unsafe.Sizeof(forgetRecord{}))
	for _, record := range unsafe.Slice((*forgetRecord)(unsafe.Pointer(unsafe.SliceData(payload))), count) {
		fs.nodes.Forget(record.nodeID, record.count)
	}
	return nil
}

var invisibleCallerWarning sync.Once

// checkCallerVisible refuses a thread outside the mount's PID namespace. All of those have
// the ID zero, so their groups, descriptors and lock fences could not be told apart.
func checkCallerVisible(r *request) error {
	if r.Pid != 0 || r.Opcode == fusedevice.OpGetAttr && r.NodeId == kernelcache.RootNodeID {
		return nil
	}
	switch r.Opcode {
	case fusedevice.OpForget, fusedevice.OpBatchForget, fusedevice.OpRelease, fusedevice.OpReleaseDir,
		fusedevice.OpFlush, fusedevice.OpStatfs:
		return nil
	}
	invisibleCallerWarning.Do(func() {
		slog.Warn("refusing callers outside the mount's PID namespace with EPERM; " +
			"run the mount in theirs (in Docker, --pid host; in Kubernetes, hostPID)")
	})
	return unix.EPERM
}
