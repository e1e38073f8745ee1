package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUnlockReportsWritesThatCrashHasDropped(t *testing.T) {
	for name, replaceWorker := range map[string]func(*testMount){
		"same worker": func(*testMount) {}, "handover": (*testMount).handOver, "second crash": (*testMount).crashWorker,
	} {
		t.Run(name, func(t *testing.T) {
			m := startSiteMounts(t, 1, "-supervise")[0]
			m.runShell("touch lock; printf free > seat")
			lock := m.open("lock", unix.O_RDWR)
			check(t, flock(lock, unix.LOCK_EX))
			seat := m.open("seat", unix.O_WRONLY|unix.O_TRUNC)
			writeAt(t, seat, 0, "sold")
			m.crashWorker()
			expectErrno(t, "close", seat.Close(), unix.ESTALE)
			replaceWorker(m)
			expectErrno(t, "unlock", flock(lock, unix.LOCK_UN), unix.EIO)
			check(t, flock(lock, unix.LOCK_UN))
			check(t, os.Mkdir(m.getPath("d"), 0o755))
			m.expectContent("seat", "free")
		})
	}
}

func TestUnlockSucceedsAfterCrashThatHasDroppedNothing(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("lock", "")
	lock := m.open("lock", unix.O_RDWR)
	// A descriptor with this many ranges cannot keep them through a crash.
	for index := range int64(10) {
		check(t, lockBytes(lock, unix.F_WRLCK, 2*index, 1))
	}
	m.crashWorker()
	expectErrno(t, "mkdir under the lost lock", os.Mkdir(m.getPath("d"), 0o755), unix.ENOLCK)
	check(t, lockBytes(lock, unix.F_UNLCK, 0, 0))
}

func TestUnlockReportsWritesThatLostLockHasDropped(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf free > seat")
	lock := a.open("lock", unix.O_RDWR)
	check(t, flock(lock, unix.LOCK_EX))
	writeAt(t, a.open("seat", unix.O_WRONLY|unix.O_TRUNC), 0, "sold")
	a.takeOverLock(b, "lock")
	expectErrno(t, "unlock", flock(lock, unix.LOCK_UN), unix.EIO)
	a.expectContent("seat", "free")
}
