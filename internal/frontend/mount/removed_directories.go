package mount

import (
	"cmp"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

// A process may still be in a removed directory. When a mount looks for it, a node stores its
// attributes as a file in the removed area. Without that file, as after its grace period,
// the attributes are unknown, because another mount may have changed them.

// getRemovedDirectory returns the state of the request's directory, which has been removed.
func (fs *nameServer) getRemovedDirectory(r *request) (fstree.Entry, error) {
	found, _, err := fs.findRemovedDirectory(r)
	return found, err
}

// errRemovedAttributesUnknown comes with the attributes that the mount last saw.
var errRemovedAttributesUnknown = fmt.Errorf("the attributes of the removed directory are no longer stored: %w", clientcore.ErrExpired)

// findRemovedDirectory also returns the address of the stored attributes, which is zero in a view and for the root.
func (fs *nameServer) findRemovedDirectory(r *request) (found fstree.Entry, stored fstree.Address, _ error) {
	n, found, err := fs.nodes.GetDirectory(r.Pid, r.NodeId)
	found.IsUnlinked = true
	if err != nil || !n.IsVolumeDirectory() || n.ID == kernelcache.RootNodeID {
		return found, stored, err
	}
	reply, err := fs.volume.Store.Client.FindFile(r.GetContext(), clientcore.FindFileRequest{File: found.GetAddress().Export()})
	if err != nil || !object.IsRemovedKey(reply.File.Key) {
		return found, stored, cmp.Or(err, errRemovedAttributesUnknown)
	}
	current, err := fs.volume.Store.Fetch(r, reply.File.Key)
	if err != nil || !current.Exists() {
		return found, stored, cmp.Or(err, errRemovedAttributesUnknown)
	}
	found.Mode, found.UID, found.GID, found.Extended = current.Mode, current.UID, current.GID, current.Extended
	fs.nodes.NoteEntry(n, &found)
	return found, fstree.Address{Key: reply.File.Key, FileID: found.FileID}, nil
}

func (t *target) updateRemovedDirectory(r *request, edit fstree.Editor) (fstree.Entry, error) {
	found, stored, err := t.fs.names.findRemovedDirectory(r)
	if err != nil {
		return fstree.Entry{}, err
	}
	// It has no ancestor to inherit a mode from.
	found.Mode = found.GetMode()
	update, err := edit(&found)
	if err != nil {
		return fstree.Entry{}, err
	}
	if stored.FileID != 0 {
		_, err = t.fs.volume.Update(r, stored, func(*fstree.Entry) (fstree.Change, error) { return update, nil })
	}
	if err != nil {
		return fstree.Entry{}, fstree.StaleIfAbsent(err)
	}
	found.Merge(&update.Attributes, update.Mask)
	found.ChangeTime = max(found.ChangeTime, time.Now().UnixNano())
	t.fs.nodes.NoteEntry(t.node, &found)
	return found, nil
}
