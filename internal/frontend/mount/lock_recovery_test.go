package mount

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// crashWorkerWithLostWrite crashes a worker that has an uncommitted change, so that its locks are lost.
func (m *testMount) crashWorkerWithLostWrite() {
	rewrite := m.open("lost-write", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	m.crashWorker()
	_ = rewrite.Close()
}

func (m *testMount) waitUntilUnfenced() {
	waitUntil(m.t, "the mount has no lost lock", func() bool { return len(must(ReadStatistics(m.directory)).LostLocks) == 0 })
}

// newCgroup returns the file to which a process writes its ID to enter a new cgroup.
func newCgroup(t testing.TB) string {
	for _, root := range []string{"/sys/fs/cgroup/unified", "/sys/fs/cgroup"} {
		var stat unix.Statfs_t
		if unix.Statfs(root, &stat) != nil || stat.Type != unix.CGROUP2_SUPER_MAGIC {
			continue
		}
		_, own, _ := strings.Cut(string(must(os.ReadFile("/proc/self/cgroup"))), "0::")
		directory, err := os.MkdirTemp(filepath.Join(root, strings.TrimSpace(own)), "tierstore-test-")
		if err != nil {
			t.Skipf("cgroups are unavailable: %v", err)
		}
		t.Cleanup(func() { waitUntil(t, "the cgroup is removed", func() bool { return os.Remove(directory) == nil }) })
		return filepath.Join(directory, "cgroup.procs")
	}
	t.Skip("cgroup2 is not mounted")
	return ""
}

// newUnrelatedScript makes script run in a new cgroup, in a process that does not descend from the test.
func newUnrelatedScript(t testing.TB, script string) string {
	return `export LC_ALL=C; (id=$BASHPID; while grep -qx "PPid:.$$" /proc/$id/status; do sleep 0.01; done
		echo $id > ` + newCgroup(t) + `; trap 'echo "status $?"' ERR; ` + script + `
		) <&0 &`
}

func (m *testMount) runUnrelatedShell(script string) string {
	m.t.Helper()
	output := m.runShell(newUnrelatedScript(m.t, script))
	require.NotContains(m.t, output, "status ")
	return output
}

// expectOnlyOtherCgroupsUnfenced requires that this process has lost a lock.
func (m *testMount) expectOnlyOtherCgroupsUnfenced() {
	for _, script := range []string{
		"mkdir descendant",
		"echo $$ > " + newCgroup(m.t) + "; mkdir descendant-in-other-cgroup",
		`(id=$BASHPID; while grep -qx "PPid:.$$" /proc/$id/status; do sleep 0.01; done; mkdir orphan) &`,
	} {
		output, _ := m.newShell("export LC_ALL=C; " + script).CombinedOutput()
		require.Contains(m.t, string(output), "No locks available", script)
	}
	require.Equal(m.t, "orphan", m.runUnrelatedShell("echo orphan > unrelated; cat unrelated"))
}

func TestDescriptorOfLostLockFencesProcessInOtherCgroup(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock data")
	check(t, flock(a.open("lock", unix.O_RDONLY), unix.LOCK_EX))
	a.takeOverLock(b, "lock")
	for _, command := range []string{"mkdir late", "cat data"} {
		require.Contains(t, a.runShell(newUnrelatedScript(t, command+" 9< lock")), "No locks available", command)
		a.runUnrelatedShell(command)
	}
}

func TestLockThatNobodyHeldIsTakenBack(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir d; touch d/leader job; printf old > data")
	leader, job := a.open("d/leader", unix.O_RDWR), a.open("job", unix.O_RDWR)
	check(t, errors.Join(lockBytes(leader, unix.F_WRLCK, 0, 10), flock(job, unix.LOCK_EX)))
	a.takeOverLock(b, "job")
	expectErrno(t, "read beside the lock that was taken over", getError(os.ReadFile(a.getPath("data"))), unix.ENOLCK)
	check(t, flock(job, unix.LOCK_UN))
	a.expectContent("data", "old")
	a.write("data", "new")
	standby := b.open("d/leader", unix.O_RDWR)
	expectErrno(t, "lock that was taken back", lockBytes(standby, unix.F_RDLCK, 5, 1), unix.EAGAIN)
	check(t, lockBytes(leader, unix.F_UNLCK, 0, 10))
	check(t, lockBytes(standby, unix.F_WRLCK, 0, 0))
}

func TestLockIsNotTakenBackAfterOtherHolderHasFreedIt(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("lock", "")
	check(t, flock(a.open("lock", unix.O_RDWR), unix.LOCK_EX))
	successor := b.open("lock", unix.O_RDWR)
	a.pauseProcess()
	check(t, errors.Join(flock(successor, unix.LOCK_EX), flock(successor, unix.LOCK_UN), a.process.Signal(unix.SIGCONT)))
	expectErrno(t, "mkdir", os.Mkdir(a.getPath("late"), 0o755), unix.ENOLCK)
}

func TestLockIsNotTakenBackAfterItWasReportedFree(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("lock", "")
	check(t, lockBytes(a.open("lock", unix.O_RDWR), unix.F_WRLCK, 0, 0))
	observer := b.open("lock", unix.O_RDWR)
	a.pauseProcess()
	defer func() { check(t, a.process.Signal(unix.SIGCONT)) }()
	waitUntil(t, "the lock is reported free", func() bool {
		query := unix.Flock_t{Type: unix.F_WRLCK}
		return unix.FcntlFlock(observer.Fd(), unix.F_GETLK, &query) == nil && query.Type == unix.F_UNLCK
	})
	check(t, a.process.Signal(unix.SIGCONT))
	expectErrno(t, "mkdir", os.Mkdir(a.getPath("late"), 0o755), unix.ENOLCK)
}

func TestLockIsNotKeptAfterDroppedWrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch leader job; printf old > data")
	leader, job := a.open("leader", unix.O_RDWR), a.open("job", unix.O_RDWR)
	check(t, errors.Join(flock(leader, unix.LOCK_EX), flock(job, unix.LOCK_EX)))
	rewrite := a.open("data", unix.O_WRONLY|unix.O_TRUNC)
	a.takeOverLock(b, "job")
	expectErrno(t, "close", rewrite.Close(), unix.ENOLCK)
	check(t, flock(job, unix.LOCK_UN))
	expectErrno(t, "commit after the dropped write", os.Mkdir(a.getPath("late"), 0o755), unix.ENOLCK)
	check(t, flock(b.open("leader", unix.O_RDWR), unix.LOCK_EX))
	check(t, flock(leader, unix.LOCK_UN))
	a.expectContent("data", "old")
}

