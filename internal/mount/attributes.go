package mount

import (
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/mount/fusedevice"
)

const (
	// preferredTransferSize is st_blksize, by which programs size their buffers.
	preferredTransferSize = 128 << 10
	statisticsBlockSize   = 4096
	// The store has no fixed capacity; statfs reports this much as free.
	reportedFreeBytes, reportedFreeFiles = 1 << 50, 1 << 40
)

func splitTime(nanoseconds int64) (uint64, uint32) {
	value := time.Unix(0, nanoseconds)
	return uint64(value.Unix()), uint32(value.Nanosecond())
}

// joinTime clamps to the years 1678 to 2262, which 64 bits of nanoseconds hold.
func joinTime(seconds uint64, nanoseconds uint32) int64 {
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	return max(-maxSeconds, min(int64(seconds), maxSeconds))*int64(time.Second) + int64(nanoseconds)
}

func fillAttributes(output *fuse.Attr, found *entry) {
	*output = fuse.Attr{
		Ino: found.FileID, Size: uint64(found.Size), Blocks: uint64(found.Size+511) / 512, Mode: found.getMode(),
		Nlink: 1, Owner: fuse.Owner{Uid: found.UID, Gid: found.GID}, Blksize: preferredTransferSize,
	}
	if found.isUnlinked {
		output.Nlink = 0
	}
	output.Atime, output.Atimensec = splitTime(found.AccessTime)
	output.Mtime, output.Mtimensec = splitTime(found.ModifyTime)
	output.Ctime, output.Ctimensec = splitTime(found.ChangeTime)
	if device, isDevice := found.GetExtended(deviceAttribute); isDevice {
		number, _ := strconv.ParseUint(device, 10, 32)
		output.Rdev = uint32(number)
	}
}

// target is the subject of a request that names a node and perhaps a descriptor.
type target struct {
	node *node
	key  string
	// open is nil if the request came by path.
	open *openFile
}

func (fs *fileSystem) getTarget(r *request, hasHandle bool, handleID uint64) (result target, err error) {
	if result.node, result.key, err = fs.nodes.getNode(r.NodeId); err != nil || result.node.fileType != unix.S_IFREG {
		return result, err
	}
	if hasHandle {
		result.open, err = fs.nodes.getFile(handleID)
		return result, err
	}
	result.open = fs.nodes.findDescriptor(result.node, r.Pid)
	if result.open != nil {
		// Another process's replacement is not visible before its commit.
		if h, isHandle := result.open.descriptor.(*handle); isHandle && h.flags&unix.O_TRUNC != 0 {
			if f := h.file.Load(); f == fs.volume.findPendingFile(result.key) && !f.isVisibleTo(r.Pid) {
				result.open = nil
			}
		}
	}
	return result, nil
}

func (t *target) stat(r *request) (entry, error) {
	if t.open != nil {
		return t.open.stat(r)
	}
	found, err := t.node.tree.stat(r, t.key)
	return found, staleIfAbsent(err)
}

func (t *target) update(r *request, edit editor) (entry, error) {
	if t.open != nil {
		return t.open.update(r, edit)
	}
	found, err := t.node.tree.update(r, t.key, func(current *entry) (change, error) {
		if current.getMode()&unix.S_IFMT != t.node.fileType {
			return change{}, unix.ESTALE
		}
		return edit(current)
	})
	return found, staleIfAbsent(err)
}

// getEntry returns the state of the request's node.
func (fs *fileSystem) getEntry(r *request) (entry, error) {
	subject, err := fs.getTarget(r, false, 0)
	if err != nil {
		return entry{}, err
	}
	return subject.stat(r)
}

func (fs *fileSystem) getAttributes(r *request) error {
	input := fusedevice.GetInput[fuse.GetAttrIn](r)
	subject, err := fs.getTarget(r, input.Flags()&fuse.FUSE_GETATTR_FH != 0, input.Fh())
	if err != nil {
		return err
	}
	found, err := subject.stat(r)
	if err != nil {
		return err
	}
	fillAttributes(&fusedevice.AddOutput[fuse.AttrOut](r).Attr, &found)
	return fs.nodes.noteAttributes(subject.node, &found, subject.open == nil, r.Pid)
}

func (fs *fileSystem) setAttributes(r *request) error {
	input := fusedevice.GetInput[fuse.SetAttrIn](r)
	subject, err := fs.getTarget(r, input.Valid&fuse.FATTR_FH != 0, input.Fh)
	if err != nil {
		return err
	}
	found, err := subject.update(r, func(current *entry) (change, error) {
		return getRequestedChange(&r.Caller, input, current)
	})
	if err != nil {
		return err
	}
	fillAttributes(&fusedevice.AddOutput[fuse.AttrOut](r).Attr, &found)
	return nil
}

