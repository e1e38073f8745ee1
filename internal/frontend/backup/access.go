package backup

import (
	"cmp"
	"context"
	"errors"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// loadAccessRules compares the backup's ancestors with those of the destination.
func (r *restorer) loadAccessRules(ctx context.Context, ancestors []ancestor) error {
	current, err := r.client.ReadAncestors(ctx, r.getParent()+"child/")
	if err != nil {
		return err
	}
	saved := make([]clientcore.Object, len(ancestors))
	for index := range ancestors {
		saved[index].Attributes = ancestors[index].attributes
	}
	if r.root != nil {
		// The root has its recorded access once the restore ends, and no wider one until then.
		current = saved
	}
	r.access = clientcore.NewRestoreRules(saved, current)
	if !object.IsDirectory(r.destination) || r.destination == r.getParent() {
		return nil
	}
	replaced, err := r.client.Stat(ctx, r.destination)
	if errors.Is(err, clientcore.ErrNotFound) {
		return nil
	}
	if access, isOriginal := getOriginalAccess(&replaced); isOriginal && err == nil {
		r.existing[r.destination] = &existingDirectory{access: access, extendedSize: replaced.GetExtendedSize()}
		if r.isMove() {
			// The restored directory replaces this one.
			r.access.AddRestriction(access)
		}
	}
	return err
}

// getRestoredAccess returns the mode and the owner that key has after the restore, if its entry has saved.
func (r *restorer) getRestoredAccess(key string, saved *clientcore.Attributes) clientcore.Attributes {
	access, isTopLevel := saved.GetAccess(), object.GetParent(key) == r.getParent()
	existing := r.existing[key]
	if existing == nil || saved.Mode != 0 || key != r.destination && existing.access.Mode&0o7777 == 0o777 ||
		existing.access.Mode == 0 && (!isTopLevel || r.access.Current.Mode == 0) {
		if isTopLevel {
			r.access.ApplyTo(key, &access)
		}
		return access
	}
	// The existing mode may protect objects that the backup lacks. What the saved directory inherited only narrows it.
	current := existing.access
	current.InheritAccess(key, &r.access.Current)
	access.InheritAccess(key, cmp.Or(existing.inherited, &r.access.Saved))
	limited := current
	limited.LimitAccess(&access)
	if isTopLevel {
		r.access.ApplyTo(key, &limited)
	}
	if limited.HasSameAccess(&current) {
		return existing.access
	}
	return limited
}
