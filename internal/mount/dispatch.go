package mount

import (
	"errors"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/mount/fusedevice"
)

// fileSystem translates the kernel's requests into calls of a tree.
type fileSystem struct {
	volume       *volume
	transactions *transactionDirectory
	nodes        *nodeTable
	server       *fusedevice.Server
	isReadOnly   bool
}

type operation struct {
	run func(*fileSystem, *request) error
	// isMutation is refused on a read-only mount, even after a remount.
	isMutation bool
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
	fusedevice.OpReadlink:    {run: (*fileSystem).readLink},
	fusedevice.OpSymlink:     {run: (*fileSystem).makeSymlink, isMutation: true},
	fusedevice.OpMknod:       {run: (*fileSystem).makeNode, isMutation: true},
	fusedevice.OpMkdir:       {run: (*fileSystem).makeDirectory, isMutation: true},
	fusedevice.OpUnlink:      {run: (*fileSystem).removeName, isMutation: true},
	fusedevice.OpRmdir:       {run: (*fileSystem).removeName, isMutation: true},
	fusedevice.OpRename:      {run: (*fileSystem).rename, isMutation: true},
	fusedevice.OpRename2:     {run: (*fileSystem).rename, isMutation: true},
	fusedevice.OpLink:        {run: func(*fileSystem, *request) error { return unix.EPERM }},
	fusedevice.OpIoctl:       {run: func(*fileSystem, *request) error { return unix.ENOTTY }},
	fusedevice.OpCreate:      {run: (*fileSystem).createFile, isMutation: true},
	fusedevice.OpOpen:        {run: (*fileSystem).openFile},
	fusedevice.OpRead:        {run: (*fileSystem).readFile},
	fusedevice.OpWrite:       {run: (*fileSystem).writeFile, isMutation: true},
	fusedevice.OpFlush:       {run: (*fileSystem).flushFile},
	fusedevice.OpFsync:       {run: (*fileSystem).syncFile},
	fusedevice.OpRelease:     {run: (*fileSystem).releaseFile},
	fusedevice.OpGetLock:     {run: (*fileSystem).getLock},
	fusedevice.OpSetLock:     {run: (*fileSystem).setLock},
	fusedevice.OpSetLockWait: {run: (*fileSystem).setLock},
	fusedevice.OpOpenDir:     {run: (*fileSystem).openDirectory},
	fusedevice.OpReadDir:     {run: (*fileSystem).readDirectory},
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
	err := operations[r.Opcode].run(fs, r)
	errno := toErrno(err)
	switch errno {
	case unix.EHOSTUNREACH:
		cause := r.GetAbortCause()
		// A caller may repeat a call after EINTR, but a failed flush has dropped its data.
		isRepeatable := r.Opcode != fusedevice.OpFlush && r.Opcode != fusedevice.OpFsync && r.Opcode != fusedevice.OpWrite
		if errors.Is(cause, unix.EBUSY) || errors.Is(cause, unix.EINTR) && isRepeatable {
			return toErrno(cause)
		}
	case unix.EIO:
		fs.volume.logger.Warn("request failed with EIO", "opcode", r.Opcode, "error", err)
	}
	return errno
}

func (fs *fileSystem) forget(r *request) error {
	fs.nodes.forget(r.NodeId, fusedevice.GetInput[fuse.ForgetIn](r).Nlookup)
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
		fs.nodes.forget(record.nodeID, record.count)
	}
	return nil
}
