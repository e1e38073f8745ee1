package mount

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// validatePath ends the transaction with a conflict if observed or a directory above it has
// another identity, mode or owner by now. The kernel caches the names in a view, so the
// permissions on a path are not checked again. It requires t.mutex.
func (t *transactionTree) validatePath(r *request, observed *viewObject) error {
	v := t.volume
	key := observed.key
	if !fstree.IsDirectoryKey(key) && clock.Now()-observed.observedAt < maxViewFileAge {
		key = object.GetParent(key)
	}
	var missingKeys []string
	for ; len(key) > len(v.prefix); key = object.GetParent(key) {
		if onPath := t.objects[key]; onPath == nil || onPath.created != nil {
			continue
		}
		recent, isFresh := v.getFresh(r, key)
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
		results, err := v.prefetchAll(r, missingKeys...)
		for index := 0; err == nil && index < len(results); index++ {
			err = t.validateAccess(t.objects[missingKeys[index]], &results[index].Info)
		}
		if err != nil {
			return err
		}
	}
	root, err := getEffectiveDirectory(r, v, fstree.Address{Key: v.prefix})
	if err != nil {
		return err
	}
	return permission.CheckAccess(&r.Caller, root.Key, &root.Info, unix.X_OK)
}

// validateAccess compares observed with current, a later state of its key.
func (t *transactionTree) validateAccess(observed *viewObject, current *clientcore.Info) error {
	base := &observed.base
	if current.FileID != base.FileID || current.Mode != base.Mode || current.UID != base.UID || current.GID != base.GID {
		return t.checkWrite(clientcore.ErrConflict)
	}
	observed.observedAt = clock.Now()
	return nil
}

// observeExtendedAttributes conditions the transaction on the version of subject.
func (t *transactionTree) observeExtendedAttributes(r *request, subject *target) error {
	key := subject.address.Key
	if key == t.volume.prefix {
		// The view's root does not show the attributes of the volume's root.
		return unix.EOPNOTSUPP
	} else if t.isControl(subject.address) {
		return nil
	}
	err := t.lockUnfinished(r)
	if err != nil {
		return err
	}
	defer t.mutex.Unlock()
	observed := t.objects[key]
	if subject.open != nil {
		if opened, isFile := subject.open.Descriptor.(*viewFile); isFile {
			observed = opened.object
		}
	}
	if observed != nil && observed.created == nil {
		observed.isVersionObserved = true
	}
	return nil
}
