package mount

import (
	"strconv"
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

func TestLostLockFailsNoReadOfProcessThatClosesDescriptors(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	resume := a.startLockHolder("fcntl.flock(descriptor, fcntl.LOCK_EX)")
	check(t, a.takeOverLock(b, "f").Close())
	// Without repeated searches 5 to 9% of these reads fail. With them, all 8 searches of a read would have to meet a close.
	failureCount := must(strconv.Atoi(a.runShell(`python3 -c '
from concurrent.futures import ThreadPoolExecutor
def read_file(_):
    with open("f", "rb", buffering=0) as file:
        try: return file.read(3) != b"old"
        except OSError: return True
print(sum(ThreadPoolExecutor(4).map(read_file, range(400))), end="")'`)))
	require.LessOrEqual(t, failureCount, 4)
	require.Equal(t, "No locks available;No locks available;\n", resume())
}
