package mount

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"unsafe"

	"tierstore.example/tierstore/internal/frontend/mount/direct"
	"tierstore.example/tierstore/internal/frontend/mount/view"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/throttle"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// fileSystem translates the kernel's requests into calls of a tree.
type fileSystem struct {
	sizes volume.NodeSizes
	// offsetMemory is the size of all directoryOffsets.
	offsetMemory atomic.Int64

	volume       *volume.Volume
	transactions *view.Directory
	nodes        *kernelcache.Table
	server       *fusedevice.Server
	direct       *direct.Server
	// deviceNumber identifies the file system in mount tables.
	deviceNumber uint64
	mountPoint   string
	isReadOnly   bool
	walks        walkTable
	// hiddenDirectories has, by key, the FileID of each directory that was recently shown under an alias.
	hiddenDirectories *otter.Cache[string, uint64]
	cleanup           cleanupSchedule
	// contention is active while that of any DirectoryLock is.
	contention throttle.ExpiringFlag
	largeFiles throttle.LargeFileLimiter
	cache      *kernelcache.Cache
	// directoryMutex guards directories, which is indexed by handle ID.
	directoryMutex sync.Mutex
	directories    map[uint64]*openDirectory

	version, controlSocket string
	handover               handoverStatus
	failureCounts          [len(countedErrnos)]atomic.Uint64
}

type operation struct {
	run func(*fileSystem, *request) error
	// isMutation is refused on a read-only mount, even after a remount.
	isMutation bool
}

// newNameChange returns an operation that the kernel sends under the locks of its directories.
func newNameChange(run func(*fileSystem, *request) error) operation {
	return operation{isMutation: true, run: func(fs *fileSystem, r *request) error {
		defer fs.trackChange(r, r.NodeId)()
		if r.GetTargetNodeID() != r.NodeId {
			defer fs.trackChange(r, r.GetTargetNodeID())()
		}
		return run(fs, r)
	}}
}

// fenceRead returns an operation that fails if its result may show the writes of a lost lock's next holder.
func fenceRead(read func(*fileSystem, *request) error) func(*fileSystem, *request) error {
	return func(fs *fileSystem, r *request) error {
		if err := read(fs, r); err != nil {
			return err
		}
		return fs.volume.Store.Locks.CheckCaller(r)
	}
}

// operations is indexed by opcode. The kernel has a fallback or a suitable errno
// for each missing one, and stops sending it.
var operations = [fusedevice.OpcodeCount]operation{
	fusedevice.OpLookup:      {run: (*fileSystem).lookup},
	fusedevice.OpForget:      {run: (*fileSystem).forget},
	fusedevice.OpBatchForget: {run: (*fileSystem).forgetBatch},
	fusedevice.OpGetAttr:     {run: (*fileSystem).getAttributes},
	fusedevice.OpSetAttr:     {run: (*fileSystem).setAttributes, isMutation: true},
	fusedevice.OpAccess:      {run: (*fileSystem).testAccess},
	fusedevice.OpStatfs:      {run: (*fileSystem).getStatistics},
	fusedevice.OpReadlink:    {run: fenceRead((*fileSystem).readLink)},
	fusedevice.OpSymlink:     newNameChange((*fileSystem).makeSymlink),
	fusedevice.OpMknod:       newNameChange((*fileSystem).makeNode),
	fusedevice.OpMkdir:       newNameChange((*fileSystem).makeDirectory),
	fusedevice.OpUnlink:      newNameChange((*fileSystem).removeName),
	fusedevice.OpRmdir:       newNameChange((*fileSystem).removeName),
	fusedevice.OpRename:      newNameChange((*fileSystem).rename),
	fusedevice.OpRename2:     newNameChange((*fileSystem).rename),
	fusedevice.OpLink:        {run: func(*fileSystem, *request) error { return unix.EPERM }},
	fusedevice.OpIoctl:       {run: (*fileSystem).serveIoctl},
	fusedevice.OpCreate:      newNameChange((*fileSystem).createFile),
	fusedevice.OpOpen:        {run: (*fileSystem).openFile},
	fusedevice.OpRead:        {run: fenceRead((*fileSystem).readFile)},
	fusedevice.OpWrite:       {run: (*fileSystem).writeFile, isMutation: true},
	fusedevice.OpFallocate:   {run: (*fileSystem).allocateFile, isMutation: true},
	fusedevice.OpFlush:       {run: (*fileSystem).flushFile},
	fusedevice.OpFsync:       {run: (*fileSystem).syncFile},
	fusedevice.OpRelease:     {run: (*fileSystem).releaseFile},
	fusedevice.OpGetLock:     {run: (*fileSystem).getLock},
	fusedevice.OpSetLock:     {run: (*fileSystem).setLockAfterLoads},
	fusedevice.OpSetLockWait: {run: (*fileSystem).setLockAfterLoads},
	fusedevice.OpOpenDir:     {run: (*fileSystem).openDirectory},
	fusedevice.OpReadDir:     {run: fenceRead((*fileSystem).readDirectory)},
	fusedevice.OpFsyncDir:    {run: (*fileSystem).syncDirectory},
	fusedevice.OpReleaseDir:  {run: (*fileSystem).releaseDirectory},
	fusedevice.OpGetXattr:    {run: (*fileSystem).getExtendedAttribute},
	fusedevice.OpListXattr:   {run: (*fileSystem).listExtendedAttributes},
	fusedevice.OpSetXattr:    {run: (*fileSystem).setExtendedAttribute, isMutation: true},
	fusedevice.OpRemoveXattr: {run: (*fileSystem).removeExtendedAttribute, isMutation: true},
}

func (fs *fileSystem) handleRequest(r *request) unix.Errno {
	if r.Opcode >= fusedevice.OpcodeCount || operations[r.Opcode].run == nil {
		return unix.ENOSYS
	}
	if fs.isReadOnly && operations[r.Opcode].isMutation {
		return unix.EROFS
	}
	err := checkCallerVisible(r)
	if err != nil {
		return fstree.ToErrno(err)
	}
	run := operations[r.Opcode].run
	switch {
	case direct.IsRequest(r):
		run = (*fileSystem).serveDirect
	case isPrivateLookup(r):
		run = (*fileSystem).lookUpPrivateName
	case fs.nodes.IsReplayThread(r.Pid) && r.Opcode != fusedevice.OpLookup:
		run = (*fileSystem).serveReplay
	}
	if r.Opcode == fusedevice.OpWrite {
		err = fs.runChargedWrite(r, run)
	} else {
		err = run(fs, r)
	}
	if errors.Is(err, fusedevice.Suspended) {
		// Another goroutine may finish r.
		return fusedevice.Suspended
	}
	errno := fstree.ToErrno(err)
	if errno != 0 || r.Opcode != fusedevice.OpLookup {
		fs.walks.endWalk(r.Pid)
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
