package csi

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A container runtime makes its own bind of a target read-only without telling the driver,
// and a mount that propagates over that bind has the flags of its source. So a replacement
// propagates read-only, and each copy then gets the flags of the mount that it covers.

// remountBind sets the flags of the mount at path, in this thread's mount namespace only.
func remountBind(path string, flags uintptr) error {
	return unix.Mount("", path, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_NOSUID|unix.MS_NODEV|flags, "")
}

// getRestrictions returns the flags in which the mounts of a volume can differ.
func getRestrictions(mount *mountinfo.Info) (flags uintptr) {
	options := strings.Split(mount.Options, ",")
	if slices.Contains(options, "ro") {
		flags |= unix.MS_RDONLY
	}
	if slices.Contains(options, "noexec") {
		flags |= unix.MS_NOEXEC
	}
	return flags
}

// restoreMountFlags gives each copy of the mount at mountPoint, in the mount namespace of
// every visible process, the flags of the mount that it has replaced.
func restoreMountFlags(mountPoint string) error {
	var source unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, mountPoint, unix.AT_STATX_DONT_SYNC, 0, &source)
	if err != nil {
		return fmt.Errorf("stat %s: %w", mountPoint, err)
	}
	processDirectories, err := filepath.Glob("/proc/[0-9]*")
	isVisited := make(map[[2]uint64]bool)
	for _, processDirectory := range slices.Insert(processDirectories, 0, "/proc/self") {
		// Processes with one root directory on one mount see the same mounts. This
		// fails if the process has exited, or the driver may not inspect it.
		var root unix.Statx_t
		const rootMask = unix.STATX_MNT_ID | unix.STATX_INO
		rootErr := unix.Statx(unix.AT_FDCWD, processDirectory+"/root", unix.AT_STATX_DONT_SYNC, rootMask, &root)
		rootID := [2]uint64{root.Mnt_id, root.Ino}
		if rootErr != nil || isVisited[rootID] {
			continue
		}
		mounts, readErr := readFUSEMounts(processDirectory)
		var remountErr error
		for _, mount := range mounts {
			flags := getRestrictions(findOriginalMount(mounts, mount))
			isCopy := mount.Major == int(source.Dev_major) && mount.Minor == int(source.Dev_minor)
			if isCopy && flags != getRestrictions(mount) {
				remountErr = errors.Join(remountErr, remountForProcess(processDirectory, mount, flags))
			}
		}
		isVisited[rootID] = readErr == nil && remountErr == nil
		err = errors.Join(err, remountErr)
	}
	return err
}

// readFUSEMounts returns the FUSE mounts of a process by ID.
func readFUSEMounts(processDirectory string) (map[int]*mountinfo.Info, error) {
	file, err := os.Open(processDirectory + "/mountinfo")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	mounts, err := mountinfo.GetMountsFromReader(file, nil)
	mountsByID := make(map[int]*mountinfo.Info)
	for _, mount := range mounts {
		if strings.HasPrefix(mount.FSType, "fuse") {
			mountsByID[mount.ID] = mount
		}
	}
	return mountsByID, err
}

// findOriginalMount returns the lowest of the mounts that are stacked under mount.
func findOriginalMount(mounts map[int]*mountinfo.Info, mount *mountinfo.Info) *mountinfo.Info {
	for {
		parent := mounts[mount.Parent]
		if parent == nil || parent == mount || parent.Mountpoint != mount.Mountpoint {
			return mount
		}
		mount = parent
	}
}

// remountForProcess sets the flags of a mount in the namespace of a process.
func remountForProcess(processDirectory string, mount *mountinfo.Info, flags uintptr) error {
	path := processDirectory + "/root" + mount.Mountpoint
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %q: %w", path, err)
	}
	defer unix.Close(descriptor)
	var opened unix.Statx_t
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &opened)
	// The container controls the path, which may lead to another mount by now.
	if err == nil && opened.Mnt_id == uint64(mount.ID) {
		err = runInMountNamespace(processDirectory+"/ns/mnt", func() error {
			err := unix.Fchdir(descriptor)
			if err != nil {
				return err
			}
			return remountBind(".", flags)
		})
	}
	if err != nil {
		return fmt.Errorf("remount %q with flags %#x: %w", path, flags, err)
	}
	return nil
}

// runInMountNamespace calls operation on a thread that exits afterwards.
func runInMountNamespace(namespacePath string, operation func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// /proc/self describes the main thread. While it is locked, the call gets another one.
			defer runtime.UnlockOSThread()
			result <- runInMountNamespace(namespacePath, operation)
			return
		}
		err := enterMountNamespace(namespacePath)
		if err == nil {
			err = operation()
		}
		result <- err
	}()
	return <-result
}

func enterMountNamespace(namespacePath string) error {
	namespace, err := os.Open(namespacePath)
	if err != nil {
		return err
	}
	defer namespace.Close()
	err = unix.Unshare(unix.CLONE_FS)
	if err != nil {
		return err
	}
	return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS)
}
