package diskio

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// IsBelow reports whether the clean path is directory or lies in it.
func IsBelow(path, directory string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(directory, "/")+"/")
}

// IsSameFile reports whether two paths are known to lead to one file.
func IsSameFile(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}

// FindMountPoint returns where the file system that holds path is mounted. It ignores a
// bind mount within one file system, such as systemd makes for each of ReadWritePaths. It touches no disk, so it follows no link.
func FindMountPoint(path string) string {
	path, _ = filepath.Abs(path) // Without a working directory the result is the root.
	mounts, _ := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) { return !IsBelow(path, mount.Mountpoint), false })
	slices.SortStableFunc(mounts, func(a, b *mountinfo.Info) int { return len(a.Mountpoint) - len(b.Mountpoint) })
	found := "/"
	for index := 1; index < len(mounts); index++ {
		if mount, parent := mounts[index], mounts[index-1]; mount.Major != parent.Major || mount.Minor != parent.Minor {
			found = mount.Mountpoint
		}
	}
	return found
}
