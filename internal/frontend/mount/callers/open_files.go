package callers

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OpenFile is a descriptor or a mapping of a thread, and the file that it referred to.
type OpenFile struct {
	threadID            uint32
	isMapping           bool
	number              int32
	deviceNumber, inode uint64
}

// IsOpen reports whether the descriptor or mapping still refers to the file. It sends no request to the file system.
func (f OpenFile) IsOpen() bool {
	if f.isMapping {
		return slices.Contains(listMappedInodes(f.threadID, f.deviceNumber), f.inode)
	}
	stat, err := statDescriptor(f.threadID, f.number)
	return err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == f.deviceNumber && stat.Ino == f.inode
}

// OpenFiles has, by inode number, one descriptor or mapping of each file.
type OpenFiles map[uint64]OpenFile

// FindOpenFiles returns the files on the device that a visible process has open. It inspects likelyProcessIDs first, and stops once
// isComplete returns true. It ignores descriptors of O_PATH, which have no lock, and sends no request to any file system.
func FindOpenFiles(deviceNumber uint64, likelyProcessIDs []uint32, isComplete func(OpenFiles) bool) (OpenFiles, error) {
	// A descriptor can pass to a new process during the scan, and a daemon forks twice.
	const listingCount = 3
	found, isInspected := make(OpenFiles), make(map[uint32]bool)
	inspect := func(processID uint32) (isDone bool) {
		previousCount := len(found)
		addOpenFiles(found, processID, deviceNumber)
		return len(found) > previousCount && isComplete(found)
	}
	if slices.ContainsFunc(slices.Compact(slices.Sorted(slices.Values(likelyProcessIDs))), inspect) {
		return found, nil
	}
	for range listingCount {
		processes, err := procfs.AllProcs()
		if err != nil {
			return nil, err
		}
		for _, process := range processes {
			processID := uint32(process.PID)
			if !isInspected[processID] && inspect(processID) {
				return found, nil
			}
			isInspected[processID] = true
		}
	}
	return found, nil
}

// ListOpenFiles is FindOpenFiles for one process.
func ListOpenFiles(processID uint32, deviceNumber uint64) OpenFiles {
	found := make(OpenFiles)
	addOpenFiles(found, processID, deviceNumber)
	return found
}

// IsUninspectable reports whether a process exists that may have started before startedBy, a time as that
// of ReadStartTime, and whose descriptors /proc withholds. That applies to those of other users, unless the caller is privileged.
func IsUninspectable(processID uint32, startedBy time.Duration) bool {
	if processID == 0 || errors.Is(unix.Kill(int(processID), 0), unix.ESRCH) {
		return false
	}
	// With the option hidepid, /proc lacks the process.
	if _, err := listNumbers(processID, "fd"); err == nil {
		return false
	}
	status := ReadStatus(processID)
	hasExited := strings.HasPrefix(status.GetText("State"), "Z") && status.GetNumber("Threads", 10) == 1
	return !hasExited && ReadStartTime(processID) <= startedBy
}

func addOpenFiles(found OpenFiles, processID uint32, deviceNumber uint64) {
	threadID := processID
	numbers, _ := listNumbers(threadID, "fd")
	if len(numbers) == 0 {
		// A first thread that has exited shows no descriptors.
		if threadIDs, _ := listNumbers(processID, "task"); len(threadIDs) > 1 {
			threadID = uint32(threadIDs[0])
			if threadID == processID {
				threadID = uint32(threadIDs[1])
			}
			numbers, _ = listNumbers(threadID, "fd")
		}
	}
	// A mapping keeps its open file description, and so its locks.
	for _, inode := range listMappedInodes(threadID, deviceNumber) {
		found[inode] = OpenFile{threadID: threadID, isMapping: true, deviceNumber: deviceNumber, inode: inode}
	}
	for _, number := range numbers {
		stat, err := statDescriptor(threadID, number)
		if err != nil || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != deviceNumber {
			continue
		}
		if info, err := readDescriptorInfo(threadID, number); err == nil && info.GetNumber("flags", 8)&unix.O_PATH == 0 {
			found[stat.Ino] = OpenFile{threadID: threadID, number: number, deviceNumber: deviceNumber, inode: stat.Ino}
		}
	}
}

func listMappedInodes(threadID uint32, deviceNumber uint64) (inodes []uint64) {
	mappings, _ := readFields(threadID, "maps")
	deviceField := fmt.Sprintf(" %02x:%02x ", unix.Major(deviceNumber), unix.Minor(deviceNumber))
	for line := range strings.Lines(string(mappings)) {
		if _, rest, isOnDevice := strings.Cut(line, deviceField); isOnDevice {
			var inode uint64
			_, _ = fmt.Sscan(rest, &inode)
			inodes = append(inodes, inode)
		}
	}
	return inodes
}
