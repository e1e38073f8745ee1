package mount

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

// The kernel follows ".." without a request, and learns of another mount's rename of a directory only at a lookup of its
// new name. Until then ".." leads to the former parent, and the request that follows there is refused. See journal/former-parents.md.

// upwardLinkReaders has, indexed by thread ID, the threads that have read a symbolic link with ".." and may still be in that walk.
type upwardLinkReaders [walkSlotCount]atomic.Uint32

func (u *upwardLinkReaders) contains(threadID uint32) bool {
	return u[threadID%walkSlotCount].Load() == threadID
}

// noteReply takes each request that is not a lookup.
func (u *upwardLinkReaders) noteReply(r *request) {
	isLinkRead := r.Opcode == fusedevice.OpReadlink
	if isLinkRead && callers.CountParentSteps(string(r.Data)) > 0 {
		u[r.Pid%walkSlotCount].Store(r.Pid)
	} else if !isLinkRead && u.contains(r.Pid) {
		u[r.Pid%walkSlotCount].Store(0)
	}
}

// mayFollowParentStep reports whether r can be the first request of a call after "..".
func mayFollowParentStep(r *request) bool {
	switch r.Opcode {
	case fusedevice.OpLookup, fusedevice.OpGetAttr, fusedevice.OpSetAttr, fusedevice.OpAccess, fusedevice.OpOpenDir,
		fusedevice.OpGetXattr, fusedevice.OpListXattr, fusedevice.OpSetXattr, fusedevice.OpRemoveXattr:
		// A request with a state has been checked before its suspension.
		return r.State == nil
	}
	return false
}

// checkParentSteps fails if the caller may have reached the node of r through a former parent of its start directory.
func (fs *nameServer) checkParentSteps(r *request) error {
	if !mayFollowParentStep(r) || !fs.nodes.MayBeFormerAncestor(r.NodeId, fs.isKnownCurrent) {
		return nil
	}
	// The start directories of a thread that cannot be inspected are hidden too.
	call, _ := callers.Inspect(r)
	top, at, err := fs.nodes.GetNode(r.Pid, r.NodeId)
	if err != nil {
		return err
	}
	countSteps := func(fileIDs []uint64) int {
		if r.NodeId == kernelcache.RootNodeID {
			return len(fileIDs) - 1
		}
		return slices.Index(fileIDs, at.FileID)
	}
	var name string
	if r.Opcode == fusedevice.OpLookup {
		name, _ = fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	}
	isRelevant := func(fileIDs []uint64) bool {
		return countSteps(fileIDs) > 0 || countSteps(fileIDs) < 0 && fs.nodes.HasMovedAway(r.NodeId, fileIDs)
	}
	for _, upward := range call.FindUpwardWalks(fs.deviceNumber, fs.upwardLinkReaders.contains(r.Pid), isRelevant) {
		// A node that is further up belongs to another path of the call.
		if stepCount := countSteps(upward.Inodes); stepCount <= upward.MaxStepCount {
			err = fs.checkParents(r, upward.Inodes[:stepCount+1])
		}
		if err == nil && fs.nodes.RefuseAfterMove(r.Pid, r.NodeId, upward.Inodes[:upward.MaxStepCount], name) {
			// The kernel repeats the call from its start directory, whose parents are now right.
			err = unix.ESTALE
		}
		if err != nil && fs.nodes.GetChild(top, name) != nil && fs.cache.HasMountsAtOrUnder(at.Key+name) {
			// After any other error but EINTR, fuse_dentry_revalidate drops the name and detaches those mounts.
			return unix.ENOMEM
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (fs *nameServer) isKnownCurrent(directory fstree.Address) bool {
	cached, isFresh := fs.volume.Store.GetCached(directory.Key)
	return isFresh && cached.Exists() && cached.FileID == directory.FileID
}

// checkParents returns ESTALE unless each directory of fileIDs is in the next one, or has been removed.
func (fs *nameServer) checkParents(r *request, fileIDs []uint64) error {
	var childKey string
	for index, fileID := range fileIDs {
		key := fs.volume.Store.Prefix
		if n, at := fs.nodes.FindDirectory(fileID); n != nil {
			current, err := fs.volume.GetDirectory(r, at)
			if errors.Is(err, unix.ENOENT) && childKey == "" {
				continue
			} else if err != nil {
				return fstree.StaleIfAbsent(err)
			}
			key = current.Key
		} else if index < len(fileIDs)-1 {
			// This is a directory of a view, which no other mount moves.
			return nil
		}
		if childKey != "" && object.GetParent(childKey) != key {
			return unix.ESTALE
		}
		childKey = key
	}
	return nil
}
