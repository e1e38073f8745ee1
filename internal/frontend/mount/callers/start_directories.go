package callers

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// possiblePathIndexes has the arguments that can be a path in a call that getPathArguments does not know.
var possiblePathIndexes = []int{0, 1, 3}

// CountParentSteps returns the number of components ".." in path.
func CountParentSteps(path string) (count int) {
	for name := range strings.SplitSeq(path, "/") {
		if name == ".." {
			count++
		}
	}
	return count
}

// UpwardWalk is a relative path that may leave its start directory.
type UpwardWalk struct {
	// Inodes has the inode numbers of that directory and of its ancestors in the kernel's tree.
	Inodes []uint64
	// MaxStepCount bounds the number of "..", and is at most len(Inodes).
	MaxStepCount int
}

// statDirectory returns false unless path is a directory. It sends no request to a FUSE file system.
func statDirectory(path string) (stat unix.Statx_t, isDirectory bool) {
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_MNT_ID, &stat)
	return stat, err == nil && stat.Mode&unix.S_IFMT == unix.S_IFDIR
}

func getDeviceNumber(stat *unix.Statx_t) uint64 { return unix.Mkdev(stat.Dev_major, stat.Dev_minor) }

// listParents returns the inode numbers of the directory path and of those to which ".." leads from it inside
// its mount, or nil if that is not of deviceNumber.
func listParents(path string, deviceNumber uint64) (inodes []uint64, isDirectory bool) {
	start, isDirectory := statDirectory(path)
	if !isDirectory || getDeviceNumber(&start) != deviceNumber {
		return nil, isDirectory
	}
	for stat, isFound := start, true; isFound && stat.Mnt_id == start.Mnt_id && !slices.Contains(inodes, stat.Ino); stat, isFound = statDirectory(path) {
		inodes, path = append(inodes, stat.Ino), path+"/.."
	}
	return inodes, true
}

// FindUpwardWalks returns the paths of the call that start in the file system deviceNumber, if isRelevant accepts their Inodes.
// followsUpwardLink says that the call may have read a symbolic link that has "..".
func (c *Call) FindUpwardWalks(deviceNumber uint64, followsUpwardLink bool, isRelevant func(inodes []uint64) bool) (walks []UpwardWalk) {
	indexes, _ := c.getPathArguments()
	if indexes == nil {
		indexes = possiblePathIndexes
	}
	for _, index := range indexes {
		var inodes []uint64
		hasDescriptor := index > 0 && int32(c.arguments[index-1]) >= 0 && !c.UsesRing()
		if hasDescriptor {
			inodes, hasDescriptor = listParents(fmt.Sprintf("/proc/%d/fd/%d", c.threadID, int32(c.arguments[index-1])), deviceNumber)
		}
		if !hasDescriptor {
			inodes, _ = listParents(fmt.Sprintf("/proc/%d/cwd", c.threadID), deviceNumber)
		}
		if len(inodes) == 0 || !isRelevant(inodes) {
			continue
		}
		path := c.readPath(c.arguments[index])
		isRelative := path != "" && path[0] != '/'
		if c.UsesRing() || isRelative && followsUpwardLink {
			walks = append(walks, UpwardWalk{inodes, len(inodes)})
		} else if stepCount := CountParentSteps(path); isRelative && stepCount > 0 {
			walks = append(walks, UpwardWalk{inodes, min(stepCount, len(inodes))})
		}
	}
	return walks
}

// ListStartDirectories returns the inode numbers of the working directories of all threads in the file system deviceNumber, and
// those of the directories that any process has open if includesDescriptors.
func ListStartDirectories(deviceNumber uint64, includesDescriptors bool) map[uint64]bool {
	inodes := make(map[uint64]bool)
	addLinks := func(processID int, directory, suffix string) {
		// After an error the process has exited.
		numbers, _ := listNumbers(uint32(processID), directory)
		for _, number := range numbers {
			stat, isDirectory := statDirectory(fmt.Sprintf("/proc/%d/%s/%d%s", processID, directory, number, suffix))
			if isDirectory && getDeviceNumber(&stat) == deviceNumber {
				inodes[stat.Ino] = true
			}
		}
	}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		addLinks(process.PID, "task", "/cwd")
		if includesDescriptors {
			addLinks(process.PID, "fd", "")
		}
	}
	return inodes
}
