package mount

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// FUSE hides the sticky bit from the kernel (fuse_change_attributes_common in fs/fuse/inode.c),
// and the kernel opens FIFOs and sockets without a request. So the mount makes those checks of
// fs/namei.c at the lookup. It inspects the caller only if they could deny the call.

// sysctlDirectory has the kernel's settings fs.*.
var sysctlDirectory = "/proc/sys/fs"

// readProtectionLevel returns 1 for a setting that only root may read.
func readProtectionLevel(name string) int {
	text, _ := os.ReadFile(filepath.Join(sysctlDirectory, name))
	level, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return 1
	}
	return level
}

// isInSharedDirectory reports whether directory is sticky, has any of writeBits, and has another owner than child.
func isInSharedDirectory(directory, child *fstree.Entry, writeBits uint32) bool {
	return directory.Mode&unix.S_ISVTX != 0 && directory.Mode&writeBits != 0 && child.UID != directory.UID
}

// isProtectedFromCreate reports whether userID may not open child with O_CREAT (may_create_in_sticky).
func isProtectedFromCreate(userID uint32, directory, child *fstree.Entry) bool {
	if !isInSharedDirectory(directory, child, unix.S_IWGRP|unix.S_IWOTH) || child.UID == userID {
		return false
	}
	level := 1
	switch child.GetMode() & unix.S_IFMT {
	case unix.S_IFDIR:
		return false
	case unix.S_IFREG:
		level = readProtectionLevel("protected_regular")
	case unix.S_IFIFO:
		level = readProtectionLevel("protected_fifos")
	}
	return level > 1 || level == 1 && directory.Mode&unix.S_IWOTH != 0
}

// isProtectedFromLink reports whether caller may not link file (may_linkat). The kernel leaves the test of the mode to the mount.
func isProtectedFromLink(caller *fuse.Caller, file *fstree.Entry) bool {
	return !permission.IsOwner(caller, &file.Info) && readProtectionLevel("protected_hardlinks") > 0 &&
		permission.CheckAccess(caller, file.Key, &file.Info, unix.R_OK|unix.W_OK) != nil
}

func isOpenedByKernel(found *fstree.Entry) bool {
	fileType := found.GetMode() & unix.S_IFMT
	return fileType == unix.S_IFIFO || fileType == unix.S_IFSOCK
}

// needsLookupCheck reports whether checkLookupCall may deny a call, so that the kernel must not cache child.
func needsLookupCheck(directory, child *fstree.Entry) bool {
	return isOpenedByKernel(child) || isInSharedDirectory(directory, child, unix.S_IWGRP|unix.S_IWOTH)
}

// checkLookupCall tests the system call that has looked up child.
func checkLookupCall(r *request, directory, child *fstree.Entry) error {
	isProtected := isProtectedFromCreate(r.Uid, directory, child)
	isRestricted := isOpenedByKernel(child) && permission.CheckAccess(&r.Caller, child.Key, &child.Info, unix.R_OK|unix.W_OK) != nil
	if !isProtected && !isRestricted {
		return nil
	}
	call, err := callers.Inspect(r)
	if err != nil {
		return err
	}
	flags, isOpen := call.GetOpenFlags()
	fileType := child.GetMode() & unix.S_IFMT
	switch {
	// The owner could change the mode anyway.
	case isRestricted && child.UID != r.Uid && call.MayOpenUnseen(), isProtected && fileType != unix.S_IFLNK && call.UsesRing():
		return unix.EPERM
	case fileType == unix.S_IFSOCK && isRestricted && call.ConnectsSocket():
		return permission.CheckAccess(&r.Caller, child.Key, &child.Info, unix.W_OK)
	case !isOpen || flags&(unix.O_PATH|unix.O_DIRECTORY) != 0 || flags&unix.O_CREAT != 0 && flags&unix.O_EXCL != 0:
	case fileType == unix.S_IFLNK && (flags&unix.O_NOFOLLOW == 0 || !call.MayEndAtLink(filepath.Base(child.Key))):
	case isProtected && flags&unix.O_CREAT != 0:
		return unix.EACCES
	case isRestricted:
		err = permission.CheckAccess(&r.Caller, child.Key, &child.Info, permission.GetOpenAccess(flags))
		if err == nil && fileType == unix.S_IFIFO && child.UID != r.Uid {
			// The caller could open the descriptor again through /proc with the right that it lacks, without a request.
			return unix.EPERM
		}
		return err
	}
	return nil
}

// addLinkEntry is addEntry for a symbolic link. A node stays protected, because its owner could
// move the link between another user's lookup and READLINK.
func (fs *nameServer) addLinkEntry(r *request, at *kernelcache.Location, found *fstree.Entry) {
	if isInSharedDirectory(&at.Directory, found, unix.S_IWOTH) {
		fs.addEntry(r, at, found).ProtectedLink.Store(&kernelcache.ProtectedLink{Name: at.Name, OwnerID: found.UID})
		return
	}
	fs.nodes.DetachProtectedLink(at)
	fs.addEntry(r, at, found)
}

// checkLinkCall tests the system call that reads the link n (may_follow_link).
func checkLinkCall(r *request, n *kernelcache.Node) error {
	link := n.ProtectedLink.Load()
	if link == nil || link.OwnerID == r.Uid || readProtectionLevel("protected_symlinks") == 0 {
		return nil
	}
	call, err := callers.Inspect(r)
	if err == nil && call.MayEndAtLink(link.Name) {
		return unix.EACCES
	}
	return err
}
