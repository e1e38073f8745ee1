package mount

import (
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/view"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// An object that was written without a mode shows the owner and permissions of its
// nearest ancestor that has a mode. They are stored with the object only by a call that
// would otherwise change them: chmod, chown, rename and unlink. See journal/access.md.

// withInheritedAccess returns an editor that gives edit the inherited owner and mode, and
// stores both if edit changes either. A view calls it with its mutex held.
func withInheritedAccess(r *request, edit fstree.Editor) fstree.Editor {
	return func(current *fstree.Entry) (result fstree.Change, err error) {
		effective := *current
		switch owner := current.Tree.(type) {
		case *volume.Volume:
			err = owner.Store.InheritAccess(r, current.GetAddress(), &effective.Attributes)
		case *view.Transaction:
			err = owner.InheritAccess(r, current.Key, &effective.Attributes)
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
