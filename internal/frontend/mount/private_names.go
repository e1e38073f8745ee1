package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// The mount sends itself requests to set the size of a node, and to cause inotify events. This file answers them.

func getPrivateID(r *request) (id uint64, isPrivate bool) {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	return kernelcache.ParsePrivateName(name)
}

func isPrivateLookup(r *request) (isPrivate bool) {
	if r.Opcode == fusedevice.OpLookup && r.NodeId == kernelcache.ViewsNodeID {
		_, isPrivate = getPrivateID(r)
	}
	return isPrivate
}

func (fs *fileServer) lookUpPrivateName(r *request) error {
	find := fs.findRefreshed
	if fs.nodes.IsReplayThread(r.Pid) {
		find = fs.findDisplaced
	}
	id, _ := getPrivateID(r)
	n, found, err := find(r, id)
	if err != nil {
		return err
	}
	output := fusedevice.AddOutput[fuse.EntryOut](r)
	output.NodeId = n.ID
	fillAttributes(&output.Attr, &found)
	return nil
}

// findRefreshed returns the node of a handle, and the state that the handle sees.
func (fs *fileServer) findRefreshed(r *request, handleID uint64) (_ *kernelcache.Node, found fstree.Entry, err error) {
	open, _ := fs.nodes.GetFile(handleID)
	f := volume.GetOpenedFile(open)
	if f == nil {
		return nil, found, unix.ENOENT
	}
	needsOldSize := func(flags uint32) bool { return fstree.CanTransfer(flags) && !fstree.IsAppending(flags) }
	if rewrites := f.FindRewrites(); len(rewrites) > 0 && len(fs.nodes.FindOpenFiles(open.Node, needsOldSize)) == 0 {
		// The node's next write commits them.
		f = rewrites[len(rewrites)-1]
	}
	found, err = f.Stat(r)
	if err == nil {
		err = found.ResolveAccess(r)
	}
	if err == nil {
		found.Size, err = fs.nodes.AddRefreshLookup(open, found.Size)
	}
	return open.Node, found, err
}

// findDisplaced returns a node that has lost its name, and the state of its file with the cached size.
func (fs *fileServer) findDisplaced(r *request, nodeID uint64) (_ *kernelcache.Node, found fstree.Entry, _ error) {
	n, at, err := fs.nodes.GetNode(r.Pid, nodeID)
	if err != nil {
		return nil, found, unix.ENOENT
	}
	found, err = n.Tree.Stat(r, at)
	if err == nil {
		err = found.ResolveAccess(r)
	}
	if err == nil {
		found.Size, err = fs.nodes.AddDisplacedLookup(n)
	}
	return n, found, err
}

// serveReplay answers each request of a replayed close but a lookup. No open file has the handle zero.
func (fs *fileServer) serveReplay(r *request) error {
	switch r.Opcode {
	case fusedevice.OpOpen:
		_, _, _, err := fs.nodes.Selector.GetOpenedNode(r.Pid, r.NodeId)
		fusedevice.AddOutput[fuse.OpenOut](r).OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
		return err
	case fusedevice.OpFallocate, fusedevice.OpFlush:
		return nil
	case fusedevice.OpGetXattr:
		return unix.ENODATA
	}
	return unix.EPERM
}
