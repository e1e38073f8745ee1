package clientcore

import "slices"

const groupSearch, otherSearch = 0o010, 0o001

// RestoreRules gives the top-level objects of a restore the protection that their ancestors gave them.
type RestoreRules struct {
	// Saved and Current are the directories whose access an object without a mode inherited, and would inherit now.
	Saved, Current Attributes
	// restrictions is the directories that limited access to the objects, and have no equivalent above their new keys.
	restrictions []Attributes
}

// NewRestoreRules compares the directories above the saved objects with those above the restored ones. Both are outermost first.
func NewRestoreRules(saved, current []Object) (rules RestoreRules) {
	var savedAccess, currentAccess []Attributes
	savedAccess, rules.Saved = resolveAccess(saved)
	currentAccess, rules.Current = resolveAccess(current)
	for _, directory := range savedAccess {
		if !slices.ContainsFunc(currentAccess, func(other Attributes) bool { return admitsNoMoreUsers(&other, &directory) }) {
			rules.AddRestriction(directory)
		}
	}
	return rules
}

// resolveAccess returns the stored or inherited access of each of ancestors, and that of the last one with a mode.
func resolveAccess(ancestors []Object) (resolved []Attributes, inherited Attributes) {
	for index := range ancestors {
		access := ancestors[index].GetAccess()
		if access.Mode != 0 {
			inherited = access
		}
		access.InheritAccess("directory/", &inherited)
		resolved = append(resolved, access)
	}
	return resolved, inherited
}

// admitsNoMoreUsers reports whether every user who may search directory may also search other.
func admitsNoMoreUsers(directory, other *Attributes) bool {
	isOwnerAdmitted := directory.UID == 0 || directory.UID == other.UID
	isGroupAdmitted := directory.Mode&groupSearch == 0 || directory.GID == other.GID && other.Mode&groupSearch != 0
	return directory.HasSameAccess(other) || directory.Mode != 0 && directory.Mode&otherSearch == 0 && isOwnerAdmitted && isGroupAdmitted
}

// AddRestriction makes the objects inaccessible to the users who cannot search directory.
func (r *RestoreRules) AddRestriction(directory Attributes) {
	if directory.Mode != 0 && (directory.Mode&groupSearch == 0 || directory.Mode&otherSearch == 0) {
		r.restrictions = append(r.restrictions, directory)
	}
}

// HasRestrictions reports whether ApplyTo can change an object that has a mode.
func (r *RestoreRules) HasRestrictions() bool { return len(r.restrictions) > 0 }

// ApplyTo gives the object at key what it inherited, unless it will inherit the same again. It then
// removes the access of every class of users that could not search one of the restrictions.
func (r *RestoreRules) ApplyTo(key string, attributes *Attributes) {
	const groupBits, otherBits, setUserID = 0o070, 0o007, 0o4000
	if r.HasRestrictions() || !r.Saved.HasSameAccess(&r.Current) {
		attributes.InheritAccess(key, &r.Saved)
	}
	if attributes.Mode == 0 {
		return
	}
	for _, directory := range r.restrictions {
		attributes.Mode &^= otherBits
		if directory.Mode&groupSearch == 0 || directory.GID != attributes.GID {
			attributes.Mode &^= groupBits
		}
		// The store does not know the members of a group, and an owner need not be in that of the object.
		if directory.UID != attributes.UID {
			attributes.UID = 0
			attributes.Mode &^= setUserID
		}
	}
}
