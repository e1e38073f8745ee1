package csi

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// removeMountPoint detaches every mount that is stacked on path, and removes
// the directory. The removal is never recursive, so it cannot reach a volume.
func removeMountPoint(path string) error {
	for {
		isMounted, err := fusedevice.IsMountPoint(path)
		if err != nil {
			return err
		}
		if !isMounted {
			// Unlike os.Remove, rmdir keeps a file that has the mount point's path.
			if err := unix.Rmdir(path); !errors.Is(err, fs.ErrNotExist) {
				return os.NewSyscallError("rmdir "+path, err)
			}
			return nil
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
