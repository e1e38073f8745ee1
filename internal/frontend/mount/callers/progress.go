package callers

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// minTickCount exceeds the rounding of a thread's user and system times.
const minTickCount = 3

// Progress observes one thread.
type Progress struct {
	// requiredTicks is zero before the first observation.
	requiredTicks atomic.Uint64
}

// HasAdvanced reports whether the thread has left any short section of kernel code without
// a sleep that it was in at the first call: it sleeps, has exited, or has used CPU time.
func (p *Progress) HasAdvanced(threadID uint32) bool {
	state, tickCount := ReadActivity(fmt.Sprintf("%d/task/%d", threadID, threadID))
	if state != "R" {
		return true
	}
	p.requiredTicks.CompareAndSwap(0, tickCount+minTickCount)
	return tickCount >= p.requiredTicks.Load()
}

// ReadActivity returns the state and the CPU time of the process or thread that has
// directory in /proc. The state is empty if /proc does not show it.
func ReadActivity(directory string) (state string, tickCount uint64) {
	state, tickCount, _ = readStat(directory)
	return state, tickCount
}

// IsKernelThread reports whether the thread has no user mode, as the worker of a loop device. Those of io_uring do not count.
func IsKernelThread(threadID uint32) bool {
	const kernelThreadFlag = 0x200000
	return readStatFields(fmt.Sprintf("%d/task/%d", threadID, threadID)).getNumber(flagsIndex)&kernelThreadFlag != 0
}

// statFields are those of a stat file that follow the command's name, which may contain anything.
type statFields [][]byte

const stateIndex, flagsIndex, userTimeIndex, systemTimeIndex, signalsIndex = 0, 6, 11, 12, 28

func readStatFields(directory string) statFields {
	status, _ := os.ReadFile("/proc/" + directory + "/stat")
	return bytes.Fields(status[bytes.LastIndexByte(status, ')')+1:])
}

// getNumber returns zero for a field that is absent.
func (f statFields) getNumber(index int) (number uint64) {
	if index < len(f) {
		number, _ = strconv.ParseUint(string(f[index]), 10, 64)
	}
	return number
}

// readStat also reports whether the thread has begun to exit or has SIGKILL pending. The
// kernel sends that to each thread whatever ends the process.
func readStat(directory string) (state string, tickCount uint64, isExiting bool) {
	const exitingFlag = 0x4
	fields := readStatFields(directory)
	if directory == "" || len(fields) <= signalsIndex {
		return "", 0, false
	}
	isExiting = fields.getNumber(flagsIndex)&exitingFlag != 0 || fields.getNumber(signalsIndex)&(1<<(unix.SIGKILL-1)) != 0
	return string(fields[stateIndex]), fields.getNumber(userTimeIndex) + fields.getNumber(systemTimeIndex), isExiting
}

// IsExitBlocked reports whether the process has threads left, all of which sleep in their exit.
func IsExitBlocked(processID uint32) (hasBlockedThread bool) {
	threadIDs, _ := listNumbers(processID, "task")
	for _, threadID := range threadIDs {
		state, _, isExiting := readStat(fmt.Sprintf("%d/task/%d", processID, threadID))
		if isExiting && (state == "D" || state == "S") {
			hasBlockedThread = true
		} else if state != "Z" {
			return false
		}
	}
	return hasBlockedThread
}

// IsExiting reports whether the thread is gone, has begun to exit, or has been killed.
func IsExiting(threadID uint32) bool {
	state, _, isExiting := readStat(fmt.Sprintf("%d/task/%d", threadID, threadID))
	return state == "" || isExiting
}
