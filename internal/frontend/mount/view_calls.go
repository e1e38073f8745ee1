package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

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
