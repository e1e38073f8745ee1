package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostLockFailsNoReadOfOtherProcess(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	resume := a.startLockHolder("fcntl.flock(descriptor, fcntl.LOCK_EX)")
	// The mount cannot tell this description from one that is closed and awaits its RELEASE request.
	a.startLockHolder("")
	check(t, a.takeOverLock(b, "f").Close())
	a.expectContent("f", "old")
	require.Equal(t, "old", a.runShell("flock --shared f cat f"))
	require.Equal(t, "No locks available;No locks available;\n", resume())
	b.expectAbsent("late")
}