func TestBufferedWriteOfOtherCgroupOutlastsLostLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data")
	check(t, flock(a.open("lock", unix.O_RDWR), unix.LOCK_EX))
	resume := a.startJob(newUnrelatedScript(t, `python3 -uc '
with open("data", "wb", buffering=0) as file: file.write(b"new"); print(); input()
print("closed")'`))
	a.takeOverLock(b, "lock")
	require.Equal(t, "closed\n", resume())
	b.expectContent("data", "new")
}

func TestLocksAreTakenBackAfterWorkerCrash(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.runShell("mkdir d; touch d/lock; printf old > database")
	lock, database := a.open("d/lock", unix.O_RDONLY), a.open("database", unix.O_RDWR)
	check(t, errors.Join(flock(lock, unix.LOCK_EX), lockBytes(database, unix.F_RDLCK, 0, 1), lockBytes(database, unix.F_WRLCK, 5, 1)))
	otherLock, otherDatabase := b.open("d/lock", unix.O_RDONLY), b.open("database", unix.O_RDWR)
	for _, interrupt := range []func(){a.crashWorker, a.handOver, a.crashWorker} {
		interrupt()
		writeAt(t, database, 0, "new")
		check(t, database.Sync())
		expectErrno(t, "flock of another mount", flock(otherLock, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
		expectErrno(t, "lock of the exclusive byte", lockBytes(otherDatabase, unix.F_RDLCK, 5, 1), unix.EAGAIN)
		check(t, lockBytes(otherDatabase, unix.F_RDLCK, 0, 1))
	}
	check(t, errors.Join(lock.Close(), lockBytes(database, unix.F_UNLCK, 0, 0)))
	check(t, errors.Join(flock(otherLock, unix.LOCK_EX|unix.LOCK_NB), lockBytes(otherDatabase, unix.F_WRLCK, 0, 0)))
}

func TestLostLockFailsSharedMemoryRead(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data")
	files, holder := a.openDirect(""), a.open("lock", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	for range 100 {
		expectDirectContent(t, files, "data", "old")
	}
	a.takeOverLock(b, "lock")
	for range 100 {
		expectErrno(t, "get", getError(files.ReadFile("data")), unix.ENOLCK)
	}
	check(t, holder.Close())
	a.waitUntilUnfenced()
	expectDirectContent(t, files, "data", "old")
}

func TestLockPassesOnOnlyAfterInPlaceWritesOfUnknownHolder(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data")
	// This process is no descendant of the holder, as if the holder had asked a server to write.
	unlock := a.startPausingScript("exec 9< lock; flock 9; echo ready; cat; flock -u 9")
	successor, data := b.open("lock", unix.O_RDONLY), a.open("data", unix.O_RDWR)
	expectErrno(t, "flock before the unlock", flock(successor, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	writeAt(t, data, 0, "new")
	require.Empty(t, must(unlock()))
	check(t, flock(successor, unix.LOCK_EX))
	b.expectContent("data", "new")
}

// readAfterCloseByDetachedJob returns what the next holder reads of a job's open rewrite. redirection opens the job's lock.
func readAfterCloseByDetachedJob(t *testing.T, redirection string) string {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data")
	resume := a.startJob(`(exec 9` + redirection + ` lock; flock 9; setsid --fork python3 -uc '
import os, sys, time
while os.path.exists(f"/proc/{sys.argv[1]}"): time.sleep(0.01)
print(); input()
os.write(os.open("data", os.O_WRONLY | os.O_TRUNC), b"new"); os.close(9)
print(); input()' $BASHPID; true)`)
	resume()
	check(t, flock(b.open("lock", unix.O_RDONLY), unix.LOCK_EX))
	return string(must(os.ReadFile(b.getPath("data"))))
}

func TestCloseByDetachedJobCommitsItsRewrite(t *testing.T) {
	for _, redirection := range []string{"<>", "<"} {
		require.Equal(t, "new", readAfterCloseByDetachedJob(t, redirection), redirection)
	}
}
