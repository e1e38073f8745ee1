package callers

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CheckPermission returns an error, with the remedy, unless this process may inspect the
// ordinary callers of a mount that it makes. hidepid hides no process that may be inspected.
func CheckPermission() error {
	status, _ := os.ReadFile("/proc/self/status")
	ptraceScope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	err := checkSettings(Fields(status), os.Geteuid() == 0, strings.TrimSpace(string(ptraceScope)))
	if err == nil {
		err = inspectOwnProcess()
	}
	if err != nil {
		return fmt.Errorf("cannot inspect the callers' system calls, which appends, sendfile and locks need: %w", err)
	}
	return nil
}

// checkSettings takes this process's status. Only the mount of root serves other users.
func checkSettings(status Fields, isRoot bool, ptraceScope string) error {
	const readCapabilities = 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH
	capabilities := status.GetNumber("CapEff", 16)
	canTrace := capabilities&(1<<unix.CAP_SYS_PTRACE) != 0
	switch {
	case status == "" || len(strings.Fields(status.GetText("NSpid"))) > 1:
		return errors.New("/proc does not belong to this PID namespace; mount one that does")
	case ptraceScope == "3":
		return errors.New("kernel.yama.ptrace_scope is 3; boot with a lower value")
	case isRoot && !canTrace:
		return errors.New("CAP_SYS_PTRACE is missing; grant it (in Docker, --cap-add SYS_PTRACE)")
	case isRoot && capabilities&readCapabilities == 0:
		return errors.New("CAP_DAC_READ_SEARCH is missing; grant it (in Docker, --cap-add DAC_READ_SEARCH)")
	case !canTrace && ptraceScope != "" && ptraceScope != "0":
		return fmt.Errorf("kernel.yama.ptrace_scope is %s; run the mount as root, or set it to 0", ptraceScope)
	}
	return nil
}

// memoryProbe has an address that never changes, unlike a variable on a stack.
var memoryProbe byte

// inspectOwnProcess finds a kernel that lacks one of the means, or a seccomp profile that forbids it.
func inspectOwnProcess() error {
	own := thread{threadID: uint32(os.Getpid()), beforeWait: func() {}}
	callFile, err := openCallFile(own.threadID)
	if err != nil {
		return fmt.Errorf("open /proc/self/syscall: %w; run without set-user-ID or file capabilities", err)
	}
	defer unix.Close(callFile)
	err = readMemory(own, uint64(uintptr(unsafe.Pointer(&memoryProbe))), make([]byte, 1))
	if err != nil {
		return fmt.Errorf("process_vm_readv: %w; allow it in the seccomp profile", err)
	}
	duplicate, err := copyDescriptor(own.threadID, int32(callFile))
	if err != nil {
		return fmt.Errorf("pidfd_getfd: %w; allow it in the seccomp profile", err)
	}
	return unix.Close(duplicate)
}
