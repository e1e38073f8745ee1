package callers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// GetStartingShellDirectory returns the inode number of the thread's working directory if it is a shell that has yet to
// run a command, and otherwise zero. It sends no request to the file system of that directory.
func GetStartingShellDirectory(threadID uint32) uint64 {
	var stat unix.Statx_t
	if isStartingShell(threadID) {
		stat, _ = statDirectory(fmt.Sprintf("/proc/%d/cwd", threadID))
	}
	return stat.Ino
}

// isStartingShell recognizes bash and dash by a signal handler that each installs after its check of $PWD.
func isStartingShell(threadID uint32) bool {
	executable, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", threadID))
	switch filepath.Base(executable) {
	case "bash":
		return hasDefaultAction(threadID, unix.SIGCHLD)
	case "dash":
		// It installs none if it reads its commands from standard input.
		commandLine, _ := readFields(threadID, "cmdline")
		arguments := strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:]
		operandIndex := slices.IndexFunc(arguments, func(argument string) bool { return !strings.HasPrefix(argument, "-") })
		return operandIndex >= 0 && !strings.ContainsAny(strings.Join(arguments[:operandIndex], ""), "so") && hasDefaultAction(threadID, unix.SIGINT)
	}
	return false
}

func hasDefaultAction(threadID uint32, signal unix.Signal) bool {
	status := ReadStatus(threadID)
	return (status.GetNumber("SigCgt", 16)|status.GetNumber("SigIgn", 16))&(1<<(signal-1)) == 0
}
