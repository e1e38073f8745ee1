package backup

import (
	"context"
	"errors"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// accessRules gives the top-level objects of a restore the protection that their ancestors gave them.
type accessRules struct {
	// inherited is what the objects inherited. It is zero if they will inherit the same again.
	inherited clientcore.Attributes
	// restrictions is the directories that limited access to the objects, and are not above their new keys.
	restrictions []clientcore.Attributes
}

const groupSearch, otherSearch = 0o010, 0o001

func deniesSearch(directory *clientcore.Attributes) bool {
	return directory.Mode&groupSearch == 0 || directory.Mode&otherSearch == 0
}

// loadAccessRules compares the backup's ancestors with those of the destination.
func (r *restorer) loadAccessRules(ctx context.Context, ancestors []ancestor) error {
	key := r.getParent() + "child/"
	existing, err := r.client.ReadAncestors(ctx, key)
	if err != nil {
		return err
	}
	var recorded, current clientcore.Attributes
	for _, directory := range slices.Backward(existing) {
		current.InheritAccess(key, &directory.Attributes)
	}
	for _, directory := range slices.Backward(ancestors) {
		recorded.InheritAccess(key, &directory.attributes)
		hasSameAccess := func(other clientcore.Object) bool { return other.HasSameAccess(&directory.attributes) }
		// restoreAncestors leaves a directory that the credential cannot write, or that exists without a mode.
		hasMode := func(other clientcore.Object) bool { return other.Key == directory.key && other.Mode != 0 }
		isLost := deniesSearch(&directory.attributes) && !slices.ContainsFunc(existing, hasMode)
		if (r.isMove() || isLost) && !slices.ContainsFunc(existing, hasSameAccess) {
			r.access.restrictions = append(r.access.restrictions, directory.attributes)
		}
	}
	if r.isMove() && object.IsDirectory(r.destination) && r.destination != r.getParent() {
		// The restored directory replaces this one.
		replaced, err := r.client.Stat(ctx, r.destination)
		if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
			return err
		}
		_, isPlaceholder := replaced.GetExtended(placeholderAttribute)
		if replaced.Mode != 0 && !isPlaceholder {
			r.access.restrictions = append(r.access.restrictions, replaced.Attributes)
		}
	}
	if !recorded.HasSameAccess(&current) || len(r.access.restrictions) > 0 {
		r.access.inherited = recorded
	}
	return nil
}

// applyRules removes the access of every class of users that could not search one of the restrictions.
func (a *accessRules) applyRules(key string, attributes *clientcore.Attributes) {
	const groupBits, otherBits, setUserID = 0o070, 0o007, 0o4000
	attributes.InheritAccess(key, &a.inherited)
	for _, directory := range a.restrictions {
		if attributes.Mode == 0 || !deniesSearch(&directory) {
			continue
		}
		attributes.Mode &^= otherBits
		if directory.Mode&groupSearch != 0 && directory.GID == attributes.GID {
			continue
		}
		attributes.Mode &^= groupBits
		if directory.UID != attributes.UID {
			attributes.UID = 0
			attributes.Mode &^= setUserID
		}
	}
}
