package mount

import (
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// An object that was written without a mode shows the owner and permissions of its
// nearest ancestor that has a mode. They are stored with the object only by a call that
// would otherwise change them: chmod, chown, rename and unlink. See journal/access.md.

// inheritAccess uses the directories as the transaction sees them. It requires t.mutex.
func (t *transactionTree) inheritAccess(r *request, key string, attributes *clientcore.Attributes) error {
	start := key
	for attributes.Mode == 0 && len(object.GetParent(start)) > len(t.volume.Store.Prefix) {
		start = object.GetParent(start)
		observed, err := t.getObject(r, start)
		if err != nil {
			return err
		}
		directory := t.newEntry(observed)
		attributes.InheritAccess(key, &directory.Attributes)
	}
	reader := backend.AncestorReader{Store: t.volume.Store}
	return reader.InheritAccessAbove(r, start, key, attributes)
}

func (t *transactionTree) CompleteAccess(r *request, found *fstree.Entry) error {
	err := t.lock(r)
	if err != nil {
		return err
	}
	defer t.mutex.Unlock()
	if t.isFinished {
		return t.volume.CompleteAccess(r, found)
	}
	return t.inheritAccess(r, found.Key, &found.Attributes)
}

func (*transactionDirectory) CompleteAccess(*request, *fstree.Entry) error { return nil }

// getEffectiveDirectory is tree.GetDirectory with inherited access.
func getEffectiveDirectory(r *request, owner fstree.Tree, at fstree.Address) (fstree.Entry, error) {
	directory, err := owner.GetDirectory(r, at)
	if err == nil {
		err = directory.ResolveAccess(r)
	}
	return directory, err
}

// withInheritedAccess returns an editor that gives edit the inherited owner and mode, and
// stores both if edit changes either. A view calls it with its mutex held.
func withInheritedAccess(r *request, edit fstree.Editor) fstree.Editor {
	return func(current *fstree.Entry) (result fstree.Change, err error) {
		effective := *current
		switch owner := current.Tree.(type) {
		case *volume.Volume:
			err = owner.Store.InheritAccess(r, current.GetAddress(), &effective.Attributes)
		case *transactionTree:
			err = owner.inheritAccess(r, current.Key, &effective.Attributes)
		}
		if err != nil {
			return result, err
		}
		result, err = edit(&effective)
		if current.Mode == 0 && result.Mask&object.SetAccess != 0 {
			effective.Mode = effective.GetMode()
			inherited := clientcore.Attributes{Mode: effective.Mode, UID: effective.UID, GID: effective.GID}
			result.Attributes.Merge(&inherited, object.SetAccess&^result.Mask)
			result.Mask |= object.SetAccess
		}
		return result, err
	}
}
