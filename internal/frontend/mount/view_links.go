package mount

import (
	"path"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// confineLink returns the target that the kernel must get for the symbolic link at key in a view.
// The kernel resolves targets by itself, so one that leaves the view would bypass the transaction.
// An absolute target in this volume becomes a relative one, and any other gives EXDEV.
func (fs *fileSystem) confineLink(r *request, key, target string) (string, error) {
	linkPath := strings.TrimPrefix(key, fs.volume.prefix)
	if !path.IsAbs(target) && filepath.IsLocal(path.Join(path.Dir(linkPath), target)) {
		return target, nil
	}
	call, err := getCall(r)
	if err != nil || call.ReadsLink(path.Base(linkPath)) {
		return target, err
	} else if !path.IsAbs(target) {
		return "", unix.EXDEV
	}
	volumePath, err := fs.getVolumePath(r, target)
	return strings.Repeat("../", strings.Count(linkPath, "/")) + volumePath, err
}

// getVolumePath converts an absolute path of the caller into one relative to the volume's root.
func (fs *fileSystem) getVolumePath(r *request, absolutePath string) (string, error) {
	r.GetContext()
	mounts, err := callers.ReadMounts(r.Pid)
	if err != nil {
		return "", err
	}
	var innermost mountinfo.Info
	var volumePath string
	for _, mount := range mounts {
		rest, hasPrefix := strings.CutPrefix(absolutePath, strings.TrimSuffix(mount.Mountpoint, "/"))
		if hasPrefix && (rest == "" || rest[0] == '/') && len(mount.Mountpoint) >= len(innermost.Mountpoint) {
			innermost, volumePath = *mount, "."+strings.TrimSuffix(mount.Root, "/")+rest
		}
	}
	if !fs.direct.isOwnMount(&innermost) || !filepath.IsLocal(volumePath) {
		return "", unix.EXDEV
	}
	return volumePath, nil
}
