package mount

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// The mount checks permissions itself: with default_permissions the kernel
// would request the attributes of every path component on every call.

// getMode returns the st_mode of the object at key. An object that was written
// without a mode is accessible to every user.
func getMode(key string, info *client.Info) uint32 {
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
func checkAccess(caller *fuse.Caller, key string, info *client.Info, access uint32) error {
	mode := getMode(key, info)
	var granted uint32
	switch {
	case caller.Uid == 0:
		if granted = unix.R_OK | unix.W_OK; isDirectoryKey(key) || mode&0o111 != 0 {
			granted |= unix.X_OK
		}
	case caller.Uid == info.UID:
		granted = mode >> 6
	case (mode>>3^mode)&access != 0 && isInGroup(caller, info.GID):
		granted = mode >> 3
	default:
		granted = mode
	}
	if granted&access != access {
		return unix.EACCES
	}
	return nil
}

// openForExecution is the kernel's FMODE_EXEC in the flags of an OPEN request.
const openForExecution = 0x20

func isReadable(flags uint32) bool { return flags&unix.O_ACCMODE != unix.O_WRONLY }
func isWritable(flags uint32) bool { return flags&unix.O_ACCMODE != unix.O_RDONLY }

func checkOpen(caller *fuse.Caller, key string, info *client.Info, flags uint32) error {
	if getMode(key, info)&unix.S_IFMT != unix.S_IFREG {
		return unix.ESTALE
	}
	var access uint32
	if flags&openForExecution != 0 {
		access = unix.X_OK
	} else if isReadable(flags) {
		access = unix.R_OK
	}
	if isWritable(flags) || flags&unix.O_TRUNC != 0 {
		access |= unix.W_OK
	}
	return checkAccess(caller, key, info, access)
}

func isOwner(caller *fuse.Caller, info *client.Info) bool {
	return caller.Uid == 0 || caller.Uid == info.UID
}

// checkRemoval tests whether the caller may remove child from directory.
func checkRemoval(caller *fuse.Caller, directory, child *entry) error {
	if err := checkAccess(caller, directory.key, &directory.Info, unix.W_OK|unix.X_OK); err != nil {
		return err
	}
	if directory.Mode&unix.S_ISVTX != 0 && !isOwner(caller, &directory.Info) && !isOwner(caller, &child.Info) {
		return unix.EPERM
	}
	return nil
}

// dropPrivileges returns mode without the bits that a write or chown clears.
func dropPrivileges(mode uint32) uint32 {
	if mode&unix.S_IXGRP != 0 {
		mode &^= unix.S_ISGID
	}
	return mode &^ unix.S_ISUID
}
