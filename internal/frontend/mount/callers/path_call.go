package callers

import "golang.org/x/sys/unix"

// Newer architectures lack these calls.
const legacyStat, legacyLstat, legacyRmdir, legacyUnlink = 4, 6, 84, 87

// PathUse says what a call does with the last name of its path.
type PathUse int

const (
	// OtherUse often ends with the lookup of a regular file, so that no request marks its end.
	OtherUse PathUse = iota
	// FileUse normally sends a request for a regular file that it has found.
	FileUse
	// CreatingUse is a FileUse that locks the name's directory exclusively during the lookup.
	CreatingUse
	// NameChange holds the lock of the name's directory until its change has committed.
	NameChange
)

// GetPaths returns the paths that the call walks, in order, or none for an unknown kind of call.
// An unreadable path is empty.
func (c *Call) GetPaths() (paths []string, _ PathUse) {
	indexes, use := c.getPathArguments()
	for _, index := range indexes {
		paths = append(paths, c.readPath(c.arguments[index]))
	}
	return paths, use
}

func (c *Call) getPathArguments() (indexes []int, _ PathUse) {
	switch c.number {
	case unix.SYS_OPENAT:
		return []int{1}, c.getOpenUse()
	case unix.SYS_NEWFSTATAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_STATX:
		return []int{1}, FileUse
	case unix.SYS_OPENAT2:
		return []int{1}, OtherUse
	case unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_UNLINKAT:
		return []int{1}, NameChange
	case unix.SYS_SYMLINKAT:
		return []int{2}, NameChange
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		return []int{1, 3}, NameChange
	}
	if !hasLegacyCalls {
		return nil, OtherUse
	}
	switch c.number {
	case legacyOpen, legacyCreat:
		return []int{0}, c.getOpenUse()
	case legacyStat, legacyLstat, legacyAccess:
		return []int{0}, FileUse
	case legacyMkdir, legacyMknod, legacyRmdir, legacyUnlink:
		return []int{0}, NameChange
	case legacySymlink:
		return []int{1}, NameChange
	case legacyRename:
		return []int{0, 1}, NameChange
	}
	return nil, OtherUse
}

func (c *Call) getOpenUse() PathUse {
	flags, _ := c.GetOpenFlags()
	switch {
	case flags&(unix.O_PATH|unix.O_DIRECTORY) != 0:
		return OtherUse
	case flags&unix.O_CREAT != 0 && flags&unix.O_EXCL != 0:
		return NameChange
	case flags&unix.O_CREAT != 0:
		return CreatingUse
	}
	return FileUse
}

// HasSameArguments reports whether c and other may be one call.
func (c *Call) HasSameArguments(other *Call) bool {
	return c.threadID == other.threadID && c.number == other.number && c.arguments == other.arguments
}
