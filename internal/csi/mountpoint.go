package csi

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// isMountPoint sends no request to a mount process, so it never blocks.
func isMountPoint(path string) (bool, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, 0, &stat)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, fmt.Errorf("statx %s: %w", path, err)
	case stat.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT == 0:
		return false, fmt.Errorf("statx %s: STATX_ATTR_MOUNT_ROOT needs Linux 5.8: %w", path, errors.ErrUnsupported)
	}
	return stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, nil
}

// isDisconnected reports whether path is a FUSE mount that no process can serve
// again. It blocks while the mount's worker is paused or restarting.
func isDisconnected(path string) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC, unix.STATX_MTIME, &stat)
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

// removeMountPoint detaches every mount that is stacked on path, and removes
// the directory. The removal is never recursive, so it cannot reach a volume.
func removeMountPoint(path string) error {
	for {
		isMounted, err := isMountPoint(path)
		if err != nil {
			return err
		}
		if !isMounted {
			return removeIfExists(path)
		}
		if err := unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
			return fmt.Errorf("unmount %s: %w", path, err)
		}
	}
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
