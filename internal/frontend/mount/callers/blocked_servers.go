package callers

import (
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// HasBlockedFUSEServer reports whether any process whose exit is blocked has a FUSE device open. Older kernels do not say of which mount.
func HasBlockedFUSEServer() bool {
	processes, _ := procfs.AllProcs()
	return slices.ContainsFunc(processes, func(process procfs.Proc) bool {
		processID := uint32(process.PID)
		if !IsExiting(processID) || !IsExitBlocked(processID) {
			return false
		}
		threadIDs, _ := listNumbers(processID, "task")
		return slices.ContainsFunc(threadIDs, hasFUSEDevice)
	})
}

func hasFUSEDevice(threadID int32) bool {
	numbers, _ := listNumbers(uint32(threadID), "fd")
	return slices.ContainsFunc(numbers, func(number int32) bool {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", threadID, number))
		return target == "/dev/fuse"
	})
}
