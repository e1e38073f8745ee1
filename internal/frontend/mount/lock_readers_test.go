package mount

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestLostLockFailsNoReadOfOtherProcess(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("printf old | tee f > data")
	resume := a.startLockHolder("fcntl.flock(descriptor, fcntl.LOCK_EX)")
	check(t, a.takeOverLock(b, "f").Close())
	require.Equal(t, "old", a.runUnrelatedShell("cat data"))
	require.Equal(t, "old", a.runShell("flock --shared f cat f"))
	require.Equal(t, "No locks available;No locks available;\n", resume())
	b.expectAbsent("late")
}

func TestLostLockFailsNoReadOfOtherProcessInItsCgroup(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	resume := a.startLockHolder("fcntl.flock(descriptor, fcntl.LOCK_EX)")
	check(t, a.takeOverLock(b, "f").Close())
	content, err := os.ReadFile(a.getPath("f"))
	if err != nil {
		require.ErrorIs(t, err, unix.ENOLCK)
	}
	require.Equal(t, "No locks available;No locks available;\n", resume())
	expectedfailure.Run(t, "Processes that take no lock get `ENOLCK`", func(t require.TestingT) { require.Equal(t, "old", string(content)) })
}

func TestLostLockFailsNoReadOfProcessThatClosesDescriptors(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("printf old | tee f > data")
	resume := a.startLockHolder("fcntl.flock(descriptor, fcntl.LOCK_EX)")
	check(t, a.takeOverLock(b, "f").Close())
	failureCount := must(strconv.Atoi(a.runUnrelatedShell(`python3 -c '
from concurrent.futures import ThreadPoolExecutor
def read_file(_):
    with open("data", "rb", buffering=0) as file:
        try: return file.read(3) != b"old"
        except OSError: return True
print(sum(ThreadPoolExecutor(4).map(read_file, range(400))), end="")'`)))
	require.Zero(t, failureCount)
	require.Equal(t, "No locks available;No locks available;\n", resume())
}
