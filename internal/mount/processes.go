package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// readStatusField returns a field of the thread's status in /proc, or "".
func readStatusField(threadID uint32, name string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	_, rest, _ := strings.Cut(string(status), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// isInGroup reads the supplementary groups, which requests do not carry.
func isInGroup(caller *fuse.Caller, gid uint32) bool {
	if caller.Gid == gid {
		return true
	}
	return slices.Contains(strings.Fields(readStatusField(caller.Pid, "Groups")), strconv.FormatUint(uint64(gid), 10))
}

// isSameProcess compares two thread IDs. The ID of a thread outside the mount's
// PID namespace is zero.
func isSameProcess(threadID, otherThreadID uint32) bool {
	return threadID == otherThreadID || unix.Access(fmt.Sprintf("/proc/%d/task/%d", threadID, otherThreadID), unix.F_OK) == nil
}

func isThreadRunning(threadID uint32) bool {
	return unix.Access(fmt.Sprintf("/proc/%d", threadID), unix.F_OK) == nil
}

// processActivity is the CPU time that a process had used at the previous check.
type processActivity struct{ cpuTime string }

// isIdle reports whether the thread's process has used no CPU since the previous
// call and is not stopped. A process that /proc does not show is idle.
func (a *processActivity) isIdle(threadID uint32) bool {
	processID := readStatusField(threadID, "Tgid")
	// The fields follow the command's name, which may contain anything.
	const stateIndex, userTimeIndex, systemTimeIndex = 0, 11, 12
	line, _ := os.ReadFile("/proc/" + processID + "/stat")
	fields := strings.Fields(string(line[bytes.LastIndexByte(line, ')')+1:]))
	if processID == "" || len(fields) <= systemTimeIndex {
		return true
	}
	previous := a.cpuTime
	a.cpuTime = fields[userTimeIndex] + " " + fields[systemTimeIndex]
	return fields[stateIndex] != "T" && (previous == "" || previous == a.cpuTime)
}

func getProcessGroup(threadID uint32) int {
	if threadID == 0 {
		return 0
	}
	groupID, _ := unix.Getpgid(int(threadID))
	return groupID
}
