// Package permission applies Linux's rules of modes, owners and capabilities to the caller of a request.
package permission

import (
	"slices"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The mount checks permissions itself: with default_permissions the kernel
// would request the attributes of every path component on every call.

// CheckAccess tests a combination of R_OK, W_OK and X_OK.
func CheckAccess(caller *fuse.Caller, key string, info *clientcore.Info, access uint32) error {
	mode := fstree.GetMode(key, info)
	var granted uint32
	switch {
	case caller.Uid == info.UID:
		granted = mode >> 6
	case (mode>>3^mode)&access != 0 && IsInGroup(caller, info.GID):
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
	return HasCapability(caller, unix.CAP_DAC_OVERRIDE, info)
}

// CheckOpen is CheckAccess for an open with flags.
func CheckOpen(caller *fuse.Caller, key string, info *clientcore.Info, flags uint32) error {
	if fstree.GetMode(key, info)&unix.S_IFMT != unix.S_IFREG {
		return unix.ESTALE
	}
	return CheckAccess(caller, key, info, GetOpenAccess(flags))
}

// GetOpenAccess returns the R_OK, W_OK and X_OK bits that an open with flags needs.
func GetOpenAccess(flags uint32) (access uint32) {
	if flags&fstree.OpenForExecution != 0 {
		access = unix.X_OK
	} else if fstree.IsReadable(flags) {
		access = unix.R_OK
	}
	if fstree.IsWritable(flags) || flags&unix.O_TRUNC != 0 {
		access |= unix.W_OK
	}
	return access
}

// IsOwner reports whether the caller may act as the owner of info.
func IsOwner(caller *fuse.Caller, info *clientcore.Info) bool {
	return caller.Uid == info.UID || HasCapability(caller, unix.CAP_FOWNER, info)
}

// CanKeepSetGID reports whether the caller may give the object S_ISGID with the group gid.
func CanKeepSetGID(caller *fuse.Caller, gid uint32, info *clientcore.Info) bool {
	return IsInGroup(caller, gid) || HasCapability(caller, unix.CAP_FSETID, info)
}

// CheckRemoval tests whether the caller may remove child from directory.
func CheckRemoval(caller *fuse.Caller, directory, child *fstree.Entry) error {
	if err := CheckAccess(caller, directory.Key, &directory.Info, unix.W_OK|unix.X_OK); err != nil {
		return err
	}
	if directory.Mode&unix.S_ISVTX != 0 && caller.Uid != directory.UID && !IsOwner(caller, &child.Info) {
		return unix.EPERM
	}
	return nil
}

// IsWiderAccess reports whether existing, which has another owner, lets anyone read or write whom requested denies.
func IsWiderAccess(existing, requested *fstree.Entry) bool {
	// Other users get only what requested gives to the class that they fall in.
	mode, requestedMode := existing.GetMode(), requested.GetMode()
	groupLimit := requestedMode
	if existing.GID == requested.GID {
		groupLimit >>= 3
	}
	// The owner of existing is taken for a member of its group.
	return (^groupLimit|mode&^requestedMode)&(unix.R_OK|unix.W_OK) != 0
}

// IsInGroup reads the supplementary groups, which requests do not carry.
func IsInGroup(caller *fuse.Caller, gid uint32) bool {
	if caller.Gid == gid {
		return true
	}
	groups := callers.ReadStatus(caller.Pid).GetText("Groups")
	return slices.Contains(strings.Fields(groups), strconv.FormatUint(uint64(gid), 10))
}
