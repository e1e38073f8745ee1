package permission

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// HasCapability reports whether the caller has a capability over the object that
// info describes or, if info is nil, in the mount's own user namespace. It makes system
// calls, so call it only after the mode bits or the owner have denied the call.
func HasCapability(caller *fuse.Caller, capability int, info *clientcore.Info) bool {
	return hasAnyCapability(caller, 1<<capability, info)
}

func hasAnyCapability(caller *fuse.Caller, mask uint64, info *clientcore.Info) bool {
	// Each set under which a request of root may run includes the effective one.
	isEffective := caller.Uid == 0 && getEffectiveCapabilities(caller.Pid)&mask != 0
	if !isEffective && getCapabilities(caller)&mask == 0 {
		return false
	}
	if readUserNamespace(caller.Pid) == getOwnUserNamespace() {
		return true
	}
	return info != nil && isIDMapped(caller.Pid, "uid_map", info.UID) && isIDMapped(caller.Pid, "gid_map", info.GID)
}

func getEffectiveCapabilities(threadID uint32) uint64 {
	if threadID == 0 {
		// capget would describe this process.
		return 0
	}
	var sets [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(threadID)}, &sets[0])
	return uint64(sets[1].Effective)<<32 | uint64(sets[0].Effective)
}

// getCapabilities returns the capability set under which the request runs.
func getCapabilities(caller *fuse.Caller) uint64 {
	status := callers.ReadStatus(caller.Pid)
	var realUID, effectiveUID, savedUID, fileSystemUID uint32
	_, err := fmt.Sscan(status.GetText("Uid"), &realUID, &effectiveUID, &savedUID, &fileSystemUID)
	var field string
	switch {
	case err != nil:
		return 0
	case caller.Uid == fileSystemUID:
		field = "CapEff"
	case caller.Uid != 0:
		// access(2) runs as the real user, without capabilities unless that is root.
		return 0
	case realUID == 0:
		field = "CapPrm"
	default:
		// A stacked file system has checked the caller, and acts as its own mounter.
		return ^uint64(0)
	}
	capabilities := status.GetNumber(field, 16)
	if capabilities != 0 && caller.Uid != 0 {
		call, err := callers.GetCall(caller.Pid, func() {})
		if err != nil || call.TestsRealUser() {
			return 0
		}
	}
	return capabilities
}

func readUserNamespace(threadID uint32) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/user", threadID))
	return name
}

var getOwnUserNamespace = sync.OnceValue(func() string { return readUserNamespace(uint32(os.Getpid())) })

// isIDMapped reports whether id, of the mount's user namespace, is in the thread's map mapName.
func isIDMapped(threadID uint32, mapName string, id uint32) bool {
	idMap, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", threadID, mapName))
	for line := range strings.Lines(string(idMap)) {
		var firstInside, firstOutside, count uint32
		_, err := fmt.Sscan(line, &firstInside, &firstOutside, &count)
		if err == nil && id >= firstOutside && id-firstOutside < count {
			return true
		}
	}
	return false
}
