package mount

import (
	"errors"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// maxLinkCount is the kernel's limit on the symbolic links in one path.
const maxLinkCount = 40

// errOutsideBoundView is a path outside the volume, for a caller that has a view in place of the volume.
// If that path leads back to the volume's mount point, it leads into the view.
var errOutsideBoundView = errors.New("the path is outside the volume")

// confineLink returns the target that the kernel must get for the symbolic link at key in the view t.
// The kernel resolves targets by itself, so one that leaves the view would bypass the transaction.
// An absolute target in this volume becomes a relative one, and any other gives EXDEV, unless
// the view is bound over the volume.
func (fs *nameServer) confineLink(r *request, t fstree.Tree, key, target string) (string, error) {
	linkPath := strings.TrimPrefix(key, fs.volume.Store.Prefix)
	// A clean path has ".." only at its start, where no link precedes it.
	isClean := !strings.Contains(target, "..") || target == path.Clean(target)
	if !path.IsAbs(target) && isClean && filepath.IsLocal(path.Join(path.Dir(linkPath), target)) {
		return target, nil
	}
	call, err := callers.Inspect(r)
	if err != nil || call.ReadsLink(path.Base(linkPath)) {
		return target, err
	}
	relativeTarget, err := fs.getRelativeTarget(r, key, target)
	if errors.Is(err, errOutsideBoundView) {
		return target, nil
	} else if err != nil {
		return "", err
	}
	return relativeTarget, fs.checkParentComponents(r, t, object.GetParent(key), relativeTarget)
}

// getRelativeTarget returns the target of the link at key, relative to its directory.
func (fs *nameServer) getRelativeTarget(r *request, key, target string) (string, error) {
	if !path.IsAbs(target) {
		return target, nil
	}
	volumePath, err := fs.getVolumePath(r, target)
	return strings.Repeat("../", strings.Count(key[len(fs.volume.Store.Prefix):], "/")) + volumePath, err
}

// checkParentComponents follows relativePath from directory in the view t up to its last "..", and
// returns EXDEV if one of those leaves the root.
func (fs *nameServer) checkParentComponents(r *request, t fstree.Tree, directory, relativePath string) error {
	names := strings.Split(relativePath, "/")
	for linkCount := 0; slices.Contains(names, ".."); {
		name := names[0]
		names = names[1:]
		switch {
		case name == "" || name == ".":
			continue
		case name == ".." && directory == fs.volume.Store.Prefix:
			return unix.EXDEV
		case name == "..":
			directory = object.GetParent(directory)
			continue
		}
		found, err := t.Lookup(r, fstree.Address{Key: directory + name}, false)
		switch {
		case err != nil:
			return err
		case fstree.IsDirectoryKey(found.Key):
			directory = found.Key
			continue
		case found.GetMode()&unix.S_IFMT != unix.S_IFLNK:
			return unix.ENOTDIR
		case linkCount == maxLinkCount:
			return unix.ELOOP
		}
		stored, err := t.ReadLink(r, found.GetAddress())
		if err != nil {
			return err
		}
		target, err := fs.getRelativeTarget(r, found.Key, string(stored))
		if errors.Is(err, errOutsideBoundView) {
			return unix.EXDEV
		} else if err != nil {
			return err
		}
		names, linkCount = append(strings.Split(target, "/"), names...), linkCount+1
	}
	return nil
}

// getVolumePath converts an absolute path of the caller into one relative to the volume's root.
func (fs *nameServer) getVolumePath(r *request, absolutePath string) (string, error) {
	r.GetContext()
	mounts, err := callers.ReadMounts(r.Pid)
	if err != nil {
		return "", err
	}
	var innermost mountinfo.Info
	var volumePath string
	hasBoundView := false
	for _, mount := range mounts {
		root := mount.Root
		if viewPath, isView := strings.CutPrefix(root, "/"+volume.TransactionDirectoryName+"/"); isView && fs.isOwnMount(mount) {
			_, pathInView, _ := strings.Cut(viewPath, "/")
			root, hasBoundView = "/"+pathInView, true
		}
		rest, hasPrefix := strings.CutPrefix(absolutePath, strings.TrimSuffix(mount.Mountpoint, "/"))
		if hasPrefix && (rest == "" || rest[0] == '/') && len(mount.Mountpoint) >= len(innermost.Mountpoint) {
			innermost, volumePath = *mount, "."+strings.TrimSuffix(root, "/")+rest
		}
	}
	if !fs.isOwnMount(&innermost) && hasBoundView {
		return "", errOutsideBoundView
	}
	if !fs.isOwnMount(&innermost) || !filepath.IsLocal(volumePath) {
		return "", unix.EXDEV
	}
	return volumePath, nil
}

func (fs *nameServer) isOwnMount(mount *mountinfo.Info) bool {
	return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == fs.deviceNumber
}
