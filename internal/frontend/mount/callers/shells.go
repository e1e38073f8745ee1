package callers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

var shellNames = []string{"sh", "ash", "bash", "dash", "ksh", "mksh", "zsh"}

// GetShellDirectory returns the inode number of the thread's working directory if its executable is a shell, and
// otherwise zero. It sends no request to the file system of that directory.
func GetShellDirectory(threadID uint32) uint64 {
	executable, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", threadID))
	var stat unix.Statx_t
	if slices.Contains(shellNames, filepath.Base(executable)) {
		_ = unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/cwd", threadID), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	}
	return stat.Ino
}
