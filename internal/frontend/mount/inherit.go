package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// An object that was written without a mode shows the owner and permissions of its
// nearest ancestor that has a mode. They are stored with the object only by a call that
// would otherwise change them: chmod, chown, rename and unlink. See journal/access.md.

// inheritAccess completes attributes, which are those of at, from the committed directories.
// It follows a directory that has been renamed since the object was read.
func (v *volume) inheritAccess(w waiter, at fstree.Address, attributes *clientcore.Attributes) error {
	key, reader := at.Key, ancestorReader{volume: v}
	for attributes.Mode == 0 && at.Ancestors != nil {
		at = at.GetParent()
		directory, err := reader.fetchAncestor(w, at.Key)
		if err == nil && directory.FileID != at.FileID {
			if r, isRequest := w.(*request); isRequest && r.State != nil {
				return new(missError)
			}
			directory, err = v.resolve(w, &at, v.fetch)
			reader.results = nil
		}
		if err != nil {
			return err
		}
		if !directory.Exists() {
			// What a deleted directory denied is unknown.
			attributes.InheritAccess(key, &clientcore.Attributes{Mode: 0o700})
		}
		attributes.InheritAccess(key, &directory.Attributes)
	}
	return reader.inheritAccessAbove(w, at.Key, key, attributes)
}

// ancestorReader serves one walk toward the root.
type ancestorReader struct {
	volume *volume
	// results has its latest round trip, whose leases may have ended before the reply arrived.
	results []*fstree.Record
}

// inheritAccessAbove considers only the ancestors of start, which is key or an ancestor of it.
func (a *ancestorReader) inheritAccessAbove(w waiter, start, key string, attributes *clientcore.Attributes) error {
	for ancestor := start; attributes.Mode == 0 && ancestor != ""; {
		ancestor = object.GetParent(ancestor)
		directory, err := a.fetchAncestor(w, ancestor)
		if err != nil {
			return err
		}
		attributes.InheritAccess(key, &directory.Attributes)
	}
	return nil
}

// fetchAncestor is fetchOrMiss, and uses a round trip for the directories above key too.
func (a *ancestorReader) fetchAncestor(w waiter, key string) (*fstree.Record, error) {
	v := a.volume
	r, isRequest := w.(*request)
	if !isRequest {
		return v.fetch(w, key)
	}
	recent, isFresh := v.getFresh(r, key)
	if isFresh {
		return recent, nil
	}
	for _, result := range a.results {
		if result.Key == v.getStoredKey(key) {
			return result, nil
		}
	}
	var keys []string
	for ancestor := key; ancestor != "" && (recent == nil || recent.Mode == 0); {
		ancestor = object.GetParent(ancestor)
		recent, isFresh = v.getFresh(r, ancestor)
		if !isFresh {
			keys = append(keys, ancestor)
		}
	}
	results, err := v.prefetchAll(r, append(keys, key)...)
	if err != nil {
		return nil, err
	}
	a.results = results
	return results[len(keys)], nil
}

// inheritAccess uses the directories as the transaction sees them. It requires t.mutex.
func (t *transactionTree) inheritAccess(r *request, key string, attributes *clientcore.Attributes) error {
	start := key
	for attributes.Mode == 0 && len(object.GetParent(start)) > len(t.volume.prefix) {
		start = object.GetParent(start)
		observed, err := t.getObject(r, start)
		if err != nil {
			return err
		}
		directory := t.newEntry(observed)
		attributes.InheritAccess(key, &directory.Attributes)
	}
	reader := ancestorReader{volume: t.volume}
	return reader.inheritAccessAbove(r, start, key, attributes)
}

func (v *volume) CompleteAccess(r *request, found *fstree.Entry) error {
	return v.inheritAccess(r, found.GetAddress(), &found.Attributes)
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

// getEffectiveDirectory is tree.getDirectory with inherited access.
func getEffectiveDirectory(r *request, owner fstree.Tree, at fstree.Address) (fstree.Entry, error) {
	directory, err := owner.GetDirectory(r, at)
	if err == nil {
		err = directory.ResolveAccess(r)
	}
	return directory, err
}

// checkEffectiveOpen is CheckOpen with inherited access.
func (v *volume) checkEffectiveOpen(w waiter, caller *fuse.Caller, at fstree.Address, info clientcore.Info, flags uint32) error {
	err := v.inheritAccess(w, at, &info.Attributes)
	if err != nil {
		return err
	}
	return permission.CheckOpen(caller, at.Key, &info, flags)
}

// withInheritedAccess returns an editor that gives edit the inherited owner and mode, and
// stores both if edit changes either. A view calls it with its mutex held.
func withInheritedAccess(r *request, edit fstree.Editor) fstree.Editor {
	return func(current *fstree.Entry) (result fstree.Change, err error) {
		effective := *current
		switch owner := current.Tree.(type) {
		case *volume:
			err = owner.inheritAccess(r, current.GetAddress(), &effective.Attributes)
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
