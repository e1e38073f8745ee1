package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/view"
)

// observeInView tells the view of t, if it is in one, about a call whose result the caller will see.
func (t *target) observeInView(r *request, call view.Call) error {
	transaction, isView := t.node.Tree.(*view.Transaction)
	if !isView {
		return nil
	}
	var opened fstree.Descriptor
	if t.open != nil {
		opened = t.open.Descriptor
	}
	return transaction.Observe(r, t.address, opened, call)
}

// checkViewBypass keeps the programs of an unbound view from changing anything outside it, and tells the view what they read there.
// The files that its creator has open, such as a redirected output, are exempt.
func (fs *fileSystem) checkViewBypass(r *request) error {
	if !fs.transactions.HasUnboundViews() {
		return nil
	}
	isOpen := r.Opcode == fusedevice.OpOpen
	isChange := fs.operations[r.Opcode].isMutation && r.Opcode != fusedevice.OpWrite && r.Opcode != fusedevice.OpFallocate ||
		isOpen && fstree.CanChangeFile(fusedevice.GetInput[fuse.OpenIn](r).Flags)
	if !isOpen && !isChange {
		return nil
	}
	// The inode of a direct call has no node.
	n, at, _ := fs.nodes.GetNode(r.Pid, r.NodeId)
	isInVolume := n != nil && n.Tree == fstree.Tree(fs.volume)
	if n != nil && !isInVolume && n.Tree != fstree.Tree(fs.transactions) {
		return nil
	}
	transaction, creatorID := fs.transactions.FindUnboundView(r.Pid)
	switch {
	case transaction == nil, isInVolume && n.Directory == nil && callers.MayHaveFileOpen(creatorID, []uint64{at.FileID}):
		return nil
	case isChange || !isInVolume:
		return unix.EROFS
	}
	return transaction.ObserveBypass(r, at.Key)
}

// statInView answers a GETATTR request for a node of transaction.
func (t *target) statInView(r *request, transaction *view.Transaction) (fstree.Entry, error) {
	if t.node.Directory != nil {
		found, err := t.stat(r)
		if err != nil {
			return fstree.Entry{}, err
		}
		return found, transaction.ApplyDirectoryTimes(r, &found)
	}
	call := view.StatFile
	if fusedevice.GetInput[fuse.GetAttrIn](r).Flags()&fuse.FUSE_GETATTR_FH != 0 {
		call = view.UseSize
	}
	// After the observation no read can advance the state that stat shows.
	if err := t.observeInView(r, call); err != nil {
		return fstree.Entry{}, err
	}
	return t.stat(r)
}
