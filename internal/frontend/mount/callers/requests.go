package callers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// MayInheritFrom reports whether the opener is an ancestor of the thread, or has exited.
func MayInheritFrom(threadID, openerThreadID uint32) bool {
	for threadID != 0 && !IsSameProcess(threadID, openerThreadID) {
		threadID = uint32(ReadStatus(threadID).GetNumber("PPid", 10))
	}
	return threadID != 0 || !IsThreadRunning(openerThreadID)
}

// IsSameProcess compares two thread IDs.
func IsSameProcess(threadID, otherThreadID uint32) bool {
	return threadID == otherThreadID || unix.Access(fmt.Sprintf("/proc/%d/task/%d", threadID, otherThreadID), unix.F_OK) == nil
}

// recentProcessIDs has results of GetProcessID, indexed by thread ID.
var recentProcessIDs [1 << 12]atomic.Uint32

// GetProcessID returns zero if the thread has exited.
func GetProcessID(threadID uint32) uint32 {
	// The status file takes far longer than the null signal that confirms a guess.
	recent := &recentProcessIDs[int(threadID)%len(recentProcessIDs)]
	if guess := recent.Load(); guess != 0 && unix.Tgkill(int(guess), int(threadID), 0) == nil {
		return guess
	}
	processID := uint32(ReadStatus(threadID).GetNumber("Tgid", 10))
	recent.Store(processID)
	return processID
}

// IsThreadRunning reports whether /proc shows the thread.
func IsThreadRunning(threadID uint32) bool {
	return unix.Access(fmt.Sprintf("/proc/%d", threadID), unix.F_OK) == nil
}

// ProcessActivity is the CPU time that a process had used at the previous check.
type ProcessActivity struct {
	tickCount uint64
	isKnown   bool
}

// IsIdle reports whether the thread's process has used no CPU since the previous
// call, and is neither stopped nor waiting for a CPU. A process that /proc does not show is idle.
func (a *ProcessActivity) IsIdle(threadID uint32) bool {
	state, tickCount := ReadActivity(ReadStatus(threadID).GetText("Tgid"))
	if state == "" {
		return true
	}
	previous := *a
	*a = ProcessActivity{tickCount: tickCount, isKnown: true}
	return state != "T" && (!previous.isKnown || previous.tickCount == tickCount) && !hasRunnableThread(threadID)
}

// hasRunnableThread inspects all threads of the thread's process.
func hasRunnableThread(threadID uint32) bool {
	threadIDs, _ := listNumbers(threadID, "task")
	return slices.ContainsFunc(threadIDs, func(otherID int32) bool {
		state, _ := ReadActivity(fmt.Sprintf("%d/task/%d", threadID, otherID))
		return state == "R"
	})
}

// Request is a message of the kernel. GetContext must be called before blocking.
type Request interface {
	GetThreadID() uint32
	GetContext() context.Context
}

var untracedCallerWarning sync.Once

// Inspect returns the system call that r belongs to. If the right reply depends on that
// call, the request must fail with the error.
func Inspect(r Request) (Call, error) {
	call, err := GetCall(r.GetThreadID(), func() { r.GetContext() })
	switch {
	case err == nil:
		return call, nil
	case errors.Is(err, unix.ETIMEDOUT):
		return call, unix.EBUSY
	}
	untracedCallerWarning.Do(func() {
		slog.Warn("cannot inspect a caller, so its in-place writes, transfers and mappings fail with EPERM; "+
			"run the mount as root, and let its security profile trace its callers", "error", err)
	})
	return call, unix.EPERM
}

// UsesWritableDescriptor tells fchmod from chmod, and so on, which send the same requests.
func UsesWritableDescriptor(r Request) bool {
	call, err := Inspect(r)
	return err == nil && call.UsesWritableDescriptor()
}
