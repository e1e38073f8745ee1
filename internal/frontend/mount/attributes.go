package mount

import (
	"cmp"
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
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

func fillAttributes(output *fuse.Attr, found *fstree.Entry) {
	*output = fuse.Attr{
		Ino: found.FileID, Size: uint64(found.Size), Blocks: uint64(found.Size+511) / 512, Mode: found.GetMode(),
		Nlink: 1, Owner: fuse.Owner{Uid: found.UID, Gid: found.GID}, Blksize: preferredTransferSize,
	}
	if found.IsUnlinked {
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
	fs      *attributeServer
	node    *kernelcache.Node
	address fstree.Address
	// open is nil if the request came by path.
	open *kernelcache.OpenFile
}

func (fs *attributeServer) getTarget(r *request, hasHandle bool, handleID uint64) (result target, err error) {
	result.fs = fs
	result.node, result.address, err = fs.nodes.GetNode(r.Pid, r.NodeId)
	if err != nil || result.node.FileType != unix.S_IFREG {
		return result, err
	}
	if hasHandle {
		result.open, err = fs.nodes.GetFile(handleID)
		return result, err
	}
	result.open, err = fs.findCallersDescriptor(r, result.node)
	return result, err
}

func (t *target) stat(r *request) (found fstree.Entry, err error) {
	if t.open != nil {
		found, err = t.open.Stat(r)
	} else {
		found, err = t.statNode(r)
	}
	if err == nil {
		err = cmp.Or(found.ResolveAccess(r), t.checkShownSize(r, &found))
	}
	return found, err
}

func (t *target) statNode(r *request) (fstree.Entry, error) {
	found, err := t.node.Tree.Stat(r, t.address)
	if errors.Is(err, unix.ENOENT) && t.node.Directory != nil {
		return t.fs.names.getRemovedDirectory(r)
	}
	if err == nil && found.Key != t.address.Key {
		t.fs.nodes.NoteEntry(t.node, &found)
	}
	return found, fstree.StaleIfAbsent(err)
}

func (t *target) update(r *request, edit fstree.Editor) (fstree.Entry, error) {
	edit = withInheritedAccess(r, edit)
	if f := volume.GetOpenedFile(t.open); f != nil && isConditionalChange(r) && !f.IsUnlinked() {
		return volume.UpdateConditionally(r, f, edit)
	}
	if t.open != nil {
		return t.open.Update(r, edit)
	}
	found, err := t.node.Tree.Update(r, t.address, func(current *fstree.Entry) (fstree.Change, error) {
		if current.GetMode()&unix.S_IFMT != t.node.FileType {
			return fstree.Change{}, unix.ESTALE
		}
		return edit(current)
	})
	if errors.Is(err, unix.ENOENT) && t.node.Directory != nil {
		return t.updateRemovedDirectory(r, edit)
	}
	if err == nil && t.node.IsVolumeDirectory() {
		// After a removal the node may be alone in having these attributes.
		t.fs.nodes.NoteEntry(t.node, &found)
	}
	return found, fstree.StaleIfAbsent(err)
}

// getEntry returns the state of the request's node.
func (fs *attributeServer) getEntry(r *request) (fstree.Entry, error) {
	subject, err := fs.getTarget(r, false, 0)
	if err != nil {
		return fstree.Entry{}, err
	}
	return subject.stat(r)
}

func (fs *attributeServer) setAttributes(r *request) error {
	input := fusedevice.GetInput[fuse.SetAttrIn](r)
	subject, err := fs.getTarget(r, input.Valid&fuse.FATTR_FH != 0, input.Fh)
	if err != nil {
		return err
	}
	if input.Valid&fuse.FATTR_SIZE != 0 {
		r.ReleaseData = subject.node.BeginResize(r.Pid, input.Size)
		fs.cache.UnpinMappings(r, subject.node)
	}
	if isDone, err := subject.answerRollback(r, input); isDone {
		return err
	}
	found, err := subject.update(r, func(current *fstree.Entry) (fstree.Change, error) {
		return getRequestedChange(&r.Caller, input, current)
	})
	if err != nil {
		return err
	}
	err = found.ResolveAccess(r)
	if err != nil && subject.node.Tree == fstree.Tree(fs.volume) {
		// Any other errno would deny the change.
		return errors.Join(clientcore.ErrUnknownOutcome, err)
	} else if err != nil {
		return err
	}
	fillAttributes(&fusedevice.AddOutput[fuse.AttrOut](r).Attr, &found)
	fs.nodes.NoteResize(subject.node, found.Size)
	if input.Valid&fuse.FATTR_SIZE != 0 && subject.node.Tree == fstree.Tree(fs.volume) {
		fs.sizes.SyncFileNodes(r, subject.node, volume.GetOpenedFile(subject.open), &found.Info)
		if input.Valid&fuse.FATTR_FH != 0 {
			fs.nodes.NoteWrite(subject.open)
		} else if subject.open == nil {
			fs.volume.GetLostRanges().Truncate(found.FileID, found.Size)
		}
	}
	return nil
}

// getRequestedChange applies the permission rules of chmod, chown, truncate and utimes.
func getRequestedChange(caller *fuse.Caller, input *fuse.SetAttrIn, current *fstree.Entry) (result fstree.Change, err error) {
	has := func(flags uint32) bool { return input.Valid&flags != 0 }
	mode, gid := current.GetMode(), current.GID
	canChangeOwner := func() bool { return permission.HasCapability(caller, unix.CAP_CHOWN, &current.Info) }
	if has(fuse.FATTR_UID) {
		if (caller.Uid != current.UID || input.Uid != current.UID) && !canChangeOwner() {
			return result, unix.EPERM
		}
		result.Attributes.UID, result.Mask = input.Uid, result.Mask|clientcore.SetUID
	}
	if has(fuse.FATTR_GID) {
		if (caller.Uid != current.UID || input.Gid != gid && !permission.IsInGroup(caller, input.Gid)) && !canChangeOwner() {
			return result, unix.EPERM
		}
		gid, result.Attributes.GID, result.Mask = input.Gid, input.Gid, result.Mask|clientcore.SetGID
	}
	if has(fuse.FATTR_SIZE) {
		err = fstree.CheckFileSize(input.Size)
		if err == nil && !has(fuse.FATTR_FH) {
			err = permission.CheckAccess(caller, current.Key, &current.Info, unix.W_OK)
		}
		if err != nil {
			return result, err
		}
		result.IsResize, result.Size = true, int64(input.Size)
	}
	if has(fuse.FATTR_KILL_SUIDGID) && !fstree.IsDirectoryKey(current.Key) {
		mode = object.DropPrivileges(mode)
	}
	if has(fuse.FATTR_MODE) {
		if !permission.IsOwner(caller, &current.Info) {
			return result, unix.EPERM
		}
		mode = mode&unix.S_IFMT | input.Mode&0o7777
		if mode&unix.S_ISGID != 0 && !permission.CanKeepSetGID(caller, gid, &current.Info) {
			mode &^= unix.S_ISGID
		}
	}
	if has(fuse.FATTR_MODE) || mode != current.GetMode() {
		result.Attributes.Mode, result.Mask = mode, result.Mask|clientcore.SetMode
	}
	if !has(fuse.FATTR_ATIME|fuse.FATTR_MTIME) || result.IsResize {
		return result, nil
	}
	return result, addTimes(&result, caller, input, current)
}

func addTimes(result *fstree.Change, caller *fuse.Caller, input *fuse.SetAttrIn, current *fstree.Entry) error {
	const bothNow = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	if !permission.IsOwner(caller, &current.Info) {
		if input.Valid&bothNow != bothNow {
			return unix.EPERM
		}
		if err := permission.CheckAccess(caller, current.Key, &current.Info, unix.W_OK); err != nil {
			return err
		}
	}
	// The kernel has put the current time into the fields marked as now.
	if input.Valid&fuse.FATTR_ATIME != 0 {
		result.Attributes.AccessTime, result.Mask = joinTime(input.Atime, input.Atimensec), result.Mask|clientcore.SetAccessTime
	}
	if input.Valid&fuse.FATTR_MTIME != 0 {
		result.Attributes.ModifyTime, result.Mask = joinTime(input.Mtime, input.Mtimensec), result.Mask|clientcore.SetModifyTime
	}
	if input.Valid&fuse.FATTR_MTIME_NOW != 0 {
		// The kernel's time is up to a tick old, and could precede a recent write.
		result.Attributes.ModifyTime = time.Now().UnixNano()
	}
	return nil
}

func (fs *attributeServer) testAccess(r *request) error {
	found, err := fs.getEntry(r)
	if err != nil {
		return err
	}
	mask := fusedevice.GetInput[fuse.AccessIn](r).Mask
	if mask == unix.X_OK {
		// This is the request of chdir and fchdir.
		fs.nodes.NoteWorkingDirectory(r.NodeId)
	}
	return permission.CheckAccess(&r.Caller, found.Key, &found.Info, mask)
}

func (fs *attributeServer) getStatistics(r *request) error {
	usage, err := fs.volume.Store.Client.GetUsage(r.GetContext())
	if errors.Is(err, clientcore.ErrPermission) {
		// A node of protocol version 4 hides the usage from a credential with a prefix.
		if version, versionErr := fs.volume.Store.Client.GetClusterVersion(r.GetContext()); versionErr == nil && version < protocol.V5 {
			err = nil
		}
	}
	const freeBlocks = reportedFreeBytes / statisticsBlockSize
	*fusedevice.AddOutput[fuse.StatfsOut](r) = fuse.StatfsOut{
		Blocks: freeBlocks + uint64(usage.ObjectBytes+statisticsBlockSize-1)/statisticsBlockSize, Bfree: freeBlocks, Bavail: freeBlocks,
		Files: reportedFreeFiles + uint64(usage.ObjectCount), Ffree: reportedFreeFiles,
		Bsize: statisticsBlockSize, Frsize: statisticsBlockSize, NameLen: fstree.MaxNameLength,
	}
	return err
}

// isConditionalChange reports whether r changes an extended attribute only if that is present, or absent.
func isConditionalChange(r *request) bool {
	return r.Opcode == fusedevice.OpRemoveXattr ||
		r.Opcode == fusedevice.OpSetXattr && fusedevice.GetInput[attributeInput](r).flags != 0
}
