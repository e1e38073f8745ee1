package mount

import (
	"bufio"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/timeouts"
)

// takeOverLock pauses m until a descriptor of other holds the lock of name, and returns that descriptor.
func (m *testMount) takeOverLock(other *testMount, name string) *os.File {
	m.pauseProcess()
	defer func() { check(m.t, m.process.Signal(unix.SIGCONT)) }()
	successor := other.open(name, unix.O_RDWR)
	check(m.t, flock(successor, unix.LOCK_EX))
	return successor
}

// startJob runs script until it prints a line. Each call of resume sends it a line, and returns the next one that it prints.
func (m *testMount) startJob(script string) (resume func() string) {
	job := m.newShell("export LC_ALL=C; exec 2>&1; " + script)
	input, output := must(job.StdinPipe()), bufio.NewReader(must(job.StdoutPipe()))
	check(m.t, job.Start())
	m.t.Cleanup(func() { _, _ = input.Close(), job.Wait() })
	require.Equal(m.t, "\n", must(output.ReadString('\n')))
	return func() string {
		must(io.WriteString(input, "\n"))
		return must(output.ReadString('\n'))
	}
}

func TestOwnLockDoesNotUnfenceHolderOfLostLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock inner")
	resume := a.startJob(`flock lock timeout 60 python3 -uc '
import fcntl, os
print(); input()
fcntl.flock(inner := open("inner"), fcntl.LOCK_EX)
fcntl.lockf(outer := open("lock", "r+"), fcntl.LOCK_EX)
try: print(os.mkdir("late"))
except OSError as error: print(error)'`)
	a.takeOverLock(b, "lock")
	require.Contains(t, resume(), "No locks available")
	b.expectAbsent("late")
}

func TestChildOfFormerHolderCanTakeSameLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("lock", "")
	check(t, flock(a.open("lock", unix.O_RDONLY), unix.LOCK_EX))
	check(t, a.takeOverLock(b, "lock").Close())
	a.runShell("setsid --wait flock lock mkdir next")
	b.expectNames("next", "")
}

func TestLostLockFailsReadsAndLockCallsOfItsHolder(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("printf old | tee f > database")
	holder, connection, secondConnection := a.open("f", unix.O_RDWR), a.open("database", unix.O_RDWR), a.open("database", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	check(t, lockBytes(connection, unix.F_RDLCK, 100, 1))
	a.takeOverLock(b, "f")
	expectErrno(t, "read under flock", getError(readAt(holder, 0, 3)), unix.ENOLCK)
	expectErrno(t, "read under the process's lock", getError(readAt(secondConnection, 0, 3)), unix.ENOLCK)
	expectErrno(t, "repeated flock", flock(holder, unix.LOCK_EX|unix.LOCK_NB), unix.ENOLCK)
	expectErrno(t, "read through a new descriptor", getError(os.ReadFile(a.getPath("f"))), unix.ENOLCK)
	// SQLite takes ENOLCK from a lock call for contention, and would retry its COMMIT without end.
	check(t, lockBytes(connection, unix.F_WRLCK, 100, 1))
	expectErrno(t, "commit after an upgrade", os.Mkdir(a.getPath("late"), 0o755), unix.ENOLCK)
	check(t, flock(holder, unix.LOCK_UN))
	check(t, lockBytes(connection, unix.F_UNLCK, 0, 0))
	check(t, lockBytes(connection, unix.F_WRLCK, 100, 1))
	expectRead(t, secondConnection, 0, 3, "old")
}

func TestReadUnderExpiredLeaseSucceedsIfNobodyTookTheLock(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	holder := m.open("f", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	m.pauseProcess()
	time.Sleep(timeouts.LockSessionLease)
	check(t, m.process.Signal(unix.SIGCONT))
	expectRead(t, holder, 0, 3, "old")
}

func TestLostLockFailsReadOfOtherFile(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data; ln -s data link")
	check(t, flock(a.open("lock", unix.O_RDWR), unix.LOCK_SH))
	a.takeOverLock(b, "lock")
	b.write("data", "new")
	expectErrno(t, "read", getError(os.ReadFile(a.getPath("data"))), unix.ENOLCK)
	expectErrno(t, "listing", getError(os.ReadDir(a.getPath(""))), unix.ENOLCK)
	expectErrno(t, "readlink", getError(os.Readlink(a.getPath("link"))), unix.ENOLCK)
	expectErrno(t, "getxattr", getError(unix.Getxattr(a.getPath("data"), "user.name", nil)), unix.ENOLCK)
	lost := must(ReadStatistics(a.directory)).LostLocks
	require.Len(t, lost, 1)
	require.EqualValues(t, os.Getpid(), lost[0].PID)
}

func TestNextHolderSeesNoChangeOfFormerHolder(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data")
	resume := a.startJob(`exec 8<> data 9< lock; flock 9; echo; read
		exec python3 -uc '
import os
os.write(8, b"bad")
for change in lambda: open("new", "w"), lambda: os.unlink("result"):
    try: opened = change(); print()
    except OSError as error: print(error)
    input()'`)
	check(t, a.takeOverLock(b, "lock").Close())
	check(t, flock(a.open("lock", unix.O_RDWR), unix.LOCK_EX))
	require.Contains(t, resume(), "No locks available")
	a.expectContent("data", "old")
	a.expectAbsent("new")
	result := a.open("result", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	require.Contains(t, resume(), "No locks available")
	check(t, result.Close())
	b.expectContent("result", "")
}

func TestCloseDoesNotDenyTruncationThatLockCallCommitted(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	holder := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	check(t, flock(holder, unix.LOCK_EX))
	a.takeOverLock(b, "f")
	writeAt(t, holder, 0, "new")
	expectErrno(t, "close", holder.Close(), unix.EIO)
	b.expectContent("f", "")
}
