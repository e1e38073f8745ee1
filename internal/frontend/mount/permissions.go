package mount

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// The mount checks permissions itself: with default_permissions the kernel
// would request the attributes of every path component on every call.

// getMode returns the st_mode of the object at key. An object that was written
// without a mode is accessible to every user.
func getMode(key string, info *clientcore.Info) uint32 {
	isDirectory, fileType := isDirectoryKey(key), info.Mode&unix.S_IFMT
	switch {
	case isDirectory && info.Mode == 0:
		return unix.S_IFDIR | 0o777
	case isDirectory:
		return unix.S_IFDIR | info.Mode&0o7777
	case info.Mode == 0:
		return unix.S_IFREG | 0o666
	case slices.Contains([]uint32{unix.S_IFLNK, unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR, unix.S_IFBLK}, fileType):
		return fileType | info.Mode&0o7777
	}
	return unix.S_IFREG | info.Mode&0o7777
}

func isDirectoryKey(key string) bool { return key == "" || key[len(key)-1] == '/' }

// checkAccess tests a combination of R_OK, W_OK and X_OK.
func checkAccess(caller *fuse.Caller, key string, info *clientcore.Info, access uint32) error {
	mode := getMode(key, info)
	var granted uint32
	switch {
	case caller.Uid == info.UID:
		granted = mode >> 6
	case (mode>>3^mode)&access != 0 && isInGroup(caller, info.GID):
		granted = mode >> 3
	default:
		granted = mode
	}
	if granted&access != access && !canOverrideMode(caller, mode, info, access) {
		return unix.EACCES
	}
	return nil
}

// canOverrideMode follows the kernel's generic_permission.
func canOverrideMode(caller *fuse.Caller, mode uint32, info *clientcore.Info, access uint32) bool {
	isDirectory := mode&unix.S_IFMT == unix.S_IFDIR
	if !isDirectory && access&unix.X_OK != 0 && mode&0o111 == 0 {
		return false
	}
	if access == unix.R_OK || isDirectory && access&unix.W_OK == 0 {
		return hasAnyCapability(caller, 1<<unix.CAP_DAC_OVERRIDE|1<<unix.CAP_DAC_READ_SEARCH, info)
	}
	return hasCapability(caller, unix.CAP_DAC_OVERRIDE, info)
}

// openForExecution is the kernel's FMODE_EXEC in the flags of an OPEN request.
const openForExecution = 0x20

func isReadable(flags uint32) bool { return flags&unix.O_ACCMODE != unix.O_WRONLY }
func isWritable(flags uint32) bool { return flags&unix.O_ACCMODE != unix.O_RDONLY }

func checkOpen(caller *fuse.Caller, key string, info *clientcore.Info, flags uint32) error {
	if getMode(key, info)&unix.S_IFMT != unix.S_IFREG {
		return unix.ESTALE
	}
	return checkAccess(caller, key, info, getOpenAccess(flags))
}

func getOpenAccess(flags uint32) (access uint32) {
	if flags&openForExecution != 0 {
		access = unix.X_OK
	} else if isReadable(flags) {
		access = unix.R_OK
	}
	if isWritable(flags) || flags&unix.O_TRUNC != 0 {
		access |= unix.W_OK
	}
	return access
}

func isOwner(caller *fuse.Caller, info *clientcore.Info) bool {
	return caller.Uid == info.UID || hasCapability(caller, unix.CAP_FOWNER, info)
}

// canKeepSetGID reports whether the caller may give the object S_ISGID with the group gid.
func canKeepSetGID(caller *fuse.Caller, gid uint32, info *clientcore.Info) bool {
	return isInGroup(caller, gid) || hasCapability(caller, unix.CAP_FSETID, info)
}

// checkRemoval tests whether the caller may remove child from directory.
func checkRemoval(caller *fuse.Caller, directory, child *entry) error {
	if err := checkAccess(caller, directory.key, &directory.Info, unix.W_OK|unix.X_OK); err != nil {
		return err
	}
	if directory.Mode&unix.S_ISVTX != 0 && caller.Uid != directory.UID && !isOwner(caller, &child.Info) {
		return unix.EPERM
	}
	return nil
}

// isWiderAccess reports whether existing, which has another owner, lets anyone read or write whom requested denies.
func isWiderAccess(existing, requested *entry) bool {
	// Other users get only what requested gives to the class that they fall in.
	mode, requestedMode := existing.getMode(), requested.getMode()
	groupLimit := requestedMode
	if existing.GID == requested.GID {
		groupLimit >>= 3
	}
	// The owner of existing is taken for a member of its group.
	return (^groupLimit|mode&^requestedMode)&(unix.R_OK|unix.W_OK) != 0
}

// dropPrivileges clears the bits that a write by caller clears in a file that has mode,
// or that gets them before the commit.
func (d *writeBuffer) dropPrivileges(caller *fuse.Caller, mode uint32) {
	keepsBits := caller.Uid == 0
	if object.DropPrivileges(mode) != mode {
		keepsBits = hasCapability(caller, unix.CAP_FSETID, nil)
	}
	if !keepsBits {
		d.mask |= object.ClearPrivileges
	}
}
