package callers

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// MayDropPrivileges is false if the thread cannot change the user, the groups or the capabilities by which it reads files.
func MayDropPrivileges(threadID uint32) bool {
	const capabilities = 1<<unix.CAP_SETUID | 1<<unix.CAP_SETGID | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH
	status := ReadStatus(threadID)
	hasOneID := func(field string) bool { return len(slices.Compact(strings.Fields(status.GetText(field)))) == 1 }
	return status.GetNumber("CapPrm", 16)&capabilities != 0 || !hasOneID("Uid") || !hasOneID("Gid")
}
