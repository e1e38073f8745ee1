package callers

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// HasBlockedFUSEServer reports whether a process whose exit is blocked has a FUSE device of the mount deviceNumber open.
// Before Linux 6.16 a device does not name its mount, and one of paths must be among the arguments of the process instead.
func HasBlockedFUSEServer(deviceNumber uint64, paths ...string) bool {
	processes, _ := procfs.AllProcs()
	return slices.ContainsFunc(processes, func(process procfs.Proc) bool {
		processID := uint32(process.PID)
		if !IsExiting(processID) || !IsExitBlocked(processID) {
			return false
		}
		threadIDs, _ := listNumbers(processID, "task")
		return slices.ContainsFunc(threadIDs, func(threadID int32) bool { return hasFUSEDevice(uint32(threadID), deviceNumber, paths) })
	})
}

func hasFUSEDevice(threadID uint32, deviceNumber uint64, paths []string) bool {
	numbers, _ := listNumbers(threadID, "fd")
	return slices.ContainsFunc(numbers, func(number int32) bool {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", threadID, number)); target != "/dev/fuse" {
			return false
		}
		info, _ := readDescriptorInfo(threadID, number)
		if connection := info.GetNumber("fuse_connection", 10); connection != 0 {
			return connection == uint64(unix.Minor(deviceNumber))
		}
		arguments, _ := readFields(threadID, "cmdline")
		words := strings.FieldsFunc(string(arguments), func(character rune) bool { return character == 0 || character == '=' })
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(paths, word) })
	})
}
