package view

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// validatePath ends the transaction with a conflict if observed or a directory above it has
// another identity, mode or owner by now. The kernel caches the names in a view, so the
// permissions on a path are not checked again. It requires t.mutex.
func (t *Transaction) validatePath(r *request, observed *viewObject) error {
	v := t.volume
	key := observed.key
	if !fstree.IsDirectoryKey(key) && clock.Now()-observed.observedAt < maxViewFileAge {
		key = object.GetParent(key)
	}
	var missingKeys []string
	for ; len(key) > len(v.Store.Prefix); key = object.GetParent(key) {
		if onPath := t.objects[key]; onPath == nil || onPath.created != nil {
			continue
		}
		recent, isFresh := v.Store.GetFresh(r, key)
		if !isFresh {
			missingKeys = append(missingKeys, key)
			continue
		}
		err := t.validateAccess(t.objects[key], &recent.Info)
		if err != nil {
			return err
		}
	}
	if len(missingKeys) > 0 {
		results, err := v.Store.PrefetchAll(r, missingKeys...)
		for index := 0; err == nil && index < len(results); index++ {
			err = t.validateAccess(t.objects[missingKeys[index]], &results[index].Info)
		}
		if err != nil {
			return err
		}
	}
	root, err := fstree.GetEffectiveDirectory(r, v, fstree.Address{Key: v.Store.Prefix})
	if err != nil {
		return err
	}
	return permission.CheckAccess(&r.Caller, root.Key, &root.Info, unix.X_OK)
}

// validateAccess compares observed with current, a later state of its key.
func (t *Transaction) validateAccess(observed *viewObject, current *clientcore.Info) error {
	base := &observed.base
	if current.FileID != base.FileID || current.Mode != base.Mode || current.UID != base.UID || current.GID != base.GID {
		return t.checkWrite(&clientcore.ConflictError{Key: observed.key})
	}
	observed.observedAt = clock.Now()
	return nil
}

// InheritAccess uses the directories as the transaction sees them. It requires t.mutex.
func (t *Transaction) InheritAccess(r *request, key string, attributes *clientcore.Attributes) error {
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

// CompleteAccess implements fstree.Tree.
func (t *Transaction) CompleteAccess(r *request, at fstree.Address, attributes clientcore.Attributes) (clientcore.Attributes, error) {
	err := t.lock(r)
	if err != nil {
		return attributes, err
	}
	defer t.mutex.Unlock()
	if t.isFinished {
		return t.volume.CompleteAccess(r, at, attributes)
	}
	err = t.InheritAccess(r, at.Key, &attributes)
	return attributes, err
}

// CompleteAccess implements fstree.Tree.
func (*Directory) CompleteAccess(_ *request, _ fstree.Address, attributes clientcore.Attributes) (clientcore.Attributes, error) {
	return attributes, nil
}
