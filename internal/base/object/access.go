package object

import "cmp"

// The bits of Attributes.Mode. They are those of Linux on every platform.
const (
	modeTypeMask     = 0o170000
	modeRegular      = 0o100000
	modeDirectory    = 0o040000
	modeSetUID       = 0o4000
	modeSetGID       = 0o2000
	modeSticky       = 0o1000
	modeSharedWrite  = 0o022
	modeGroupExecute = 0o010
)

// SetAccess selects the mode and the owner.
const SetAccess = SetMode | SetUID | SetGID

// Overwrite selects what a Put keeps of an existing object. The values are in the
// log, so the rule of a value never changes (H32).
type Overwrite uint8

// The rules for an overwrite.
const (
	// KeepNothing replaces the object by a new one.
	KeepNothing Overwrite = iota
	// KeepAttributes keeps the FileID and all attributes.
	KeepAttributes
	// KeepAccess keeps the FileID, mode, owner and access time of a regular file or a
	// directory, except for the bits of DropPrivileges. A non-zero Mode, UID or GID of
	// the mutation applies whatever its Mask. If either side has another file type, or
	// the mutation has a FileID, the rule is KeepNothing.
	KeepAccess
	overwriteCount
)

// DropPrivileges returns mode without the bits that a write or chown of a file clears.
func DropPrivileges(mode uint32) uint32 {
	if mode&modeGroupExecute != 0 {
		mode &^= modeSetGID
	}
	return mode &^ modeSetUID
}

func isSpecialFile(mode uint32) bool {
	fileType := mode & modeTypeMask
	return fileType != 0 && fileType != modeRegular && fileType != modeDirectory
}

// PassesOnAccess reports whether a Put over an object with these attributes can keep its mode and owner.
func (a *Attributes) PassesOnAccess() bool { return !isSpecialFile(a.Mode) }

// IgnoresPrevious reports whether m is a Put that keeps nothing of any existing object.
func (m *Mutation) IgnoresPrevious() bool {
	if m.Kind != Put || m.Overwrite == KeepAttributes {
		return false
	}
	return m.Overwrite == KeepNothing || m.FileID != 0 || isSpecialFile(m.Attributes.Mode)
}

// keepAccess applies the rule KeepAccess to created, which mutation puts in place of previous.
func keepAccess(created, previous *Info, mutation *Mutation) {
	if mutation.IgnoresPrevious() || !previous.PassesOnAccess() {
		return
	}
	mode := previous.Mode
	if !IsDirectory(mutation.Key) {
		mode = DropPrivileges(mode)
	}
	created.FileID, created.AccessTime = previous.FileID, previous.AccessTime
	created.Mode = cmp.Or(created.Mode, mode)
	created.UID = cmp.Or(created.UID, previous.UID)
	created.GID = cmp.Or(created.GID, previous.GID)
}

// InheritAccess gives the object at key, unless it has a mode, the permissions and owner
// of the directory ancestor, if that has a mode. A file gets only the bits for reading
// and writing, and under a sticky directory only its owner may write. A non-zero UID or GID is kept.
func (a *Attributes) InheritAccess(key string, ancestor *Attributes) {
	if a.Mode != 0 || ancestor.Mode == 0 {
		return
	}
	a.Mode = modeRegular | ancestor.Mode&0o666
	if IsDirectory(key) {
		a.Mode = modeDirectory | ancestor.Mode&0o7777
	} else if ancestor.Mode&modeSticky != 0 {
		a.Mode &^= modeSharedWrite
	}
	a.UID, a.GID = cmp.Or(a.UID, ancestor.UID), cmp.Or(a.GID, ancestor.GID)
}

// HasSameAccess reports whether other has the same mode and owner.
func (a *Attributes) HasSameAccess(other *Attributes) bool {
	return a.Mode == other.Mode && a.UID == other.UID && a.GID == other.GID
}

// HasOtherOwner reports whether a file that inherits from the directory a gets an owner other than root whom saved would not give it.
func (a *Attributes) HasOtherOwner(saved *Attributes) bool {
	return a.Mode != 0 && saved.Mode != 0 && a.UID != 0 && a.UID != saved.UID
}

// GetAccess returns only the mode and the owner.
func (a *Attributes) GetAccess() Attributes { return Attributes{Mode: a.Mode, UID: a.UID, GID: a.GID} }

// GetCommonAccess returns a mode and an owner with which a directory grants nothing that a or other denies.
func (a *Attributes) GetCommonAccess(other *Attributes) Attributes {
	if a.Mode == 0 || other.Mode == 0 || a.UID != other.UID || a.GID != other.GID {
		return Attributes{Mode: modeDirectory | 0o700}
	}
	return Attributes{Mode: a.Mode&other.Mode | (a.Mode|other.Mode)&modeSticky, UID: a.UID, GID: a.GID}
}

// LimitAccess removes from the mode of a directory what limit, unless it has no mode, denies to any of the same users.
// Another owner than that of limit stays if limit lets everybody read and search, and is otherwise replaced by root.
func (a *Attributes) LimitAccess(limit *Attributes) {
	const readAndSearch = 0o5
	if limit.Mode == 0 {
		return
	}
	group, other := limit.Mode>>3&7, limit.Mode&7
	if a.UID != limit.UID && group&other&readAndSearch != readAndSearch {
		a.UID = 0
	}
	if a.GID != limit.GID {
		group, other = group&other, group&other
	}
	a.Mode = a.Mode&^(0o77&^(group<<3|other)) | limit.Mode&modeSticky
}
