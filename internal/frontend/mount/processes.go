package mount

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// isInGroup reads the supplementary groups, which requests do not carry.
func isInGroup(caller *fuse.Caller, gid uint32) bool {
	if caller.Gid == gid {
		return true
	}
	groups := callers.ReadStatus(caller.Pid).GetText("Groups")
	return slices.Contains(strings.Fields(groups), strconv.FormatUint(uint64(gid), 10))
}

// mayInheritFrom reports whether the opener is an ancestor of the thread, or has exited.
func mayInheritFrom(threadID, openerThreadID uint32) bool {
	for threadID != 0 && !isSameProcess(threadID, openerThreadID) {
		threadID = uint32(callers.ReadStatus(threadID).GetNumber("PPid", 10))
	}
	return threadID != 0 || !isThreadRunning(openerThreadID)
}

// isSameProcess compares two thread IDs.
func isSameProcess(threadID, otherThreadID uint32) bool {
	return threadID == otherThreadID || unix.Access(fmt.Sprintf("/proc/%d/task/%d", threadID, otherThreadID), unix.F_OK) == nil
}

func isThreadRunning(threadID uint32) bool {
	return unix.Access(fmt.Sprintf("/proc/%d", threadID), unix.F_OK) == nil
}

// processActivity is the CPU time that a process had used at the previous check.
type processActivity struct {
	tickCount uint64
	isKnown   bool
}

// isIdle reports whether the thread's process has used no CPU since the previous
// call and is not stopped. A process that /proc does not show is idle.
func (a *processActivity) isIdle(threadID uint32) bool {
	state, tickCount := callers.ReadActivity(callers.ReadStatus(threadID).GetText("Tgid"))
	if state == "" {
		return true
	}
	previous := *a
	*a = processActivity{tickCount: tickCount, isKnown: true}
	return state != "T" && (!previous.isKnown || previous.tickCount == tickCount)
}

var invisibleCallerWarning, untracedCallerWarning sync.Once

// checkCallerVisible refuses a thread outside the mount's PID namespace. All of those have
// the ID zero, so their groups, descriptors and lock fences could not be told apart.
func checkCallerVisible(r *request) error {
	if r.Pid != 0 || r.Opcode == fusedevice.OpGetAttr && r.NodeId == rootNodeID {
		return nil
	}
	switch r.Opcode {
	case fusedevice.OpForget, fusedevice.OpBatchForget, fusedevice.OpRelease, fusedevice.OpReleaseDir,
		fusedevice.OpFlush, fusedevice.OpStatfs:
		return nil
	}
	invisibleCallerWarning.Do(func() {
		slog.Warn("refusing callers outside the mount's PID namespace with EPERM; " +
			"run the mount in theirs (in Docker, --pid host; in Kubernetes, hostPID)")
	})
	return unix.EPERM
}

// getCall returns the system call that r belongs to. If the right reply depends on that
// call, the request must fail with the error.
func getCall(r *request) (callers.Call, error) {
	call, err := callers.GetCall(r.Pid, func() { r.GetContext() })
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

// usesWritableDescriptor tells fchmod from chmod, and so on, which send the same requests.
func usesWritableDescriptor(r *request) bool {
	call, err := getCall(r)
	return err == nil && call.UsesWritableDescriptor()
}
