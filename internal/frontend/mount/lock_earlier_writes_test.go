package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNextHolderSeesWritesFromBeforeTheLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock log; printf old > patched")
	// The second mount's lock prevents a delegation, whose end would leave time for the write-back.
	next := b.open("lock", unix.O_RDWR)
	check(t, lockBytes(next, unix.F_WRLCK, 0, 1))
	resume := a.startJob(`exec python3 -uc '
import fcntl, os
lock = os.open("lock", os.O_RDWR)
fcntl.flock(lock, fcntl.LOCK_EX); fcntl.flock(lock, fcntl.LOCK_UN)
print(); input()
for name, flags in ("new", os.O_CREAT), ("log", os.O_APPEND), ("patched", 0):
    os.write(os.open(name, os.O_WRONLY | flags), b"new")
fcntl.flock(lock, fcntl.LOCK_EX); fcntl.flock(lock, fcntl.LOCK_UN)
print(); input()'`)
	require.Equal(t, "\n", resume())
	check(t, flock(next, unix.LOCK_EX))
	for _, name := range []string{"log", "patched", "new"} {
		b.expectContent(name, "new")
	}
}

func TestUnpublishedReleaseSparesWritesOfOtherCgroup(t *testing.T) {
	var delayer commitDelayer
	a, b := delayer.startMounts(t)
	a.runShell("touch lock; printf old > data")
	holder := a.open("lock", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	resume := a.startJob(newUnrelatedScript(t, `python3 -uc '
with open("data", "wb", buffering=0) as file: file.write(b"new"); print(); input()
print("closed")'`))
	worker := must(os.FindProcess(a.getStatistics().PID))
	check(t, delayer.delayCommits(lockTablePrefix, func() error {
		// The unlock is not published before the pause.
		_ = flock(holder, unix.LOCK_UN)
		return worker.Signal(unix.SIGSTOP)
	}))
	err := flock(b.open("lock", unix.O_RDWR), unix.LOCK_EX)
	check(t, worker.Signal(unix.SIGCONT))
	check(t, err)
	require.Equal(t, "closed\n", resume())
	b.expectContent("data", "new")
}

func TestNextHolderSeesNewFileFromBeforeHandover(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.write("lock", "")
	resume := a.startJob(`exec python3 -uc '
import fcntl, os
os.write(os.open("new", os.O_WRONLY | os.O_CREAT), b"new")
print(); input()
fcntl.flock(lock := os.open("lock", os.O_RDWR), fcntl.LOCK_EX); fcntl.flock(lock, fcntl.LOCK_UN)
print(); input()'`)
	a.handOver()
	require.Equal(t, "\n", resume())
	b.expectContent("new", "new")
}