// getRequestedChange applies the permission rules of chmod, chown, truncate and utimes.
func getRequestedChange(caller *fuse.Caller, input *fuse.SetAttrIn, current *entry) (result change, err error) {
	has := func(flags uint32) bool { return input.Valid&flags != 0 }
	mode, gid, isSuperuser := current.getMode(), current.GID, caller.Uid == 0
	if has(fuse.FATTR_UID) {
		if !isSuperuser && (caller.Uid != current.UID || input.Uid != current.UID) {
			return result, unix.EPERM
		}
		result.attributes.UID, result.mask = input.Uid, result.mask|client.SetUID
	}
	if has(fuse.FATTR_GID) {
		if !isSuperuser && (caller.Uid != current.UID || input.Gid != gid && !isInGroup(caller, input.Gid)) {
			return result, unix.EPERM
		}
		gid, result.attributes.GID, result.mask = input.Gid, input.Gid, result.mask|client.SetGID
	}
	if has(fuse.FATTR_SIZE) {
		if err = checkFileSize(input.Size); err == nil && !has(fuse.FATTR_FH) {
			err = checkAccess(caller, current.key, &current.Info, unix.W_OK)
		}
		if err != nil {
			return result, err
		}
		result.isResize, result.size = true, int64(input.Size)
	}
	if has(fuse.FATTR_KILL_SUIDGID) && !isDirectoryKey(current.key) {
		mode = dropPrivileges(mode)
	}
	if has(fuse.FATTR_MODE) {
		if !isOwner(caller, &current.Info) {
			return result, unix.EPERM
		}
		if mode = mode&unix.S_IFMT | input.Mode&0o7777; mode&unix.S_ISGID != 0 && !isSuperuser && !isInGroup(caller, gid) {
			mode &^= unix.S_ISGID
		}
	}
	if has(fuse.FATTR_MODE) || mode != current.getMode() {
		result.attributes.Mode, result.mask = mode, result.mask|client.SetMode
	}
	if !has(fuse.FATTR_ATIME|fuse.FATTR_MTIME) || result.isResize {
		return result, nil
	}
	return result, addTimes(&result, caller, input, current)
}

func addTimes(result *change, caller *fuse.Caller, input *fuse.SetAttrIn, current *entry) error {
	const bothNow = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	if !isOwner(caller, &current.Info) {
		if input.Valid&bothNow != bothNow {
			return unix.EPERM
		}
		if err := checkAccess(caller, current.key, &current.Info, unix.W_OK); err != nil {
			return err
		}
	}
	// The kernel has put the current time into the fields marked as now.
	if input.Valid&fuse.FATTR_ATIME != 0 {
		result.attributes.AccessTime, result.mask = joinTime(input.Atime, input.Atimensec), result.mask|client.SetAccessTime
	}
	if input.Valid&fuse.FATTR_MTIME != 0 {
		result.attributes.ModifyTime, result.mask = joinTime(input.Mtime, input.Mtimensec), result.mask|client.SetModifyTime
	}
	if input.Valid&fuse.FATTR_MTIME_NOW != 0 {
		// The kernel's time is up to a tick old, and could precede a recent write.
		result.attributes.ModifyTime = time.Now().UnixNano()
	}
	return nil
}

func (fs *fileSystem) testAccess(r *request) error {
	found, err := fs.getEntry(r)
	if err != nil {
		return err
	}
	return checkAccess(&r.Caller, found.key, &found.Info, fusedevice.GetInput[fuse.AccessIn](r).Mask)
}

func (fs *fileSystem) getStatistics(r *request) error {
	usage, err := fs.volume.client.GetUsage(r.GetContext())
	if errors.Is(err, client.ErrPermission) {
		// The usage of the whole store is hidden from a restricted credential.
		err = nil
	}
	const freeBlocks = reportedFreeBytes / statisticsBlockSize
	*fusedevice.AddOutput[fuse.StatfsOut](r) = fuse.StatfsOut{
		Blocks: freeBlocks + uint64(usage.ObjectBytes+statisticsBlockSize-1)/statisticsBlockSize, Bfree: freeBlocks, Bavail: freeBlocks,
		Files: reportedFreeFiles + uint64(usage.ObjectCount), Ffree: reportedFreeFiles,
		Bsize: statisticsBlockSize, Frsize: statisticsBlockSize, NameLen: maxNameLength,
	}
	return err
}
