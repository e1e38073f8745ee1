package mount

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestMountWithPrefixCredentialReportsUsage(t *testing.T) {
	a := startSiteMounts(t, 1)[0]
	a.runShell("mkdir d; head -c 1M /dev/zero > d/f")
	restricted := startRestrictedMount(t, a.prefix+"d/", false)
	waitUntil(t, "statfs counts the file", func() bool {
		var usage unix.Statfs_t
		check(t, unix.Statfs(restricted.directory, &usage))
		return int64(usage.Blocks-usage.Bfree)*usage.Bsize >= 1<<20
	})
}
